package io.sitemirror.worker.migration;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader.OffsetRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Finds by a binary search where workers have continued the partitions of an adopted topic. */
record CopiedStartSearch(RangeReader reader, Uuid originTopicId) {
    /** A log can end with the markers of many fences. */
    private static final int TAIL_OFFSET_COUNT = 100;

    /** Returns the offset after the last foreign record of each partition in which copied records follow it. */
    Map<TopicPartition, Long> findStartOffsets(List<TopicPartition> partitions) {
        Map<TopicPartition, OffsetRange> ranges = new HashMap<>(reader.getLogRanges(partitions));
        Map<TopicPartition, OffsetRange> probes = new HashMap<>(ranges);
        probes.replaceAll((partition, range) -> new OffsetRange(
                Math.max(range.firstOffset(), range.endOffset() - TAIL_OFFSET_COUNT), range.endOffset()));
        Map<TopicPartition, Boolean> lastCopied = classifyRecords(probes, true);
        ranges.keySet().removeIf(partition -> !lastCopied.getOrDefault(partition, true));
        Set<TopicPartition> continuedPartitions = new HashSet<>();
        while (true) {
            probes.clear();
            ranges.forEach((partition, range) -> {
                if (range.firstOffset() < range.endOffset()) {
                    probes.put(
                            partition,
                            new OffsetRange((range.firstOffset() + range.endOffset()) >>> 1, range.endOffset()));
                }
            });
            if (probes.isEmpty()) {
                break;
            }
            Map<TopicPartition, Boolean> firstCopied = classifyRecords(probes, false);
            probes.forEach((partition, probe) -> {
                if (firstCopied.getOrDefault(partition, false)) {
                    continuedPartitions.add(partition);
                }
                ranges.computeIfPresent(
                        partition,
                        (unused, range) -> firstCopied.getOrDefault(partition, true)
                                ? new OffsetRange(range.firstOffset(), probe.firstOffset())
                                : new OffsetRange(probe.firstOffset() + 1, range.endOffset()));
            });
        }
        ranges.keySet().retainAll(continuedPartitions);
        return ranges.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().firstOffset()));
    }

    /** Returns whether the first or last record of each range was copied. A range without records is absent. */
    private Map<TopicPartition, Boolean> classifyRecords(Map<TopicPartition, OffsetRange> ranges, boolean selectsLast) {
        Map<TopicPartition, Boolean> copied = new HashMap<>();
        reader.readRanges(Map.copyOf(ranges), (partition, record) -> {
            copied.put(
                    partition,
                    OriginHeader.find(record.headers())
                            .filter(header -> header.topicId().equals(originTopicId))
                            .isPresent());
            return selectsLast;
        });
        return copied;
    }
}
