package io.sitemirror.worker.kafka.produce;

import org.apache.kafka.common.TopicIdPartition;

/** Writes to partition leaders with {@code acks=all}. Nothing is retried, and no callback runs inside a call. */
public interface ProduceClient {
    /** Batches of at least this size have their own connections, so that a backlog does not delay live records. */
    int MIN_BULK_BATCH_SIZE = 32 << 10;

    /** Returns an appender, which holds no resources. */
    PartitionAppender createAppender(TopicIdPartition partition);

    /** Runs {@code callback} after the next metadata response, which this call requests. */
    void refreshMetadata(Runnable callback);

    /** Returns the timeouts that are safe for all brokers that have answered. */
    BrokerTimeouts getBrokerTimeouts();
}
