package io.sitemirror.worker.kafka;

import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/** The system clock, with {@code stepMs} added to its wall-clock time. */
final class SteppedTime implements Time {
    volatile long stepMs;

    @Override
    public long milliseconds() {
        return Time.SYSTEM.milliseconds() + stepMs;
    }

    @Override
    public long nanoseconds() {
        return Time.SYSTEM.nanoseconds();
    }

    @Override
    public void sleep(long durationMs) {
        Time.SYSTEM.sleep(durationMs);
    }

    @Override
    public void waitObject(Object monitor, Supplier<Boolean> condition, long deadlineMs) throws InterruptedException {
        Time.SYSTEM.waitObject(monitor, condition, deadlineMs - stepMs);
    }
}
