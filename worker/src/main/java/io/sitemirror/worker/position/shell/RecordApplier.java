package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.GroupFacts;
import io.sitemirror.worker.position.core.PendingCommit;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.ingest.OffsetsListener;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Turns the records of {@code __consumer_offsets} into events. */
final class RecordApplier implements OffsetsListener<TrackedPosition> {
    private final GroupTable table;
    private final AdvanceRunner advances;

    private final long knownEndOffset;
    private final boolean stateMissing;
    private final BooleanSupplier isReplaying;
    private final BooleanSupplier isImportCompleted;

    /** The groups and positions that the stored state lacks. Null unless the replay may contain refused records. */
    private @Nullable Set<Object> recovered;

    private boolean refused;

    /**
     * Creates an applier.
     *
     * @param knownEndOffset the commits that took effect before it are in the checkpoints already
     * @param stateMissing whether the shard had no stored state
     * @param recordsRefused whether the stored state lacks records before {@code knownEndOffset}, because of a limit
     */
    RecordApplier(
            GroupTable table,
            AdvanceRunner advances,
            long knownEndOffset,
            boolean stateMissing,
            boolean recordsRefused,
            BooleanSupplier isReplaying,
            BooleanSupplier isImportCompleted) {
        this.isImportCompleted = isImportCompleted;
        this.table = table;
        this.advances = advances;

        this.knownEndOffset = knownEndOffset;
        this.stateMissing = stateMissing;
        this.isReplaying = isReplaying;
        recovered = recordsRefused ? new HashSet<>() : null;
    }

    @Override
    public @Nullable TrackedPosition findOrCreatePosition(String name, TopicPartition partition) {
        TrackedGroup group = findOrCreateGroup(name);
        int formerCount = table.getPositionCount();
        TrackedPosition position = group == null ? null : table.findOrCreatePosition(group, partition);
        refused |= position == null;
        if (recovered != null && position != null && table.getPositionCount() > formerCount) {
            recovered.add(position);
        }
        return position;
    }

    @Override
    public boolean hasRefusedRecords() {
        return refused;
    }

    @Override
    public boolean advanceRecordOffset(TrackedPosition position, long recordOffset) {
        // The event that follows sets the record offset.
        return position.removed || recordOffset > position.group.getRecordOffset(position.index);
    }

    @Override
    public void onApplicationRecord(TrackedPosition position, int leaderEpoch) {
        setClientLeaderEpoch(position.group, leaderEpoch);
    }

    @Override
    public void addOpenCommits(TrackedPosition position, int count) {
        position.openCommitCount += count;
        if (position.openCommitCount == 0) {
            table.openCommitsSinceNanos.remove(position);
        } else if (position.group.isIncluded() && table.getScope().includesPartition(position.partition)) {
            table.openCommitsSinceNanos.putIfAbsent(position, table.clock.getNanoTime());
        }
    }

    @Override
    public void applyCommit(TrackedPosition position, LoggedCommit logged, boolean translation, long effectiveOffset) {
        GroupRecord.OffsetCommit commit = logged.commit();
        TopicPartition partition = position.partition;
        boolean recovering = wasRefused(position, logged.timestampMs());
        boolean known = effectiveOffset < knownEndOffset && !recovering;
        boolean provisional = (stateMissing || recovering) && logged.historical();
        if (!translation && !known && position.group.isIncluded()) {
            UnverifiedCommits.addCommit(position, commit.offset(), table.clock.getNanoTime());
        }
        if (!known
                && !logged.historical()
                && (translation
                        ? advances.tryConfirm(position, logged)
                        : advances.tryCommit(position, logged, effectiveOffset != logged.recordOffset()))) {
            return;
        }
        GroupEvent event;
        if (known) {
            long offset = commit.offset() == PendingCommit.LOG_START ? 0 : commit.offset();
            event = new GroupEvent.Reread(partition, offset, commit.metadata(), logged.recordOffset(), translation);
        } else if (translation && commit.offset() < 0) {
            event = new GroupEvent.Removed(partition, logged.recordOffset(), logged.timestampMs());
        } else if (translation) {
            position.rewriteDue = false;
            event = new GroupEvent.Translated(
                    partition,
                    commit.offset(),
                    commit.metadata(),
                    logged.recordOffset(),
                    logged.timestampMs(),
                    provisional,
                    isImportCompleted.getAsBoolean());
        } else {
            event = new GroupEvent.Committed(
                    partition,
                    commit.offset(),
                    commit.leaderEpoch(),
                    commit.metadata(),
                    logged.recordOffset(),
                    logged.timestampMs(),
                    logged.timeMs(),
                    effectiveOffset != logged.recordOffset(),
                    provisional,
                    findAdoption(partition, commit.offset()));
        }
        Uuid topicId = event instanceof GroupEvent.Committed && commit.offset() >= 0 && !position.removed
                ? commit.topicId()
                : null;
        Uuid localTopicId = topicId == null ? null : table.getScope().findLocalTopicId(partition);
        boolean currentTopic = topicId != null && topicId.equals(localTopicId);
        // All positions share the catalog's instance.
        topicId = currentTopic ? localTopicId : topicId;
        if (topicId != null && !topicId.equals(position.readPosition().topicId)) {
            table.applyEvent(position.group, new GroupEvent.TopicChecked(partition, topicId));
        }
        table.applyEvent(position.group, event);
        position.commitTopicId = topicId;
        if (topicId != null) {
            // The record replaces the check of the catalog, unless that has another topic.
            position.topicCheckNanos = currentTopic ? TrackedPosition.NO_TIME : table.clock.getNanoTime();
        }
        if (!translation && !commit.metadata().isEmpty()) {
            detectStatefulStreams(position.group, commit.metadata());
        }
    }

