package io.sitemirror.worker.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Cuts the payloads of one connection into frames, which share a zstd stream, and a second one for the variable parts of split frames. */
public final class FrameEncoder implements AutoCloseable {
    private static final int HEADER_SIZE = 4;

    private final ZstdEncoder mainEncoder = new ZstdEncoder();
    private final ZstdEncoder variableEncoder = new ZstdEncoder();
    private @Nullable FieldTemplates templates;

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
        boolean newStream = mainEncoder.prepareStream(compression.getMainLevel(), size);
        flags |= newStream ? FeedProtocol.ENCODING_ZSTD_START : FeedProtocol.ENCODING_ZSTD_CONTINUE;
        ByteBuffer output = ZstdBuffers.getForThread().compressed().clear();
        ByteBuffer input = ZstdBuffers.getForThread().uncompressed().clear();
        if (compression.isSplit()) {
            flags |= compressParts(payload, size, compression, input, output);
        } else {
            payload.readBytes(input.limit(size));
            mainEncoder.compressBlock(input.flip(), output);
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
            // The decoder never sees this frame, so the next one must not continue its streams.
            mainEncoder.discardStream();
            variableEncoder.discardStream();
        }
        return sizes;
    }

    @Override
    public void close() {
        mainEncoder.close();
        variableEncoder.close();
    }

    /** Returns the flags of the frame. */
    private int compressParts(ByteBuf payload, int size, Compression compression, ByteBuffer input, ByteBuffer output) {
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
        int skeletonStart = output.putInt(0).position();
        mainEncoder.compressBlock(
                input.put(split.getPart(SplitFrame.SKELETON), 0, size).flip(), output);
        output.putInt(skeletonStart - Integer.BYTES, output.position() - skeletonStart);
        int variableSize = Arrays.stream(partSizes).sum() - size;
        if (variableSize == 0) {
            return FeedProtocol.FLAG_SPLIT;
        }
        boolean newStream = variableEncoder.prepareStream(compression.getVariableLevel(), variableSize);
        for (int partIndex = 1; partIndex < SplitFrame.PART_COUNT; partIndex++) {
            input.clear().put(split.getPart(partIndex), 0, partSizes[partIndex]);
            variableEncoder.compressBlock(input.flip(), output);
        }
        return FeedProtocol.FLAG_SPLIT | (newStream ? FeedProtocol.FLAG_NEW_VARIABLE_STREAM : 0);
    }

    private static ByteBuf allocateFrame(int encodingAndFlags, int decodedSize, int capacity) {
        return ByteBufAllocator.DEFAULT
                .directBuffer(HEADER_SIZE + capacity)
                .writeByte(encodingAndFlags)
                .writeMedium(decodedSize);
    }
}
