package io.sitemirror.worker.feed;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;

/** The compressing end of a sequence of zstd streams. */
final class ZstdEncoder implements AutoCloseable {
    /** A stream ends before it exceeds its window, because zstd's match finder is slower once its buffer has wrapped. */
    private static final int WINDOW_LOG = 21;

    enum Level {
        /** Live traffic finds its context outside the CPU cache, so a small hash table saves a fifth of the time. */
        FASTEST,
        FAST,
        MEDIUM,
        STRONG
    }

    private final ZstdCompressCtx context = new ZstdCompressCtx();
    private Level streamLevel = Level.FAST;
    private int remainingStreamSize;

    /** Starts a new stream if the current one has another level or no room for {@code size} bytes, and returns whether it did. */
    boolean prepareStream(Level level, int size) {
        if (level == streamLevel && size < remainingStreamSize) {
            return false;
        }
        streamLevel = level;
        remainingStreamSize = 1 << WINDOW_LOG;
        context.reset();
        context.setWindowLog(WINDOW_LOG);
        // With their default minimum match of 5, levels 2 to 9 can compress JSON events worse than level 1.
        switch (level) {
            case FASTEST -> context.setLevel(1).setHashLog(13);
            case FAST -> context.setLevel(1);
            case MEDIUM -> context.setLevel(5).setMinMatch(7).setHashLog(16).setSearchLog(4);
            case STRONG -> context.setLevel(8).setMinMatch(7).setHashLog(16).setSearchLog(3);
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
