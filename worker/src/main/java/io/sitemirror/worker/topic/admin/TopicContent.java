package io.sitemirror.worker.topic.admin;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * What the first and the last records of a topic's partitions show about their writer.
 *
 * @param foreign whether a partition starts with a record that has no origin header
 * @param originTopicIds the topics that the origin headers name
 */
public record TopicContent(boolean foreign, Set<Uuid> originTopicIds) {
    /** A log can end with the markers of many fences. */
    private static final int TAIL_OFFSET_COUNT = 100;

    public boolean isEmpty() {
        return !foreign && originTopicIds.isEmpty();
    }

    static TopicContent readContent(RangeReader reader, List<TopicPartition> partitions) {
        Map<TopicPartition, RangeReader.OffsetRange> ranges = new HashMap<>(reader.getLogRanges(partitions));
        Set<TopicPartition> foreignPartitions = new HashSet<>();
        Set<Uuid> topicIds = new HashSet<>();
        reader.readRanges(ranges, (partition, record) -> {
            OriginHeader.find(record.headers())
                    .ifPresentOrElse(header -> topicIds.add(header.topicId()), () -> foreignPartitions.add(partition));
            return false;
        });
        if (foreignPartitions.isEmpty()) {
            ranges.replaceAll((partition, range) -> new RangeReader.OffsetRange(
                    Math.max(range.firstOffset(), range.endOffset() - TAIL_OFFSET_COUNT), range.endOffset()));
            reader.readRanges(ranges, (partition, record) -> {
                OriginHeader.find(record.headers()).ifPresent(header -> topicIds.add(header.topicId()));
                return true;
            });
        }
        return new TopicContent(!foreignPartitions.isEmpty(), topicIds);
    }
}
