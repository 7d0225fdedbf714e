package io.sitemirror.worker.kafka.fetch;

import java.time.Duration;

/** The times at which the fetch sessions of one reader may send requests. */
final class TailSchedule {
    /** A broker reads every partition of a session on each fetch, so a larger session waits several intervals. */
    private static final int PARTITIONS_PER_INTERVAL = 500;

    /** A live record costs a broker several times as much as one in a backlog, which needs that CPU time. */
    private static final int BACKLOG_PARTITIONS_PER_INTERVAL = 125;

    private static final long BACKLOG_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /** Bounds the request rate of the reader, whatever the number of brokers. */
    private static final int MAX_REQUESTS_PER_INTERVAL = 20;

    private final long intervalNanos;
    private int sessionCount;
    private long backlogEndNanos = Long.MIN_VALUE;

    TailSchedule(Duration interval) {
        intervalNanos = Math.max(1, interval.toNanos());
    }

    /** Records that the partition count of a session has changed. An empty session sends no requests. */
    void onSessionResized(int previousPartitionCount, int partitionCount) {
        sessionCount += Integer.signum(partitionCount) - Integer.signum(previousPartitionCount);
    }

    /** Lengthens the periods of large sessions for a second, because the reader has fetched a part of a backlog. */
    void recordBacklogFetch(long nowNanos) {
        backlogEndNanos = nowNanos + BACKLOG_TIMEOUT_NANOS;
    }

    long getPeriodNanos(int partitionCount, long nowNanos) {
        int partitionsPerInterval =
                nowNanos < backlogEndNanos ? BACKLOG_PARTITIONS_PER_INTERVAL : PARTITIONS_PER_INTERVAL;
        long intervalCount = Math.max(
                Math.round((double) partitionCount / partitionsPerInterval),
                (sessionCount + MAX_REQUESTS_PER_INTERVAL - 1) / MAX_REQUESTS_PER_INTERVAL);
        return Math.max(1, intervalCount) * intervalNanos;
    }

    long roundUpToInterval(long nanoTime) {
        return -Math.floorDiv(-nanoTime, intervalNanos) * intervalNanos;
    }

    /** Returns a multiple of the session's period, so that the requests to all brokers share wake-ups. */
    long getNextFetchNanos(int partitionCount, long nowNanos) {
        long periodNanos = getPeriodNanos(partitionCount, nowNanos);
        return (Math.floorDiv(nowNanos, periodNanos) + 1) * periodNanos;
    }
}
