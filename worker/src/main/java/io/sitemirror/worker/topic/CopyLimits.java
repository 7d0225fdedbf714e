package io.sitemirror.worker.topic;

/**
 * Configs of a copy that the leader derives from the current state of the logs. Each value is 0 if it does not apply.
 *
 * @param retentionMs with it, the brokers delete only records that the workers may not delete themselves
 * @param retentionBytes the same for the size of a partition
 * @param compactionLagMs postpones the compaction of records that another site may lack
 */
public record CopyLimits(long retentionMs, long retentionBytes, long compactionLagMs) {
    public static final CopyLimits NONE = new CopyLimits(0, 0, 0);
}
