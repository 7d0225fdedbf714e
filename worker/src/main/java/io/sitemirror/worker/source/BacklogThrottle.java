package io.sitemirror.worker.source;

import java.time.Duration;

/**
 * Limits the rate at which one connection fetches its backlog while positions are behind, because both compete for the
 * workers and the brokers. The limit rises until the backlog shrinks, so late positions never keep a copy from catching up.
 */
final class BacklogThrottle {
    static final long MIN_BYTES_PER_SECOND = 1 << 20;

    private static final long ADJUSTMENT_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
    private static final double DECAY_FACTOR = 0.9;

    private double bytesPerSecond = MIN_BYTES_PER_SECOND;
    private double availableBytes;
    private long updateNanos;
    private long adjustmentNanos;
    private long previousBacklogBytes = Long.MAX_VALUE;
    private boolean enabled;
    private boolean fetchDelayed;

    BacklogThrottle(long nowNanos) {
        updateNanos = nowNanos;
        adjustmentNanos = nowNanos;
    }

    void updateLimit(boolean positionsBehind, long backlogBytes, long nowNanos) {
        enabled = positionsBehind;
        availableBytes = enabled
                ? Math.min(bytesPerSecond, availableBytes + bytesPerSecond * (nowNanos - updateNanos) / 1e9)
                : bytesPerSecond;
        updateNanos = nowNanos;
        if (nowNanos - adjustmentNanos >= ADJUSTMENT_INTERVAL_NANOS) {
            long drainedBytes = previousBacklogBytes - backlogBytes;
            if (fetchDelayed && drainedBytes <= 0) {
                bytesPerSecond *= 2;
            } else if (!fetchDelayed || drainedBytes > bytesPerSecond) {
                // The limit is unused, or exceeds the producers' rate by a fifth, so the backlog also shrinks at a
                // lower one.
                bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, DECAY_FACTOR * bytesPerSecond);
            }
            previousBacklogBytes = backlogBytes;
            fetchDelayed = false;
            adjustmentNanos = nowNanos;
        }
    }

    /** Returns whether a lagging stream may fetch now, given the expected size of the fetches in flight. */
    boolean requestFetch(long reservedBytes) {
        boolean allowed = !enabled || availableBytes >= reservedBytes;
        fetchDelayed |= !allowed;
        return allowed;
    }

    void chargeFetch(long size) {
        availableBytes -= enabled ? size : 0;
    }
}
