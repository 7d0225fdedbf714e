package io.sitemirror.worker.retention;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Finds in a copy's offset maps what it holds of former topics. Without their records, an operator has chosen its additional
 * partitions and kept limits for this site alone.
 */
final class FormerTopicFinder {
    private FormerTopicFinder() {}

    /** Reads no map of a copy that has its origin's partitions and limits. */
    static FormerTopics findFormerTopics(
            RemoteTopic copy, Map<String, Long> formerLimits, Function<CopyId, OffsetMap> offsetMaps) {
        int originPartitionCount = copy.origin().partitionCount();
        if (formerLimits.isEmpty() && copy.partitionCount() <= originPartitionCount) {
            return FormerTopics.NONE;
        }
        List<CopyPartition> partitions = CopyPartition.listPartitions(copy);
        int partitionCount = partitions.stream()
                .skip(originPartitionCount)
                .filter(partition -> offsetMaps.apply(partition.getId()).getLastRange() != null
                        || copy.adoptedPrefixes().containsKey(partition.index()))
                .mapToInt(partition -> partition.index() + 1)
                .max()
                .orElse(0);
        boolean hasFormerTopic = partitions.stream()
                .flatMap(partition -> offsetMaps.apply(partition.getId()).segments().stream())
                .anyMatch(segment ->
                        !segment.start().topicId().equals(copy.origin().topicId()));
        return new FormerTopics(partitionCount, hasFormerTopic ? formerLimits : Map.of());
    }

    /** Returns false only if each partition of {@code copy} has reached the current origin topic, and retains no earlier record. */
    static boolean mayRetainFormerRecords(RemoteTopic copy, Function<CopyId, OffsetMap> offsetMaps, TopicAdmin admin) {
        Map<TopicPartition, Long> formerEnds = new HashMap<>();
        Map<TopicPartition, OffsetSpec> formerPartitions = new HashMap<>();
        for (CopyPartition partition : CopyPartition.listPartitions(copy)) {
            if (partition.index() >= copy.origin().partitionCount()) {
                formerPartitions.put(partition.getTopicPartition(), OffsetSpec.latest());
                continue;
            }
            long formerEnd = findFormerEnd(partition, offsetMaps.apply(partition.getId()));
            if (formerEnd < 0) {
                return true;
            }
            formerEnds.put(partition.getTopicPartition(), formerEnd);
        }
        formerEnds.putAll(admin.findOffsets(formerPartitions, (partition, failure) -> {}));
        Map<TopicPartition, Long> logStarts = admin.findOffsets(
                formerEnds.keySet().stream()
                        .collect(Collectors.toMap(partition -> partition, partition -> OffsetSpec.earliest())),
                (partition, failure) -> {});
        return logStarts.size() < Math.max(1, copy.partitionCount())
                || logStarts.entrySet().stream()
                        .anyMatch(start -> start.getValue() < formerEnds.getOrDefault(start.getKey(), Long.MAX_VALUE));
    }

    /** Returns the copy offset below which records of former topics can be, or -1 if more can follow. */
    private static long findFormerEnd(CopyPartition partition, OffsetMap map) {
        List<Segment> segments = map.segments();
        Uuid topicId = partition.copy().origin().topicId();
        if (segments.isEmpty()
                || !segments.get(segments.size() - 1).start().topicId().equals(topicId)) {
            return -1;
        }
        for (int index = segments.size() - 1; index > 0; index--) {
            OriginPosition previousStart = segments.get(index - 1).start();
            if (!previousStart.topicId().equals(topicId)
                    && segments.get(index).previousEnd().offset() != previousStart.offset()) {
                return segments.get(index).copyOffset();
            }
        }
        // A map that was rebuilt from headers, or has lost segments, says nothing about the offsets before it.
        return map.hasEvictedSegments()
                        || map.completeFromOffset() > 0
                        || partition.copy().adoptedPrefixes().containsKey(partition.index())
                ? segments.get(0).copyOffset()
                : 0;
    }
}
