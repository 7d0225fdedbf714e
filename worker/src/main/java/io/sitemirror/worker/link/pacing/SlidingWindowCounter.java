package io.sitemirror.worker.link.pacing;

/** Sums the amounts added during at least the last second and at most the last 1.05 s. */
final class SlidingWindowCounter {
    private static final long SLOT_NANOS = 50_000_000;
    private static final int SLOT_COUNT = 21;

    private final long[] slots = new long[SLOT_COUNT];
    private long currentSlot;
    private long sum;

    SlidingWindowCounter(long nowNanos) {
        currentSlot = Math.floorDiv(nowNanos, SLOT_NANOS);
    }

    void advanceTime(long nowNanos) {
        long newSlot = Math.floorDiv(nowNanos, SLOT_NANOS);
        for (long slot = Math.max(currentSlot, newSlot - SLOT_COUNT) + 1; slot <= newSlot; slot++) {
            int index = Math.floorMod(slot, SLOT_COUNT);
            sum -= slots[index];
            slots[index] = 0;
        }
        currentSlot = newSlot;
    }

    void add(long amount) {
        slots[Math.floorMod(currentSlot, SLOT_COUNT)] += amount;
        sum += amount;
    }

    long getSum() {
        return sum;
    }
}
