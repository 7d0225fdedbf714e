package io.sitemirror.worker.kafka;

import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import org.apache.kafka.common.memory.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the large responses that one selector is receiving. A fetch cannot, because a broker exceeds its limit for the
 * first batch. The selector stops reading a connection whose buffer is refused, until {@link #isOutOfMemory} is false.
 */
final class ResponseMemoryPool implements MemoryPool {
    /** The limit for the heap of this process. */
    static final long DEFAULT_MAX_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** Smaller responses never wait, so that a backlog delays no heartbeat or commit. */
    private static final int MIN_COUNTED_SIZE = 512 << 10;

    private final IdentityHashMap<ByteBuffer, Integer> sizes = new IdentityHashMap<>();
    private final BufferRecycler buffers;
    private final long maxBytes;
    private long usedBytes;
    private boolean refused;

    /** One response may exceed {@code maxBytes}, so that any size can be received. */
    ResponseMemoryPool(BufferRecycler buffers, long maxBytes) {
        this.buffers = buffers;
        this.maxBytes = maxBytes;
    }

    @Override
    public @Nullable ByteBuffer tryAllocate(int size) {
        if (size < MIN_COUNTED_SIZE) {
            return buffers.tryAllocate(size);
        }
        if (usedBytes >= maxBytes) {
            refused = true;
            return null;
        }
        ByteBuffer buffer = buffers.tryAllocate(size);
        sizes.put(buffer, size);
        usedBytes += size;
        return buffer;
    }

    /** Stops counting {@code buffer}, which its handler now owns. */
    void completeResponse(ByteBuffer buffer) {
        Integer size = sizes.remove(buffer);
        if (size != null) {
            usedBytes -= size;
            refused = false;
        }
    }

    /** The selector releases the partial response of a closed connection. */
    @Override
    public void release(ByteBuffer buffer) {
        completeResponse(buffer);
        buffers.release(buffer);
    }

    @Override
    public long size() {
        return maxBytes;
    }

    @Override
    public long availableMemory() {
        return Math.max(0, maxBytes - usedBytes);
    }

    @Override
    public boolean isOutOfMemory() {
        return refused;
    }
}
