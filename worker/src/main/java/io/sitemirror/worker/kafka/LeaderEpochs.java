package io.sitemirror.worker.kafka;

import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/** The cached leader epochs of local partitions. All calls and callbacks are on one scheduler. */
public interface LeaderEpochs {
    /** What an election of a partition's leader can lose. */
    enum ElectionPolicy {
        /** A leader that directly succeeds another one has all of its committed records. */
        CLEAN_ONLY,
        /** Unclean elections are enabled, or that setting is unreadable. */
        MAY_BE_UNCLEAN,
        /** Each leader epoch ends with a restart, which may or may not lose records. */
        SINGLE_REPLICA
    }

    /** Returns the partition's policy, or null during its lookup. */
    @Nullable
    ElectionPolicy findElectionPolicy(TopicIdPartition partition);

    /** Returns the leader epoch, or -1 if this incarnation of the partition is not in the cache yet. */
    int getLeaderEpoch(TopicIdPartition partition);

    void requestUpdate();

    /** Returns when the cached metadata was requested, on the scheduler's clock. */
    long getRequestNanos();

    /** Runs {@code listener} after each update of the cache. */
    void addUpdateListener(Runnable listener);

    /** Stops updating {@code topic}. */
    void removeTopic(String topic);
}
