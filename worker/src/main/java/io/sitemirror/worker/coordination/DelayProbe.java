package io.sitemirror.worker.coordination;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Measures how long work waits inside this worker. A probe is due at each tick, and passes through the {@link ProbeRoute} and the
 * transport's thread. Its delay includes whatever withholds those threads or fills their queues, but no broker, link or peer.
 */
final class DelayProbe {
    /** A probe that is still pending yields a sample at this interval, instead of one at its end. */
    private static final long PENDING_SAMPLE_INTERVAL_MS = 1_000;

    /**
     * @param startDelayMs how late the probe started, or a tick came while it was pending. Queues do not affect this.
     * @param totalDelayMs the time from when the probe was due
     */
    record Sample(long startDelayMs, long totalDelayMs) {}

    private final WorkerContext context;
    private final Consumer<Sample> onSample;
    private long nextTickMs;
    private long dueMs;
    private long startDelayMs;
    private long sampledMs;
    private boolean pending;
    private boolean started;

    DelayProbe(WorkerContext context, Consumer<Sample> onSample) {
        this.context = context;
        this.onSample = onSample;
        nextTickMs = getTimeMs() + FailureDetector.TICK_INTERVAL.toMillis();
    }

    /** Returns for how long the next sample has been due. */
    long getOverdueMs() {
        return Math.max(0, getTimeMs() - (pending ? dueMs : nextTickMs));
    }

    /** Returns a lower bound of the next sample's {@code startDelayMs}. */
    long getStartOverdueMs() {
        return Math.max(getTimeMs() - nextTickMs, pending ? startDelayMs : 0);
    }

    void onTick() {
        long nowMs = getTimeMs();
        if (!pending) {
            pending = true;
            started = false;
            dueMs = Math.min(nextTickMs, nowMs);
            sampledMs = dueMs;
        } else {
            startDelayMs = Math.max(startDelayMs, nowMs - nextTickMs);
            if (nowMs - sampledMs >= PENDING_SAMPLE_INTERVAL_MS) {
                publishSample();
            }
        }
        if (!started) {
            startDelayMs = nowMs - dueMs;
            started =
                    context.probeRoute().tryStartProbe(() -> context.scheduler().execute(this::visitTransport));
        }
        nextTickMs = nowMs + FailureDetector.TICK_INTERVAL.toMillis();
    }

    private void visitTransport() {
        context.transport().runAfterPendingEvents(context.scheduler(), () -> {
            pending = false;
            if (sampledMs == dueMs) {
                publishSample();
            }
        });
    }

    private void publishSample() {
        sampledMs = getTimeMs();
        onSample.accept(new Sample(startDelayMs, sampledMs - dueMs));
        startDelayMs = 0;
    }

    private long getTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(context.scheduler().getNanoTime());
    }
}
