package io.sitemirror.worker.budget;

import io.sitemirror.worker.link.pacing.Pacer;

/**
 * Derives a worker's demand from the use of its pacer.
 *
 * <p>A steady worker asks for its average, because the rest belongs to workers with a backlog. It is then often
 * saturated, so saturation alone does not indicate a backlog. It only raises the demand, slowly at first. The worker is
 * backlogged once the bytes that it has sent above its average exceed what a burst explains (a cumulative sum test).
 */
final class DemandEstimator {
    private static final double LONG_AVERAGING_SECONDS = 2.0;
    private static final double SHORT_AVERAGING_SECONDS = 0.5;
    private static final double MAX_UNUSED_FRACTION = 0.05;
    private static final double GROWTH_COEFFICIENT = 0.015;
    private static final double SURGE_FACTOR = 1.1;
    private static final double SURGE_SECONDS = 0.15;
    private static final double MIN_SATURATION_SECONDS = 0.09;
    private static final double PERSISTENT_SATURATION_SECONDS = 1.0;
    private static final double BACKLOG_END_SECONDS = 0.09;
    private static final double MAX_GROWTH_FACTOR = 4;

    private Pacer.Usage previousUsage;
    private long previousNanos;
    private double averageRate;
    private double saturatedSeconds;
    private double surgeBytes;
    private double unsaturatedSeconds;
    private double steadySeconds;
    private double steadyBytes;
    private boolean surging;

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
        boolean unconstrained = unsaturatedSeconds > SHORT_AVERAGING_SECONDS;
        averageRate += (rate - averageRate)
                * Math.min(1, seconds / (unconstrained ? SHORT_AVERAGING_SECONDS : LONG_AVERAGING_SECONDS));
        if (saturated) {
            addSaturatedInterval(seconds, rate);
        } else {
            addUnsaturatedInterval(seconds, usedBytes);
        }
        if (surging) {
            return new Demand((long) (MAX_GROWTH_FACTOR * Math.max(rate, averageRate)), true);
        }
        double growth = GROWTH_COEFFICIENT * (saturatedSeconds + Math.pow(saturatedSeconds, 2));
        return new Demand(
                (long) (averageRate * Math.min(MAX_GROWTH_FACTOR, 1 + growth)),
                saturatedSeconds >= PERSISTENT_SATURATION_SECONDS);
    }

    private void addSaturatedInterval(double seconds, double rate) {
        unsaturatedSeconds = 0;
        steadySeconds = 0;
        steadyBytes = 0;
        saturatedSeconds += seconds;
        surgeBytes = Math.max(0, surgeBytes + (rate - SURGE_FACTOR * averageRate) * seconds);
        surging |= saturatedSeconds >= MIN_SATURATION_SECONDS && surgeBytes >= SURGE_SECONDS * averageRate;
    }

    private void addUnsaturatedInterval(double seconds, long usedBytes) {
        saturatedSeconds = 0;
        surgeBytes = 0;
        // The first interval still contains the end of the backlog.
        if (unsaturatedSeconds > 0) {
            steadySeconds += seconds;
            steadyBytes += usedBytes;
        }
        unsaturatedSeconds += seconds;
        if (surging && steadySeconds >= BACKLOG_END_SECONDS) {
            surging = false;
            averageRate = steadyBytes / steadySeconds;
        }
    }
}
