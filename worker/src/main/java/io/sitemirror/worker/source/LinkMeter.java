package io.sitemirror.worker.source;

import java.time.Duration;

/**
 * Measures how one connection's queue drains. The rate counts only the time in which the queue had bytes, so it does not
 * fall when the sender is late.
 */
final class LinkMeter {
    private static final double AVERAGING_NANOS = 500e6;

    private double idleFraction = 1;
    private double recentBusyNanos;
    private double recentPayloadBytes;

    /** Records {@code elapsedNanos}, of which the queue was empty for {@code idleNanos}. */
    void addInterval(long elapsedNanos, long idleNanos) {
        long busyNanos = elapsedNanos - idleNanos;
        double busyDecay = Math.exp(-busyNanos / AVERAGING_NANOS);
        recentBusyNanos = AVERAGING_NANOS - (AVERAGING_NANOS - recentBusyNanos) * busyDecay;
        recentPayloadBytes *= busyDecay;
        idleFraction = 1 - (1 - idleFraction * busyDecay) * Math.exp(-idleNanos / AVERAGING_NANOS);
    }

    /** Records that the frames of {@code size} bytes of payload were queued. */
    void addPayloadBytes(int size) {
        recentPayloadBytes += size;
    }

    /** Returns the part of the recent time in which the queue was empty. */
    double getIdleFraction() {
        return idleFraction;
    }

    /** Returns the bytes of payload, before their compression, that the link takes from the queue in {@code duration}. */
    long estimatePayloadBytes(Duration duration) {
        return (long) (recentPayloadBytes * duration.toNanos() / Math.max(1, recentBusyNanos));
    }
}
