package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.offsetsync.map.RetentionLoss;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Finds positions in a validated offset map. A null result means that headers are being read. */
public record CopySearch(OffsetMap map, LocalLog log, HeaderSearch headers) {
    /**
     * Returns the position after the last known record below {@code offset}, which is at most the map's end. The result
     * is not exact if compaction could have removed a later record below that offset.
     */
    @Nullable
    public ConvertedCommit convertOffset(long offset) {
        RangeSplit split = findSplit(new SplitQuery.AtCopyOffset(offset));
        if (split == null) {
            return null;
        }
        OriginPosition position = getOriginPosition(split, offset);
        OffsetRange next = split.next();
        boolean exact = next == null
                || offset <= split.getUnmappedStartOffset(log.getStartOffset())
                || next.originOffset() == position.offset();
        return new ConvertedCommit(position, exact, map.getGapsBefore(offset));
    }

    /** Converts {@code offset}, given the range with the last record below it. */
    public ConvertedCommit convertOffset(long offset, OffsetRange previous) {
        return new ConvertedCommit(
                getOriginPosition(new RangeSplit(previous, previous), offset), true, map.getGapsBefore(offset));
    }

    private OriginPosition getOriginPosition(RangeSplit split, long offset) {
        OffsetRange previous = split.previous();
        int lastSegmentIndex = map.segments().size() - 1;
        long readEndOffset = previous == null ? 0 : Math.min(offset, previous.getCopyEndOffset());
        int segmentIndex = map.findSegmentIndex(readEndOffset - 1);
        if (split.next() == null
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
     * @param laterIncarnation whether the position is beyond the copy if no segment has its topic ID
     */
    @Nullable
    public LocalPosition findLocalPosition(OriginPosition position, boolean laterIncarnation) {
        int segmentIndex = findSegmentIndex(position);
        if (segmentIndex < 0) {
            return laterIncarnation
                    ? log.createPosition(map.progress().copyEndOffset(), Kind.CLAMPED)
                    : log.createPosition(0, Kind.DIVERGED);
        }
        SplitQuery query = createQuery(position, segmentIndex);
        RangeSplit split = findSplit(query);
        if (split == null) {
            return null;
        }
        if (segmentIndex == 0
                && map.hasEvictedSegments()
                && split.getUnmappedStartOffset(0) <= map.segments().get(0).copyOffset()) {
            return log.createPosition(0, Kind.DIVERGED);
        }
        OffsetRange next = split.next();
        long offset =
                next == null ? map.progress().copyEndOffset() : Math.max(next.copyOffset(), query.getBoundary(next));
        Kind kind = classify(position, segmentIndex, split, offset);
        if (next == null
                || !hasUnknownBatch(split, offset)
                || (kind == Kind.EXACT && next.originOffset() == position.offset())) {
            return log.createPosition(offset, kind);
        }
        OffsetRange previous = split.previous();
        boolean followsPrevious = previous != null && previous.getOriginEndOffset() == position.offset();
        return log.createPosition(split.getUnmappedStartOffset(0), followsPrevious ? kind : Kind.BEFORE_GAP);
    }

    /** Returns whether a batch that may be a copied one lies between {@code offset} and the last known record. */
    public boolean followsUnknownBatch(long offset) {
        RangeSplit split = findSplit(new SplitQuery.AtCopyOffset(offset));
        return split == null || hasUnknownBatch(split, offset);
    }

    boolean hasUnknownBatch(RangeSplit split, long endOffset) {
        return endOffset > log.getStartOffset() && headers.hasUnknownBatch(split.getUnmappedStartOffset(0), endOffset);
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
        return originOffset > position.offset()
                        && (followsDeletedRecords || lacksRecords(position, originOffset, segmentIndex))
                ? Kind.RAISED
                : Kind.EXACT;
    }

    /** Returns whether a segment never got some origin offsets from {@code position} up to {@code endOffset}. */
    private boolean lacksRecords(OriginPosition position, long endOffset, int segmentIndex) {
        for (RetentionLoss loss : map.losses()) {
            if (map.findSegmentIndex(loss.copyOffset()) == segmentIndex
                    && loss.gap().end().topicId().equals(position.topicId())
                    && loss.gap().start().offset() < endOffset
                    && position.offset() < loss.gap().end().offset()) {
                return true;
            }
        }
        return position.offset() < map.segments().get(segmentIndex).start().offset();
    }

    SplitQuery.AtOriginPosition createQuery(OriginPosition position, int segmentIndex) {
        return new SplitQuery.AtOriginPosition(
                position,
                map.segments().get(segmentIndex).copyOffset(),
                segmentIndex == map.segments().size() - 1
                        ? Long.MAX_VALUE
                        : map.segments().get(segmentIndex + 1).copyOffset());
    }

    @Nullable
    RangeSplit findSplit(SplitQuery query) {
        return headers.resolveSplit(query, RangeSplit.find(map.progress().ranges(), query));
    }

    /** Returns the first segment of the position's topic that reaches the position, else its last one, else -1. */
    int findSegmentIndex(OriginPosition position) {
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

    private static boolean isAfter(OriginPosition position, OriginPosition other) {
        boolean epochsKnown = position.leaderEpoch() >= 0 && other.leaderEpoch() >= 0;
        return (epochsKnown && position.leaderEpoch() != other.leaderEpoch())
                ? position.leaderEpoch() > other.leaderEpoch()
                : position.offset() > other.offset();
    }
}
