package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether a copy has advanced since a position showed a later leader epoch of its origin. That epoch may have replaced
 * the copy's last records. The origin validates the copy's end in each fetch, so any progress settles the question.
 */
final class CopyEndValidation {
    private int maxPositionEpoch = OriginPosition.UNKNOWN_EPOCH;

    /** The copy's origin end when a position first had {@code maxPositionEpoch}. */
    private @Nullable OriginPosition unvalidatedEnd;

    /** Records the epoch of {@code position}, and returns whether it is beyond a copy end that it may have replaced. */
    boolean mayEndInLostTail(OffsetMap map, OriginPosition position) {
        int endEpoch = map.progress().originEnd().leaderEpoch();
        if (endEpoch < 0 || position.leaderEpoch() <= endEpoch || map.segments().isEmpty()) {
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
        }
        return end.equals(unvalidatedEnd);
    }
}
