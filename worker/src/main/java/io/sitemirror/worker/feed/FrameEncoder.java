package io.sitemirror.worker.feed;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;

/** Cuts the payloads of one connection into frames, which share a zstd stream. */
public final class FrameEncoder implements AutoCloseable {
    /** How much CPU a frame is worth; journal/frame-format.md has the measurements. */
    public enum Compression {
        NONE,
        FAST,
        STRONG
    }

    private static final int HEADER_SIZE = 4;

    /** A stream ends before it exceeds its window, because zstd's match finder is slower once its buffer has wrapped. */
    private static final int WINDOW_LOG = 21;

    private final ZstdCompressCtx context = new ZstdCompressCtx();
    private Compression streamCompression = Compression.NONE;
    private int streamSize;

    /**
     * Reads the next frame's bytes from {@code payload} and returns the frame.
     *
     * @param compression a change between {@code FAST} and {@code STRONG} starts a new zstd stream
     */
    public ByteBuf encodeFrame(ByteBuf payload, Compression compression) {
        int size = Math.min(payload.readableBytes(), FeedProtocol.MAX_FRAME_SIZE);
        int flags = size < payload.readableBytes() ? FeedProtocol.FLAG_MORE_FRAMES : 0;
        ByteBuf rawFrame =
                allocateFrame(flags | FeedProtocol.ENCODING_RAW, size, size).writeBytes(payload, size);
        if (compression == Compression.NONE) {
            return rawFrame;
        }
        int encoding = FeedProtocol.ENCODING_ZSTD_CONTINUE;
        if (compression != streamCompression || streamSize + size > 1 << WINDOW_LOG) {
            startStream(compression);
            encoding = FeedProtocol.ENCODING_ZSTD_START;
        }
        streamSize += size;
        ByteBuf frame = allocateFrame(flags | encoding, size, (int) Zstd.compressBound(size));
        ByteBuffer output = frame.nioBuffer(HEADER_SIZE, frame.writableBytes());
        int outputStart = output.position();
        if (!context.compressDirectByteBufferStream(
                output, rawFrame.nioBuffer(HEADER_SIZE, size), EndDirective.FLUSH)) {
            throw new IllegalStateException("zstd output exceeds its bound for " + size + " bytes");
        }
        rawFrame.release();
        return frame.writerIndex(HEADER_SIZE + output.position() - outputStart);
    }

    @Override
    public void close() {
        context.close();
    }

    private void startStream(Compression compression) {
        streamCompression = compression;
        streamSize = 0;
        context.reset();
        context.setWindowLog(WINDOW_LOG);
        if (compression == Compression.FAST) {
            context.setLevel(1);
        } else {
            // With their default minimum match of 5, levels 2 to 9 can compress JSON events worse than level 1.
            context.setLevel(8).setMinMatch(7).setHashLog(16).setSearchLog(3);
        }
    }

    private static ByteBuf allocateFrame(int encodingAndFlags, int decodedSize, int capacity) {
        return ByteBufAllocator.DEFAULT
                .directBuffer(HEADER_SIZE + capacity)
                .writeByte(encodingAndFlags)
                .writeMedium(decodedSize);
    }
}
