package io.sitemirror.worker.position.ingest;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.group.GroupRecordDecoder;
import io.sitemirror.worker.position.state.CommitApplier;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one partition of {@code __consumer_offsets}, read uncommitted, to a {@link ShardState} as the broker does: a
 * transactional commit takes effect at its marker, and only if no later record has set the position. An open
 * transaction thus delays only its own positions, and applying a record twice has no effect.
 */
public final class OffsetsTail {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetsTail.class);

    /** KafkaJS resets a group to the log start by committing this value of the ListOffsets API. */
    private static final long EARLIEST_OFFSET = -2;

    /** KafkaJS resets a group to the log end by joining it and committing this value. From others it means no offset. */
    private static final long LATEST_OFFSET = -1;

    /** If other members run for longer after a topic has left the subscription, the application has dropped that topic. */
    private static final long MAX_STOP_DURATION_MS = 3_600_000;

    /** {@code timestampMs} is the record's timestamp, and {@code timeMs} is when the commit counts as activity. */
    private record LoggedCommit(
            GroupRecord.OffsetCommit commit, long recordOffset, long timestampMs, long timeMs, boolean historical) {}

    private record OpenTransaction(long firstOffset, Map<PositionState, LoggedCommit> commits) {}

    private final Map<Long, OpenTransaction> openTransactions = new HashMap<>();
    private final ShardState state;
    private final CommitApplier commitApplier;
    private final Scheduler clock;
    private final LongPredicate translatorIds;
    private final Predicate<GroupRecord> isControlRecord;
    private final long knownEndOffset;
    private boolean replaying;

    /**
     * Creates a tail.
     *
     * @param translatorIds selects the producer IDs whose commits are translations
     * @param isControlRecord sees each record first, and selects those to skip
     * @param knownEndOffset the commits that took effect before it are in the checkpoints already
     */
    public OffsetsTail(
            ShardState state,
            Scheduler clock,
            LongPredicate translatorIds,
            Predicate<GroupRecord> isControlRecord,
            long knownEndOffset) {
        this.state = state;
        commitApplier = new CommitApplier(state);
        this.clock = clock;
        this.translatorIds = translatorIds;
        this.isControlRecord = isControlRecord;
        this.knownEndOffset = knownEndOffset;
    }

    /** Applies {@code batch}, which is {@code historical} if it was written before the shard was taken over. */
    public void applyBatch(LogBatch batch, boolean historical) {
        replaying = historical;
        if (batch.isMarker()) {
            endTransaction(batch.producerId(), batch.kind() == LogBatch.Kind.COMMIT_MARKER, batch.baseOffset());
            return;
        }
        for (LogRecord record : batch.readRecords()) {
            GroupRecord content = decodeRecord(record);
            if (content == null || isControlRecord.test(content)) {
                continue;
            }
            if (content instanceof GroupRecord.OffsetCommit commit) {
                addCommit(
                        batch,
                        new LoggedCommit(
                                commit,
                                record.offset(),
                                record.timestamp(),
                                historical ? record.timestamp() : clock.getCurrentTimeMillis(),
                                historical));
            } else if (content instanceof GroupRecord.OffsetRemoval removal) {
                PositionState position = state.findOrCreatePosition(removal.group(), removal.partition());
                if (position != null && position.advanceRecordOffset(record.offset())) {
                    removeOffset(position, record.offset(), record.timestamp());
                }
            } else if (content instanceof GroupRecord.SubscriptionChange change) {
                changeSubscription(change, batch.leaderEpoch(), record.timestamp(), record.offset());
            } else if (content instanceof GroupRecord.EpochChange && replaying) {
                GroupState group = state.findOrCreateGroup(content.group());
                if (group != null) {
                    group.recordCompactedSubscription("");
                }
            }
        }
    }

    /** Returns the positions in the open transaction of {@code producerId}. */
    public Set<PositionState> getOpenPositions(long producerId) {
        OpenTransaction transaction = openTransactions.get(producerId);
        return transaction == null ? Set.of() : transaction.commits().keySet();
    }

    /** Returns where a successor must start reading if this tail has read up to {@code readOffset}. */
    public long getResumeOffset(long readOffset) {
        return openTransactions.values().stream()
                .mapToLong(OpenTransaction::firstOffset)
                .min()
                .orElse(readOffset);
    }

    private static @Nullable GroupRecord decodeRecord(LogRecord record) {
        try {
            return record.key() == null ? null : GroupRecordDecoder.decode(record.key(), record.value());
        } catch (KafkaException e) {
            // Brokers store a classic member's subscription without validating it, so any client can cause this.
            LOG.warn("Skipping offset {}: {}", record.offset(), e.getMessage());
            return null;
        }
    }

    private void changeSubscription(
            GroupRecord.SubscriptionChange change, int leaderEpoch, long timestampMs, long recordOffset) {
        GroupState group = state.findOrCreateGroup(change.group());
        if (group == null) {
            return;
        }
        Set<String> previousTopics = group.getSubscribedTopics();
        group.leaderEpoch = leaderEpoch;
        group.subscriptionTimestampMs = timestampMs;
        boolean presumedDead = group.positions.values().stream().anyMatch(PositionState::isDisplaced);
        state.applySubscription(group, change.key(), change.subscription());
        if (group.getSubscribedTopics().isEmpty()) {
            commitApplier.applyDeparture(group, previousTopics, presumedDead);
        } else if (previousTopics.isEmpty() && !group.hasCommit()) {
            group.setStartTimeMs(Math.min(timestampMs, clock.getCurrentTimeMillis()));
            group.positions.values().forEach(state::requestStore);
        }
        recordTopicsOfRun(group, previousTopics, timestampMs);
        if (previousTopics.isEmpty() && !group.getSubscribedTopics().isEmpty() && recordOffset >= knownEndOffset) {
            commitApplier.applyJoin(group, replaying ? timestampMs : clock.getCurrentTimeMillis());
        }
        if (replaying && change.isDeparture()) {
            group.recordCompactedSubscription(change.getKeyPattern());
        }
    }

    /** Stores what the subscription of the run's last member may not show. */
    private void recordTopicsOfRun(GroupState group, Set<String> previousTopics, long timestampMs) {
        Set<String> topics = group.getSubscribedTopics();
        if (topics.isEmpty() && previousTopics.isEmpty()) {
            return;
        }
        boolean keepsFormerTopics =
                !previousTopics.isEmpty() && timestampMs - group.unsubscribeTimestampMs < MAX_STOP_DURATION_MS;
        boolean dropsTopics = !topics.isEmpty() && !topics.containsAll(previousTopics);
        String excludedTopic = Stream.concat(topics.stream(), previousTopics.stream())
                .filter(state.getScope().excludedTopics()::contains)
                .findFirst()
                .orElse(keepsFormerTopics ? group.excludedTopic : "");
        boolean groupChanged = dropsTopics || !excludedTopic.equals(group.excludedTopic);
        group.excludedTopic = excludedTopic;
        if (dropsTopics) {
            group.unsubscribeTimestampMs = timestampMs;
        }
        for (PositionState position : group.positions.values()) {
            boolean unsubscribed = !position.isSubscribed()
                    && ((keepsFormerTopics && position.isUnsubscribed())
                            || (dropsTopics && previousTopics.contains(position.partition.topic())));
            if (groupChanged || unsubscribed != position.isUnsubscribed()) {
                position.setUnsubscribed(unsubscribed);
                state.requestStore(position);
            }
        }
    }

    private void addCommit(LogBatch batch, LoggedCommit logged) {
        PositionState position = state.findOrCreatePosition(
                logged.commit().group(), logged.commit().partition());
        if (position == null) {
            return;
        }
        boolean translation = isTranslator(batch.producerId());
        if (!translation) {
            position.group.leaderEpoch = batch.leaderEpoch();
        }
        if (batch.kind() == LogBatch.Kind.NON_TRANSACTIONAL) {
            applyCommit(position, logged, false, logged.recordOffset());
            return;
        }
        OpenTransaction transaction = openTransactions.computeIfAbsent(
                batch.producerId(), unused -> new OpenTransaction(batch.baseOffset(), new LinkedHashMap<>()));
        if (transaction.commits().put(position, logged) == null && !translation) {
            position.addOpenCommits(1);
        }
    }

    private void endTransaction(long producerId, boolean committed, long markerOffset) {
        OpenTransaction transaction = openTransactions.remove(producerId);
        if (transaction == null) {
            return;
        }
        transaction.commits().forEach((position, logged) -> {
            if (!isTranslator(producerId)) {
                position.addOpenCommits(-1);
            }
            if (committed) {
                applyCommit(position, logged, isTranslator(producerId), markerOffset);
            }
        });
    }

    private void applyCommit(PositionState position, LoggedCommit logged, boolean translation, long effectiveOffset) {
        if (!position.advanceRecordOffset(logged.recordOffset())) {
            return;
        }
        if (translation) {
            position.setTranslationTimestampMs(logged.timestampMs());
        } else {
            position.group.commitTimestampMs = Math.max(position.group.commitTimestampMs, logged.timeMs());
        }
        GroupRecord.OffsetCommit commit = logged.commit();
        if (commit.offset() == EARLIEST_OFFSET) {
            commit = new GroupRecord.OffsetCommit(
                    commit.group(), commit.partition(), 0, CommitConverter.LOG_START_EPOCH, commit.metadata());
        } else if (commit.offset() == LATEST_OFFSET
                && position.isSubscribed()
                && position.getCommittedOffset() != PositionState.NO_OFFSET
                && effectiveOffset >= knownEndOffset) {
            commit = new GroupRecord.OffsetCommit(
                    commit.group(), commit.partition(), CommitApplier.LOG_END_OFFSET, -1, commit.metadata());
        }
        if (commit.offset() < 0) {
            // Clients read a negative offset as no offset.
            removeOffset(position, effectiveOffset, logged.timestampMs());
        } else if (effectiveOffset < knownEndOffset) {
            // A truncation can expose a commit from before a rewind. It is replaced like an outdated translation.
            boolean replaceable =
                    translation || commit.offset() > position.getHistory().getOffset();
            state.setCommittedOffset(position, commit.offset(), commit.metadata(), replaceable);
        } else if (translation) {
            // A rewind is stored before its translation, unless the state topic lost its tail.
            state.applyTranslation(
                    position,
                    commit,
                    // The marker of a former owner's transaction can follow the replay.
                    logged.historical(),
                    replaying
                            && logged.recordOffset() >= knownEndOffset
                            && commit.offset() < position.getCommittedOffset());
        } else {
            commitApplier.applyCommit(
                    position, commit, effectiveOffset != logged.recordOffset(), logged.timestampMs(), logged.timeMs());
        }
    }

    private boolean isTranslator(long producerId) {
        return translatorIds.test(producerId);
    }

    private void removeOffset(PositionState position, long effectiveOffset, long timestampMs) {
        if (effectiveOffset < knownEndOffset) {
            state.setCommittedOffset(position, PositionState.NO_OFFSET, "", false);
        } else {
            state.applyRemoval(position, timestampMs);
        }
    }
}
