package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.Segment;
import org.jspecify.annotations.Nullable;

/**
 * The segment of a copy that shares most records with the history of a position.
 *
 * @param readEnd the position in that segment's history up to which the two have the same records
 * @param extendsCopy whether the position follows all records of the last segment, and possibly more
 * @param segmentLost whether the origin has lost records of that segment after {@code readEnd}
 */
public record HistoryMatch(int segmentIndex, OriginPosition readEnd, boolean extendsCopy, boolean segmentLost) {
    /** Returns null if history IDs do not decide, because a segment has none, or two have the position under one ID. */
    public static @Nullable HistoryMatch find(OffsetMap map, OriginHistory history, HistoryPosition position) {
        int lastIndex = map.segments().size() - 1;
        HistoryMatch best = null;
        long bestOffset = -1;
        for (int index = 0; index <= lastIndex; index++) {
            Segment segment = map.segments().get(index);
            if (!segment.start().topicId().equals(position.topicId())) {
                continue;
            }
            HistoryPosition end = map.identifyPosition(history, index, map.getSegmentEnd(index));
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
}
