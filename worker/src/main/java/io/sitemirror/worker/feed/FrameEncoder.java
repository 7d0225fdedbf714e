package io.sitemirror.worker.feed;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;

/** Cuts the payloads of one connection into frames, which share one zstd stream. */
public final class FrameEncoder implements AutoCloseable {
    /** The level that selects no compression. */
    public static final int RAW_LEVEL = 0;

    private static final int HEADER_SIZE = 4;

    private final ZstdCompressCtx context = new ZstdCompressCtx();
    private int streamLevel = RAW_LEVEL;

    /**
     * Reads the next frame's bytes from {@code payload} and returns the frame.
     *
     * @param level a zstd level or {@link #RAW_LEVEL}; a different zstd level than before starts a new zstd stream
     */
    public ByteBuf encodeFrame(ByteBuf payload, int level) {
        int size = Math.min(payload.readableBytes(), FeedProtocol.MAX_FRAME_SIZE);
        int flags = size < payload.readableBytes() ? FeedProtocol.FLAG_MORE_FRAMES : 0;
        ByteBuf rawFrame =
                allocateFrame(flags | FeedProtocol.ENCODING_RAW, size, size).writeBytes(payload, size);
        if (level == RAW_LEVEL) {
            return rawFrame;
        }
        int encoding = FeedProtocol.ENCODING_ZSTD_CONTINUE;
        if (level != streamLevel) {
            context.reset();
            context.setLevel(level);
            streamLevel = level;
            encoding = FeedProtocol.ENCODING_ZSTD_START;
        }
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

    private static ByteBuf allocateFrame(int encodingAndFlags, int decodedSize, int capacity) {
        return ByteBufAllocator.DEFAULT
                .directBuffer(HEADER_SIZE + capacity)
                .writeByte(encodingAndFlags)
                .writeMedium(decodedSize);
    }
}
