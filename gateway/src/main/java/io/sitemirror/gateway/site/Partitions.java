package io.sitemirror.gateway.site;

import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.worker.config.HostPort;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The partitions and brokers of the active site, as last seen. Thread-safe. */
public interface Partitions {
    /** Returns the log of a virtual partition, or null for a placeholder. */
    @Nullable
    PartitionLog findLog(String virtualTopic, int virtualPartition);

    /** Returns whether any origin of {@code virtualTopic} exists at the site. */
    boolean hasVirtualTopic(String virtualTopic);

    @Nullable
    String findVirtualTopic(Uuid virtualTopicId);

    @Nullable
    String findLocalTopic(Uuid localTopicId);

    @Nullable
    Uuid findLocalTopicId(String localTopic);

    /** Returns the addresses by broker ID. */
    Map<Integer, HostPort> getBrokers();

    /** Completes, never exceptionally, after a metadata request that started later than this call has ended. */
    CompletableFuture<Void> refreshMetadata();

    /** Discards the offsets that are known of a broker's logs. After a restore, it can reuse their leader epochs. */
    void invalidateBroker(int brokerId);
}
