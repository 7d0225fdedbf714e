package io.sitemirror.worker.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Reuses the large request and response buffers of one event loop, which would otherwise be half of what a backlog
 * allocates. It never refuses, and a buffer that is not released is garbage.
 */
@SuppressWarnings("ByteBufferBackingArray") // A released buffer gives up its whole array.
public final class BufferRecycler implements MemoryPool {
    private static final int MIN_ARRAY_SIZE = 32 << 10;
    private static final int MAX_ARRAY_SIZE = 4 << 20;
    private static final int MAX_FREE_BYTES = 10 << 20;

    /** The most recently released array is first, because it may still be in the CPU cache. */
    private final ArrayDeque<byte[]> freeArrays = new ArrayDeque<>();

    private int freeBytes;

    /** Returns a heap buffer with undefined content. */
    @Override
    public ByteBuffer tryAllocate(int size) {
        if (size < MIN_ARRAY_SIZE || size > MAX_ARRAY_SIZE) {
            return ByteBuffer.allocate(size);
        }
        for (Iterator<byte[]> arrays = freeArrays.iterator(); arrays.hasNext(); ) {
            byte[] array = arrays.next();
            if (array.length >= size) {
                arrays.remove();
                freeBytes -= array.length;
                return ByteBuffer.wrap(array).slice(0, size);
            }
        }
        // The margin lets the array serve the next message of about this size.
        return ByteBuffer.allocate(size + size / 8).slice(0, size);
    }

    /** Frees the array behind {@code buffer}, which may be any slice of it. No other slice may be in use. */
    @Override
    public void release(ByteBuffer buffer) {
        byte[] array = buffer.array();
        if (array.length >= MIN_ARRAY_SIZE && array.length <= MAX_ARRAY_SIZE) {
            freeArrays.push(array);
            freeBytes += array.length;
            while (freeBytes > MAX_FREE_BYTES) {
                freeBytes -= freeArrays.removeLast().length;
            }
        }
    }

    @Override
    public long size() {
        return Long.MAX_VALUE;
    }

    @Override
    public long availableMemory() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean isOutOfMemory() {
        return false;
    }
}
