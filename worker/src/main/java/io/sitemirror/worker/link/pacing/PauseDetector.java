package io.sitemirror.worker.link.pacing;

import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;

/**
 * Measures the time in which a thread did not run, as during a garbage collection. Such a pause delays receipts although
 * the path has no queue. The timer runs only while there is bulk traffic.
 */
public final class PauseDetector {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(10);
    private static final long MIN_PAUSE_NANOS = 15_000_000;
    private static final int ACTIVE_TICK_COUNT = 5;

    private final Scheduler scheduler;
    private int remainingTicks;
    private long lastRunNanos;
    private long totalPauseNanos;

    PauseDetector(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Keeps measuring for the next few ticks. */
    public void onBulkTraffic() {
        if (remainingTicks == 0) {
            lastRunNanos = scheduler.getNanoTime();
            scheduler.schedule(TICK_INTERVAL, this::onTick);
        }
        remainingTicks = ACTIVE_TICK_COUNT;
    }

    /** Returns the sum of all pauses, including one that has just ended. */
    public long getTotalPauseNanos() {
        recordRun();
        return totalPauseNanos;
    }

    private void recordRun() {
        if (remainingTicks > 0) {
            long gapNanos = scheduler.getNanoTime() - lastRunNanos;
            totalPauseNanos += gapNanos >= MIN_PAUSE_NANOS ? gapNanos : 0;
            lastRunNanos += gapNanos;
        }
    }

    private void onTick() {
        recordRun();
        if (--remainingTicks > 0) {
            scheduler.schedule(TICK_INTERVAL, this::onTick);
        }
    }
}
