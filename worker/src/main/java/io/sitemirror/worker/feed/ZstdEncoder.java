package io.sitemirror.worker.feed;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;

/** The compressing end of a sequence of zstd streams. */
final class ZstdEncoder implements AutoCloseable {
    /** A stream ends before it exceeds its window, because zstd's match finder is slower once its buffer has wrapped. */
    private static final int WINDOW_LOG = 21;

    /** Live traffic finds its context outside the CPU cache, so a small hash table saves a fifth of the time. */
    private static final int FAST_HASH_LOG = 13;

    private static final int MAX_HASH_LOG = 18;

    private final ZstdCompressCtx context = new ZstdCompressCtx();
    private Compression streamCompression = Compression.NONE;
    private int remainingStreamSize;

    /** Starts a new stream if the current one has another compression or no room for {@code size} bytes, and returns whether it did. */
    boolean prepareStream(Compression compression, int size) {
        if (compression == streamCompression && size < remainingStreamSize) {
            return false;
        }
        streamCompression = compression;
        remainingStreamSize = 1 << WINDOW_LOG;
        context.reset();
        context.setWindowLog(WINDOW_LOG).setLevel(compression.getZstdLevel());
        if (compression == Compression.FAST) {
            context.setHashLog(FAST_HASH_LOG);
        } else if (compression == Compression.STRONG_COLUMNS) {
            context.setHashLog(MAX_HASH_LOG);
        }
        return true;
    }

    /** Makes the next {@link #prepareStream} start a new stream. */
    void discardStream() {
        remainingStreamSize = 0;
    }

    void compressBlock(ByteBuffer input, ByteBuffer output) {
        remainingStreamSize -= input.remaining();
        if (!context.compressDirectByteBufferStream(output, input, EndDirective.FLUSH)) {
            throw new IllegalStateException("zstd output exceeds its bound for " + input.limit() + " bytes");
        }
    }

    @Override
    public void close() {
        context.close();
    }
}
