package io.sitemirror.testbed.load;

import java.util.SplittableRandom;

/** The cumulative record count of a load whose rate doubles for one seeded second in every ten. */
final class BurstSchedule {
    private static final int PERIOD_MS = 10_000;
    private static final int BURST_MS = 1_000;

    private final double baseRecordsPerMs;
    private final long seed;

    BurstSchedule(double meanRecordsPerSecond, long seed) {
        baseRecordsPerMs = meanRecordsPerSecond / 1e3 * PERIOD_MS / (PERIOD_MS + BURST_MS);
        this.seed = seed;
    }

    long getRecordCountAt(int timeMs) {
        long period = timeMs / PERIOD_MS;
        int burstStartMs = new SplittableRandom(seed + period).nextInt(PERIOD_MS - BURST_MS);
        int currentBurstMs = Math.max(0, Math.min(BURST_MS, timeMs % PERIOD_MS - burstStartMs));
        return (long) (baseRecordsPerMs * (timeMs + period * BURST_MS + currentBurstMs));
    }
}
