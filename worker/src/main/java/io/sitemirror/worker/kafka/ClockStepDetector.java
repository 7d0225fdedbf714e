package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.FaultHandler;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.Time;

/**
 * Kafka's stock clients accept no clock, so their timeouts and back-offs last longer by each backward step of the wall
 * clock. Their owners replace them after one. Thread-safe.
 */
final class ClockStepDetector {
    private static final long CHECK_INTERVAL_MS = 500;
    private static final long MIN_STEP_MS = 2_000;
    private static final ScheduledThreadPoolExecutor EXECUTOR =
            new ScheduledThreadPoolExecutor(1, task -> DaemonThreads.createThread("clock-steps", task));

    private final Time time;
    private final Runnable onStep;
    private long previousOffsetMs;

    private ClockStepDetector(Time time, Runnable onStep) {
        this.time = time;
        this.onStep = onStep;
        previousOffsetMs = time.milliseconds() - getMonotonicMs();
    }

    /** Runs {@code onStep} on a shared thread after each backward step of {@code time}. */
    static Cancellable watchClock(Time time, Runnable onStep) {
        ClockStepDetector detector = new ClockStepDetector(time, onStep);
        Future<?> check = EXECUTOR.scheduleWithFixedDelay(
                FaultHandler.guardTask(detector::checkClock),
                CHECK_INTERVAL_MS,
                CHECK_INTERVAL_MS,
                TimeUnit.MILLISECONDS);
        return () -> check.cancel(false);
    }

    /** With the monotonic clock read before and after the wall clock, a pause between the reads never looks like a step. */
    private void checkClock() {
        long beforeMs = getMonotonicMs();
        long wallClockMs = time.milliseconds();
        boolean stepped = wallClockMs - beforeMs <= previousOffsetMs - MIN_STEP_MS;
        previousOffsetMs = wallClockMs - getMonotonicMs();
        if (stepped) {
            onStep.run();
        }
    }

    private long getMonotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(time.nanoseconds());
    }
}
