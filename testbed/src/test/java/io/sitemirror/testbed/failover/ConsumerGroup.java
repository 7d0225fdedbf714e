package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.failover.MirroredTopic.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** A group of stock consumers that reads one {@link MirroredTopic} at any site. */
record ConsumerGroup(MirroredTopic topic, String id, Map<String, Object> properties) {
    /** Polls until exactly {@code count} records were delivered, and returns their values. */
    static List<Integer> pollValues(Consumer<String, String> consumer, int count) {
        List<Integer> values = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + MirroredTopic.TIMEOUT.toNanos();
        while (values.size() < count && deadlineNanos - System.nanoTime() > 0) {
            consumer.poll(MirroredTopic.POLL_INTERVAL).forEach(record -> values.add(Integer.valueOf(record.value())));
        }
        assertThat(values).hasSize(count);
        return values;
    }

    /** Asserts that the next records have the values from {@code startValue} up to {@code endValue}. */
    static void expectValues(Consumer<String, String> consumer, int startValue, int endValue) {
        assertThat(pollValues(consumer, 1)).as("first record").containsExactly(startValue);
        assertThat(pollValues(consumer, endValue - startValue - 1)).isEqualTo(listValues(startValue + 1, endValue));
    }

    static List<Integer> listValues(int startValue, int endValue) {
        return IntStream.range(startValue, endValue).boxed().toList();
    }

    ConsumerGroup withProperty(String name, Object value) {
        Map<String, Object> extended = new HashMap<>(properties);
        extended.put(name, value);
        return new ConsumerGroup(topic, id, extended);
    }

    Consumer<String, String> createConsumer(String site) {
        Map<String, Object> combined =
                new HashMap<>(Map.of("group.id", id, "auto.offset.reset", "earliest", "max.poll.records", 1));
        combined.putAll(properties);
        return topic.createConsumer(site, combined);
    }

    Consumer<String, String> joinAt(String site) {
        Consumer<String, String> consumer = createConsumer(site);
        consumer.subscribe(topic.getPattern());
        return consumer;
    }

    /** Joins at {@code site}, expects the values from {@code startValue} up to {@code endValue}, commits and leaves. */
    void consumeAt(String site, int startValue, int endValue) {
        try (Consumer<String, String> consumer = joinAt(site)) {
            expectValues(consumer, startValue, endValue);
            consumer.commitSync();
        }
    }

    /** Returns the group's commit at {@code site}, or null. */
    OffsetAndMetadata fetchCommit(String site) throws Exception {
        return topic.getAdmin(site)
                .listConsumerGroupOffsets(id)
                .partitionsToOffsetAndMetadata()
                .get()
                .get(topic.getPartition(site));
    }

    void resetOffset(String site, long offset) throws Exception {
        topic.getAdmin(site)
                .alterConsumerGroupOffsets(id, Map.of(topic.getPartition(site), new OffsetAndMetadata(offset)))
                .all()
                .get();
    }

    /** Waits until the commit at {@code site} is after exactly the records whose values are below {@code nextValue}. */
    void awaitPosition(String site, int nextValue, int lastValue) {
        NavigableMap<Long, Integer> log = topic.awaitLog(site, lastValue);
        long expectedCount =
                log.values().stream().filter(value -> value < nextValue).count();
        waitUntil(() -> {
            OffsetAndMetadata commit = fetchCommit(site);
            assertThat(commit).as("commit of %s at %s", id, site).isNotNull();
            assertThat(log.headMap(commit.offset()).size())
                    .as("records before the commit of %s at %s", id, site)
                    .isEqualTo(expectedCount);
        });
    }
}
