package io.sitemirror.gateway.transport;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the total size of frames. One frame may exceed the remainder, so that any size can pass. Thread-safe. */
final class MemoryBudget {
    private final AtomicLong availableBytes;

    MemoryBudget(long bytes) {
        availableBytes = new AtomicLong(bytes);
    }

    boolean tryReserve(int bytes) {
        return availableBytes.getAndUpdate(available -> available > 0 ? available - bytes : available) > 0;
    }

    void release(int bytes) {
        availableBytes.addAndGet(bytes);
    }
}
