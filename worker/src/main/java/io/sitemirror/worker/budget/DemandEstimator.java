package io.sitemirror.worker.budget;

import io.sitemirror.worker.link.pacing.Pacer;

/**
 * Derives a worker's demand from the use of its pacer.
 *
 * <p>A steady worker asks for little more than its average, because the rest belongs to workers with a backlog. It is
 * then often saturated, so saturation alone does not indicate a backlog: it must also come with a rate well above the
 * earlier average, or persist while the demand grows.
 */
final class DemandEstimator {
    private static final double AVERAGING_SECONDS = 0.5;
    private static final double MAX_UNUSED_FRACTION = 0.05;
    private static final double STEADY_HEADROOM = 1.02;
    private static final double GROWTH_PER_SECOND = 0.3;
    private static final double SURGE_FACTOR = 1.3;
    private static final double SURGE_SECONDS = 0.09;
    private static final double PERSISTENT_SATURATION_SECONDS = 1.0;
    private static final double BACKLOG_END_SECONDS = 0.14;
    private static final double FAST_GROWTH_THRESHOLD = 2;
    private static final double MAX_GROWTH_FACTOR = 4;

    private Pacer.Usage previousUsage;
    private long previousNanos;
    private double averageRate;
    private double rateBeforeSaturation;
    private double saturatedSeconds;
    private double surgeSeconds;
    private double unsaturatedSeconds;
    private double unsaturatedBytes;
    private boolean backlogged;

    DemandEstimator(Pacer.Usage usage, long nowNanos) {
        previousUsage = usage;
        previousNanos = nowNanos;
    }

    /** Returns the demand after the interval that ends at {@code nowNanos}. */
    Demand addSample(Pacer.Usage usage, long nowNanos) {
        double seconds = Math.max(1, nowNanos - previousNanos) / 1e9;
        long usedBytes = Math.max(0, usage.usedBytes() - previousUsage.usedBytes());
        boolean saturated = usage.throttleCount() > previousUsage.throttleCount()
                && usage.unusedBytes() - previousUsage.unusedBytes() <= usedBytes * MAX_UNUSED_FRACTION;
        previousUsage = usage;
        previousNanos = nowNanos;
        double rate = usedBytes / seconds;
        averageRate += (rate - averageRate) * Math.min(1, seconds / AVERAGING_SECONDS);
        if (saturated) {
            addSaturatedInterval(seconds, rate);
        } else {
            addUnsaturatedInterval(seconds, usedBytes);
        }
        double demandRate = backlogged && Math.max(rate, averageRate) >= FAST_GROWTH_THRESHOLD * rateBeforeSaturation
                ? MAX_GROWTH_FACTOR * Math.max(rate, averageRate)
                : averageRate * Math.min(MAX_GROWTH_FACTOR, STEADY_HEADROOM + GROWTH_PER_SECOND * saturatedSeconds);
        return new Demand((long) demandRate, backlogged);
    }

    private void addSaturatedInterval(double seconds, double rate) {
        unsaturatedSeconds = 0;
        unsaturatedBytes = 0;
        saturatedSeconds += seconds;
        surgeSeconds = rate >= SURGE_FACTOR * rateBeforeSaturation ? surgeSeconds + seconds : 0;
        backlogged |= surgeSeconds >= SURGE_SECONDS || saturatedSeconds >= PERSISTENT_SATURATION_SECONDS;
    }

    private void addUnsaturatedInterval(double seconds, long usedBytes) {
        surgeSeconds = 0;
        unsaturatedSeconds += seconds;
        unsaturatedBytes += usedBytes;
        if (backlogged && unsaturatedSeconds >= BACKLOG_END_SECONDS) {
            backlogged = false;
            averageRate = unsaturatedBytes / unsaturatedSeconds;
        }
        if (!backlogged) {
            saturatedSeconds = 0;
            rateBeforeSaturation = averageRate;
        }
    }
}
