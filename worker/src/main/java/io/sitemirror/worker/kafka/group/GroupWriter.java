package io.sitemirror.worker.kafka.group;

import io.sitemirror.worker.kafka.ProducerIdentity;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Writes inside an open transaction. Each call gets exactly one callback, never from inside the call. After {@code
 * onFailure} the write may still take effect, even in a later transaction, so the caller must get a new producer epoch.
 */
public interface GroupWriter {
    /** A record of a compacted topic; a null {@code value} deletes the key. */
    record KeyValue(byte[] key, byte @Nullable [] value) {}

    /** The first offset of an appended batch, and the base sequence of the next batch. */
    record AppendResult(long baseOffset, int nextSequence) {}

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

    /** Starts a lookup of the coordinator, because a commit to a former one fails. It has no callback. */
    void refreshCoordinator(String routingGroup);

    /** Returns whether a commit to the coordinator of {@code routingGroup} would not queue behind another request. */
    boolean hasIdleConnection(String routingGroup);

    /** Appends one batch. */
    void appendRecords(
            ProducerIdentity producer,
            TopicPartition partition,
            int baseSequence,
            List<KeyValue> records,
            Consumer<AppendResult> onSuccess,
            Consumer<KafkaException> onFailure);
}
