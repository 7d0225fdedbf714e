package io.sitemirror.worker.topic;

import io.sitemirror.client.OriginPosition;

/**
 * The leading part of a copy's partition that another replicator wrote. Its records have no origin header and may
 * include duplicates, so only its two ends can be translated.
 *
 * @param copyEndOffset the local offset after it
 * @param originEnd the origin position up to which it is complete
 * @param maxTimestamp no record of it had a later timestamp at the origin; -1 if that is unknown
 */
public record AdoptedPrefix(long copyEndOffset, OriginPosition originEnd, long maxTimestamp) {
    public AdoptedPrefix(long copyEndOffset, OriginPosition originEnd) {
        this(copyEndOffset, originEnd, -1);
    }

    /** Returns a position before all of the prefix's records. */
    public OriginPosition getOriginStart() {
        return new OriginPosition(originEnd.topicId(), OriginPosition.UNKNOWN_EPOCH, 0);
    }

    /** Returns whether a consumer at {@code position} may still need a record of the prefix. */
    public boolean containsPosition(OriginPosition position) {
        return position.topicId().equals(originEnd.topicId()) && position.offset() < originEnd.offset();
    }
}
