package io.sitemirror.worker.position.shell;

/** Estimates the heap that the groups of all of a worker's shards use, so that new groups cannot exhaust it. */
final class HeapBudget {
    /** Measured with the stored records and the tables of two connections. */
    static final int BYTES_PER_GROUP = 1_500;

    static final int BYTES_PER_POSITION = 350;

    /** The rest is for records in transit, offset maps and the young generation. */
    private static final double MAX_HEAP_SHARE = 0.6;

    private final long maxBytes;
    private long usedBytes;

    HeapBudget(long maxHeapBytes) {
        maxBytes = (long) (maxHeapBytes * MAX_HEAP_SHARE);
    }

    /** Adds the counts, which are negative after a removal. */
    void addUsage(int groupCount, int positionCount) {
        usedBytes += (long) groupCount * BYTES_PER_GROUP + (long) positionCount * BYTES_PER_POSITION;
    }

    boolean isExhausted() {
        return usedBytes >= maxBytes;
    }
}
