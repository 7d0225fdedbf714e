package io.sitemirror.worker.position;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs the shards' tick periodically and on request, and leaves the thread to I/O after a long one. A connection sends
 * or receives one message per poll, so between consecutive ticks each round trip would take two of them.
 */
final class TickTimer implements Cancellable {
    private static final Duration INTERVAL = Duration.ofMillis(100);

    /** Lets related events, such as a subscription and its poll, share one additional tick. */
    private static final long REQUEST_DELAY_NANOS = Duration.ofMillis(5).toNanos();

    /** A timer without a delay would run before the event loop's next poll. */
    private static final Duration POLL_DELAY = Duration.ofNanos(1);

    private final Scheduler scheduler;
    private final Runnable tick;
    private Cancellable periodicTimer = () -> {};
    private @Nullable Cancellable requestedTimer;
    private @Nullable Runnable continuation;
    private long gapEndNanos;

    TickTimer(Scheduler scheduler, Runnable tick) {
        this.scheduler = scheduler;
        this.tick = tick;
        gapEndNanos = scheduler.getNanoTime();
    }

    void startTicks() {
        periodicTimer = scheduler.scheduleRepeatedly(INTERVAL, this::runTick);
    }

    /** Keeps the steps of a takeover from each waiting for the next periodic tick. */
    void requestTick() {
        if (requestedTimer == null) {
            long delayNanos = Math.max(REQUEST_DELAY_NANOS, gapEndNanos - scheduler.getNanoTime());
            requestedTimer = scheduler.schedule(Duration.ofNanos(delayNanos), () -> {
                requestedTimer = null;
                runTick();
            });
        }
    }

    /** Runs {@code nextSlice} of the current tick after the responses that have arrived. No tick begins until then. */
    void continueTick(Runnable nextSlice) {
        continuation = nextSlice;
        scheduler.schedule(POLL_DELAY, () -> scheduler.execute(this::runContinuation));
    }

    @Override
    public void cancel() {
        continuation = null;
        periodicTimer.cancel();
        if (requestedTimer != null) {
            requestedTimer.cancel();
        }
    }

    private void runContinuation() {
        Runnable nextSlice = continuation;
        continuation = null;
        if (nextSlice != null) {
            nextSlice.run();
        }
    }

    private void runTick() {
        long startNanos = scheduler.getNanoTime();
        if (continuation != null || startNanos - gapEndNanos < 0) {
            requestTick();
            return;
        }
        tick.run();
        long endNanos = scheduler.getNanoTime();
        gapEndNanos = endNanos + Math.min(endNanos - startNanos, INTERVAL.toNanos());
    }
}
