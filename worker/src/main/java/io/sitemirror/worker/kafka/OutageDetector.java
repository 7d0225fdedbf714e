package io.sitemirror.worker.kafka;

import java.time.Duration;

/** Finds the end of a period without any broker, in which the cluster may have been restored from a snapshot. */
public final class OutageDetector {
    /** Shorter than a broker's restart. */
    private static final long MIN_OUTAGE_NANOS = Duration.ofSeconds(1).toNanos();

    private Runnable listener = () -> {};
    private long responseNanos = System.nanoTime();
    private boolean requestFailed;

    /** Sets the task that runs after an outage, before the first response is delivered. */
    public void setListener(Runnable onOutageEnded) {
        listener = onOutageEnded;
    }

    void recordFailure() {
        requestFailed = true;
    }

    void recordResponse(long nowNanos) {
        if (requestFailed && nowNanos - responseNanos >= MIN_OUTAGE_NANOS) {
            listener.run();
        }
        requestFailed = false;
        responseNanos = nowNanos;
    }
}
