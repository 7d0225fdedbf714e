package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Finds positions in a validated offset map. Where the map omits the ranges around a position, a search starts a header
 * read and returns null; each read narrows the unmapped interval until the result is exact.
 *
 * <p>A consumer at origin position P has not read the records at or above P's offset, nor those of a later leader
 * epoch than P's: if such a record has a lower offset, it has replaced a lost one.
 */
record CopySearch(OffsetMap map, LocalLog log, HeaderCache headers) {
    /** Keeps probes this fraction of an unmapped interval away from its ends, which bounds their number. */
    private static final double MIN_PROBE_FRACTION = 1.0 / 8;

    /** Returns the position after the last record below {@code offset}, which is at most the map's end. */
    @Nullable
    OriginPosition findOriginPosition(long offset) {
        RangeSplit split = findSplit(range -> offset);
        OffsetRange previous = split.previous();
        OffsetRange next = split.next();
        long unmappedStart = split.getUnmappedStartOffset(log.getStartOffset());
        long unmappedEnd = Math.min(offset, split.getUnmappedEndOffset());
        if (next != null && unmappedStart < unmappedEnd) {
            // The distance doubles with each read that finds only a compaction gap.
            headers.loadWindow(unmappedStart, unmappedEnd - 1 - (offset - unmappedEnd), next);
            return null;
        }
        int lastSegmentIndex = map.segments().size() - 1;
        long readEndOffset = previous == null ? 0 : Math.min(offset, previous.getCopyEndOffset());
        int segmentIndex = map.findSegmentIndex(readEndOffset - 1);
        if (next == null
                && Math.max(0, segmentIndex) == lastSegmentIndex
                && !map.progress().endsWithLoss()) {
            return map.getSegmentEnd(lastSegmentIndex);
        }
        if (previous == null || segmentIndex < 0) {
            // No site knows the zero topic ID, so it translates to the log start everywhere.
            return map.hasEvictedSegments()
                    ? new OriginPosition(Uuid.ZERO_UUID, OriginPosition.UNKNOWN_EPOCH, 0)
                    : map.segments().get(0).start();
        }
        return new OriginPosition(
                map.segments().get(segmentIndex).start().topicId(),
                previous.originLeaderEpoch(),
                previous.toOriginOffset(readEndOffset));
    }

    /**
     * Returns the offset of the first record that a consumer at {@code position} has not read.
     *
     * @param originTopicId the latest known incarnation of the origin topic
     */
    @Nullable
    LocalPosition findLocalPosition(OriginPosition position, Uuid originTopicId) {
        int segmentIndex = findSegmentIndex(position);
        if (segmentIndex < 0) {
            return map.segments().isEmpty() || position.topicId().equals(originTopicId)
                    ? log.createPosition(map.progress().copyEndOffset(), Kind.CLAMPED)
                    : log.createPosition(0, Kind.DIVERGED);
        }
        ToLongFunction<OffsetRange> boundary = createBoundary(position, segmentIndex);
        RangeSplit split = findSplit(boundary);
        OffsetRange previous = split.previous();
        OffsetRange next = split.next();
        long unmappedStart = split.getUnmappedStartOffset(log.getStartOffset());
        if (next != null && unmappedStart < next.emptyFromOffset()) {
            double fraction = estimateFraction(previous, next, position.offset());
            long distance = (long) (fraction * (double) (next.emptyFromOffset() - unmappedStart));
            headers.loadWindow(unmappedStart, unmappedStart + distance, next);
            return null;
        }
        if (segmentIndex == 0
                && map.hasEvictedSegments()
                && split.getUnmappedStartOffset(0) <= map.segments().get(0).copyOffset()) {
            return log.createPosition(0, Kind.DIVERGED);
        }
        long offset =
                next == null ? map.progress().copyEndOffset() : Math.max(next.copyOffset(), boundary.applyAsLong(next));
        return log.createPosition(offset, classify(position, segmentIndex, split, offset));
    }

    private Kind classify(OriginPosition position, int segmentIndex, RangeSplit split, long offset) {
        OriginPosition end = map.getSegmentEnd(segmentIndex);
        OffsetRange next = split.next();
        if (isAfter(position, end) && position.offset() != end.offset()) {
            return segmentIndex == map.segments().size() - 1 ? Kind.CLAMPED : Kind.DIVERGED;
        }
        long originOffset = next != null && map.findSegmentIndex(offset) == segmentIndex
                ? next.toOriginOffset(offset)
                : end.offset();
        if (originOffset < position.offset()) {
            return Kind.DIVERGED;
        }
        boolean followsDeletedRecords = split.getUnmappedStartOffset(0) < split.getUnmappedEndOffset();
        return followsDeletedRecords && originOffset > position.offset() ? Kind.RAISED : Kind.EXACT;
    }

    private RangeSplit findSplit(ToLongFunction<OffsetRange> boundary) {
        RangeSplit split = RangeSplit.find(map.progress().ranges(), boundary);
        return split.getUnmappedStartOffset(0) < split.getUnmappedEndOffset()
                ? split.narrow(RangeSplit.find(headers.getRanges(), boundary))
                : split;
    }

    /** Returns the first segment of the position's topic that reaches the position, else its last one, else -1. */
    private int findSegmentIndex(OriginPosition position) {
        int result = -1;
        for (int index = 0; index < map.segments().size(); index++) {
            OriginPosition end = map.getSegmentEnd(index);
            if (end.topicId().equals(position.topicId())) {
                result = index;
                if (!isAfter(position, end)) {
                    break;
                }
            }
        }
        return result;
    }

    private ToLongFunction<OffsetRange> createBoundary(OriginPosition position, int segmentIndex) {
        long segmentStart = map.segments().get(segmentIndex).copyOffset();
        long segmentEnd = segmentIndex == map.segments().size() - 1
                ? Long.MAX_VALUE
                : map.segments().get(segmentIndex + 1).copyOffset();
        return range -> {
            boolean laterEpoch = position.leaderEpoch() >= 0 && range.originLeaderEpoch() > position.leaderEpoch();
            long readCount = (laterEpoch || position.offset() <= range.originOffset())
                    ? 0
                    : Math.min(range.recordCount(), position.offset() - range.originOffset());
            return Math.max(segmentStart, Math.min(segmentEnd, range.copyOffset() + readCount));
        };
    }

    private static boolean isAfter(OriginPosition position, OriginPosition other) {
        boolean epochsKnown = position.leaderEpoch() >= 0 && other.leaderEpoch() >= 0;
        return (epochsKnown && position.leaderEpoch() != other.leaderEpoch())
                ? position.leaderEpoch() > other.leaderEpoch()
                : position.offset() > other.offset();
    }

    /** Estimates how far into the readable, unmapped offsets before {@code next} the {@code originOffset} lies. */
    private double estimateFraction(@Nullable OffsetRange previous, OffsetRange next, long originOffset) {
        if (previous == null
                || previous.getCopyEndOffset() < log.getStartOffset()
                || previous.getOriginEndOffset() >= next.originOffset()) {
            return 0.5;
        }
        double fraction = (double) (originOffset - previous.getOriginEndOffset())
                / (double) (next.originOffset() - previous.getOriginEndOffset());
        return Math.max(MIN_PROBE_FRACTION, Math.min(1 - MIN_PROBE_FRACTION, fraction));
    }
}
