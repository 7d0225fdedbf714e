package io.sitemirror.worker.kafka.produce;

import java.time.Duration;

/**
 * How much may be in flight to one leader, in full requests. While batches wait, the limit rises as long as the latency does
 * not, so the bytes in flight follow a latency that has other causes. It halves once the latency is twice that of the
 * minimum limit, because further bytes would only queue ahead of the applications' writes and run into timeouts.
 */
final class InFlightLimit {
    /** The broker receives one request while the other replicates. */
    static final int MIN_COUNT = 2;

    /** Nearly all of the feed's credit. */
    private static final int MAX_COUNT = 64;

    private static final double MIN_TOLERATED_NANOS = Duration.ofMillis(500).toNanos();

    /** Other workers' queues count as base latency, so it could otherwise rise without a bound. */
    private static final double MAX_TOLERATED_NANOS = Duration.ofSeconds(5).toNanos();

    /** Responses are weighted by their latency, so that the many between two pauses of a broker do not hide those. */
    private static final double SMOOTHING_NANOS = Duration.ofSeconds(4).toNanos();

    private double limit = MIN_COUNT;
    private double meanLatencyNanos;

    /** The mean latency of unloaded requests, or 0 before the first. */
    private double baseLatencyNanos;

    private long decreaseNanos = Long.MIN_VALUE;
    private int inFlightCount;

    int getLimit() {
        return (int) limit;
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    void addRequest() {
        inFlightCount++;
    }

    void removeRequest() {
        inFlightCount--;
    }

    /**
     * Adjusts the limit after a response.
     *
     * @param unloaded whether no more than the minimum limit was in flight with the request
     * @param backlogCount the request's size in full requests if further batches are waiting, otherwise 0
     */
    void recordResponse(long startNanos, boolean unloaded, long nowNanos, double backlogCount) {
        long latencyNanos = nowNanos - startNanos;
        meanLatencyNanos = addSample(meanLatencyNanos, latencyNanos);
        // The base must stay a mean, because ordinary variation is often twice the minimum.
        baseLatencyNanos =
                Math.min(unloaded ? addSample(baseLatencyNanos, latencyNanos) : baseLatencyNanos, 2 * meanLatencyNanos);
        double toleratedNanos = Math.max(MIN_TOLERATED_NANOS, Math.min(2 * baseLatencyNanos, MAX_TOLERATED_NANOS));
        if (latencyNanos > toleratedNanos) {
            if (startNanos >= decreaseNanos) {
                limit /= 2;
                decreaseNanos = nowNanos;
            }
        } else if (backlogCount == 0) {
            limit -= 1 / limit;
        } else if (latencyNanos <= 0.75 * toleratedNanos) {
            // This triples the limit per round trip while there is no sign of a queue, and otherwise doubles it.
            limit += latencyNanos <= baseLatencyNanos ? 2 * backlogCount : backlogCount;
        }
        limit = Math.max(MIN_COUNT, Math.min(limit, MAX_COUNT));
    }

    private static double addSample(double meanNanos, long latencyNanos) {
        return meanNanos == 0
                ? latencyNanos
                : meanNanos + (latencyNanos - meanNanos) * Math.min(0.5, latencyNanos / SMOOTHING_NANOS);
    }
}
