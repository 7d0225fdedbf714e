package io.sitemirror.worker.status;

/**
 * One worker's share of the flow from {@code origin} into its site.
 *
 * @param partitionCount partitions that the worker owns
 * @param activePartitionCount of those, the partitions that are fenced and subscribed
 * @param blockedPartitionCount of those, the partitions that an error has stopped
 * @param copiedRecords records appended since the worker started
 * @param copiedBytes their key, value and header bytes
 * @param backlogRecords origin offsets known to exist and not yet copied
 * @param lagMs time since the slowest partition was last known to be complete; it rises while nothing arrives
 * @param retentionMarginMs the smallest origin retention time minus lag, or {@link Long#MAX_VALUE} if unlimited
 */
public record FlowStatus(
        String origin,
        int partitionCount,
        int activePartitionCount,
        int blockedPartitionCount,
        long copiedRecords,
        long copiedBytes,
        long backlogRecords,
        long lagMs,
        long retentionMarginMs,
        CatchUpStatus catchUp) {
    /** Returns this status with a {@link CatchUpStatus#unchangedMs} of 0, which keeps the site from being ready. */
    public FlowStatus withChangedCatchUp() {
        return new FlowStatus(
                origin,
                partitionCount,
                activePartitionCount,
                blockedPartitionCount,
                copiedRecords,
                copiedBytes,
                backlogRecords,
                lagMs,
                retentionMarginMs,
                new CatchUpStatus(catchUp.laggingPartitionCount(), 0, catchUp.joiningPartitionCount()));
    }
}
