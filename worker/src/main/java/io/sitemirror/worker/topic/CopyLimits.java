package io.sitemirror.worker.topic;

/**
 * Configs of a copy that the leader derives from the current state of the logs. Each value is 0 if it does not apply.
 *
 * @param retentionMs with it, the brokers delete only records that the workers may not delete themselves
 * @param retentionBytes the same for the size of a partition
 * @param compactionLagMs postpones the compaction of records that another site may lack; {@link Long#MAX_VALUE} pauses it
 */
public record CopyLimits(long retentionMs, long retentionBytes, long compactionLagMs) {
    public static final CopyLimits NONE = new CopyLimits(0, 0, 0);

    public CopyLimits withCompactionPaused() {
        return new CopyLimits(retentionMs, retentionBytes, Long.MAX_VALUE);
    }

    boolean isCompactionPaused() {
        return compactionLagMs == Long.MAX_VALUE;
    }
}
