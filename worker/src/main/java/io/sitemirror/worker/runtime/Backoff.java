package io.sitemirror.worker.runtime;

import java.time.Duration;

/** A delay or timeout that doubles after each failure, up to a maximum. Not thread-safe. */
public final class Backoff {
    private final long initialNanos;
    private final long maxNanos;
    private long delayNanos;

    public Backoff(Duration initialDelay, Duration maxDelay) {
        initialNanos = initialDelay.toNanos();
        maxNanos = maxDelay.toNanos();
        delayNanos = initialNanos;
    }

    /** Returns the delay that {@link #nextDelay} would return, without increasing it. */
    public Duration getDelay() {
        return Duration.ofNanos(delayNanos);
    }

    /** Returns the current delay, and doubles it for the next call. */
    public Duration nextDelay() {
        Duration delay = getDelay();
        delayNanos = Math.min(2 * delayNanos, maxNanos);
        return delay;
    }

    /** Restores the initial delay after a success. */
    public void reset() {
        delayNanos = initialNanos;
    }
}
