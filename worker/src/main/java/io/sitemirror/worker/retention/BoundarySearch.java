package io.sitemirror.worker.retention;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.offsetsync.map.CopyLayout.Section;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Finds the copy offset after the last record below an origin offset, by bisection. The offset map only narrows the
 * search: the result always follows a copied record whose header was read.
 */
final class BoundarySearch {
    private static final int MAX_OFFSETS_PER_PROBE = 2_000;

    private final OffsetMap map;
    private final Uuid originTopicId;
    private final long originEndOffset;
    private long lowOffset;
    private long highOffset;
    private long probeOffset;

    /** Searches {@code section} from {@code startOffset} on for the records below {@code originEndOffset}. */
    BoundarySearch(OffsetMap map, Section section, long startOffset, Uuid originTopicId, long originEndOffset) {
        this.map = map;
        this.originTopicId = originTopicId;
        this.originEndOffset = originEndOffset;
        lowOffset = startOffset;
        highOffset = section.endOffset();
        probeOffset = Math.max(startOffset, section.startOffset());
        for (OffsetRange range : map.progress().ranges()) {
            if (range.copyOffset() >= section.startOffset() && range.copyOffset() < section.endOffset()) {
                long count = Math.min(Math.max(0, originEndOffset - range.originOffset()), range.recordCount());
                if (count > 0) {
                    probeOffset = Math.max(probeOffset, range.copyOffset() + count - 1);
                }
                if (count < range.recordCount()) {
                    highOffset = Math.min(highOffset, count > 0 ? range.copyOffset() + count : range.emptyFromOffset());
                }
            }
        }
    }

    /** Completes all {@code searches}. Each step reads all their partitions at once. */
    static void runSearches(RangeReader reader, Map<TopicPartition, BoundarySearch> searches) {
        Map<TopicPartition, BoundarySearch> pending = new HashMap<>(searches);
        pending.values().removeIf(BoundarySearch::isComplete);
        while (!pending.isEmpty()) {
            Map<TopicPartition, RangeReader.OffsetRange> ranges = new HashMap<>();
            pending.forEach((partition, search) -> ranges.put(partition, search.getProbeRange()));
            reader.readRanges(ranges, new RangeReader.RecordHandler() {
                @Override
                public boolean acceptsBatch(TopicPartition partition, LogBatch batch) {
                    return isCopiedBatch(Objects.requireNonNull(pending.get(partition)).map, batch);
                }

                @Override
                public boolean handleRecord(TopicPartition partition, LogRecord record) {
                    return Objects.requireNonNull(pending.get(partition)).applyRecord(record);
                }
            });
            pending.values().forEach(BoundarySearch::finishProbe);
            pending.values().removeIf(BoundarySearch::isComplete);
        }
    }

    /** Returns the result, which is the start offset if no record is known to be below the origin offset. */
    long getEndOffset() {
        return lowOffset;
    }

    private boolean isComplete() {
        return probeOffset >= highOffset;
    }

    private RangeReader.OffsetRange getProbeRange() {
        return new RangeReader.OffsetRange(probeOffset, highOffset);
    }

    /** An application that republishes a record into the copy forwards its origin header. */
    static boolean isCopiedBatch(OffsetMap map, LogBatch batch) {
        return batch.kind() == LogBatch.Kind.NON_TRANSACTIONAL
                && (map.hasSinkProducer(batch.producerId())
                        || map.mapsOffset(batch.baseOffset(), batch.lastOffset() + 1));
    }

    private boolean applyRecord(LogRecord record) {
        OriginHeader header = OriginHeader.find(record.headers()).orElse(null);
        if (header != null && header.topicId().equals(originTopicId) && header.offset() < originEndOffset) {
            lowOffset = record.offset() + 1;
            return lowOffset - probeOffset < MAX_OFFSETS_PER_PROBE;
        }
        highOffset = Math.max(lowOffset, probeOffset);
        return false;
    }

    private void finishProbe() {
        if (lowOffset <= probeOffset) {
            highOffset = probeOffset;
        }
        probeOffset = highOffset - lowOffset <= MAX_OFFSETS_PER_PROBE ? lowOffset : (lowOffset + highOffset) / 2;
    }
}
