package io.sitemirror.worker.link.pacing;

import io.sitemirror.worker.config.LinkConfig;

/**
 * Divides one direction of a budget into the leased rate, the workers' reserves and a margin, in bytes per second. The
 * margin covers the token buckets' bursts (1% of the leased rate) and traffic that is charged after it was sent.
 */
public final class BudgetSplit {
    private static final double USABLE_FRACTION = 0.985;

    /** Lease requests and keep-alives take about 4 kB/s per worker; the rest carries handshakes and checkpoints. */
    private static final long MIN_TOTAL_RESERVE = 128_000;

    private BudgetSplit() {}

    /** Returns the limit for the sum of all leases. */
    public static long getLeasableRate(LinkConfig link) {
        return getLeasableRate(link.budget().toBytesPerSecond());
    }

    /** Returns the limit for the sum of all leases of a link with {@code budget} bytes per second. */
    public static long getLeasableRate(long budget) {
        long reserve = getTotalReserve(budget);
        // Reserves are divided among the assigned workers, so a starting or evicted worker adds to their sum.
        return Math.min((long) (budget * USABLE_FRACTION), budget - reserve / 2) - reserve;
    }

    /** Returns what each of the {@code workerCount} workers of {@code site} may send without a lease. */
    static long getWorkerReserve(LinkConfig link, String site, int workerCount) {
        int siteCount = link.site().equals(site) ? 1 : link.peers().size();
        return getTotalReserve(link.budget().toBytesPerSecond()) / siteCount / workerCount;
    }

    private static long getTotalReserve(long budget) {
        return Math.max(budget / 100, Math.min(MIN_TOTAL_RESERVE, budget / 4));
    }
}
