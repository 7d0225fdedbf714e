package io.sitemirror.worker.topic;

import java.time.Duration;

/** The mean rate at which a partition's end offset rose in the last 30 to 60 minutes of samples. */
public final class WriteRate {
    /** A shorter measurement would take a single batch for a rate. */
    public static final Duration MIN_INTERVAL = Duration.ofSeconds(10);

    private static final Duration WINDOW = Duration.ofMinutes(30);

    /** A partition's end offset at a monotonic time. */
    public record Sample(long endOffset, long timeNanos) {
        /** Returns the offsets per millisecond since {@code earlier}, or 0 within {@link #MIN_INTERVAL} of it. */
        public double getRateSince(Sample earlier) {
            long intervalNanos = timeNanos - earlier.timeNanos;
            return intervalNanos < MIN_INTERVAL.toNanos() ? 0 : (endOffset - earlier.endOffset) * 1e6 / intervalNanos;
        }
    }

    private Sample oldest;
    private Sample middle;
    private Sample newest;

    public WriteRate(Sample first) {
        oldest = first;
        middle = first;
        newest = first;
    }

    /** Adds {@code sample} if it is newer than the others. An end below the middle one means that the log was replaced. */
    public void addSample(Sample sample) {
        if (sample.timeNanos() - newest.timeNanos() <= 0) {
            return;
        }
        newest = sample;
        if (sample.endOffset() < middle.endOffset()) {
            oldest = sample;
            middle = sample;
        } else if (sample.timeNanos() - middle.timeNanos() >= WINDOW.toNanos()) {
            oldest = middle;
            middle = sample;
        }
    }

    public Sample getNewestSample() {
        return newest;
    }

    public double getOffsetsPerMs() {
        return newest.getRateSince(oldest);
    }
}
