package io.sitemirror.worker.offsetsync.map;

/**
 * Records of one origin leader epoch whose offsets are consecutive both in the copy and at the origin.
 *
 * @param emptyFromOffset the copy has no record from this offset up to {@code copyOffset}. If the preceding known range
 *     ends earlier, the offsets between the two are unmapped.
 */
public record OffsetRange(
        long emptyFromOffset, long copyOffset, long originOffset, long recordCount, int originLeaderEpoch) {
    public long getCopyEndOffset() {
        return copyOffset + recordCount;
    }

    public long getOriginEndOffset() {
        return originOffset + recordCount;
    }

    public long toOriginOffset(long offsetInCopy) {
        return originOffset + (offsetInCopy - copyOffset);
    }

    public OffsetRange withEmptyFromOffset(long offset) {
        return new OffsetRange(offset, copyOffset, originOffset, recordCount, originLeaderEpoch);
    }

    /** Returns whether this range's segment can have the record of {@code offsetAtOrigin} at {@code offsetInCopy}. */
    boolean permitsRecord(long offsetInCopy, long offsetAtOrigin) {
        if (offsetInCopy < copyOffset) {
            return offsetInCopy < emptyFromOffset && offsetAtOrigin < originOffset;
        }
        return offsetInCopy < getCopyEndOffset()
                ? offsetAtOrigin == toOriginOffset(offsetInCopy)
                : offsetAtOrigin >= getOriginEndOffset();
    }

    OffsetRange withRecordCount(long count) {
        return new OffsetRange(emptyFromOffset, copyOffset, originOffset, count, originLeaderEpoch);
    }
}
