package io.sitemirror.worker.source;

import java.time.Duration;

/**
 * Limits the rate at which one connection fetches its backlog, because that competes with positions for the workers and
 * the brokers. The limit falls quickly while positions are behind, and otherwise rises slowly, because their age shows an
 * overload only seconds later.
 *
 * <p>The limit has a floor, at which the backlog shrinks as fast as the producers write. However late positions are, a
 * recovery therefore takes about as long as the outage.
 */
final class BacklogThrottle {
    static final long MIN_BYTES_PER_SECOND = 1 << 20;

    private static final double DECREASE_PER_SECOND = 0.5;
    private static final double INCREASE_PER_SECOND = 1.2;
    private static final long FLOOR_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** Keeps the floor low during a connection's first import, and while new streams raise the backlog's estimate. */
    private static final double MAX_FLOOR_FACTOR = 1.5;

    private double bytesPerSecond = Double.POSITIVE_INFINITY;
    private double floorBytesPerSecond = MIN_BYTES_PER_SECOND;
    private double availableBytes = Double.POSITIVE_INFINITY;

    /** The bytes of backlog fetches, decayed with a time constant of one second. */
    private double recentBytesPerSecond;

    private long updateNanos;
    private long intervalStartNanos;
    private long intervalBacklogFetchBytes;
    private long intervalLiveFetchBytes;

    /** The backlog at the start of the interval, or -1 in the first. */
    private long previousBacklogBytes = -1;

    BacklogThrottle(long nowNanos) {
        updateNanos = nowNanos;
        intervalStartNanos = nowNanos;
    }

    void updateLimit(boolean positionsBehind, long backlogBytes, long nowNanos) {
        if (nowNanos - intervalStartNanos >= FLOOR_INTERVAL_NANOS) {
            updateFloor(backlogBytes, nowNanos);
        }
        double elapsedSeconds = (nowNanos - updateNanos) / 1e9;
        updateNanos = nowNanos;
        recentBytesPerSecond *= Math.exp(-elapsedSeconds);
        double adjustedBytesPerSecond = positionsBehind
                ? Math.min(recentBytesPerSecond, bytesPerSecond * Math.pow(DECREASE_PER_SECOND, elapsedSeconds))
                : bytesPerSecond * Math.pow(INCREASE_PER_SECOND, elapsedSeconds);
        // After a long pause of the process, the product of no limit and the decrease is NaN.
        bytesPerSecond = adjustedBytesPerSecond > floorBytesPerSecond ? adjustedBytesPerSecond : floorBytesPerSecond;
        availableBytes = Double.isInfinite(bytesPerSecond)
                ? bytesPerSecond
                : Math.min(bytesPerSecond, availableBytes + bytesPerSecond * elapsedSeconds);
    }

    /** Returns whether a lagging stream may fetch now, given the expected size of the fetches in flight. */
    boolean allowsFetch(long reservedBytes) {
        return availableBytes >= reservedBytes;
    }

    void recordBacklogFetch(long size) {
        availableBytes -= size;
        recentBytesPerSecond += size;
        intervalBacklogFetchBytes += size;
    }

    void recordLiveFetch(long size) {
        intervalLiveFetchBytes += size;
    }

    private void updateFloor(long backlogBytes, long nowNanos) {
        if (previousBacklogBytes >= 0) {
            long laggingWriteBytes = Math.max(0, intervalBacklogFetchBytes + backlogBytes - previousBacklogBytes);
            long totalWriteBytes = laggingWriteBytes + intervalLiveFetchBytes;
            double requiredBytesPerSecond =
                    1e9 * (laggingWriteBytes + totalWriteBytes) / (nowNanos - intervalStartNanos);
            floorBytesPerSecond = Math.max(
                    Math.max(MIN_BYTES_PER_SECOND, floorBytesPerSecond / MAX_FLOOR_FACTOR),
                    Math.min(requiredBytesPerSecond, floorBytesPerSecond * MAX_FLOOR_FACTOR));
        }
        previousBacklogBytes = backlogBytes;
        intervalBacklogFetchBytes = 0;
        intervalLiveFetchBytes = 0;
        intervalStartNanos = nowNanos;
    }
}
