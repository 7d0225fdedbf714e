package io.sitemirror.worker.topic;

/**
 * What the leader derives for a copy from the current state of the logs.
 *
 * @param compactionLagMs postpones the compaction of records that another site may lack, or is 0; {@link Long#MAX_VALUE}
 *     pauses it
 * @param deletionPending whether the copy needs the policy {@code delete}, without which brokers refuse {@code DeleteRecords}
 * @param storageExhausted whether the copy must not grow, because its disk is nearly full and workers may not delete from it
 */
public record CopyLimits(long compactionLagMs, boolean deletionPending, boolean storageExhausted) {
    public static final CopyLimits NONE = new CopyLimits(0, false, false);

    public CopyLimits withCompactionPaused() {
        return new CopyLimits(Long.MAX_VALUE, deletionPending, storageExhausted);
    }

    boolean isCompactionPaused() {
        return compactionLagMs == Long.MAX_VALUE;
    }
}
