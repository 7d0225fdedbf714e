package io.sitemirror.worker.position.ingest;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardPosition;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Receives the records of {@code __consumer_offsets} in the order in which they take effect at the broker.
 *
 * @param <P> the listener's type of position
 */
public interface OffsetsListener<P extends ShardPosition> {
    /**
     * A commit and its record.
     *
     * @param timestampMs the record's timestamp
     * @param timeMs when the commit counts as activity
     * @param historical whether it was written before the shard was taken over
     */
    record LoggedCommit(
            GroupRecord.OffsetCommit commit, long recordOffset, long timestampMs, long timeMs, boolean historical) {}

    /** Returns null for a new position that exceeds a limit. */
    @Nullable
    P findOrCreatePosition(String group, TopicPartition partition);

    /** Returns whether a limit has refused any of the records so far. */
    boolean hasRefusedRecords();

    /** Returns whether no record at or after {@code recordOffset} has set the position, and makes that record its last. */
    boolean advanceRecordOffset(P position, long recordOffset);

    /** An application has written a commit, which may yet be aborted, in a batch of {@code leaderEpoch}. */
    void onApplicationRecord(P position, int leaderEpoch);

    /** Changes the number of applications' open transactions that hold the position. */
    void addOpenCommits(P position, int count);

    /** Applies a commit that took effect at {@code effectiveOffset}: its own record, or its transaction's marker. */
    void applyCommit(P position, LoggedCommit logged, boolean translation, long effectiveOffset);

    void applyRemoval(P position, long recordOffset, long timestampMs);

    void applySubscription(GroupRecord.SubscriptionChange change, int leaderEpoch, long timestampMs, long recordOffset);

    /** The replay has shown that {@code group} has had members of the KIP-848 protocol. */
    void onReplayedEpochChange(String group);
}
