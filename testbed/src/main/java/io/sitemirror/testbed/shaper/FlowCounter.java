package io.sitemirror.testbed.shaper;

import java.util.Arrays;

/** One flow's cumulative bytes, and its wire bytes per interval for the last hour. Times are on the shaper's clock. */
final class FlowCounter {
    static final int INTERVAL_MILLIS = 5;
    static final long INTERVAL_NANOS = INTERVAL_MILLIS * 1_000_000L;
    static final int MAX_INTERVAL_COUNT = 3_600_000 / INTERVAL_MILLIS;

    private int[] intervalBytes = new int[1024];
    private long lastIntervalIndex;
    private long payloadBytes;
    private long wireBytes;
    private long unattributedBytes;

    void addBytes(long payloadByteCount, long wireByteCount) {
        payloadBytes += payloadByteCount;
        wireBytes += wireByteCount;
        unattributedBytes += wireByteCount;
    }

    /** Distributes the bytes added since the last call uniformly from {@code startNanos} to {@code endNanos}. */
    void attributeBytes(long startNanos, long endNanos) {
        long positionNanos = startNanos;
        while (positionNanos < endNanos) {
            long index = positionNanos / INTERVAL_NANOS;
            long nextNanos = Math.min(endNanos, (index + 1) * INTERVAL_NANOS);
            long byteCount =
                    Math.round((double) unattributedBytes * (nextNanos - positionNanos) / (endNanos - positionNanos));
            int slot = (int) (index % MAX_INTERVAL_COUNT);
            if (slot >= intervalBytes.length) {
                intervalBytes = Arrays.copyOf(intervalBytes, Math.min(MAX_INTERVAL_COUNT, slot * 2));
            }
            intervalBytes[slot] = (index == lastIntervalIndex ? intervalBytes[slot] : 0) + (int) byteCount;
            lastIntervalIndex = index;
            unattributedBytes -= byteCount;
            positionNanos = nextNanos;
        }
    }

    ByteCounts getTotals() {
        return new ByteCounts(payloadBytes, wireBytes);
    }

    long getIntervalBytes(long intervalIndex) {
        int slot = (int) (intervalIndex % MAX_INTERVAL_COUNT);
        return slot < intervalBytes.length ? intervalBytes[slot] : 0;
    }
}
