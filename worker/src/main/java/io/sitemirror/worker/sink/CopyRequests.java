package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.feed.TargetCopy;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.StoredTail;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.offsetsync.map.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives from a copy's offset map what its peers must know to continue it. */
final class CopyRequests {
    private CopyRequests() {}

    static OffsetMap getMap(PartitionRecorder recorder) {
        return (OffsetMap) recorder.getMap();
    }

    /** Describes a copy whose stream has started, or returns null if its map does not show what it holds. */
    static @Nullable TargetCopy describeCopy(
            OffsetMap map, OriginHistory history, boolean startsAtEarliest, List<RecordFingerprint> declinedRecords) {
        int lastIndex = map.segments().size() - 1;
        OffsetRange lastRange = map.getLastRange();
        int recordIndex = lastRange == null ? -1 : map.findSegmentIndex(lastRange.copyOffset());
        if (recordIndex < 0 && (lastRange != null || map.hasEvictedSegments())) {
            return null;
        }
        RecordFingerprint lastRecord = null;
        long lastRecordHistoryId = HistoryEntry.NO_ID;
        if (lastRange != null) {
            StoredTail tail = map.getStoredTail();
            OriginHeader coordinates = new OriginHeader(
                    map.getSegmentEnd(recordIndex).topicId(),
                    lastRange.originLeaderEpoch(),
                    lastRange.getOriginEndOffset() - 1);
            lastRecord = tail == null ? RecordFingerprint.createIncomparable(coordinates) : tail.lastRecord();
            lastRecordHistoryId = map.identifyPosition(history, recordIndex, coordinates.getNextPosition())
                    .historyId();
        }
        List<HistoryPosition> ends = new ArrayList<>();
        for (int index = 0; index <= lastIndex; index++) {
            ends.add(identifyEnd(map, history, index));
        }
        return new TargetCopy(
                ends,
                map.segments().get(lastIndex).start().offset(),
                lastRecord,
                lastRecordHistoryId,
                recordIndex == lastIndex,
                map.progress().endsWithLoss(),
                startsAtEarliest,
                findMinLeaderEpoch(map),
                history,
                declinedRecords,
                listEpochEnds(map, recordIndex));
    }

    private static List<OriginPosition> listEpochEnds(OffsetMap map, int segmentIndex) {
        Map<Integer, OriginPosition> ends = new TreeMap<>();
        for (OffsetRange range : map.progress().ranges()) {
            if (segmentIndex >= 0 && map.findSegmentIndex(range.copyOffset()) == segmentIndex) {
                ends.put(
                        range.originLeaderEpoch(),
                        new OriginPosition(
                                map.getSegmentEnd(segmentIndex).topicId(),
                                range.originLeaderEpoch(),
                                range.getOriginEndOffset()));
            }
        }
        return List.copyOf(ends.values());
    }

    /** The origin may have rejected the start of a segment that is empty, so that has no ID. */
    private static HistoryPosition identifyEnd(OffsetMap map, OriginHistory history, int index) {
        Segment segment = map.segments().get(index);
        OriginPosition end = map.getSegmentEnd(index);
        if (end.offset() == segment.start().offset()) {
            return HistoryPosition.of(end, HistoryEntry.NO_ID);
        }
        OriginPosition chainEnd = end.leaderEpoch() < 0
                ? history.findChainPosition(segment.historyId(), end.topicId(), end.offset())
                : end;
        return map.identifyPosition(history, index, chainEnd);
    }

    /** Returns the first leader epoch after those of the lost tails that the copy holds beyond its position. */
    private static int findMinLeaderEpoch(OffsetMap map) {
        OriginPosition position = map.getSegmentEnd(map.segments().size() - 1);
        int minLeaderEpoch = map.hasEvictedSegments() ? Integer.MAX_VALUE : OriginPosition.UNKNOWN_EPOCH;
        for (int index = 0; index < map.segments().size() - 1; index++) {
            OriginPosition end = map.getSegmentEnd(index);
            if (end.topicId().equals(position.topicId()) && end.offset() > position.offset()) {
                minLeaderEpoch =
                        Math.max(minLeaderEpoch, end.leaderEpoch() < 0 ? Integer.MAX_VALUE : end.leaderEpoch() + 1);
            }
        }
        return minLeaderEpoch;
    }
}
