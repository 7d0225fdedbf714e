package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/** Follows the end offsets of local partitions without blocking. */
final class EndOffsetPoller {
    private final Map<TopicPartition, KafkaFuture<ListOffsetsResultInfo>> lookups = new HashMap<>();
    private final Map<TopicPartition, Long> endOffsets = new HashMap<>();
    private final TopicAdmin admin;

    EndOffsetPoller(TopicAdmin admin) {
        this.admin = admin;
    }

    /** Applies the finished lookups, and starts the next ones. {@code topics} is keyed by local topic name. */
    void pollEndOffsets(Map<String, OriginTopic> topics) {
        lookups.forEach((partition, lookup) -> {
            if (lookup.isDone() && !lookup.isCompletedExceptionally()) {
                endOffsets.put(partition, TopicAdmin.getResult(lookup).offset());
            }
        });
        if (lookups.values().stream().allMatch(KafkaFuture::isDone)) {
            startLookups(topics);
        }
    }

    /** Discards the end offsets, which would be outdated at the next poll. */
    void clear() {
        lookups.clear();
        endOffsets.clear();
    }

    /** Returns the last known end offsets of the polled partitions. */
    Map<TopicPartition, Long> getEndOffsets() {
        return endOffsets;
    }

    private void startLookups(Map<String, OriginTopic> topics) {
        Set<TopicPartition> partitions = new HashSet<>();
        topics.forEach((name, topic) -> IntStream.range(0, topic.partitionCount())
                .forEach(index -> partitions.add(new TopicPartition(name, index))));
        endOffsets.keySet().retainAll(partitions);
        lookups.clear();
        if (!partitions.isEmpty()) {
            ListOffsetsResult result = admin.requestEndOffsets(partitions);
            partitions.forEach(partition -> lookups.put(partition, result.partitionResult(partition)));
        }
    }
}
