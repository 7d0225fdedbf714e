package io.sitemirror.worker.sink.tombstone;

/** Bounds the concurrent key scans of a sink, and the memory of those and of the tombstones that they have found. */
public final class RepairBudget {
    private static final int MAX_SCAN_COUNT = 16;

    private final long maxBytes;
    private long usedBytes;
    private int scanCount;

    public RepairBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns a budget of an eighth of the heap. */
    public static RepairBudget createDefault() {
        return new RepairBudget(Runtime.getRuntime().maxMemory() / 8);
    }

    /** A scan that has run out of memory before waits until it can have most of it. */
    boolean mayStartScan(boolean large) {
        return large
                ? scanCount == 0 && usedBytes <= maxBytes / 4
                : scanCount < MAX_SCAN_COUNT && usedBytes < maxBytes / 2;
    }

    boolean isTooLarge(long partitionBytes) {
        return partitionBytes > maxBytes / 4 * 3;
    }

    Reservation startScan() {
        return new Reservation();
    }

    /** The share of one partition. */
    final class Reservation {
        private long bytes;
        private boolean scanning = true;

        private Reservation() {
            scanCount++;
        }

        /** Returns whether the budget is still met. */
        boolean resize(long newBytes) {
            usedBytes += newBytes - bytes;
            bytes = newBytes;
            return usedBytes <= maxBytes;
        }

        /** Returns whether this partition alone needs more than it can ever get. */
        boolean isTooLarge() {
            return RepairBudget.this.isTooLarge(bytes);
        }

        void finishScan() {
            scanCount -= scanning ? 1 : 0;
            scanning = false;
        }

        void release() {
            finishScan();
            resize(0);
        }
    }
}
