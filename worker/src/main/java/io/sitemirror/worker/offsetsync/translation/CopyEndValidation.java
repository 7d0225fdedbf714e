package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.offsetsync.map.LastRecord;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.proto.CopyEnd;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether the later leader epoch of a position may have replaced a copy's last records. The origin's
 * history settles that, or else a verdict of the origin or of another copy. Progress does not, because it may consist of
 * lost records that were in flight.
 */
final class CopyEndValidation {
    private int maxPositionEpoch = OriginPosition.UNKNOWN_EPOCH;

    /** The copy's origin end when a position first had {@code maxPositionEpoch}. */
    private @Nullable OriginPosition unvalidatedEnd;

    /** The last verdict for {@code maxPositionEpoch}. */
    private @Nullable CopyEnd verdict;

    /** Records the epoch of {@code position}, and returns whether it is beyond a copy end that it may have replaced. */
    boolean mayEndInLostTail(OffsetMap map, @Nullable OriginHistory history, OriginPosition position) {
        int endEpoch = map.progress().originEnd().leaderEpoch();
        if (endEpoch < 0 || position.leaderEpoch() <= endEpoch || map.segments().isEmpty()) {
            return false;
        }
        if (position.leaderEpoch() == Integer.MAX_VALUE) {
            // This asks for the copy's end. Recording it would hide every later election.
            return false;
        }
        OriginPosition end = map.getSegmentEnd(map.segments().size() - 1);
        if (!position.topicId().equals(end.topicId()) || position.offset() < end.offset()) {
            return false;
        }
        if (history != null && continuesEnd(history, map, position.leaderEpoch())) {
            return false;
        }
        if (unvalidatedEnd == null
                || !unvalidatedEnd.topicId().equals(end.topicId())
                || position.leaderEpoch() > maxPositionEpoch) {
            maxPositionEpoch = position.leaderEpoch();
            unvalidatedEnd = end;
            verdict = null;
        }
        return verdict == null || !verdict.getRetained() || !coversEnd(verdict, end);
    }

    /** Returns whether the origin's chain has {@code leaderEpoch}, and all records of the last segment of {@code map}. */
    private static boolean continuesEnd(OriginHistory history, OffsetMap map, int leaderEpoch) {
        int lastIndex = map.segments().size() - 1;
        HistoryPosition end = map.identifyPosition(history, lastIndex, map.getSegmentEnd(lastIndex));
        return end.historyId() != HistoryEntry.NO_ID
                && history.findRecordEntry(history.getHeadId(), leaderEpoch, Long.MAX_VALUE) != null
                && end.toOriginPosition().equals(history.findRetainedEnd(end));
    }

    /** Returns the query for the origin without its partition, or null if the end of {@code map} needs or permits none. */
    CopyEnd.@Nullable Builder describeEnd(OffsetMap map) {
        CopyEnd.Builder query = createQuery(map);
        return query != null
                        && verdict != null
                        && coversEnd(verdict, map.getSegmentEnd(map.segments().size() - 1))
                ? null
                : query;
    }

    private CopyEnd.@Nullable Builder createQuery(OffsetMap map) {
        OffsetRange lastRange = map.getLastRange();
        LastRecord lastRecord = map.progress().lastRecord();
        if ((verdict != null && verdict.getUnsupported())
                || lastRange == null
                || lastRecord == null
                || lastRecord.timestamp() < 0) {
            return null;
        }
        OriginPosition end = map.getSegmentEnd(map.segments().size() - 1);
        return unvalidatedEnd != null
                        && end.topicId().equals(unvalidatedEnd.topicId())
                        && end.leaderEpoch() >= 0
                        && end.leaderEpoch() < maxPositionEpoch
                ? CopyEnd.newBuilder()
                        .setTopicId(TopicIds.toProto(end.topicId()))
                        .setLeaderEpoch(end.leaderEpoch())
                        .setOffset(end.offset())
                        .setPositionEpoch(maxPositionEpoch)
                        .setLastRecordOffset(lastRange.toOriginOffset(lastRange.getCopyEndOffset() - 1))
                        .setLastRecordTimestamp(lastRecord.timestamp())
                        .setLastRecordChecksum(lastRecord.checksum())
                : null;
    }

    void applyVerdict(CopyEnd received) {
        if (unvalidatedEnd != null
                && unvalidatedEnd.topicId().equals(TopicIds.fromProto(received.getTopicId()))
                && received.getPositionEpoch() == maxPositionEpoch) {
            verdict = received;
        }
    }

    private static boolean coversEnd(CopyEnd verdict, OriginPosition end) {
        return end.leaderEpoch() == verdict.getLeaderEpoch()
                && end.offset() >= verdict.getOffset()
                && end.offset() <= Math.max(verdict.getOffset(), verdict.getRetainedEndOffset());
    }
}
