package io.sitemirror.worker.budget;

import io.sitemirror.worker.link.pacing.Pacer;

/**
 * Derives a worker's demand from the use and the backlog of its pacer.
 *
 * <p>The steady rate is slightly below the average arrival rate. While another worker has a large backlog, a steady
 * worker thus keeps a short queue, which absorbs the variation of its load, and leaves no part of its share unused.
 */
final class DemandEstimator {
    private static final double STEADY_FRACTION = 0.9;
    private static final double LONG_AVERAGING_SECONDS = 2.0;
    private static final double SHORT_AVERAGING_SECONDS = 0.4;

    /** The long average stays within this factor of the short one, so that it follows a step of the load. */
    private static final double MAX_AVERAGE_RATIO = 1.25;

    /** A backlog that takes longer than this is an estimate, whose changes do not show the arrival rate. */
    private static final double LARGE_BACKLOG_SECONDS = 1.5;

    /** A queue this short has drained before a grant could arrive. */
    private static final double BURST_SECONDS = 0.02;

    private static final double MIN_BACKLOG_SECONDS = 0.1;
    private static final double MAX_UNUSED_FRACTION = 0.05;

    /**
     * A worker whose flows wait for its lease for the rest of the time is saturated too. What it loses to long pauses and late
     * receipts is a part of any share, so a lower one would not be used better.
     */
    private static final double MAX_IDLE_FRACTION = 0.3;

    /** For this many samples, TCP's slow start or the first fetches may keep a backlog from using its share. */
    private static final int RAMP_UP_SAMPLE_COUNT = 30;

    /** A shorter interruption, such as a wait for credit, does not limit the share. */
    private static final int INTERRUPTION_SAMPLE_COUNT = 20;

    /**
     * A limit follows the peak of the used rate. A worker with frequent interruptions uses only a part of any share, so a limit
     * that followed the average would lower the share again and again.
     */
    private static final double PEAK_DECAY_SECONDS = 2.0;

    private static final double MIN_SATURATION_SECONDS = 0.14;

    /** A limited worker is often saturated by chance, so its limit first grows and is removed only after this time. */
    private static final double LIMIT_REMOVAL_SECONDS = 1.5;

    private static final double MIN_GROWTH_FACTOR = 1.1;
    private static final double GROWTH_PER_SECOND = 0.3;

    private Pacer.Usage previousUsage;
    private long previousNanos;
    private double longArrivalRate;
    private double shortArrivalRate;
    private double usedRate;
    private double peakRate;
    private int unlimitedSampleCount = RAMP_UP_SAMPLE_COUNT;
    private double saturatedSeconds;

    DemandEstimator(Pacer.Usage usage, long nowNanos) {
        previousUsage = usage;
        previousNanos = nowNanos;
    }

    /** Returns the demand after the interval that ends at {@code nowNanos}, on a link that leases {@code totalRate}. */
    Demand addSample(Pacer.Usage usage, long totalRate, long nowNanos) {
        double seconds = Math.max(1, nowNanos - previousNanos) / 1e9;
        long usedBytes = Math.max(0, usage.usedBytes() - previousUsage.usedBytes());
        long unusedBytes = usage.unusedBytes() - previousUsage.unusedBytes();
        usedRate = updateAverage(usedRate, usedBytes / seconds, seconds / SHORT_AVERAGING_SECONDS);
        peakRate = Math.max(usedRate, peakRate * Math.exp(-seconds / PEAK_DECAY_SECONDS));
        if (Math.max(usage.backlogBytes(), previousUsage.backlogBytes())
                < LARGE_BACKLOG_SECONDS * Math.max(usedRate, totalRate / 10.0)) {
            addArrivals(usedBytes + usage.backlogBytes() - previousUsage.backlogBytes(), seconds);
        }

        // An unused part reduces the saturated time in proportion, so that a late timer does not reset it.
        double unusedFraction = 1 - (double) usedBytes / Math.max(1, usedBytes + unusedBytes);
        double waitingFraction = (usage.waitingNanos() - previousUsage.waitingNanos()) / 1e9 / seconds;
        double saturation =
                Math.max(1 - unusedFraction / MAX_UNUSED_FRACTION, 1 - (1 - waitingFraction) / MAX_IDLE_FRACTION);
        saturatedSeconds = Math.max(0, Math.min(LIMIT_REMOVAL_SECONDS, saturatedSeconds + seconds * saturation));
        if (usage.backlogBytes() <= MIN_BACKLOG_SECONDS * Math.max(usedRate, totalRate / 20.0)) {
            unlimitedSampleCount = RAMP_UP_SAMPLE_COUNT;
        } else if (saturatedSeconds >= (unlimitedSampleCount > 0 ? MIN_SATURATION_SECONDS : LIMIT_REMOVAL_SECONDS)) {
            unlimitedSampleCount = Math.max(unlimitedSampleCount - 1, INTERRUPTION_SAMPLE_COUNT);
        } else if (unlimitedSampleCount > 0) {
            unlimitedSampleCount--;
        }
        previousUsage = usage;
        previousNanos = nowNanos;

        double steadyRate = Math.min((double) totalRate, Math.max(0, STEADY_FRACTION * longArrivalRate));
        double backlogBytes = Math.max(0, usage.backlogBytes() - BURST_SECONDS * steadyRate);
        return new Demand((long) steadyRate, (long) backlogBytes, getMaxRate(totalRate));
    }

    private void addArrivals(long byteCount, double seconds) {
        double rate = byteCount / seconds;
        shortArrivalRate = Math.max(0, updateAverage(shortArrivalRate, rate, seconds / SHORT_AVERAGING_SECONDS));
        longArrivalRate = Math.min(
                shortArrivalRate * MAX_AVERAGE_RATIO,
                Math.max(
                        shortArrivalRate / MAX_AVERAGE_RATIO,
                        updateAverage(longArrivalRate, rate, seconds / LONG_AVERAGING_SECONDS)));
    }

    private long getMaxRate(long totalRate) {
        return unlimitedSampleCount > 0
                ? totalRate
                : Math.min(totalRate, (long) (peakRate * (MIN_GROWTH_FACTOR + GROWTH_PER_SECOND * saturatedSeconds)));
    }

    private static double updateAverage(double average, double sample, double weight) {
        return average + (sample - average) * Math.min(1, weight);
    }
}
