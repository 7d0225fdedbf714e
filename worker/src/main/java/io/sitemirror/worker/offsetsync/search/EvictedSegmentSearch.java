package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.log.CopiedBatchFilter;
import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Finds a group's first unread record before a map's first segment. Incarnations have no order, so it scans the headers. */
public final class EvictedSegmentSearch {
    private static final int MAX_SCANNED_OFFSET_COUNT = 100_000;
    private static final int MAX_RESULT_COUNT = 64;

    private final Map<Map<Uuid, OriginPosition>, Long> results = new HashMap<>();
    private final PartitionReader reader;
    private final LocalLog log;
    private final Runnable onResult;

    public EvictedSegmentSearch(PartitionReader reader, LocalLog log, Runnable onResult) {
        this.reader = reader;
        this.log = log;
        this.onResult = onResult;
    }

    /** Returns an offset below which the consumer has read every retained record, or {@link LocalLog#PENDING}. */
    public long findReadEndOffset(OffsetMap map, OriginPosition position, @Nullable List<OriginGap> gaps) {
        Map<Uuid, OriginPosition> readEnds = Stream.concat(
                        Stream.of(position),
                        Stream.ofNullable(gaps).flatMap(List::stream).flatMap(EvictedSegmentSearch::streamStarts))
                .filter(end -> map.segments().stream()
                        .noneMatch(segment -> segment.start().topicId().equals(end.topicId())))
                .collect(Collectors.toMap(
                        OriginPosition::topicId,
                        end -> end,
                        BinaryOperator.minBy(Comparator.comparingLong(OriginPosition::offset))));
        long startOffset = log.getStartOffset();
        long endOffset = Math.min(map.segments().get(0).copyOffset(), startOffset + MAX_SCANNED_OFFSET_COUNT);
        if (!readEnds.isEmpty()
                && startOffset < endOffset
                && results.size() < MAX_RESULT_COUNT
                && results.putIfAbsent(readEnds, LocalLog.PENDING) == null) {
            reader.scanHeaders(
                    startOffset, endOffset, log.getLeaderEpoch(), new CopiedBatchFilter(() -> map), new Scan(readEnds));
        }
        return results.getOrDefault(readEnds, 0L);
    }

    /** The reader's operations must have been cancelled. */
    public void discardResults() {
        results.clear();
    }

    /** A gap between two topics can also cover the first offsets of the second. */
    private static Stream<OriginPosition> streamStarts(OriginGap gap) {
        return gap.start().topicId().equals(gap.end().topicId()) || gap.end().offset() == 0
                ? Stream.of(gap.start())
                : Stream.of(gap.start(), new OriginPosition(gap.end().topicId(), OriginPosition.UNKNOWN_EPOCH, 0));
    }

    private final class Scan implements PartitionReader.HeaderListener {
        private final Map<Uuid, OriginPosition> readEnds;
        private final Map<Uuid, Long> lastOffsets = new HashMap<>();
        private long readEndOffset;
        private boolean stopped;
        private @Nullable Uuid unconfirmedTopicId;

        Scan(Map<Uuid, OriginPosition> readEnds) {
            this.readEnds = readEnds;
        }

        @Override
        public boolean onHeader(long copyOffset, OriginHeader header) {
            OriginPosition readEnd = readEnds.get(header.topicId());
            Long lastOffset = lastOffsets.put(header.topicId(), header.offset());
            // An offset that does not increase belongs to the replacement of a lost tail.
            stopped |= readEnd == null
                    || !header.isBefore(readEnd)
                    || (lastOffset != null && header.offset() <= lastOffset)
                    || (unconfirmedTopicId != null && !unconfirmedTopicId.equals(header.topicId()));
            // Records of an earlier leader epoch may be a lost tail, until one of the consumer's epoch continues them.
            if (!stopped && readEnd != null && header.leaderEpoch() == readEnd.leaderEpoch()) {
                readEndOffset = copyOffset + 1;
                unconfirmedTopicId = null;
            } else {
                unconfirmedTopicId = header.topicId();
            }
            return !stopped;
        }

        @Override
        public void onUnknownBatch(long copyOffset) {
            stopped = true;
        }

        @Override
        public boolean shouldFetch(long nextOffset) {
            return !stopped;
        }

        @Override
        public void onComplete(long nextOffset) {
            results.put(readEnds, readEndOffset);
            onResult.run();
        }

        @Override
        public void onLogChanged() {
            onComplete(readEndOffset);
        }
    }
}
