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
    static final Duration FLOOR_INTERVAL = Duration.ofSeconds(5);

    private static final double DECREASE_PER_SECOND = 0.5;

    /** A low limit rises by the maximum factor, a medium one by the step, and a high one by the minimum factor. */
    private static final double INCREASE_STEP_BYTES = 384 << 10;

    private static final double MAX_INCREASE_PER_SECOND = 1.2;
    private static final double MIN_INCREASE_PER_SECOND = 1.05;

    /** Keeps the floor low during a connection's first import, and steady during a burst. */
    private static final double MAX_FLOOR_FACTOR = 1.5;

    private double bytesPerSecond = Double.POSITIVE_INFINITY;
    private double floorBytesPerSecond = MIN_BYTES_PER_SECOND;
    private double availableBytes = Double.POSITIVE_INFINITY;

    /** The bytes of backlog fetches, decayed with a time constant of one second. */
    private double recentBytesPerSecond;

    private long updateNanos;
    private long intervalStartNanos;
    private double intervalLaggingWriteBytes;
    private double intervalTotalWriteBytes;
    private long fetchedBytes;
    private long fetchedOffsetCount;

    BacklogThrottle(long nowNanos) {
        updateNanos = nowNanos;
        intervalStartNanos = nowNanos;
    }

    void updateLimit(boolean positionsBehind, long nowNanos) {
        double elapsedSeconds = (nowNanos - updateNanos) / 1e9;
        updateNanos = nowNanos;
        recentBytesPerSecond *= Math.exp(-elapsedSeconds);
        double adjustedBytesPerSecond = positionsBehind
                ? Math.min(recentBytesPerSecond, bytesPerSecond * Math.pow(DECREASE_PER_SECOND, elapsedSeconds))
                : bytesPerSecond * Math.pow(getIncreasePerSecond(), elapsedSeconds);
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

    private double getIncreasePerSecond() {
        return Math.max(
                MIN_INCREASE_PER_SECOND, Math.min(1 + INCREASE_STEP_BYTES / bytesPerSecond, MAX_INCREASE_PER_SECOND));
    }
}
