package io.sitemirror.gateway.api;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Collects per-partition items for a message that lists them by topic. */
final class ByTopic<K, P> {
    private final Map<K, List<P>> partitionsByTopic = new LinkedHashMap<>();

    void addPartition(K topic, P partition) {
        partitionsByTopic.computeIfAbsent(topic, unused -> new ArrayList<>()).add(partition);
    }

    boolean isEmpty() {
        return partitionsByTopic.isEmpty();
    }

    <T> List<T> listTopics(BiFunction<K, List<P>, T> createTopic) {
        List<T> topics = new ArrayList<>(partitionsByTopic.size());
        partitionsByTopic.forEach((topic, partitions) -> topics.add(createTopic.apply(topic, partitions)));
        return topics;
    }
}
