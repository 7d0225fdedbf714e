package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.shaper.TrafficSeries;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.stream.IntStream;

/**
 * How one direction of a link was used in a recovery. The backlog phase runs from the first to the last 100 ms that use
 * 80% of the budget. All values are NaN if there is no such phase.
 *
 * @param rampSeconds the time before that phase
 * @param utilization the fraction of the budget that the phase uses
 * @param tailSeconds the time from the end of the phase to the end of the recovery
 */
record LinkPhases(double rampSeconds, double utilization, double tailSeconds) {
    private static final int WINDOW_MS = 100;
    private static final double MIN_UTILIZATION = 0.8;

    /** {@code series} starts at the link's return. */
    static LinkPhases fromSeries(TrafficSeries series, double recoverySeconds, double budgetBytesPerSecond) {
        double intervalSeconds = series.intervalMillis() / 1e3;
        double intervalBudget = budgetBytesPerSecond * intervalSeconds;
        int windowSize = WINDOW_MS / series.intervalMillis();
        long intervalCount = Math.min(series.wireBytes().length, Math.round(recoverySeconds / intervalSeconds));
        IntSummaryStatistics starts = IntStream.rangeClosed(0, (int) intervalCount - windowSize)
                .filter(start -> getMeanBytes(series, start, start + windowSize) >= MIN_UTILIZATION * intervalBudget)
                .summaryStatistics();
        if (starts.getCount() == 0) {
            return new LinkPhases(Double.NaN, Double.NaN, Double.NaN);
        }
        int endIndex = starts.getMax() + windowSize;
        return new LinkPhases(
                starts.getMin() * intervalSeconds,
                getMeanBytes(series, starts.getMin(), endIndex) / intervalBudget,
                (intervalCount - endIndex) * intervalSeconds);
    }

    private static double getMeanBytes(TrafficSeries series, int startIndex, int endIndex) {
        return Arrays.stream(series.wireBytes(), startIndex, endIndex).average().orElseThrow();
    }
}
