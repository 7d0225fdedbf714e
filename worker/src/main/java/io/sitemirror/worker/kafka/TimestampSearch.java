package io.sitemirror.worker.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Finds offsets by record timestamp. A broker's lookup also matches markers, which have the time of their append, so in
 * a copy it is only a lower bound. The search reads on from there.
 */
public final class TimestampSearch {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(1);

    private TimestampSearch() {}

    /**
     * Returns each partition's first record offset with a timestamp of at least {@code timestampMs}, or else its end.
     */
    public static Map<TopicPartition, Long> findOffsets(
            Consumer<byte[], byte[]> consumer, List<TopicPartition> partitions, long timestampMs) {
        Map<TopicPartition, Long> offsets = new HashMap<>(consumer.endOffsets(partitions));
        Map<TopicPartition, Long> positions = new HashMap<>();
        consumer.offsetsForTimes(
                        partitions.stream().collect(Collectors.toMap(partition -> partition, partition -> timestampMs)))
                .forEach((partition, lowerBound) -> {
                    if (lowerBound != null) {
                        positions.put(partition, lowerBound.offset());
                    }
                });
        consumer.assign(positions.keySet());
        consumer.resume(positions.keySet());
        positions.forEach(consumer::seek);
        long progressNanos = System.nanoTime();
        while (!positions.isEmpty()) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
            for (TopicPartition partition :
                    List.copyOf(records.isEmpty() ? positions.keySet() : records.partitions())) {
                records.records(partition).stream()
                        .filter(record -> record.timestamp() >= timestampMs)
                        .findFirst()
                        .ifPresent(record -> offsets.merge(partition, record.offset(), Math::min));
                long position = consumer.position(partition);
                if (position > requireNonNull(positions.put(partition, position))) {
                    progressNanos = System.nanoTime();
                }
                if (position >= requireNonNull(offsets.get(partition))) {
                    positions.remove(partition);
                    consumer.pause(List.of(partition));
                }
            }
            if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                throw new TimeoutException("Partitions " + positions.keySet() + " returned nothing for "
                        + PROGRESS_TIMEOUT.toSeconds() + " s.");
            }
        }
        return offsets;
    }
}
