package io.sitemirror.worker.feed;

import java.nio.ByteBuffer;

/** The direct buffers that zstd's streaming calls require. All connections of a thread share them, so they stay in its CPU cache. */
record ZstdBuffers(ByteBuffer uncompressed, ByteBuffer compressed) {
    /** Above the compressed size of a frame, also if zstd expands it. */
    static final int CAPACITY = 2 * FeedProtocol.MAX_FRAME_SIZE + (4 << 10);

    private static final ThreadLocal<ZstdBuffers> INSTANCE = ThreadLocal.withInitial(
            () -> new ZstdBuffers(ByteBuffer.allocateDirect(CAPACITY), ByteBuffer.allocateDirect(CAPACITY)));

    static ZstdBuffers getForThread() {
        return INSTANCE.get();
    }
}
