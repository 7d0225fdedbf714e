package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.offsetsync.map.RetentionLoss;
import io.sitemirror.worker.offsetsync.map.Segment;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Finds positions in a validated offset map. A null result means that headers are being read.
 *
 * @param minSegmentIndexes the first possible segment of positions that are known to follow a divergence
 */
public record CopySearch(
        OffsetMap map, LocalLog log, HeaderSearch headers, Map<OriginPosition, Integer> minSegmentIndexes) {

    public CopySearch(OffsetMap map, LocalLog log, HeaderSearch headers) {
        this(map, log, headers, Map.of());
    }

    /**
     * Returns a search in which {@code position} follows the lost tails that its commit has passed. A restored origin reuses
     * their leader epochs and offsets.
     */
    public CopySearch withPassedGaps(OriginPosition position, @Nullable List<OriginGap> gaps) {
        if (gaps == null || gaps.isEmpty()) {
            return this;
        }
        OriginPosition ownDivergence = OriginGap.findDivergence(position, gaps);
        int minIndex = 0;
        for (int gapIndex = 0; gapIndex < gaps.size(); gapIndex++) {
            OriginPosition end = gaps.get(gapIndex).end();
            int index = findReplacementIndex(gaps.subList(0, gapIndex + 1));
            if (index < map.segments().size()
                    && !end.equals(ownDivergence)
                    && end.topicId().equals(position.topicId())
                    && end.offset() < position.offset()) {
                minIndex = Math.max(minIndex, index);
            }
        }
        return minIndex == 0 ? this : new CopySearch(map, log, headers, Map.of(position, minIndex));
    }

    /** Returns a search in which {@code position} is in the segment {@code index} or a later one. */
    public CopySearch withMinSegmentIndex(OriginPosition position, int index) {
        return index == 0 ? this : new CopySearch(map, log, headers, Map.of(position, index));
    }

    /** Returns the segment of the last known record below {@code offset}, -1 if there is none, or null during a read. */
    public @Nullable Integer findReadSegmentIndex(long offset) {
        RangeSplit split = findSplit(new SplitQuery.AtCopyOffset(offset));
        if (split == null) {
            return null;
        }
        OffsetRange previous = split.previous();
        return previous == null ? -1 : map.findSegmentIndex(Math.min(offset, previous.getCopyEndOffset()) - 1);
    }

    /** Returns the segment that replaced the lost tail of the last of {@code gaps}, or the number of segments. */
    int findReplacementIndex(List<OriginGap> gaps) {
        OriginGap gap = gaps.get(gaps.size() - 1);
        List<Segment> segments = map.segments();
        return IntStream.range(1, gap.isLostTail() ? segments.size() : 0)
                .filter(index ->
                        segments.get(index).start().topicId().equals(gap.end().topicId())
                                && map.getSegmentEnd(index - 1)
                                        .topicId()
                                        .equals(gap.end().topicId())
                                && segments.get(index).start().offset()
                                        == gap.end().offset()
                                && segments.get(index).previousEnd().leaderEpoch()
                                        >= gap.start().leaderEpoch())
                // One backup can be restored several times.
                .skip(gaps.stream()
                                .filter(other -> other.end().equals(gap.end()))
                                .count()
                        - 1)
                .findFirst()
                .orElse(segments.size());
    }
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
        OffsetRange previous = split.previous();
        if (previous != null
                && offset == log.getStartOffset()
                && previous.getCopyEndOffset() < Math.min(offset, split.getUnmappedEndOffset())
                && map.findSegmentIndex(previous.copyOffset()) == map.findSegmentIndex(offset)) {
            // The headers of the last records below the log start are deleted, but the first retained record has one.
            RangeSplit nextSplit = findSplit(new SplitQuery.AtCopyOffset(offset + 1));
            if (nextSplit == null) {
                return null;
            }
            OffsetRange first = nextSplit.previous();
            if (first != null && first.getCopyEndOffset() > offset) {
                return convertOffset(offset, first);
            }
        }
        OriginPosition position = getOriginPosition(split, offset);
        OffsetRange next = split.next();
        boolean exact = next == null
                || offset <= split.getUnmappedStartOffset(log.getStartOffset())
                || next.originOffset() == position.offset();
        return createCommit(split, offset, exact);
    }

    /** Converts {@code offset}, given the range with the last record below it. */
    public ConvertedCommit convertOffset(long offset, OffsetRange previous) {
        return createCommit(new RangeSplit(previous, previous), offset, true);
    }

    /** A commit between two segments has the gap between them, but its position is in the first. */
    private ConvertedCommit createCommit(RangeSplit split, long offset, boolean exact) {
        OriginPosition position = getOriginPosition(split, offset);
        List<OriginGap> gaps = map.getGapsBefore(offset);
        OffsetRange previous = split.previous();
        if (previous != null && !gaps.isEmpty() && OriginGap.findDivergence(position, gaps) == null) {
            int passedCount = map.getGapsBefore(Math.min(offset, previous.getCopyEndOffset()) - 1)
                    .size();
            OriginGap last = gaps.get(gaps.size() - 1);
            OriginGap tail = new OriginGap(position, last.end());
            if (passedCount < gaps.size() && last.isLostTail() && tail.isLostTail()) {
                gaps = Stream.concat(gaps.stream(), Stream.of(tail)).toList();
            }
        }
        return new ConvertedCommit(position, exact, gaps);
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
        for (int index = minSegmentIndexes.getOrDefault(position, 0);
                index < map.segments().size();
                index++) {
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
