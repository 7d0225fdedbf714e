package io.sitemirror.worker.source;

import java.time.Duration;

/**
 * Limits the rate at which one connection fetches its backlog, because that competes with positions for the workers and
 * the brokers. While positions are behind, the limit halves twice per second. If the backlog was running when they fell
 * behind, it resumes at half its rate and accelerates. Otherwise it was not the cause, and its former limit applies again at once.
 *
 * <p>The limit has a floor, at which the backlog shrinks as fast as the producers write. However late positions are, a
 * recovery therefore takes about as long as the outage.
 */
final class BacklogThrottle {
    static final long MIN_BYTES_PER_SECOND = 1 << 20;
    static final Duration FLOOR_INTERVAL = Duration.ofSeconds(5);

    private static final double DECREASE_PER_SECOND = 0.25;

    private static final double RESUME_FACTOR = 0.5;

    /** The limit rises by the step or by the ratio per second, whichever is more. */
    private static final double INCREASE_STEP_BYTES = 5e6;

    /** The ratio itself rises by this per second since the last decrease, because the contention may have ended. */
    private static final double INCREASE_RATIO = 0.25;

    /** After an outage, a connection can start its backlog before a worker reports the age that the outage has left. */
    private static final long STARTUP_NANOS = Duration.ofSeconds(3).toNanos();

    /** Keeps the floor low during a connection's first import, and steady during a burst. */
    private static final double MAX_FLOOR_FACTOR = 1.5;

    private double bytesPerSecond = Double.POSITIVE_INFINITY;
    private double floorBytesPerSecond = MIN_BYTES_PER_SECOND;
    private double availableBytes = Double.POSITIVE_INFINITY;

    /** The bytes of backlog fetches, decayed with a time constant of one second. */
    private double recentBytesPerSecond;

    /** The limit that applies once positions are no longer behind. */
    private double resumeBytesPerSecond;

    private final long startNanos;
    private boolean yielding;
    private long updateNanos;
    private long decreaseNanos;
    private long intervalStartNanos;
    private double intervalLaggingWriteBytes;
    private double intervalTotalWriteBytes;
    private long fetchedBytes;
    private long fetchedOffsetCount;

    BacklogThrottle(long nowNanos) {
        startNanos = nowNanos;
        updateNanos = nowNanos;
        decreaseNanos = nowNanos;
        intervalStartNanos = nowNanos;
    }

    void updateLimit(boolean positionsBehind, long nowNanos) {
        double elapsedSeconds = (nowNanos - updateNanos) / 1e9;
        updateNanos = nowNanos;
        recentBytesPerSecond *= Math.exp(-elapsedSeconds);
        double adjustedBytesPerSecond;
        if (positionsBehind) {
            decreaseNanos = nowNanos;
            if (!yielding) {
                boolean backlogRunning =
                        recentBytesPerSecond > floorBytesPerSecond && nowNanos - startNanos > STARTUP_NANOS;
                resumeBytesPerSecond = backlogRunning ? recentBytesPerSecond * RESUME_FACTOR : bytesPerSecond;
            }
            adjustedBytesPerSecond =
                    Math.min(recentBytesPerSecond, bytesPerSecond * Math.pow(DECREASE_PER_SECOND, elapsedSeconds));
        } else if (yielding) {
            adjustedBytesPerSecond = Math.max(bytesPerSecond, resumeBytesPerSecond);
        } else {
            adjustedBytesPerSecond = Math.max(
                    bytesPerSecond + INCREASE_STEP_BYTES * elapsedSeconds,
                    bytesPerSecond * Math.pow(1 + INCREASE_RATIO * (nowNanos - decreaseNanos) / 1e9, elapsedSeconds));
        }
        yielding = positionsBehind;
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
    }

    void recordChunkSize(long size, long offsetCount) {
        fetchedBytes += size;
        fetchedOffsetCount += offsetCount;
    }

    double getMeanBytesPerOffset() {
        return (double) fetchedBytes / Math.max(1, fetchedOffsetCount);
    }

    /** Accounts for {@code size} bytes that producers have written to the partition of a stream. */
    void recordWrite(double size, boolean lagging) {
        intervalTotalWriteBytes += size;
        intervalLaggingWriteBytes += lagging ? size : 0;
    }

    /** Must be called every {@link #FLOOR_INTERVAL}. */
    void updateFloor(long nowNanos) {
        double requiredBytesPerSecond = 1e9
                * (intervalLaggingWriteBytes + intervalTotalWriteBytes)
                / Math.max(1, nowNanos - intervalStartNanos);
        floorBytesPerSecond = Math.max(
                Math.max(MIN_BYTES_PER_SECOND, floorBytesPerSecond / MAX_FLOOR_FACTOR),
                Math.min(requiredBytesPerSecond, floorBytesPerSecond * MAX_FLOOR_FACTOR));
        intervalLaggingWriteBytes = 0;
        intervalTotalWriteBytes = 0;
        intervalStartNanos = nowNanos;
    }
}
