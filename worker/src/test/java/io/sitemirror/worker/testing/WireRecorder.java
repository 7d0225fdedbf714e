package io.sitemirror.worker.testing;

import java.time.Duration;
import java.util.Arrays;

/** Records the bytes that pass one point of a simulated link, with a resolution of 1 ms. */
public final class WireRecorder {
    private final ManualScheduler simulation;
    private int[] bytesByMillisecond = new int[1 << 14];

    public WireRecorder(ManualScheduler simulation) {
        this.simulation = simulation;
    }

    public void recordBytes(long byteCount) {
        int index = getCurrentIndex();
        bytesByMillisecond[index] += (int) byteCount;
    }

    /** Returns an upper bound of the bytes in any window of one second. */
    public long getPeakRate() {
        long peak = 0;
        long sum = 0;
        for (int index = 0; index < bytesByMillisecond.length; index++) {
            sum += bytesByMillisecond[index] - (index > 1_000 ? bytesByMillisecond[index - 1_001] : 0);
            peak = Math.max(peak, sum);
        }
        return peak;
    }

    /** Returns the bytes per second during the {@code period} that ends now. */
    public double getRecentRate(Duration period) {
        int endIndex = getCurrentIndex();
        return Arrays.stream(bytesByMillisecond, endIndex - (int) period.toMillis(), endIndex)
                        .average()
                        .orElseThrow()
                * 1_000;
    }

    private int getCurrentIndex() {
        int index = (int) (simulation.getNanoTime() / 1_000_000);
        if (index >= bytesByMillisecond.length) {
            bytesByMillisecond = Arrays.copyOf(bytesByMillisecond, 2 * index);
        }
        return index;
    }
}
