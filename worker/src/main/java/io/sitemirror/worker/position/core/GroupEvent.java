package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * An input of {@link GroupMachine#applyEvent}. Partitions have their local names. A {@code timestampMs} is that of a record
 * in {@code __consumer_offsets}, and a {@code timeMs} is the worker's wall clock. Records must arrive in the order in which
 * they take effect; one whose {@code recordOffset} is not above the position's is ignored.
 */
public sealed interface GroupEvent {
    /** An event that concerns one partition. */
    sealed interface PositionEvent extends GroupEvent {
        TopicPartition partition();
    }

    /** What the catalog shows about another replicator in the partition of a commit. */
    enum Adoption {
        NONE,
        /** Another replicator may still write the copy. */
        UNADOPTED_COPY,
        /** Another replicator wrote all records before the offset. */
        IN_PREFIX,
        /** The offset follows such records, and no worker owned the shard at the time of the commit. */
        AFTER_PREFIX_WITHOUT_WORKER
    }

    /**
     * An application or an operator has committed {@code offset}, which can be negative.
     *
     * @param timeMs when the commit counts as activity: the current time, or {@code timestampMs} for a former owner's record
     * @param stateMissing whether the record precedes the takeover of a shard that had no stored state
     */
    record Committed(
            TopicPartition partition,
            long offset,
            int leaderEpoch,
            String metadata,
            long recordOffset,
            long timestampMs,
            long timeMs,
            boolean transactional,
            boolean stateMissing,
            Adoption adoption)
            implements PositionEvent {}

    /**
     * A worker's transaction has committed {@code offset}. See {@link Committed} for {@code stateMissing}.
     *
     * @param importCompleted whether {@link ImportCompleted} has brought every rewind that the translation can reflect
     */
    record Translated(
            TopicPartition partition,
            long offset,
            String metadata,
            long recordOffset,
            long timestampMs,
            boolean stateMissing,
            boolean importCompleted)
            implements PositionEvent {}

    /** An open transaction has a commit in {@code partition}. The event only gives the position an index. */
    record PositionOpened(TopicPartition partition) implements PositionEvent {}

    /** The offset has expired, or was deleted by itself, with its group or with its topic. */
    record Removed(TopicPartition partition, long recordOffset, long timestampMs) implements PositionEvent {}

    /** The log is going to be read again from its start, because it has lost or compacted unread records. */
    record OffsetsDiscarded() implements GroupEvent {}

    /** A record that took effect before the stored progress was read again. A negative {@code offset} is a tombstone. */
    record Reread(TopicPartition partition, long offset, String metadata, long recordOffset, boolean translation)
            implements PositionEvent {}

    /** The members now subscribe to {@code topics}, which is empty if the group has none. Every rebalance causes this event. */
    record MembersChanged(Set<String> topics, Set<String> patterns, long timeMs) implements GroupEvent {}

    /** Only the departure of the last members remains in the log. Their broker-side {@code patterns} may be empty. */
    record SubscriptionCompacted(Set<String> patterns) implements GroupEvent {}

    /** The members precede a restart of the site, and the coordinator removes the dead ones by {@code untilMs}. */
    record MembersUnconfirmed(long untilMs) implements GroupEvent {}

    /** The group's commit metadata and the catalog show a Kafka Streams application with internal topics. */
    record StatefulStreamsDetected() implements GroupEvent {}

    /** A checkpoint of any site, including this one, was imported, relayed or returned. */
    record CheckpointReceived(TopicPartition partition, Checkpoint checkpoint, long timeMs) implements PositionEvent {}

    record FactsReceived(GroupFacts facts) implements GroupEvent {}

    /** Every other site has sent its current checkpoints since the takeover, and has returned this site's. */
    record ImportCompleted() implements GroupEvent {}

    /** Every change up to {@code revision}, a result of {@link Group#getRevision}, is durable. */
    record Stored(int revision) implements GroupEvent {}

    /** The stored state had {@code facts} and {@code localFacts}. It precedes the group's positions. */
    record GroupLoaded(GroupFacts facts, LocalFacts localFacts) implements GroupEvent {}

    record PositionLoaded(Position position) implements GroupEvent {}

    record SettingsChanged(GroupSettings settings) implements GroupEvent {}

    /** {@link GroupSettings#getRefreshIntervalMs} has elapsed. {@code hasOutage} tells whether any two sites are cut off. */
    record TimerExpired(long timeMs, boolean hasOutage) implements GroupEvent {}

    /** Removes a group that {@link Group#isUnused} before its checkpoints' retention has ended. */
    record Evicted() implements GroupEvent {}

    /** The result of {@link SeedSelector#selectSeeds}, without the seeds that exceed a limit. */
    record SeedsSelected(List<Seed> seeds, long timeMs) implements GroupEvent {}

    /** The local topic has {@code topicId}, which is {@link Uuid#ZERO_UUID} if it no longer exists. */
    record TopicChecked(TopicPartition partition, Uuid topicId) implements PositionEvent {}

    /**
     * {@code commit} is at the local {@code offset} and has {@code progress}, which is null if it has no meaning.
     *
     * @param version that of the commit, or the one that the conversion has shown to be right
     */
    record Converted(
            TopicPartition partition,
            PendingCommit commit,
            Version version,
            long offset,
            @Nullable Progress progress) implements PositionEvent {}

    /** The log was truncated below {@code commit} before its conversion, so it changes no checkpoint. */
    record CommitDiscarded(TopicPartition partition, PendingCommit commit) implements PositionEvent {}

    /** The copy has found a gap, or the origin has located an adopted record, that changes this site's {@code checkpoint}. */
    record ProgressCorrected(TopicPartition partition, Checkpoint checkpoint, Progress progress)
            implements PositionEvent {}

    /** The local log start is {@code logStartOffset}, and the group is known to have read up to {@code commitOffset}. */
    record LogStartObserved(TopicPartition partition, long commitOffset, long logStartOffset)
            implements PositionEvent {}

    /** The next translation has {@code lineage}. If it {@code lowers} the offset, one that does not is an earlier one. */
    record LineagePlanned(TopicPartition partition, Lineage lineage, boolean lowers) implements PositionEvent {}

    /** The translation of {@code checkpoint} waits for a lookup, or none does if it is null. */
    record LookupStarted(TopicPartition partition, @Nullable Checkpoint checkpoint) implements PositionEvent {}

    /** The broker holds {@code translation}, which this owner has planned. It follows {@link Translated} for a write. */
    record TranslationConfirmed(TopicPartition partition, Translation translation) implements PositionEvent {}

    /** The origin has lost the records from {@code end} up to {@link Position#unclamped}, and reuses their offsets. */
    record UnclampedLowered(TopicPartition partition, OriginPosition end) implements PositionEvent {}

    /** The committed offset is one of a deleted copy or of a truncated log, so a translation may replace it. */
    record CommitOutdated(TopicPartition partition) implements PositionEvent {}

    /** The site no longer accepts the source of its translation, which therefore becomes its own commit. */
    record TranslationAdopted(TopicPartition partition) implements PositionEvent {}

    /** After the commit at {@code recordOffset}, record filters had stored a replay up to {@code replayEndOffset}, or 0. */
    record ReplayChecked(TopicPartition partition, long recordOffset, long replayEndOffset, long timeMs)
            implements PositionEvent {}

    /**
     * {@code reset-offsets}: the committed offset is a rewind that supersedes all known checkpoints, even if it is unchanged.
     *
     * @param topics the catalog's entries for the group's topics, by local name
     */
    record ResetCommand(TopicPartition partition, Map<String, TopicView> topics, long timeMs)
            implements PositionEvent {}

    /**
     * {@code failover --to} this site. It acknowledges deletions, and lets an owner take the other sites' positions.
     *
     * @param resolvesConflicts whether the positions that this site holds end the group's conflicts
     */
    record MoveCommand(boolean resolvesConflicts, long timeMs) implements GroupEvent {}

    /** The group is about to start here with a declared subscription, also if no site has reported a commit of it. */
    record SeedCommand(List<Seed> seeds, long timeMs) implements GroupEvent {}

    /** {@code failover --consistent}: the group restarts at {@code checkpoint}, an earlier one of a source. */
    record RewindCommand(TopicPartition partition, Checkpoint checkpoint, long timeMs) implements PositionEvent {}

    /** {@code delete-group}: every site discards the group's checkpoints and deletes its offsets. */
    record DeleteCommand(long timeMs) implements GroupEvent {}
}
