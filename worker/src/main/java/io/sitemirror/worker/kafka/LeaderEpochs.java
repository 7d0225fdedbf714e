package io.sitemirror.worker.kafka;

import org.apache.kafka.common.TopicIdPartition;

/** The cached leader epochs of local partitions. All calls and callbacks are on one scheduler. */
public interface LeaderEpochs {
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
