package io.sitemirror.worker.link.pacing;

import java.util.Arrays;

/** The most bytes that the queues of a path have held during the last second, and may therefore release at once. */
final class QueuePeak {
    private static final long PERIOD_NANOS = 250_000_000;

    /** The peaks of the periods that have ended, which cover at least one second. */
    private final long[] previousPeaks = new long[4];

    private int oldestIndex;
    private long periodStartNanos;
    private long maxPreviousPeak;
    private long peakBytes;

    QueuePeak(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    void addSample(long delayedBytes, long nowNanos) {
        peakBytes = Math.max(peakBytes, delayedBytes);
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            // A queue that is at its peak moves to the next period, where a pause can still explain it.
            previousPeaks[oldestIndex] = delayedBytes < peakBytes ? peakBytes : 0;
            oldestIndex = (oldestIndex + 1) % previousPeaks.length;
            maxPreviousPeak = Arrays.stream(previousPeaks).max().orElseThrow();
            periodStartNanos = nowNanos;
            peakBytes = delayedBytes;
        }
    }

    /** Withdraws {@code byteCount} of the last sample. */
    void discountBytes(long byteCount) {
        peakBytes -= byteCount;
    }

    long getPeakBytes() {
        return Math.max(maxPreviousPeak, peakBytes);
    }
}
