package io.sitemirror.testbed.shaper;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Duration;
import java.util.Arrays;

/** Wire bytes in consecutive intervals of {@code intervalMillis}, the first of which begins at {@code startEpochMillis}. */
public record TrafficSeries(long startEpochMillis, int intervalMillis, long[] wireBytes) {
    @JsonIgnore
    public long getTotalBytes() {
        return Arrays.stream(wireBytes).sum();
    }

    /** Returns the highest byte count of any sliding window that begins at an interval boundary. */
    public long getPeakBytes(Duration window) {
        int intervalCount = (int) (window.toMillis() / intervalMillis);
        long windowBytes = 0;
        long peakBytes = 0;
        for (int index = 0; index < wireBytes.length; index++) {
            windowBytes += wireBytes[index] - (index >= intervalCount ? wireBytes[index - intervalCount] : 0);
            peakBytes = Math.max(peakBytes, windowBytes);
        }
        return peakBytes;
    }
}
