package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.offsetsync.map.LastRecord;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.proto.CopyEnd;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether a copy has advanced since a position showed a later leader epoch of its origin. That epoch may have replaced
 * the copy's last records. The origin validates the copy's end in each fetch, so any progress settles the question.
 * So does a verdict of the origin, because an idle partition, or one in a backlog, makes no progress for a long time.
 */
final class CopyEndValidation {
    private int maxPositionEpoch = OriginPosition.UNKNOWN_EPOCH;

    /** The copy's origin end when a position first had {@code maxPositionEpoch}. */
    private @Nullable OriginPosition unvalidatedEnd;

    /** The origin's verdict on {@code unvalidatedEnd}, or null. */
    private @Nullable Boolean endRetained;

    /** Records the epoch of {@code position}, and returns whether it is beyond a copy end that it may have replaced. */
    boolean mayEndInLostTail(OffsetMap map, OriginPosition position) {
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
        if (unvalidatedEnd == null
                || !unvalidatedEnd.topicId().equals(end.topicId())
                || position.leaderEpoch() > maxPositionEpoch) {
            maxPositionEpoch = position.leaderEpoch();
            unvalidatedEnd = end;
            endRetained = null;
        }
        return end.equals(unvalidatedEnd) && (endRetained == null || !endRetained);
    }

    /** Returns the query for the origin without its partition, or null if the end of {@code map} needs or permits none. */
    CopyEnd.@Nullable Builder describeEnd(OffsetMap map) {
        OffsetRange lastRange = map.getLastRange();
        LastRecord lastRecord = map.progress().lastRecord();
        if (endRetained != null || lastRange == null || lastRecord == null || lastRecord.timestamp() < 0) {
            return null;
        }
        OriginPosition end = map.getSegmentEnd(map.segments().size() - 1);
        return end.equals(unvalidatedEnd)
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

    void applyVerdict(CopyEnd verdict) {
        OriginPosition end = new OriginPosition(
                TopicIds.fromProto(verdict.getTopicId()), verdict.getLeaderEpoch(), verdict.getOffset());
        if (end.equals(unvalidatedEnd) && verdict.getPositionEpoch() == maxPositionEpoch) {
            endRetained = verdict.getRetained();
        }
    }
}
