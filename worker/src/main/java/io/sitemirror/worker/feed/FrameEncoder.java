package io.sitemirror.worker.feed;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Cuts the payloads of one connection into frames, which share a zstd stream. */
public final class FrameEncoder implements AutoCloseable {
    private static final int HEADER_SIZE = 4;

    /** A stream ends before it exceeds its window, because zstd's match finder is slower once its buffer has wrapped. */
    private static final int WINDOW_LOG = 21;

    private final ZstdCompressCtx context = new ZstdCompressCtx();
    private @Nullable FieldTemplates templates;
    private boolean strongStream;
    private int remainingStreamSize;

    /**
     * Reads the next frame's bytes from {@code payload} and returns the frame.
     *
     * @param compression a change of the zstd level starts a new zstd stream
     */
    public ByteBuf encodeFrame(ByteBuf payload, Compression compression) {
        int size = Math.min(payload.readableBytes(), FeedProtocol.MAX_FRAME_SIZE);
        int flags = size < payload.readableBytes() ? FeedProtocol.FLAG_MORE_FRAMES : 0;
        if (compression == Compression.NONE) {
            return allocateFrame(flags | FeedProtocol.ENCODING_RAW, size, size).writeBytes(payload, size);
        }
        boolean newStream = compression.isStrong() != strongStream || 2 * size >= remainingStreamSize;
        if (newStream) {
            startStream(compression.isStrong());
        }
        flags |= newStream ? FeedProtocol.ENCODING_ZSTD_START : FeedProtocol.ENCODING_ZSTD_CONTINUE;
        flags |= compression.isSplit() ? FeedProtocol.FLAG_SPLIT : 0;
        ByteBuffer output = ZstdBuffers.getForThread().compressed().clear();
        ByteBuffer input = ZstdBuffers.getForThread().uncompressed().clear();
        if (compression.isSplit()) {
            compressParts(payload, size, input, output);
        } else {
            payload.readBytes(input.limit(size));
            compressBlock(input.flip(), output);
        }
        return allocateFrame(flags, size, output.position()).writeBytes(output.flip());
    }

    /** Returns the size that the next frame of {@code payload} has at the start of a stream, with each compression. */
    public Map<Compression, Integer> measureFrameSizes(ByteBuf payload) {
        Map<Compression, Integer> sizes = new EnumMap<>(Compression.class);
        for (Compression compression : Compression.values()) {
            ByteBuf frame = encodeFrame(payload.duplicate(), compression);
            sizes.put(compression, frame.readableBytes());
            frame.release();
            // The decoder never sees this frame, so the next one must not continue its stream.
            remainingStreamSize = 0;
        }
        return sizes;
    }

    @Override
    public void close() {
        context.close();
    }

    private void compressParts(ByteBuf payload, int size, ByteBuffer input, ByteBuffer output) {
        if (templates == null) {
            templates = new FieldTemplates();
        }
        SplitFrame split = SplitFrame.getForThread();
        payload.readBytes(split.getText(), 0, size);
        templates.writeSkeleton(split.getText(), size, split.getPart(SplitFrame.SKELETON));
        int[] partSizes = split.splitText(size);
        for (int partIndex = 1; partIndex < SplitFrame.PART_COUNT; partIndex++) {
            output.putInt(partSizes[partIndex]);
        }
        for (int partIndex = 0; partIndex < SplitFrame.PART_COUNT; partIndex++) {
            compressBlock(
                    input.clear()
                            .put(split.getPart(partIndex), 0, partSizes[partIndex])
                            .flip(),
                    output);
        }
    }

    private void compressBlock(ByteBuffer input, ByteBuffer output) {
        remainingStreamSize -= input.remaining();
        if (!context.compressDirectByteBufferStream(output, input, EndDirective.FLUSH)) {
            throw new IllegalStateException("zstd output exceeds its bound for " + input.limit() + " bytes");
        }
    }

    private void startStream(boolean strong) {
        strongStream = strong;
        remainingStreamSize = 1 << WINDOW_LOG;
        context.reset();
        context.setWindowLog(WINDOW_LOG);
        if (strong) {
            // With their default minimum match of 5, levels 2 to 9 can compress JSON events worse than level 1.
            context.setLevel(8).setMinMatch(7).setHashLog(16).setSearchLog(3);
        } else {
            context.setLevel(1);
        }
    }

    private static ByteBuf allocateFrame(int encodingAndFlags, int decodedSize, int capacity) {
        return ByteBufAllocator.DEFAULT
                .directBuffer(HEADER_SIZE + capacity)
                .writeByte(encodingAndFlags)
                .writeMedium(decodedSize);
    }
}
