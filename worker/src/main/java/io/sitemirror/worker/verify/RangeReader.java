package io.sitemirror.worker.verify;

import io.sitemirror.worker.kafka.KafkaClients;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads the committed records of offset ranges with a blocking stock consumer. */
public final class RangeReader implements AutoCloseable {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);
    private static final int FETCH_BYTES_PER_BROKER = 2 << 20;

    /** The offsets from {@code firstOffset} up to, but excluding, {@code endOffset}. */
    public record OffsetRange(long firstOffset, long endOffset) {}

    private final Consumer<byte[], byte[]> consumer;

    public RangeReader(KafkaClients clients) {
        this(clients.createConsumer(
                "range-reader",
                IsolationLevel.READ_COMMITTED,
                Map.of(
                        ConsumerConfig.FETCH_MAX_BYTES_CONFIG,
                        FETCH_BYTES_PER_BROKER,
                        ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG,
                        20)));
    }

    RangeReader(Consumer<byte[], byte[]> consumer) {
        this.consumer = consumer;
    }

    /** Returns each partition's range from its log start to its last stable offset. */
    public Map<TopicPartition, OffsetRange> getLogRanges(Collection<TopicPartition> partitions) {
        Map<TopicPartition, Long> startOffsets = consumer.beginningOffsets(partitions);
        Map<TopicPartition, OffsetRange> ranges = new HashMap<>();
        consumer.endOffsets(partitions)
                .forEach((partition, endOffset) ->
                        ranges.put(partition, new OffsetRange(startOffsets.getOrDefault(partition, 0L), endOffset)));
        return ranges;
    }

    /** Passes the records of {@code ranges} to {@code handler}, in offset order per partition. */
    public void readRanges(
            Map<TopicPartition, OffsetRange> ranges,
            java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> handler) {
        Map<TopicPartition, OffsetRange> remaining = new HashMap<>(ranges);
        remaining.values().removeIf(range -> range.firstOffset() >= range.endOffset());
        consumer.unsubscribe();
        consumer.assign(remaining.keySet());
        remaining.forEach((partition, range) -> consumer.seek(partition, range.firstOffset()));
        long lastProgressNanos = System.nanoTime();
        while (!remaining.isEmpty()) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(100));
            if (!records.isEmpty()) {
                lastProgressNanos = System.nanoTime();
            } else if (System.nanoTime() - lastProgressNanos > STALL_TIMEOUT.toNanos()) {
                throw new TimeoutException("No record of "
                        + remaining.keySet().iterator().next() + " arrived for " + STALL_TIMEOUT.toSeconds() + " s");
            }
            // A position also advances without records: over markers, and when retention resets it.
            for (TopicPartition partition : records.isEmpty() ? Set.copyOf(remaining.keySet()) : records.partitions()) {
                long endOffset =
                        remaining.getOrDefault(partition, new OffsetRange(0, 0)).endOffset();
                records.records(partition).stream()
                        .filter(record -> record.offset() < endOffset)
                        .forEach(handler);
                if (consumer.position(partition) >= endOffset) {
                    consumer.pause(Set.of(partition));
                    remaining.remove(partition);
                }
            }
        }
    }

    @Override
    public void close() {
        consumer.close();
    }
}
