package io.sitemirror.worker.position.query;

import java.util.concurrent.TimeUnit;

/** The time of a blocking client, which a simulation replaces. */
public interface PollingClock {
    PollingClock SYSTEM = new PollingClock() {
        @Override
        public long getMonotonicTimeMs() {
            return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        }

        @Override
        public void sleep(long durationMs) throws InterruptedException {
            Thread.sleep(durationMs);
        }
    };

    long getMonotonicTimeMs();

    void sleep(long durationMs) throws InterruptedException;
}
