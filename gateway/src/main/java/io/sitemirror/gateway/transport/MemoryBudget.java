package io.sitemirror.gateway.transport;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the total size of messages. One may exceed the remainder, so that any size can pass. Thread-safe. */
final class MemoryBudget {
    /** A smaller message is not counted, so that heartbeats and usual commits never wait. */
    static final int MIN_BUDGETED_BYTES = 4 << 10;

    /** Smaller messages may exceed the budget by half, so that large transfers delay no metadata. */
    private static final int MEDIUM_MESSAGE_BYTES = 64 << 10;

    /** Messages of this size leave half of the budget to smaller ones. */
    private static final int LARGE_MESSAGE_BYTES = 4 << 20;

    private final long totalBytes;
    private final AtomicLong availableBytes;

    MemoryBudget(long bytes) {
        totalBytes = bytes;
        availableBytes = new AtomicLong(bytes);
    }

    boolean tryReserve(long bytes) {
        long reserveBytes = getReserveBytes(bytes);
        return availableBytes.getAndUpdate(available -> available > reserveBytes ? available - bytes : available)
                > reserveBytes;
    }

    /** Counts memory that is already allocated, even beyond the total. */
    void reserve(long bytes) {
        availableBytes.addAndGet(-bytes);
    }

    void release(long bytes) {
        availableBytes.addAndGet(bytes);
    }

    boolean hasRoom(long bytes) {
        return availableBytes.get() > getReserveBytes(bytes);
    }

    boolean hasRoomForLargeMessage() {
        return hasRoom(LARGE_MESSAGE_BYTES);
    }

    long getUsedBytes() {
        return totalBytes - availableBytes.get();
    }

    private long getReserveBytes(long messageBytes) {
        if (messageBytes < MEDIUM_MESSAGE_BYTES) {
            return -totalBytes / 2;
        }
        return messageBytes < LARGE_MESSAGE_BYTES ? 0 : totalBytes / 2;
    }
}
