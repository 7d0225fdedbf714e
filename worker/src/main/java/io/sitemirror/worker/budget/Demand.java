package io.sitemirror.worker.budget;

/**
 * What a worker asks for. Rates are bytes per second on the wire.
 *
 * @param steadyRate the rate at which new traffic arrives
 * @param backlogBytes the traffic that waits to be sent
 * @param maxRate the highest rate that the worker could use, which its brokers, CPU or receivers may limit
 */
record Demand(long steadyRate, long backlogBytes, long maxRate) {
    /** The time in which a small backlog drains. It exceeds the delay of a report and its grant, so rates converge. A shorter one
     * makes the shares follow the noise of the load, and each move idles rate for a round trip. */
    static final double DRAIN_SECONDS = 0.85;

    /** Returns the usable rate that drains the backlog in {@code drainSeconds}. */
    long getRequiredRate(double drainSeconds) {
        return Math.min(maxRate, steadyRate + (long) (backlogBytes / drainSeconds));
    }
}
