package io.sitemirror.worker.runtime;

/** A scheduler on the clocks of the operating system. */
public interface SystemClockScheduler extends Scheduler {
    @Override
    default long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    default long getCurrentTimeMillis() {
        return System.currentTimeMillis();
    }
}
