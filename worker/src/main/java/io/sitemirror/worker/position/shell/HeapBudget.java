package io.sitemirror.worker.position.shell;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Estimates the heap that the groups of all of a worker's shards use. {@link ShardLimits} charges it. Thread-safe.
 *
 * <p>Three thresholds apply in ascending order: no group or position is added, no shard is loaded, and a shard that still
 * grows is unloaded.
 */
final class HeapBudget {
    /** Measured with the stored records and the tables of two connections. */
    static final int BYTES_PER_GROUP = 2_000;

    static final int BYTES_PER_POSITION = 560;

    /** For each site after the first at which the group has committed the position. */
    static final int BYTES_PER_CHECKPOINT = 100;

    /** Commit metadata and names are in the group, in its stored record and in a connection's table. */
    static final int BYTES_PER_CHARACTER = 3;

    /** The rest is for records in transit, offset maps and the young generation. */
    private static final double ADMISSION_SHARE = 0.6;

    /** Stored groups are never dropped, so a takeover may use a part of that rest. */
    private static final double RESTORATION_SHARE = 0.78;

    private static final double MAX_SHARE = 0.8;

    /** The part of the groups' estimate that covers the connections' tables. */
    private static final double CONNECTION_SHARE = 0.25;

    private final long heapBytes;
    private final AtomicLong groupBytes = new AtomicLong();
    private final AtomicLong loadingBytes = new AtomicLong();
    private volatile long connectionBytes;

    HeapBudget(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    static long estimateBytes(int groupCount, long positionCount) {
        return (long) groupCount * BYTES_PER_GROUP + positionCount * BYTES_PER_POSITION;
    }

    void addGroupBytes(long bytes) {
        groupBytes.addAndGet(bytes);
    }

    /** Counts records that a shard has read and not restored yet. */
    void addLoadingBytes(long bytes) {
        loadingBytes.addAndGet(bytes);
    }

    /** A position can be in the tables of more than two connections, and a decoder also holds the refused ones. */
    void setConnectionBytes(long bytes) {
        connectionBytes = bytes;
    }

    long getUsedBytes() {
        long bytes = groupBytes.get();
        return bytes + Math.max(0, connectionBytes - (long) (bytes * CONNECTION_SHARE));
    }

    long getAdmissionLimitBytes() {
        return (long) (heapBytes * ADMISSION_SHARE);
    }

    /** Returns whether {@code positionCount} further positions leave no room for another one. */
    boolean isExhausted(int positionCount) {
        return getUsedBytes() + estimateBytes(0, positionCount) >= getAdmissionLimitBytes();
    }

    boolean canRestore(long bytes) {
        return getUsedBytes() + loadingBytes.get() + bytes <= heapBytes * RESTORATION_SHARE;
    }

    boolean isOverdrawn() {
        return getUsedBytes() > heapBytes * MAX_SHARE;
    }
}
