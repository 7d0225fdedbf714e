package io.sitemirror.gateway.log;

/**
 * Offsets that are consecutive in both coordinates, and have one local leader epoch. Compaction may have removed some of
 * their records.
 */
public record OffsetRange(long localOffset, long virtualOffset, long count, int localEpoch) {
    public long getLocalEnd() {
        return localOffset + count;
    }

    public long getVirtualEnd() {
        return virtualOffset + count;
    }

    /** Returns the virtual offset minus the local offset. */
    long getShift() {
        return virtualOffset - localOffset;
    }

    /** Returns the part from index {@code startIndex} up to {@code endIndex}. */
    OffsetRange slice(long startIndex, long endIndex) {
        return new OffsetRange(localOffset + startIndex, virtualOffset + startIndex, endIndex - startIndex, localEpoch);
    }
}
