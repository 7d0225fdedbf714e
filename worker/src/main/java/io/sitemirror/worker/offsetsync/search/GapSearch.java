package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.offsetsync.map.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** One search for the first record of this copy that precedes a position, but that the committing site never got. */
public final class GapSearch {
    private static final long NO_RECORD = Long.MAX_VALUE;

    private final CopySearch search;
    private final List<Segment> segments;

    /** The records below this offset are not searched. */
    private final long minOffset;

    /** The commit's position and the starts of its losses, except those that are known to be in a lost tail. */
    private final List<OriginPosition> unmarkedPositions;

    /** By the last position in a lost tail, the first segment that has replaced it and can reuse its coordinates. */
    private final Map<OriginPosition, Integer> replacementIndexes = new HashMap<>();

    private long firstOffset = NO_RECORD;
    private boolean pending;

    private GapSearch(CopySearch search, long minOffset, List<OriginPosition> unmarkedPositions) {
        this.unmarkedPositions = unmarkedPositions;
        this.minOffset = minOffset;
        this.search = search;
        this.segments = search.map().segments();
    }

    /**
     * Returns that record's offset, {@code translation} if there is none, or null while headers are being read.
     *
     * @param gaps the gaps of the committing site's copy before {@code position}
     * @param readEndOffset the group has read the records below this offset
     */
    public static @Nullable LocalPosition limitTranslation(
            CopySearch search,
            LocalPosition translation,
            OriginPosition position,
            List<OriginGap> gaps,
            long readEndOffset) {
        GapSearch gapSearch = new GapSearch(search, readEndOffset, listUnmarkedPositions(position, gaps));
        int segmentCount = gapSearch.countSegmentsToSearch(position);
        if (gaps.isEmpty() && segmentCount == 0) {
            return translation;
        }
        List<OriginPosition> readEnds = new ArrayList<>();
        for (int index = 0; index < gaps.size(); index++) {
            OriginGap gap = gaps.get(index);
            if (gap.start().topicId().equals(gap.end().topicId())) {
                int replacementIndex = search.findReplacementIndex(gaps.subList(0, index + 1));
                gapSearch.searchGap(
                        gap, gap.isRetentionLoss() ? gapSearch.omitAbsentTails(readEnds) : readEnds, replacementIndex);
                readEnds.add(gap.start());
                if (gap.isLostTail()) {
                    gapSearch.replacementIndexes.merge(gap.start(), replacementIndex, Math::min);
                }
            } else if (gap.end().offset() > 0 && !resumesFormerTopic(gap, gaps)) {
                gapSearch.searchGap(
                        new OriginGap(getTopicStart(gap.end().topicId()), gap.end()),
                        readEnds,
                        gapSearch.segments.size());
            }
        }
        // A topic's end follows all of its other gaps, even one that has the same copy offset and is listed later.
        gaps.stream()
                .filter(gap -> !gap.start().topicId().equals(gap.end().topicId()))
                .forEach(gap -> readEnds.add(gap.start()));
        readEnds.add(position);
        for (int index = 0; index < segmentCount; index++) {
            gapSearch.firstOffset = Math.min(gapSearch.firstOffset, gapSearch.findUnreachedRecord(index, readEnds));
        }
        gapSearch.searchReplacement(position, OriginGap.findDivergence(position, gaps));
        return gapSearch.getResult(translation);
    }

    /**
     * Like {@link #limitTranslation}, for a commit at the origin, which has no trace of its lost tails. A group has not read
     * their records from {@code groupOffset} on. With -1, it counts as having started after them.
     */
    public static @Nullable LocalPosition limitOriginTranslation(
            CopySearch search, LocalPosition translation, OriginPosition position, long groupOffset) {
        if ((groupOffset < 0 && groupOffset != OffsetTranslator.NOTHING_REACHED)
                || translation.offset() <= groupOffset) {
            return translation;
        }
        GapSearch gapSearch = new GapSearch(search, Math.max(0, groupOffset), List.of(position));
        int segmentCount = gapSearch.countSegmentsToSearch(position);
        // Another topic between two segments of this one was lost in a restore, like a tail.
        // A rebuilt origin cannot name the former topic in which the group's offset lies.
        boolean topicStarted = groupOffset >= 0;
        for (int index = 0; index < segmentCount; index++) {
            topicStarted |= gapSearch.hasTopicId(index, position.topicId());
            if (topicStarted) {
                gapSearch.firstOffset =
                        Math.min(gapSearch.firstOffset, gapSearch.findUnreachedRecord(index, List.of(position)));
            }
        }
        return gapSearch.getResult(translation);
    }

