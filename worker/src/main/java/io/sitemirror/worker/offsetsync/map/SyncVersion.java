package io.sitemirror.worker.offsetsync.map;

import java.util.Comparator;

/**
 * Orders the stored states of one copy. A later owner has a later fence marker, also after a truncation, which always
 * comes with a new leader epoch.
 *
 * @param segmentCount the number of segments started so far, including evicted ones
 * @param sequence increases with each state that one owner stores
 */
public record SyncVersion(int fenceLeaderEpoch, long fenceOffset, long segmentCount, long sequence) {
    private static final Comparator<SyncVersion> ORDER = Comparator.comparingInt(SyncVersion::fenceLeaderEpoch)
            .thenComparingLong(SyncVersion::fenceOffset)
            .thenComparingLong(SyncVersion::sequence);

    public boolean isAfter(SyncVersion other) {
        return ORDER.compare(this, other) > 0;
    }

    public boolean hasSameOwner(SyncVersion other) {
        return fenceLeaderEpoch == other.fenceLeaderEpoch && fenceOffset == other.fenceOffset;
    }

    public boolean hasSameSegments(SyncVersion other) {
        return hasSameOwner(other) && segmentCount == other.segmentCount;
    }
}
