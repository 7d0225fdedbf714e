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

/** Notices without blocking that a partition has received a fifth of the records for which a size limit has slack. */
final class WriteBurstDetector {
    private static final long BURST_OFFSET_COUNT = 1_000_000;

    private final Map<TopicPartition, Long> baseOffsets = new HashMap<>();
    private final Map<TopicPartition, KafkaFuture<ListOffsetsResultInfo>> lookups = new HashMap<>();
    private final Map<TopicPartition, Long> endOffsets = new HashMap<>();
    private final TopicAdmin admin;

    WriteBurstDetector(TopicAdmin admin) {
        this.admin = admin;
    }

    /** Returns whether a burst has occurred since the last one. {@code topics} is keyed by local topic name. */
    boolean pollBurst(Map<String, OriginTopic> topics) {
        boolean burst = false;
        for (Map.Entry<TopicPartition, KafkaFuture<ListOffsetsResultInfo>> lookup : lookups.entrySet()) {
            if (lookup.getValue().isDone() && !lookup.getValue().isCompletedExceptionally()) {
                long endOffset = TopicAdmin.getResult(lookup.getValue()).offset();
                endOffsets.put(lookup.getKey(), endOffset);
                if (endOffset - baseOffsets.merge(lookup.getKey(), endOffset, Math::min) >= BURST_OFFSET_COUNT) {
                    baseOffsets.put(lookup.getKey(), endOffset);
                    burst = true;
                }
            }
        }
        if (lookups.values().stream().allMatch(KafkaFuture::isDone)) {
            startLookups(topics);
        }
        return burst;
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
        baseOffsets.keySet().retainAll(partitions);
        endOffsets.keySet().retainAll(partitions);
        lookups.clear();
        if (!partitions.isEmpty()) {
            ListOffsetsResult result = admin.requestEndOffsets(partitions);
            partitions.forEach(partition -> lookups.put(partition, result.partitionResult(partition)));
        }
    }
}
