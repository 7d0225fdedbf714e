package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The segment of a copy that shares most records with the history of a position.
 *
 * @param readEnd the position in that segment's history up to which the two have the same records
 * @param extendsCopy whether the position follows all records of the last segment, and possibly more
 * @param segmentLost whether the origin has lost records of that segment after {@code readEnd}
 */
public record HistoryMatch(int segmentIndex, OriginPosition readEnd, boolean extendsCopy, boolean segmentLost) {
    /**
     * Returns null if history IDs do not decide, because a segment has none, or two have the position under one ID. See {@link
     * #identifyPosition} for {@code syncsLate}.
     */
    public static @Nullable HistoryMatch find(
            OffsetMap map, boolean syncsLate, OriginHistory history, HistoryPosition position) {
        int lastIndex = map.segments().size() - 1;
        HistoryMatch best = null;
        long bestOffset = -1;
        for (int index = 0; index <= lastIndex; index++) {
            Segment segment = map.segments().get(index);
            if (!segment.start().topicId().equals(position.topicId())) {
                continue;
            }
            HistoryPosition end = identifyPosition(map, syncsLate, history, index, map.getSegmentEnd(index));
            long offset = history.findCommonEnd(position, end);
            if (end.historyId() == HistoryEntry.NO_ID
                    || (offset == bestOffset && offset > segment.start().offset())) {
                return null;
            }
            boolean extendsCopy = index == lastIndex && offset == end.offset() && offset < position.offset();
            if (offset > bestOffset || (offset == bestOffset && extendsCopy)) {
                bestOffset = offset;
                best = new HistoryMatch(
                        index,
                        offset == position.offset() || extendsCopy
                                ? position.toOriginPosition()
                                : history.findChainPosition(end.historyId(), position.topicId(), offset),
                        extendsCopy,
                        !end.toOriginPosition().equals(history.findRetainedEnd(end)));
            }
        }
        return best;
    }

    /**
     * Returns, by index, the segments before the matching one in which the consumer has not read all records, each with
     * the position up to which it has.
     */
    public Map<Integer, OriginPosition> findUnreadTails(
            OffsetMap map, OriginHistory history, HistoryPosition position, @Nullable List<OriginGap> gaps) {
        Map<Integer, OriginPosition> tails = new HashMap<>();
        List<HistoryPosition> readEnds = segmentIndex == 0 ? List.of() : listReadEnds(history, position, gaps);
        for (int index = 0; index < segmentIndex; index++) {
            HistoryPosition end = map.identifyPosition(history, index, map.getSegmentEnd(index));
            long offset = findReadOffset(history, readEnds, end);
            if (end.topicId().equals(position.topicId()) && offset < end.offset()) {
                tails.put(index, history.findChainPosition(end.historyId(), end.topicId(), Math.max(0, offset)));
            }
        }
        return tails;
    }

    /**
     * Like {@link #findUnreadTails} for the segments of the former topics that the consumer has left. Its last position in
     * one has no history ID, and may be in any entry that has its leader epoch.
     */
    public static Map<Integer, OriginPosition> findUnreadFormerTails(
            OffsetMap map, OriginHistory history, List<OriginGap> gaps) {
        Map<Integer, OriginPosition> tails = new HashMap<>();
        for (OriginGap gap : gaps) {
            Uuid formerId = gap.start().topicId();
            List<HistoryPosition> candidates = history.listEntries().stream()
                    .filter(entry -> !formerId.equals(gap.end().topicId())
                            && entry.topicId().equals(formerId)
                            && entry.leaderEpoch() == gap.start().leaderEpoch())
                    .map(entry -> HistoryPosition.of(gap.start(), entry.id()))
                    .toList();
            for (int index = 0; index < map.segments().size() && !candidates.isEmpty(); index++) {
                HistoryPosition end = map.identifyPosition(history, index, map.getSegmentEnd(index));
                long offset = candidates.size() == 1
                        ? findReadOffset(history, listReadEnds(history, candidates.get(0), gaps), end)
                        : candidates.stream()
                                .mapToLong(candidate -> history.findCommonEnd(candidate, end))
                                .min()
                                .orElseThrow();
                if (end.topicId().equals(formerId) && end.historyId() != HistoryEntry.NO_ID && offset < end.offset()) {
                    tails.put(index, history.findChainPosition(end.historyId(), formerId, Math.max(0, offset)));
                }
            }
        }
        return tails;
    }

    /**
     * Adds the history ID to {@code position}, which follows a record of the segment {@code index}.
     *
     * @param syncsLate whether {@code map} was extended from headers. Otherwise a record without an ID has arrived without one,
     *     and the known head may be one that a restore has lost
     */
    public static HistoryPosition identifyPosition(
            OffsetMap map, boolean syncsLate, OriginHistory history, int index, OriginPosition position) {
        HistoryPosition result = map.identifyPosition(history, index, position);
        long segmentHeadId = map.segments().get(index).historyId();
        // The map gets a new head only with its next sync, and the history has it before the records.
        boolean continues = syncsLate
                && result.historyId() == HistoryEntry.NO_ID
                && index == map.segments().size() - 1
                && history.chain().stream().anyMatch(entry -> entry.id() == segmentHeadId);
        return continues ? history.identifyPosition(history.getHeadId(), position) : result;
    }

    private static long findReadOffset(OriginHistory history, List<HistoryPosition> readEnds, HistoryPosition end) {
        return readEnds.stream()
                .mapToLong(readEnd -> history.findCommonEnd(readEnd, end))
                .max()
                .orElseThrow();
    }
    /** A gap has no history ID. Its start counts only if exactly one history leaves that of {@code position} at its end. */
    private static List<HistoryPosition> listReadEnds(
            OriginHistory history, HistoryPosition position, @Nullable List<OriginGap> gaps) {
        List<HistoryPosition> readEnds = new ArrayList<>(List.of(position));
        for (OriginGap gap : gaps == null ? List.<OriginGap>of() : gaps) {
            List<HistoryPosition> candidates = history.listEntries().stream()
                    .filter(entry -> gap.isLostTail()
                            && entry.topicId().equals(gap.start().topicId())
                            && entry.leaderEpoch() == gap.start().leaderEpoch())
                    .map(entry -> HistoryPosition.of(gap.start(), entry.id()))
                    .filter(start ->
                            history.findCommonEnd(start, position) == gap.end().offset())
                    .toList();
            if (candidates.size() == 1) {
                readEnds.add(candidates.get(0));
            }
        }
        return readEnds;
    }
}
