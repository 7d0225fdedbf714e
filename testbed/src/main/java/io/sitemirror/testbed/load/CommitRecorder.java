package io.sitemirror.testbed.load;

import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Reports the partitions of a consumer's commits, which omit those whose position awaits validation after a leader change. */
public final class CommitRecorder implements ConsumerInterceptor<byte[], byte[]> {
    /** The consumer property whose value is the set that receives the partitions. */
    static final String PARTITIONS_CONFIG = "sitemirror.committed.partitions";

    private Set<TopicPartition> committedPartitions = new HashSet<>();

    @Override
    @SuppressWarnings("unchecked") // The property has no other source than StockConsumerGroup.
    public void configure(Map<String, ?> configs) {
        committedPartitions = (Set<TopicPartition>) Objects.requireNonNull(configs.get(PARTITIONS_CONFIG));
    }

    @Override
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
        return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        committedPartitions.addAll(offsets.keySet());
    }

    @Override
    public void close() {
        // The set belongs to the consumer's owner.
    }
}