    /**
     * Like {@link #limitTranslation}, for lost tails that history IDs have identified.
     *
     * @param readEnds by segment index, the position up to which the group has read that segment
     * @param minOffset the group has passed the records below this offset
     */
    public static @Nullable LocalPosition limitToTails(
            CopySearch search, LocalPosition translation, Map<Integer, OriginPosition> readEnds, long minOffset) {
        GapSearch gapSearch = new GapSearch(search, minOffset, List.of());
        for (Map.Entry<Integer, OriginPosition> readEnd : readEnds.entrySet()) {
            long offset = gapSearch.findUnreadRecord(readEnd.getValue(), readEnd.getKey());
            gapSearch.firstOffset = Math.min(gapSearch.firstOffset, offset);
        }
        return gapSearch.getResult(translation);
    }

    /**
     * Returns {@code translation}, unless {@code position} names a record both in a lost tail and in its replacement. The group
     * then stays at {@code groupOffset}, between the starts of the two.
     */
    public static @Nullable LocalPosition limitAmbiguousTranslation(
            CopySearch search, LocalPosition translation, OriginPosition position, long groupOffset) {
        if (search.map().segments().size() < 2 || translation.offset() == groupOffset) {
            return translation;
        }
        GapSearch gapSearch = new GapSearch(search, 0, List.of(position));
        int index = search.findSegmentIndex(position);
        for (int laterIndex = index + 1; index >= 0 && laterIndex < gapSearch.segments.size(); laterIndex++) {
            Segment later = gapSearch.segments.get(laterIndex);
            boolean awaitsRecord = later.copyOffset() >= search.map().getRecordsEndOffset()
                    && new OriginGap(position, later.start()).isLostTail();
            // A segment that was rebuilt from headers starts at an unknown point of divergence.
            boolean mayPrecede = later.start().leaderEpoch() < 0
                    ? position.leaderEpoch() >= 0 && !awaitsRecord
                    : precedesDivergence(position, later);
            if (mayPrecede && (awaitsRecord || gapSearch.mayBeInReplacement(position, laterIndex))) {
                long tailOffset = gapSearch.findUnreadRecord(later.start(), index);
                long offset = Math.min(
                        Math.max(groupOffset, tailOffset),
                        gapSearch.segments.get(index + 1).copyOffset());
                return gapSearch.pending ? null : search.log().createPosition(offset, LocalPosition.Kind.BEFORE_GAP);
            }
        }
        return gapSearch.pending ? null : translation;
    }

    /** A tail in which a loss starts has a gap of its own, whose start shows how much of it was read. */
    private static List<OriginPosition> listUnmarkedPositions(OriginPosition position, List<OriginGap> gaps) {
        if (gaps.isEmpty()) {
            return List.of(position);
        }
        List<OriginPosition> positions = new ArrayList<>();
        if (OriginGap.findDivergence(position, gaps) == null) {
            positions.add(position);
        }
        gaps.stream()
                .filter(OriginGap::isRetentionLoss)
                .map(OriginGap::start)
                .filter(start -> gaps.stream()
                        .noneMatch(gap -> gap.isLostTail() && gap.start().equals(start)))
                .forEach(positions::add);
        return positions;
    }

    /** Returns whether {@code gap} returns to the position at which an earlier one of {@code gaps} left its topic. */
    private static boolean resumesFormerTopic(OriginGap gap, List<OriginGap> gaps) {
        return gaps.subList(0, gaps.indexOf(gap)).stream()
                .anyMatch(earlier -> earlier.start().equals(gap.end()));
    }