    @Override
    public void applyRemoval(TrackedPosition position, long recordOffset, long timestampMs) {
        table.applyEvent(
                position.group,
                recordOffset < knownEndOffset && !wasRefused(position, timestampMs)
                        ? new GroupEvent.Reread(position.partition, Position.NO_OFFSET, "", recordOffset, false)
                        : new GroupEvent.Removed(position.partition, recordOffset, timestampMs));
    }

    @Override
    public void applySubscription(
            GroupRecord.SubscriptionChange change, int leaderEpoch, long timestampMs, long recordOffset) {
        TrackedGroup group = findOrCreateGroup(change.group());
        if (group == null) {
            return;
        }
        boolean wasShareGroup = group.isShareGroup();
        boolean wasEmpty = group.findMemberTopics().isEmpty();
        setClientLeaderEpoch(group, leaderEpoch);
        if (change.subscription() == null) {
            group.subscriptions.remove(change.key());
        } else {
            group.subscriptions.put(change.key(), change.subscription());
        }
        table.subscriptionsToStore.add(new GroupTable.SubscriptionKey(group, change.key()));
        if (wasShareGroup != group.isShareGroup()) {
            table.updateSettings(group);
        }
        long timeMs = Math.min(timestampMs, table.clock.getCurrentTimeMillis());
        Set<String> topics = group.findMemberTopics();
        if (wasEmpty && !topics.isEmpty()) {
            group.joinTimeMs = timeMs;
            group.runPatterns = Set.of();
        }
        group.lastTopics = topics.isEmpty() ? group.lastTopics : Set.copyOf(topics);
        group.addRunPatterns();
        table.factsToStore.add(group);
        table.chargeNames(group);
        // The stored facts reflect a record that is read again.
        if (recordOffset >= knownEndOffset || isRecovered(group)) {
            table.applyEvent(group, new GroupEvent.MembersChanged(topics, group.findMemberPatterns(), timeMs));
            if (isReplaying.getAsBoolean() && change.isDeparture()) {
                table.applyEvent(group, new GroupEvent.SubscriptionCompacted(Set.of(change.getKeyPattern())));
            }
        }
    }

    @Override
    public void onReplayedEpochChange(String name) {
        TrackedGroup group = findOrCreateGroup(name);
        if (group != null) {
            table.applyEvent(group, new GroupEvent.SubscriptionCompacted(Set.of()));
        }
    }

    private @Nullable TrackedGroup findOrCreateGroup(String name) {
        recovered = recovered != null && isReplaying.getAsBoolean() ? recovered : null;
        int formerCount = table.groups.size();
        TrackedGroup group = table.findOrCreateGroup(name);
        refused |= group == null;
        if (recovered != null && group != null && table.groups.size() > formerCount) {
            recovered.add(group);
        }
        return group;
    }

    /** The positions of records before a {@code delete-group} command were removed, not refused. */
    private boolean wasRefused(TrackedPosition position, long timestampMs) {
        return isRecovered(position) && timestampMs > position.group.getFacts().generation();
    }

    private boolean isRecovered(Object groupOrPosition) {
        return recovered != null && recovered.contains(groupOrPosition);
    }

    private void setClientLeaderEpoch(TrackedGroup group, int leaderEpoch) {
        if (group.clientLeaderEpoch != leaderEpoch) {
            group.clientLeaderEpoch = leaderEpoch;
            table.factsToStore.add(group);
        }
    }

    private void detectStatefulStreams(TrackedGroup group, String metadata) {
        if (!group.getFacts().traits().contains(GroupFacts.Trait.STATEFUL_STREAMS)
                && table.getScope().streamsDetector().isStatefulApplication(group.getName(), Stream.of(metadata))) {
            table.applyEvent(group, new GroupEvent.StatefulStreamsDetected());
        }
    }

    private GroupEvent.Adoption findAdoption(TopicPartition partition, long offset) {
        MirrorScope scope = table.getScope();
        if (scope.unadoptedCopies().contains(partition.topic())) {
            return GroupEvent.Adoption.UNADOPTED_COPY;
        }
        if (scope.isInAdoptedPrefix(partition, offset)) {
            return GroupEvent.Adoption.IN_PREFIX;
        }
        return isReplaying.getAsBoolean() && scope.isAfterAdoptedPrefix(partition, offset)
                ? GroupEvent.Adoption.AFTER_PREFIX_WITHOUT_WORKER
                : GroupEvent.Adoption.NONE;
    }
}
