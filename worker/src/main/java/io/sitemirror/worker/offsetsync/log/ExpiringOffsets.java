package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.worker.kafka.fetch.LogReader;

/** Samples the offsets of a local log that its time-based retention may delete soon. */
public final class ExpiringOffsets {
    /** A sample covers the records that expire within two intervals. */
    private static final int INTERVALS_PER_RETENTION = 8;

    private static final long MIN_INTERVAL_MS = 5_000;

    private final PartitionReader reader;
    private long endOffset;
    private long sampleTimeMs;

    public ExpiringOffsets(PartitionReader reader) {
        this.reader = reader;
    }

    /** Returns the end of those offsets by the last sample, or 0, and starts the next sample if it is due. */
    public long findEndOffset(long retentionMs, long nowMs) {
        long intervalMs = Math.max(MIN_INTERVAL_MS, retentionMs / INTERVALS_PER_RETENTION);
        if (retentionMs < nowMs && Math.abs(nowMs - sampleTimeMs) >= intervalMs) {
            sampleTimeMs = nowMs;
            reader.lookUpOffset(nowMs - retentionMs + 2 * intervalMs, offset -> {
                if (offset < 0) {
                    reader.lookUpOffset(LogReader.LATEST_TIMESTAMP, this::applySample);
                } else {
                    applySample(offset);
                }
            });
        }
        return endOffset;
    }

    /** The reader's operations must have been cancelled. */
    public void discardLookups() {
        sampleTimeMs = 0;
    }

    /** The log start is the result too if an application has deleted records that were far from expiry. */
    private void applySample(long offset) {
        if (offset > 0) {
            reader.lookUpLogStart(
                    startOffset -> endOffset = offset > startOffset ? offset : Math.min(endOffset, offset));
        } else {
            endOffset = 0;
        }
    }
}