    /** A copy that never got a lost tail has only its replacement at the same coordinates. */
    private List<OriginPosition> omitAbsentTails(List<OriginPosition> readEnds) {
        return readEnds.stream()
                .filter(end -> replacementIndexes.getOrDefault(end, 0) < segments.size())
                .toList();
    }

    private @Nullable LocalPosition getResult(LocalPosition translation) {
        if (pending) {
            return null;
        }
        return firstOffset < translation.offset()
                ? search.log().createPosition(Math.max(minOffset, firstOffset), LocalPosition.Kind.BEFORE_GAP)
                : translation;
    }

    /** Counts the leading segments that may hold records outside the history of {@code position}. */
    private int countSegmentsToSearch(OriginPosition position) {
        int index = search.findSegmentIndex(position);
        if (index < 0) {
            return segments.size();
        }
        return hasUnknownDivergence(position, index) ? index + 1 : index;
    }

    /**
     * Returns whether {@code position} has a leader epoch that its segment never reached, and that may have replaced
     * any of the segment's records. A copy that is only behind is excluded: its next fetch validates its end.
     */
    private boolean hasUnknownDivergence(OriginPosition position, int segmentIndex) {
        OriginPosition end = search.map().getSegmentEnd(segmentIndex);
        return end.leaderEpoch() >= 0
                && position.leaderEpoch() > end.leaderEpoch()
                && (position.offset() < end.offset() || segmentIndex < segments.size() - 1);
    }

    /** Finds the first record that replaced a lost tail at {@code divergence}, even if it reuses that tail's leader epoch. */
    private void searchReplacement(OriginPosition position, @Nullable OriginPosition divergence) {
        for (int index = segments.size() - 1; divergence != null && index > 0; index--) {
            OriginPosition start = segments.get(index).start();
            if (start.topicId().equals(divergence.topicId()) && start.offset() == divergence.offset()) {
                firstOffset = Math.min(firstOffset, findUnreadRecord(getTopicStart(start.topicId()), index));
                return;
            }
        }
        int index = divergence == null ? -1 : search.findSegmentIndex(position);
        if (divergence != null && index >= 0) {
            searchUnmarkedReplacement(position, divergence, index);
        }
    }

    /** A copy that never got a tail has no segment for its replacement, whose epoch is later than the last common record's. */
    private void searchUnmarkedReplacement(OriginPosition position, OriginPosition divergence, int index) {
        // The epoch of divergence can be the reused one.
        RangeSplit split = search.findSplit(search.createQuery(divergence, index));
        pending |= split == null;
        OffsetRange common = split == null ? null : split.previous();
        OriginPosition sharedEnd = common == null
                        || common.getCopyEndOffset() <= segments.get(index).copyOffset()
                ? divergence
                : new OriginPosition(position.topicId(), common.originLeaderEpoch(), position.offset());
        firstOffset = Math.min(firstOffset, findUnreadRecord(sharedEnd, index));
    }

    /** Finds a record that retention removed, or one of a lost tail, of which this copy may not have learned yet. */
    private void searchGap(OriginGap gap, List<OriginPosition> earlierReadEnds, int endIndex) {
        if (gap.start().leaderEpoch() < 0 && gap.start().equals(gap.end())) {
            // The stream restarted at its start position, so no epoch has ended here.
            return;
        }
        OriginPosition end = gap.isRetentionLoss()
                ? new OriginPosition(
                        gap.end().topicId(),
                        OriginPosition.UNKNOWN_EPOCH,
                        gap.end().offset())
                : new OriginPosition(gap.end().topicId(), gap.start().leaderEpoch(), Long.MAX_VALUE);
        int firstIndex = search.findSegmentIndex(gap.start());
        for (int index = firstIndex; index >= 0 && index < endIndex; index++) {
            if (segments.get(index).start().topicId().equals(end.topicId())) {
                long offset =
                        Math.max(findUnreadRecord(gap.start(), index), findUnreachedRecord(index, earlierReadEnds));
                if (offset < findUnreadRecord(end, index)) {
                    firstOffset = Math.min(firstOffset, offset);
                }
            }
        }
    }

