package io.sitemirror.worker.kafka;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/** A clock for Kafka's timeouts and back-offs that starts at the wall-clock time and ignores its later steps. */
final class MonotonicTime implements Time {
    private final Time systemTime;
    private final long startMs;
    private final long startNanos;

    MonotonicTime(Time systemTime) {
        this.systemTime = systemTime;
        startMs = systemTime.milliseconds();
        startNanos = systemTime.nanoseconds();
    }

    @Override
    public long milliseconds() {
        return startMs + TimeUnit.NANOSECONDS.toMillis(nanoseconds() - startNanos);
    }

    @Override
    public long nanoseconds() {
        return systemTime.nanoseconds();
    }

    @Override
    public void sleep(long durationMs) {
        systemTime.sleep(durationMs);
    }

    @Override
    public void waitObject(Object monitor, Supplier<Boolean> condition, long deadlineMs) throws InterruptedException {
        systemTime.waitObject(monitor, condition, deadlineMs - milliseconds() + systemTime.milliseconds());
    }
}
