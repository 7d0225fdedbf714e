package io.sitemirror.worker.budget;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Divides a rate among demands, and leaves nothing unassigned.
 *
 * <ol>
 *   <li>Steady rates, with max-min fairness.
 *   <li>Half of the remainder to backlogs, with max-min fairness, so that a small backlog never waits for a large one.
 *   <li>The other half so that the backlogs end together. The last worker might not fill the link alone.
 *   <li>Whatever the backlogs cannot use is headroom for bursts.
 * </ol>
 */
final class ShareAllocator {
    /** The part that is divided equally whatever the demands, for an idle worker's first messages. */
    private static final double UNCONDITIONAL_FRACTION = 0.001;

    private static final double MAX_STEADY_FRACTION = 0.9;
    private static final double MIN_DRAIN_SECONDS = 0.15;
    private static final int BISECTION_STEP_COUNT = 60;

    private ShareAllocator() {}

    /** Returns one share per demand. Their sum is at most {@code totalRate}. */
    static long[] allocateShares(long totalRate, List<Demand> demands, double[] backlogWeights) {
        int count = demands.size();
        double[] equalWeights = mapDemands(demands, demand -> 1);
        double[] steadyRates = new double[count];
        raiseRates(
                steadyRates,
                equalWeights,
                mapDemands(demands, demand -> demand.steadyRate() + totalRate * UNCONDITIONAL_FRACTION / count),
                totalRate * MAX_STEADY_FRACTION);
        double steadyTotal = getSum(steadyRates);

        double[] drainRates = new double[count];
        double remainder = totalRate - steadyTotal;
        raiseRates(drainRates, equalWeights, getDrainRates(demands, Demand.DRAIN_SECONDS), remainder / 2);
        raiseRates(drainRates, backlogWeights, getDrainRates(demands, MIN_DRAIN_SECONDS), remainder);

        // A worker that pauses often uses only a part of any share, so its limit must not lower it while rate is free.
        List<Demand> relaxedDemands = demands.stream()
                .map(demand -> new Demand(demand.steadyRate(), demand.backlogBytes(), 2 * demand.maxRate()))
                .toList();
        raiseRates(drainRates, equalWeights, getDrainRates(relaxedDemands, MIN_DRAIN_SECONDS), remainder);

        // Half of the headroom is divided by steady rate, and half in equal parts.
        double headroom = remainder - getSum(drainRates);
        long[] shares = new long[count];
        Arrays.setAll(shares, index -> (long) (steadyRates[index]
                + drainRates[index]
                + headroom / 2 * (steadyRates[index] / steadyTotal + 1.0 / count)));
        return shares;
    }

    private static double[] getDrainRates(List<Demand> demands, double drainSeconds) {
        return mapDemands(
                demands, demand -> (double) Math.max(0, demand.getRequiredRate(drainSeconds) - demand.steadyRate()));
    }

    /** Raises {@code rates} to a common multiple of {@code weights}, within {@code limits} and {@code maxSum}. */
    private static void raiseRates(double[] rates, double[] weights, double[] limits, double maxSum) {
        double high = maxSum;
        double low = getSum(limits) <= maxSum ? high : 0;
        for (int step = 0; step < BISECTION_STEP_COUNT && high > low * 1.000_01; step++) {
            double factor = (low + high) / 2;
            double sum = 0;
            for (int index = 0; index < rates.length; index++) {
                sum += Math.max(rates[index], Math.min(limits[index], factor * weights[index]));
            }
            if (sum <= maxSum) {
                low = factor;
            } else {
                high = factor;
            }
        }
        for (int index = 0; index < rates.length; index++) {
            rates[index] = Math.max(rates[index], Math.min(limits[index], low * weights[index]));
        }
    }

    private static double[] mapDemands(List<Demand> demands, ToDoubleFunction<Demand> function) {
        return demands.stream().mapToDouble(function).toArray();
    }

    private static double getSum(double[] rates) {
        return Arrays.stream(rates).sum();
    }
}