    /** Returns the offset of a segment's first record beyond all {@code readEnds}, or {@link #NO_RECORD}. */
    private long findUnreachedRecord(int index, List<OriginPosition> readEnds) {
        Uuid topicId = segments.get(index).start().topicId();
        long offset = findUnreadRecord(getTopicStart(topicId), index);
        for (OriginPosition end : readEnds) {
            if (end.topicId().equals(topicId)
                    && index < replacementIndexes.getOrDefault(end, segments.size())
                    && !hasUnknownDivergence(end, search.findSegmentIndex(end))) {
                // A later history shares this segment's records only up to its points of divergence.
                long sharedEndOffset = end.offset();
                for (int laterIndex = search.findSegmentIndex(end); laterIndex > index; laterIndex--) {
                    Segment later = segments.get(laterIndex);
                    if (hasTopicId(laterIndex, topicId)
                            && !(hasTopicId(laterIndex - 1, topicId)
                                    && precedesDivergence(end, later)
                                    && !mayBeInReplacement(end, laterIndex))) {
                        sharedEndOffset =
                                Math.min(sharedEndOffset, later.start().offset());
                    }
                }
                offset = Math.max(
                        offset,
                        findUnreadRecord(new OriginPosition(topicId, end.leaderEpoch(), sharedEndOffset), index));
            }
        }
        return offset;
    }

    private boolean hasTopicId(int segmentIndex, Uuid topicId) {
        return segments.get(segmentIndex).start().topicId().equals(topicId);
    }

    private static OriginPosition getTopicStart(Uuid topicId) {
        return new OriginPosition(topicId, OriginPosition.UNKNOWN_EPOCH, 0);
    }

    /** Returns whether {@code position} has an epoch of the history that {@code segment} replaced. */
    private static boolean precedesDivergence(OriginPosition position, Segment segment) {
        return segment.start().leaderEpoch() >= 0
                && position.leaderEpoch() >= 0
                && position.leaderEpoch() <= segment.previousEnd().leaderEpoch();
    }

    /** Returns whether {@code position} follows a record of a segment, as it does if a restored origin reuses its leader epoch. */
    private boolean mayBeInReplacement(OriginPosition position, int segmentIndex) {
        if (!unmarkedPositions.contains(position) || !hasTopicId(segmentIndex, position.topicId())) {
            return false;
        }
        SplitQuery.AtOriginPosition query = search.createQuery(position, segmentIndex);
        RangeSplit split = search.findSplit(query);
        pending |= split == null;
        OffsetRange previous = split == null ? null : split.previous();
        return previous != null && previous.getCopyEndOffset() > query.segmentStartOffset();
    }

    /** Returns the offset of a segment's first retained record after {@code position}, or {@link #NO_RECORD}. */
    private long findUnreadRecord(OriginPosition position, int segmentIndex) {
        SplitQuery.AtOriginPosition query = search.createQuery(position, segmentIndex);
        if (query.segmentEndOffset() <= minOffset) {
            return NO_RECORD;
        }
        long startOffset = Math.max(minOffset, search.log().getStartOffset());
        long offset = findNextRecord(query);
        if (offset < startOffset) {
            offset = findNextRecord(new SplitQuery.AtOriginPosition(position, startOffset, query.segmentEndOffset()));
        }
        return offset < query.segmentEndOffset() ? offset : NO_RECORD;
    }

    private long findNextRecord(SplitQuery query) {
        RangeSplit split = search.findSplit(query);
        pending |= split == null;
        OffsetRange next = split == null ? null : split.next();
        if (split == null || next == null) {
            return NO_RECORD;
        }
        long offset = Math.max(next.copyOffset(), query.getBoundary(next));
        if (search.hasUnknownBatch(split, offset)) {
            // The gap may start anywhere in that batch.
            firstOffset = Math.min(firstOffset, split.getUnmappedStartOffset(0));
        }
        return offset;
    }
}
