package io.sitemirror.worker.coordination;

/**
 * The CPU time of a worker's threads since its start.
 *
 * @param withheldNanos the time for which they were runnable, but did not run
 */
record CpuUsage(long runNanos, long withheldNanos) {
    static final CpuUsage NONE = new CpuUsage(0, 0);

    CpuUsage add(CpuUsage other) {
        return new CpuUsage(runNanos + other.runNanos, withheldNanos + other.withheldNanos);
    }

    CpuUsage subtract(CpuUsage other) {
        return new CpuUsage(runNanos - other.runNanos, withheldNanos - other.withheldNanos);
    }
}
