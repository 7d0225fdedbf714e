package io.sitemirror.client;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Drops the copied records that the consumer's group processed at another site before they arrived at this one. To use
 * it, add this class to the consumer's {@code interceptor.classes}.
 *
 * <p>It delivers every record after a seek or an offset reset, and whenever it cannot read the group's state. It has no
 * effect on a consumer without a {@code group.id}.
 *
 * @param <K> the key type
 * @param <V> the value type
 */
public final class ProcessedRecordInterceptor<K, V> implements ConsumerInterceptor<K, V> {
    /** False before kafka-clients 4.0. */
    static final boolean HAS_NEXT_OFFSETS = Arrays.stream(ConsumerRecords.class.getMethods())
            .anyMatch(method -> method.getName().equals("nextOffsets"));

    private @Nullable ProcessedRecordFilter filter;

    /** Creates an interceptor that {@link #configure} activates. */
    public ProcessedRecordInterceptor() {}

    ProcessedRecordInterceptor(ProcessedRecordFilter filter) {
        this.filter = filter;
    }

    @Override
    public void configure(Map<String, ?> properties) {
        if (properties.get(ConsumerConfig.GROUP_ID_CONFIG) instanceof String group) {
            // Kafka's configuration parser also trims the group ID.
            filter = new ProcessedRecordFilter(
                    new BrokerGroupState(properties, group.trim()), System::nanoTime, getMaxPollInterval(properties));
        }
    }

    @Override
    @SuppressWarnings("removal") // The only constructor before kafka-clients 4.0.
    public ConsumerRecords<K, V> onConsume(ConsumerRecords<K, V> records) {
        if (filter == null) {
            return records;
        }
        Map<TopicPartition, List<ConsumerRecord<K, V>>> delivered = new LinkedHashMap<>();
        int totalDroppedCount = 0;
        for (TopicPartition partition : records.partitions()) {
            List<ConsumerRecord<K, V>> fetched = records.records(partition);
            int droppedCount = filter.countProcessedRecords(partition, fetched);
            totalDroppedCount += droppedCount;
            if (droppedCount < fetched.size()) {
                delivered.put(partition, fetched.subList(droppedCount, fetched.size()));
            }
        }
        if (totalDroppedCount == 0) {
            return records;
        }
        if (!HAS_NEXT_OFFSETS) {
            return new ConsumerRecords<>(delivered);
        }
        Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>(records.nextOffsets());
        for (TopicPartition partition : records.nextOffsets().keySet()) {
            if (filter.isBehindTranslation(partition)) {
                nextOffsets.remove(partition);
            }
        }
        return new ConsumerRecords<>(delivered, nextOffsets);
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void close() {
        if (filter != null) {
            filter.close();
        }
    }

    /** After this time in one poll, a consumer has left its group and can no longer commit. */
    private static Duration getMaxPollInterval(Map<String, ?> properties) {
        String name = ConsumerConfig.MAX_POLL_INTERVAL_MS_CONFIG;
        Object value = properties.containsKey(name)
                ? properties.get(name)
                : ConsumerConfig.configDef().defaultValues().get(name);
        return Duration.ofMillis(Long.parseLong(String.valueOf(value).strip()));
    }
}
