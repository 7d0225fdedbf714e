package io.sitemirror.worker.migration;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader.OffsetRange;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.topic.OriginTopic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Finds the origin offsets at which another replicator continues stopped copies without a gap or a duplicate. */
final class ResumeOffsets {
    /** A partition of a copy, its stored offset map, and its current origin. */
    record Copy(TopicPartition partition, OffsetMap map, OriginTopic origin) {}

    private ResumeOffsets() {}

    /** Omits each copy whose log contradicts its map, as after a truncation or the other replicator's start. */
    static Map<TopicPartition, Long> findOffsets(RangeReader reader, List<Copy> copies) {
        Map<TopicPartition, OffsetRange> logs =
                reader.getLogRanges(copies.stream().map(Copy::partition).toList());
        Map<TopicPartition, TailCheck> checks = new HashMap<>();
        Map<TopicPartition, OffsetRange> tails = new HashMap<>();
        for (Copy copy : copies) {
            OffsetRange log = requireNonNull(logs.get(copy.partition()));
            long mappedEndOffset = copy.map().progress().copyEndOffset();
            // Without a segment, only a log that still has its first offset can be confirmed.
            if (mappedEndOffset <= log.endOffset() && (!copy.map().segments().isEmpty() || log.firstOffset() == 0)) {
                boolean hasLastRecord =
                        copy.map().getLastRange() != null && copy.map().getRecordsEndOffset() > log.firstOffset();
                checks.put(copy.partition(), new TailCheck(copy, hasLastRecord));
                tails.put(
                        copy.partition(),
                        new OffsetRange(
                                hasLastRecord
                                        ? copy.map().getRecordsEndOffset() - 1
                                        : Math.max(log.firstOffset(), mappedEndOffset),
                                log.endOffset()));
            }
        }
        reader.readRanges(
                tails,
                (partition, record) -> requireNonNull(checks.get(partition)).checkRecord(record));
        Map<TopicPartition, Long> offsets = new HashMap<>();
        checks.forEach((partition, check) -> {
            if (check.confirmed) {
                offsets.put(
                        partition,
                        check.end.topicId().equals(check.copy.origin().topicId()) ? check.end.offset() : 0);
            }
        });
        return offsets;
    }

    private static final class TailCheck {
        private final Copy copy;
        private OriginPosition end;
        private boolean confirmed;

        TailCheck(Copy copy, boolean hasLastRecord) {
            this.copy = copy;
            end = copy.map().segments().isEmpty()
                    ? new OriginPosition(copy.origin().topicId(), 0, 0)
                    : copy.map().getSegmentEnd(copy.map().segments().size() - 1);
            // Compaction also removes a last record that is a tombstone.
            confirmed = !hasLastRecord || copy.origin().isCompacted();
        }

        /** Returns whether {@code record} is the last mapped one, or the next one that a killed worker copied. */
        boolean checkRecord(LogRecord record) {
            OriginHeader header = OriginHeader.find(record.headers()).orElse(null);
            if (record.offset() < copy.map().getRecordsEndOffset()) {
                confirmed = header != null
                        && header.offset()
                                == requireNonNull(copy.map().getLastRange()).toOriginOffset(record.offset());
            } else if (header != null && header.topicId().equals(end.topicId()) && header.offset() == end.offset()) {
                end = header.getNextPosition();
            } else {
                confirmed = false;
            }
            return confirmed;
        }
    }
}
