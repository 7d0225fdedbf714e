package io.sitemirror.testbed.gateway;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A stock {@code assign()} consumer of all listed partitions, whose operations and results name no offset or virtual index. */
final class ScriptedConsumer implements AutoCloseable {
    private static final int ORIGIN_PARTITION_COUNT = 3;

    private final Map<String, ConsumerRecord<String, String>> receivedRecords = new LinkedHashMap<>();
    private final String address;
    private final String groupId;
    private final String topic;
    private final IntUnaryOperator toListedIndex;
    private KafkaConsumer<String, String> consumer;

    /** {@code toListedIndex} converts the index of one of North's partitions. */
    ScriptedConsumer(String address, String groupId, String topic, IntUnaryOperator toListedIndex) {
        this.address = address;
        this.groupId = groupId;
        this.topic = topic;
        this.toListedIndex = toListedIndex;
        consumer = createConsumer("read_committed");
    }

    void startAtBeginning() {
        consumer.seekToBeginning(consumer.assignment());
        commitPositions();
    }

    /** Discards the positions that are not committed. */
    void restart() {
        consumer.close();
        consumer = createConsumer("read_committed");
    }

    void commitPositions() {
        consumer.commitSync(consumer.assignment().stream()
                .collect(Collectors.toMap(
                        partition -> partition, partition -> new OffsetAndMetadata(consumer.position(partition)))));
    }

    void seekToBeginning(int index) {
        consumer.seekToBeginning(List.of(getPartition(index)));
        consumer.position(getPartition(index));
    }

    void seekToEnd(int index) {
        consumer.seekToEnd(List.of(getPartition(index)));
        consumer.position(getPartition(index));
    }

    void seekToValue(String value) {
        ConsumerRecord<String, String> record = receivedRecords.get(value);
        consumer.seek(new TopicPartition(topic, record.partition()), record.offset());
    }

    /** Returns them in an order that does not depend on the timing of fetches. */
    List<String> listReceivedValues() {
        return receivedRecords.keySet().stream().sorted().toList();
    }

    /** Polls until each position has reached its end offset, and returns the values and errors by North's partition. */
    Map<Integer, List<String>> readToEnd() {
        Map<Integer, List<String>> events = new TreeMap<>();
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
        await().atMost(GatewayFixture.TIMEOUT)
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(1))
                .until(() -> {
                    try {
                        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(20))) {
                            receivedRecords.put(record.value(), record);
                            addEvent(events, record.partition(), record.value());
                        }
                    } catch (OffsetOutOfRangeException e) {
                        e.partitions().forEach(partition -> addEvent(events, partition.partition(), "out of range"));
                        consumer.seekToBeginning(e.partitions());
                    }
                    return endOffsets.entrySet().stream()
                            .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
                });
        return events;
    }

    /** A transaction's markers are written after its producer has been answered. */
    void awaitMarkers(int index) {
        List<TopicPartition> partitions = List.of(getPartition(index));
        try (KafkaConsumer<String, String> uncommitted = createConsumer("read_uncommitted")) {
            await().atMost(GatewayFixture.TIMEOUT)
                    .pollInSameThread()
                    .until(() -> consumer.endOffsets(partitions).equals(uncommitted.endOffsets(partitions)));
        }
    }

    long selectRetainedOffset(int index, Random random) {
        TopicPartition partition = getPartition(index);
        return random.nextLong(
                consumer.beginningOffsets(List.of(partition)).get(partition),
                consumer.endOffsets(List.of(partition)).get(partition) + 1);
    }

    @Override
    public void close() {
        consumer.close();
    }

    private void addEvent(Map<Integer, List<String>> events, int listedIndex, String event) {
        int index = IntStream.range(0, ORIGIN_PARTITION_COUNT)
                .filter(candidate -> toListedIndex.applyAsInt(candidate) == listedIndex)
                .findFirst()
                .orElse(-1);
        events.computeIfAbsent(index, unused -> new ArrayList<>()).add(event);
    }

    private TopicPartition getPartition(int index) {
        return new TopicPartition(topic, toListedIndex.applyAsInt(index));
    }

    private KafkaConsumer<String, String> createConsumer(String isolationLevel) {
        KafkaConsumer<String, String> result = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        address,
                        "group.id",
                        groupId,
                        "client.id",
                        groupId + "-" + isolationLevel,
                        "isolation.level",
                        isolationLevel,
                        "enable.auto.commit",
                        "false",
                        "auto.offset.reset",
                        "none",
                        "fetch.max.wait.ms",
                        "20"),
                new StringDeserializer(),
                new StringDeserializer());
        result.assign(result.partitionsFor(topic).stream()
                .map(partition -> new TopicPartition(topic, partition.partition()))
                .toList());
        return result;
    }
}
