package io.sitemirror.testbed.load;

/** The monotonic clock of one run. */
public final class RunClock {
    private final long startEpochMillis = System.currentTimeMillis();
    private final long startNanos = System.nanoTime();

    /** Returns the milliseconds since the start of the run. */
    public int getTimeMs() {
        return Math.toIntExact((System.nanoTime() - startNanos) / 1_000_000);
    }

    public long toEpochMillis(int timeMs) {
        return startEpochMillis + timeMs;
    }
}
