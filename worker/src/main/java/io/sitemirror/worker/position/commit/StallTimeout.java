package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;

/**
 * How long a step of a shard may wait before its ID counts as stalled. It exceeds the shard's recent steps, including those
 * that completed after their transaction was abandoned, so that a broker which stays slow causes no further replacements.
 */
final class StallTimeout {
    static final Duration MIN_TIMEOUT = Duration.ofMillis(400);

    /** Shorter than a broker's failover. A longer step has waited for one, and says nothing about the next step. */
    private static final long MAX_LATENCY_NANOS = Duration.ofSeconds(6).toNanos();

    private static final int LATENCY_FACTOR = 3;

    /** A latency counts for one to two windows. */
    private static final long WINDOW_NANOS = Duration.ofSeconds(15).toNanos();

    /** One failed broker can stall several IDs in a row. */
    private static final int STALL_COUNT_FOR_BACKOFF = 3;

    private final Backoff backoff = new Backoff(MIN_TIMEOUT, Duration.ofSeconds(30));
    private final Scheduler clock;
    private long windowStartNanos;
    private long maxLatencyNanos;
    private long previousMaxLatencyNanos;
    private long replicaChangeNanos = Long.MIN_VALUE;
    private int stallCount;

    StallTimeout(Scheduler clock) {
        this.clock = clock;
        windowStartNanos = clock.getNanoTime();
    }

    /** Returns whether a step of {@code latencyNanos} has waited for a slow broker, and not for a failover. */
    static boolean isSlowStep(long latencyNanos) {
        return latencyNanos >= MIN_TIMEOUT.toNanos() && latencyNanos <= MAX_LATENCY_NANOS;
    }

    Duration getValue() {
        advanceWindow();
        long latencyNanos = Math.max(maxLatencyNanos, previousMaxLatencyNanos);
        return Duration.ofNanos(
                Math.max(backoff.getDelay().toNanos(), Math.min(LATENCY_FACTOR * latencyNanos, MAX_LATENCY_NANOS)));
    }

    /** Records a step that completed after {@code latencyNanos}. */
    void recordLatency(long latencyNanos) {
        advanceWindow();
        if (isSlowStep(latencyNanos) && clock.getNanoTime() - latencyNanos >= replicaChangeNanos) {
            maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
        }
    }

    /** Discards the steps that have begun so far. Any of them may have waited for the end of a failover. */
    void recordReplicaChange() {
        replicaChangeNanos = clock.getNanoTime();
        maxLatencyNanos = 0;
        previousMaxLatencyNanos = 0;
    }

    /** The timeout doubles until a transaction completes. */
    void recordStall() {
        if (++stallCount >= STALL_COUNT_FOR_BACKOFF) {
            backoff.nextDelay();
        }
    }

    void recordCompletion() {
        stallCount = 0;
        backoff.reset();
    }

    private void advanceWindow() {
        long elapsedNanos = clock.getNanoTime() - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            previousMaxLatencyNanos = elapsedNanos < 2 * WINDOW_NANOS ? maxLatencyNanos : 0;
            maxLatencyNanos = 0;
            windowStartNanos += elapsedNanos;
        }
    }
}
