package io.sitemirror.worker.sink.status;

import java.time.Duration;

/** The end of an origin partition, which is reported about once per second during a backlog. */
public final class OriginEndEstimate {
    /** A report is extrapolated for at most this long, and only from a previous one that is at most this much older. */
    private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private long knownOffset;
    private long reportedOffset;
    private long reportedNanos = Long.MIN_VALUE;
    private double offsetsPerNano;

    /** Sets the end that a block or an event has shown. */
    public void setKnownOffset(long offset) {
        knownOffset = offset;
    }

    /** Like {@link #setKnownOffset}, for the end of a peer's copy, beyond which the origin may extend. */
    public void raiseKnownOffset(long offset) {
        knownOffset = Math.max(knownOffset, offset);
    }

    /** Forgets the reports, because the origin's offsets restart at {@code offset}. */
    public void restartAt(long offset) {
        knownOffset = offset;
        reportedOffset = 0;
        reportedNanos = Long.MIN_VALUE;
    }

    public void addReport(long offset, long measuredNanos) {
        boolean consecutive = reportedNanos > measuredNanos - MAX_INTERVAL_NANOS && reportedNanos < measuredNanos;
        offsetsPerNano =
                consecutive ? (double) Math.max(0, offset - reportedOffset) / (measuredNanos - reportedNanos) : 0;
        reportedOffset = offset;
        reportedNanos = measuredNanos;
    }

    /** Returns the time of the last report, or {@link Long#MIN_VALUE}. */
    public long getReportedNanos() {
        return reportedNanos;
    }

    /** Returns the estimate. A report from before {@code caughtUpNanos} is obsolete. */
    public long estimateOffset(long caughtUpNanos, long nowNanos) {
        if (reportedNanos <= caughtUpNanos) {
            return knownOffset;
        }
        long growth = (long) (offsetsPerNano * Math.min(nowNanos - reportedNanos, MAX_INTERVAL_NANOS));
        return Math.max(knownOffset, reportedOffset + growth);
    }
}
