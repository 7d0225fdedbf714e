package io.sitemirror.worker.retention;

import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.RemoteTopic;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Finds in a copy's offset maps whether its additional partitions and kept limits belong to a former topic. Otherwise an
 * operator has chosen them for this site alone.
 */
final class FormerTopicFinder {
    private FormerTopicFinder() {}

    /** Reads no map of a copy that has its origin's partitions and limits. */
    static FormerTopics findFormerTopics(
            RemoteTopic copy, Map<String, Long> keptLimits, Function<CopyId, OffsetMap> offsetMaps) {
        int originPartitionCount = copy.origin().partitionCount();
        if (keptLimits.isEmpty() && copy.partitionCount() <= originPartitionCount) {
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
        return new FormerTopics(partitionCount, hasFormerTopic ? keptLimits : Map.of());
    }
}
