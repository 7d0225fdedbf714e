package io.sitemirror.worker.kafka;

import java.util.Arrays;

/** How long a trivial request to one broker waits for the worker's CPU, the network and the broker's threads. */
public final class QueueingDelay {
    /** The median of this many ignores a garbage collection. */
    private static final int SAMPLE_COUNT = 5;

    private final long[] latenciesNanos = new long[SAMPLE_COUNT];
    private long minLatencyNanos = Long.MAX_VALUE;
    private int nextIndex;

    public void addLatency(long latencyNanos) {
        minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
        latenciesNanos[nextIndex] = latencyNanos;
        nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    }

    /** Returns the recent median latency, less the lowest ever. */
    public long getNanos() {
        long[] sortedNanos = latenciesNanos.clone();
        Arrays.sort(sortedNanos);
        return Math.max(0, sortedNanos[SAMPLE_COUNT / 2] - minLatencyNanos);
    }
}
