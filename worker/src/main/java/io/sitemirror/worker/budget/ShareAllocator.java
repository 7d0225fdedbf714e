package io.sitemirror.worker.budget;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Divides a rate among demands with max-min fairness, and leaves nothing unassigned. */
final class ShareAllocator {
    /** The part that is divided equally whatever the demands, so that an idle worker can show a new demand. */
    private static final double UNCONDITIONAL_FRACTION = 0.003;

    private ShareAllocator() {}

    /** Returns one share per demand. Their sum is at most {@code totalRate}. */
    static long[] allocateShares(long totalRate, List<Demand> demands) {
        int count = demands.size();
        long[] shares = new long[count];
        long minShare = (long) (totalRate * UNCONDITIONAL_FRACTION) / Math.max(1, count);
        List<Integer> ascendingIndexes = IntStream.range(0, count)
                .boxed()
                .sorted(Comparator.comparingLong(index -> demands.get(index).rate()))
                .toList();
        long surplus = totalRate;
        int remainingCount = count;
        for (int index : ascendingIndexes) {
            shares[index] = Math.min(demands.get(index).rate() + minShare, surplus / remainingCount--);
            surplus -= shares[index];
        }

        // The surplus goes to backlogs. Without any, it is headroom for bursts: half by use, half in equal parts.
        boolean anyBacklogged = demands.stream().anyMatch(Demand::backlogged);
        double[] weights = new double[count];
        double totalWeight = 0;
        for (int index = 0; index < count; index++) {
            if (!anyBacklogged) {
                weights[index] = 1 + shares[index] + (double) (totalRate - surplus) / count;
            } else if (demands.get(index).backlogged()) {
                weights[index] = 1 + shares[index];
            }
            totalWeight += weights[index];
        }
        for (int index = 0; index < count; index++) {
            shares[index] += (long) (surplus * weights[index] / totalWeight);
        }
        return shares;
    }
}
