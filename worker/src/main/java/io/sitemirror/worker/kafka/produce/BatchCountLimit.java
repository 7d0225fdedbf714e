package io.sitemirror.worker.kafka.produce;

import java.time.Duration;

/**
 * How many batches may be in flight to one leader. Every write to a broker waits for a round of its followers' fetches, which
 * lengthens with the number of partitions that have new records, however few bytes those are. A partition that waits for
 * this limit puts more records into its next batch, so a saturated leader stores as much as without it.
 *
 * <p>Unlike {@link InFlightLimit}, the tolerated latency is fixed, because each worker would take the others' batches for
 * the leader's base latency.
 */
final class BatchCountLimit {
    static final int MIN_COUNT = 64;

    /** Bounds the copies' lag, in round trips, where the latency has other causes. */
    private static final int MAX_ROUND_TRIP_COUNT = 8;

    /** A stock producer's write waits for up to six requests, which its broker handles serially. */
    private static final long TOLERATED_NANOS = Duration.ofMillis(500).toNanos();

    private double limit = MIN_COUNT;
    private long decreaseNanos = Long.MIN_VALUE;
    private int inFlightCount;

    /** Returns how many of {@code waitingCount} batches the next request may have. */
    int getAvailableCount(int waitingCount) {
        int count = Math.max((int) limit, (waitingCount + inFlightCount) / MAX_ROUND_TRIP_COUNT);
        return Math.min(count - inFlightCount, count / InFlightLimit.MIN_COUNT);
    }

    void addBatches(int batchCount) {
        inFlightCount += batchCount;
    }

    void removeBatches(int batchCount) {
        inFlightCount -= batchCount;
    }

    /** Adjusts the limit after a response. {@code limitedCount} is its request's batch count if this limit cut it, else 0. */
    void recordResponse(long startNanos, long nowNanos, int limitedCount) {
        long latencyNanos = nowNanos - startNanos;
        if (latencyNanos <= TOLERATED_NANOS) {
            // This at most doubles the limit per round trip.
            limit += limitedCount * (1 - (double) latencyNanos / TOLERATED_NANOS);
        } else if (startNanos >= decreaseNanos) {
            limit = Math.max(MIN_COUNT, limit * Math.min(0.5, (double) TOLERATED_NANOS / latencyNanos));
            decreaseNanos = nowNanos;
        }
    }
}
