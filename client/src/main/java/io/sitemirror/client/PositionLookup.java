package io.sitemirror.client;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads one group's {@link ClampedPosition}s at one site. It needs Read and Describe on {@link ClampedPosition#TOPIC}.
 * Not thread-safe.
 */
public final class PositionLookup implements AutoCloseable {
    private static final int POLL_TIMEOUT_MS = 20;
    private static final int MAX_REPLACED_OFFSET_COUNT = 64;

    private record Deletion(ClampedPosition position, long timeMs) {}

    private final Map<TopicPartition, Deletion> deletions = new HashMap<>();

    /** For each position's earlier committed offsets, the timestamp of the record that replaced them. */
    private final Map<TopicPartition, TreeMap<Long, Long>> replacementTimesMs = new HashMap<>();

    private final Map<TopicPartition, ClampedPosition> positions = new HashMap<>();
    private final Consumer<byte[], byte[]> consumer;
    private final String group;
    private final byte[] keyPrefix;

    /** Connects with the addresses and credentials in {@code consumerProperties}; its group settings are ignored. */
    public PositionLookup(Map<String, ?> consumerProperties, String group) {
        this(createConsumer(consumerProperties), group);
    }

    PositionLookup(Consumer<byte[], byte[]> consumer, String group) {
        this.consumer = consumer;
        this.group = group;
        keyPrefix = ClampedPosition.encodeKeyPrefix(group);
    }

    /**
     * Returns the current positions by local partition. Each call reads only the records written since the last one.
     *
     * @throws KafkaException if the topic cannot be read to its end within {@code timeout}
     */
    public Map<TopicPartition, ClampedPosition> readPositions(Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        if (consumer.assignment().isEmpty()) {
            int partitionCount =
                    consumer.partitionsFor(ClampedPosition.TOPIC, timeout).size();
            if (partitionCount == 0) {
                return Map.of();
            }
            consumer.assign(List.of(new TopicPartition(
                    ClampedPosition.TOPIC, ClampedPosition.getGroupPartition(group, partitionCount))));
        }
        consumer.endOffsets(consumer.assignment(), getRemainingTime(deadlineNanos))
                .forEach((partition, endOffset) -> {
                    while (consumer.position(partition, getRemainingTime(deadlineNanos)) < endOffset) {
                        consumer.poll(Duration.ofMillis(POLL_TIMEOUT_MS)).forEach(this::applyRecord);
                    }
                });
        return Map.copyOf(positions);
    }

    /** Returns the position's earlier committed offsets that were replaced at or after {@code startTimeMs}. */
    NavigableSet<Long> getReplacedOffsets(TopicPartition partition, long startTimeMs) {
        return replacementTimesMs.getOrDefault(partition, new TreeMap<>()).entrySet().stream()
                .filter(entry -> entry.getValue() >= startTimeMs)
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the last value of a position that was deleted at or after {@code startTimeMs}. */
    Optional<ClampedPosition> findDeletedPosition(TopicPartition partition, long startTimeMs) {
        return Optional.ofNullable(deletions.get(partition))
                .filter(deletion -> deletion.timeMs() >= startTimeMs)
                .map(Deletion::position);
    }

    @Override
    public void close() {
        consumer.close();
    }

    private void applyRecord(ConsumerRecord<byte[], byte[]> record) {
        byte[] key = record.key();
        if (key == null
                || key.length < keyPrefix.length + Integer.BYTES
                || Arrays.mismatch(key, keyPrefix) != keyPrefix.length) {
            return;
        }
        TopicPartition partition = ClampedPosition.decodePartition(key, keyPrefix.length);
        ClampedPosition position = record.value() == null ? null : ClampedPosition.decodeValue(record.value());
        ClampedPosition previous = position == null ? positions.remove(partition) : positions.put(partition, position);
        if (previous == null) {
            deletions.remove(partition);
            replacementTimesMs.remove(partition);
            return;
        }
        if (position == null) {
            deletions.put(partition, new Deletion(previous, record.timestamp()));
            return;
        }
        TreeMap<Long, Long> timesMs = replacementTimesMs.computeIfAbsent(partition, unused -> new TreeMap<>());
        if (position.committedOffset() < previous.committedOffset()) {
            // An aborted translation restores the offset that it replaced. Any other decrease is a rewind.
            boolean isRestored = timesMs.containsKey(position.committedOffset());
            timesMs.tailMap(isRestored ? position.committedOffset() : Long.MIN_VALUE)
                    .clear();
            return;
        }
        timesMs.put(previous.committedOffset(), record.timestamp());
        if (timesMs.size() > MAX_REPLACED_OFFSET_COUNT) {
            timesMs.pollFirstEntry();
        }
    }

    private Duration getRemainingTime(long deadlineNanos) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
            throw new TimeoutException("Timed out reading " + ClampedPosition.TOPIC + " for group '" + group + "'");
        }
        return Duration.ofNanos(remainingNanos);
    }

    static Consumer<byte[], byte[]> createConsumer(Map<String, ?> consumerProperties) {
        Map<String, Object> properties = new HashMap<>(consumerProperties);
        properties
                .keySet()
                .removeIf(name -> name.startsWith("group.") || name.contains("fetch.") || name.startsWith("max.poll."));
        properties.remove(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG);
        properties.remove(ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG);
        properties.computeIfPresent(
                ConsumerConfig.CLIENT_ID_CONFIG, (name, clientId) -> clientId + "-sitemirror-lookup");
        properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        // A pending fetch delays the next end offset request on the same connection.
        properties.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, POLL_TIMEOUT_MS);
        return new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }
}
