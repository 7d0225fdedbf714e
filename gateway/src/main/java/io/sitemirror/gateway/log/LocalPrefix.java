package io.sitemirror.gateway.log;

import io.sitemirror.gateway.numbering.VirtualOffsets;

/**
 * The leading records of a copy that have no origin coordinates with an incarnation: those of another replicator, and of
 * topics that were deleted before they had a history. Their virtual offsets are valid only at their own site.
 *
 * @param endOffset the local offset after them
 * @param slot that of the local site
 * @param incarnation that of the position at which they end
 * @param originEndOffset the origin offset of that position
 */
public record LocalPrefix(long endOffset, int slot, int incarnation, long originEndOffset) {
    public static final LocalPrefix NONE = new LocalPrefix(0, 0, 0, 0);

    long encodeOffset(long localOffset) {
        return VirtualOffsets.encodeLocalOffset(slot, localOffset);
    }

    /** Returns whether a consumer at {@code position} may need one of these records, and nothing shows which. */
    boolean isAmbiguous(long position) {
        if (position <= encodeOffset(endOffset)) {
            return false;
        }
        int positionIncarnation = VirtualOffsets.getIncarnation(position);
        return positionIncarnation < incarnation
                || (positionIncarnation == incarnation
                        && originEndOffset > 0
                        && VirtualOffsets.estimateDistance(originEndOffset, position) < 0);
    }
}
