package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.position.store.HeapLimitException;
import java.util.concurrent.atomic.AtomicLong;

/** Estimates the heap that the groups of all of a worker's shards use, so that neither growth nor a takeover can exhaust it. */
final class HeapBudget {
    /** Measured with the stored records and the tables of two connections. */
    static final int BYTES_PER_GROUP = 1_500;

    static final int BYTES_PER_POSITION = 450;

    /** The rest is for records in transit, offset maps and the young generation. */
    private static final double MAX_HEAP_SHARE = 0.6;

    /** Stored groups are never dropped, so a takeover may use a part of that rest. */
    private static final double MAX_RESTORED_HEAP_SHARE = 0.78;

    private final long maxBytes;
    private final long maxRestoredBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    HeapBudget(long maxHeapBytes) {
        maxBytes = (long) (maxHeapBytes * MAX_HEAP_SHARE);
        maxRestoredBytes = (long) (maxHeapBytes * MAX_RESTORED_HEAP_SHARE);
    }

    /** Adds the counts, which are negative after a removal. */
    void addUsage(int groupCount, int positionCount) {
        usedBytes.addAndGet(estimateBytes(groupCount, positionCount));
    }

    /** Returns whether {@code positionCount} further positions leave no room for another one. */
    boolean isExhausted(int positionCount) {
        return usedBytes.get() + estimateBytes(0, positionCount) >= maxBytes;
    }

    /** Throws unless a shard's stored groups fit. The shard then keeps its stored state, and loads it again later. */
    void requireRoomToRestore(int groupCount, long positionCount) {
        long bytes = estimateBytes(groupCount, positionCount);
        if (bytes > 0 && usedBytes.get() + bytes > maxRestoredBytes) {
            throw new HeapLimitException("its " + groupCount + " groups and " + positionCount
                    + " positions do not fit into the worker's heap beside those of the other shards");
        }
    }

    private static long estimateBytes(int groupCount, long positionCount) {
        return (long) groupCount * BYTES_PER_GROUP + positionCount * BYTES_PER_POSITION;
    }
}
