package io.sitemirror.worker.feed;

/**
 * Relates a copy of a compacted topic to the tombstones that its origin has removed.
 *
 * @param sinceMs a wall-clock time. A target needs only tombstones that were written later. A peer has read or inferred all that
 *     the origin had then or wrote later.
 * @param retentionMs for how long that site expects the origin to keep a tombstone, or 0 if nothing is known
 */
public record TombstoneCoverage(long sinceMs, long retentionMs) {
    public static final TombstoneCoverage NONE = new TombstoneCoverage(0, 0);

    /** Returns whether a peer's copy with this coverage has had every tombstone that {@code target} needs. */
    public boolean coversTarget(TombstoneCoverage target) {
        return retentionMs > 0 && retentionMs <= target.retentionMs && sinceMs - target.sinceMs <= target.retentionMs;
    }
}
