package io.sitemirror.worker.status;

/**
 * One worker's share of the flow from {@code origin} into its site.
 *
 * @param partitionCount partitions that the worker owns
 * @param activePartitionCount of those, the partitions that are fenced and subscribed
 * @param blockedPartitionCount of those, the partitions that an error has stopped
 * @param copiedRecords records appended since the worker started
 * @param copiedBytes their key, value and header bytes
 * @param backlogRecords origin offsets that are not copied yet; only a lower bound unless {@link #hasKnownBacklog}
 * @param backlogAgeMs time since the end of every origin partition was known, or {@link Long#MAX_VALUE}
 * @param lagMs time since the slowest partition was last known to be complete; it rises while nothing arrives
 * @param initialCopyPending whether a partition has not caught up since its takeover
 * @param retentionMarginMs the smallest origin retention time minus lag, or {@link Long#MAX_VALUE} if unlimited
 * @param recordMarginMs the same by the timestamps of the next records, for partitions that have not caught up
 * @param sitePartitionCount partitions of all shards, whatever their owners; 0 from earlier releases
 * @param heldMs how much older than the lag the missing records can be, because an open transaction held them back
 */
public record FlowStatus(
        String origin,
        int partitionCount,
        int activePartitionCount,
        int blockedPartitionCount,
        long copiedRecords,
        long copiedBytes,
        long backlogRecords,
        long backlogAgeMs,
        long lagMs,
        boolean initialCopyPending,
        long retentionMarginMs,
        long recordMarginMs,
        CatchUpStatus catchUp,
        int sitePartitionCount,
        long heldMs) {
    /** A backlog is unknown if the origin has not reported its end for longer. */
    public static final long MAX_BACKLOG_AGE_MS = 5_000;

    /** Creates a status without a {@code recordMarginMs} and without the total of all shards. */
    public FlowStatus(
            String origin,
            int partitionCount,
            int activePartitionCount,
            int blockedPartitionCount,
            long copiedRecords,
            long copiedBytes,
            long backlogRecords,
            long backlogAgeMs,
            long lagMs,
            boolean initialCopyPending,
            long retentionMarginMs,
            CatchUpStatus catchUp) {
        this(
                origin,
                partitionCount,
                activePartitionCount,
                blockedPartitionCount,
                copiedRecords,
                copiedBytes,
                backlogRecords,
                backlogAgeMs,
                lagMs,
                initialCopyPending,
                retentionMarginMs,
                Long.MAX_VALUE,
                catchUp,
                0,
                0);
    }

    public boolean hasKnownBacklog() {
        return backlogAgeMs <= MAX_BACKLOG_AGE_MS;
    }

    public FlowStatus withLag(long newLagMs) {
        return withLag(newLagMs, heldMs);
    }

    public FlowStatus withLag(long newLagMs, long newHeldMs) {
        return createCopy(backlogAgeMs, newLagMs, newHeldMs, initialCopyPending, catchUp);
    }

    /** Returns this status for a later assignment, of whose new partitions nothing is known. */
    public FlowStatus withChangedCatchUp() {
        return createCopy(
                Long.MAX_VALUE,
                lagMs,
                heldMs,
                true,
                new CatchUpStatus(catchUp.laggingPartitionCount(), 0, catchUp.joiningPartitionCount()));
    }

    /** Returns this status after its update has been overdue for {@code stalledMs}. */
    public FlowStatus withStall(long stalledMs) {
        return createCopy(
                Long.MAX_VALUE,
                lagMs + stalledMs,
                heldMs,
                initialCopyPending,
                new CatchUpStatus(catchUp.laggingPartitionCount(), 0, catchUp.joiningPartitionCount()));
    }

    private FlowStatus createCopy(
            long newBacklogAgeMs, long newLagMs, long newHeldMs, boolean copyPending, CatchUpStatus newCatchUp) {
        return new FlowStatus(
                origin,
                partitionCount,
                activePartitionCount,
                blockedPartitionCount,
                copiedRecords,
                copiedBytes,
                backlogRecords,
                newBacklogAgeMs,
                newLagMs,
                copyPending,
                retentionMarginMs == Long.MAX_VALUE ? retentionMarginMs : retentionMarginMs - (newLagMs - lagMs),
                recordMarginMs,
                newCatchUp,
                sitePartitionCount,
                newHeldMs);
    }
}
