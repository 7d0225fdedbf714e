package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.GroupFacts;
import io.sitemirror.worker.position.core.PendingCommit;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.ingest.OffsetsListener;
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

    /**
     * Creates an applier.
     *
     * @param knownEndOffset the commits that took effect before it are in the checkpoints already
     * @param stateMissing whether the shard had no stored state
     */
    RecordApplier(
            GroupTable table,
            AdvanceRunner advances,
            long knownEndOffset,
            boolean stateMissing,
            BooleanSupplier isReplaying,
            BooleanSupplier isImportCompleted) {
        this.isImportCompleted = isImportCompleted;
        this.table = table;
        this.advances = advances;

        this.knownEndOffset = knownEndOffset;
        this.stateMissing = stateMissing;
        this.isReplaying = isReplaying;
    }

    @Override
    public @Nullable TrackedPosition findOrCreatePosition(String group, TopicPartition partition) {
        return table.findOrCreatePosition(group, partition);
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
        boolean provisional = stateMissing && logged.historical();
        if (!translation && effectiveOffset >= knownEndOffset && position.group.isIncluded()) {
            UnverifiedCommits.addCommit(position, commit.offset(), table.clock.getNanoTime());
        }
        if (effectiveOffset >= knownEndOffset
                && !logged.historical()
                && (translation
                        ? advances.tryConfirm(position, logged)
                        : advances.tryCommit(position, logged, effectiveOffset != logged.recordOffset()))) {
            return;
        }
        GroupEvent event;
        if (effectiveOffset < knownEndOffset) {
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
        if (topicId != null && !topicId.equals(position.readPosition().topicId)) {
            table.applyEvent(position.group, new GroupEvent.TopicChecked(partition, topicId));
        }
        table.applyEvent(position.group, event);
        position.commitTopicId = topicId;
        if (topicId != null) {
            // The record replaces the check of the catalog, unless that has another topic.
            position.topicCheckNanos = topicId.equals(table.getScope().findLocalTopicId(partition))
                    ? TrackedPosition.NO_TIME
                    : table.clock.getNanoTime();
        }
        if (!translation && !commit.metadata().isEmpty()) {
            detectStatefulStreams(position.group, commit.metadata());
        }
    }

    @Override
    public void applyRemoval(TrackedPosition position, long recordOffset, long timestampMs) {
        table.applyEvent(
                position.group,
                recordOffset < knownEndOffset
                        ? new GroupEvent.Reread(position.partition, Position.NO_OFFSET, "", recordOffset, false)
                        : new GroupEvent.Removed(position.partition, recordOffset, timestampMs));
    }

    @Override
    public void applySubscription(
            GroupRecord.SubscriptionChange change, int leaderEpoch, long timestampMs, long recordOffset) {
        TrackedGroup group = table.findOrCreateGroup(change.group());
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
        // The stored facts reflect a record that is read again.
        if (recordOffset >= knownEndOffset) {
            table.applyEvent(group, new GroupEvent.MembersChanged(topics, group.findMemberPatterns(), timeMs));
            if (isReplaying.getAsBoolean() && change.isDeparture()) {
                table.applyEvent(group, new GroupEvent.SubscriptionCompacted(Set.of(change.getKeyPattern())));
            }
        }
    }

    @Override
    public void onReplayedEpochChange(String name) {
        TrackedGroup group = table.findOrCreateGroup(name);
        if (group != null) {
            table.applyEvent(group, new GroupEvent.SubscriptionCompacted(Set.of()));
        }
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
