package io.sitemirror.worker.kafka.group;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The writes of the position shards. Each request gets exactly one callback, never from inside the call. After {@code
 * onFailure} a write may still take effect, even in a later transaction of the same producer epoch.
 */
public interface GroupWriter {
    /** A record of a compacted topic; a null {@code value} deletes the key. */
    record KeyValue(byte[] key, byte @Nullable [] value) {}

    /**
     * Commits offsets without a member ID, which brokers accept whether or not the group has members.
     *
     * @param routingGroup a group in the same partition of {@code __consumer_offsets}, whose coordinator is cached
     * @param onResult receives the partitions that were rejected for a reason specific to them or to the group
     */
    void commitOffsets(
            ProducerIdentity producer,
            String routingGroup,
            String group,
            Map<TopicPartition, OffsetAndMetadata> offsets,
            Consumer<Map<TopicPartition, KafkaException>> onResult,
            Consumer<KafkaException> onFailure);

    /** Returns whether a commit to the coordinator of {@code routingGroup} would find a connection that is idle or can be added. */
    boolean hasSpareConnection(String routingGroup);

    /** Commits {@code metadata} with offset 0, outside a transaction, for a group without members. */
    void commitMetadata(
            String group,
            TopicPartition partition,
            String metadata,
            Runnable onSuccess,
            Consumer<KafkaException> onFailure);

    /** Fetches the metadata of a committed offset, which is empty if there is none. */
    void fetchMetadata(
            String group, TopicPartition partition, Consumer<String> onResult, Consumer<KafkaException> onFailure);

    /** Fetches all committed offsets of {@code group}. It has none if it does not exist or may not be described. */
    void fetchOffsets(String group, Consumer<Map<TopicPartition, Long>> onResult, Consumer<KafkaException> onFailure);

    /** Sends {@code batch} once. It is durable only when it can be read, which may be after {@code onSuccess}. */
    void appendBatch(
            TopicPartition partition, ProduceBatch batch, Runnable onSuccess, Consumer<KafkaException> onFailure);

    /** Returns the cached replicas, and refreshes them if they are old. */
    CoordinatorReplicas getCoordinatorReplicas();
}
