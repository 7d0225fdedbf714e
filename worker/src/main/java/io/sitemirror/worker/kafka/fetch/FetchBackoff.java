package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.QueueingDelay;
import java.time.Duration;

/**
 * The pause between a fetch session's response and its next request. A broker reads every partition of a session for each
 * request, so one whose requests queue gets fewer and larger ones. An idle broker gets no pause.
 */
final class FetchBackoff {
    /** A long poll's latency includes the wait for records, so one of this many requests is a probe, which does not wait. */
    private static final int REQUESTS_PER_PROBE = 8;

    private static final int PAUSE_PER_QUEUEING_DELAY = 2;
    private static final long MIN_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

    /** With two long polls, this stays within the age up to which a source reports a stream as current. */
    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(80).toNanos();

    private final QueueingDelay delay = new QueueingDelay();
    private long pauseNanos;

    boolean isProbe(long requestIndex) {
        return requestIndex % REQUESTS_PER_PROBE == 0;
    }

    void recordProbe(long latencyNanos) {
        delay.addLatency(latencyNanos);
        long nanos = Math.min(PAUSE_PER_QUEUEING_DELAY * delay.getNanos(), MAX_PAUSE_NANOS);
        pauseNanos = nanos < MIN_PAUSE_NANOS ? 0 : nanos;
    }

    long getPauseNanos() {
        return pauseNanos;
    }
}
