package io.sitemirror.worker.sink;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;

/** Lets partitions append at the same instant, so that their batches share produce requests. */
final class AppendScheduler {
    /** The minimum time between rounds; see {@code journal/produce-batching.md}. */
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(2);
    /** A round starts early once this many bytes wait, because a larger request saves nothing more. */
    private static final long FULL_ROUND_SIZE = 256 * 1024;

    private final ArrayDeque<Runnable> appends = new ArrayDeque<>();
    private final Scheduler scheduler;
    private Cancellable timer = () -> {};
    private long nextRoundNanos;
    private long waitingSize;

    AppendScheduler(Scheduler scheduler) {
        this.scheduler = scheduler;
        nextRoundNanos = scheduler.getNanoTime();
    }

    /** Runs {@code append}, which has about {@code size} bytes to send, in the next round. */
    void scheduleAppend(Runnable append, long size) {
        boolean becomesFull = waitingSize < FULL_ROUND_SIZE && waitingSize + size >= FULL_ROUND_SIZE;
        if (appends.isEmpty() || becomesFull) {
            long delayNanos = becomesFull ? 0 : Math.max(0, nextRoundNanos - scheduler.getNanoTime());
            timer.cancel();
            timer = scheduler.schedule(Duration.ofNanos(delayNanos), this::runRound);
        }
        appends.add(append);
        waitingSize += size;
    }

    private void runRound() {
        nextRoundNanos = scheduler.getNanoTime() + ROUND_INTERVAL.toNanos();
        waitingSize = 0;
        while (!appends.isEmpty()) {
            appends.remove().run();
        }
    }
}
