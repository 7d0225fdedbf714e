package io.sitemirror.worker.feed;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reassembles payloads from the frames of one connection. After an exception it can only be closed. */
final class FrameDecoder implements AutoCloseable {
    private static final int ZSTD_HEADER_SIZE = 6;
    private static final int MAX_WINDOW_DESCRIPTOR = (FeedProtocol.MAX_WINDOW_LOG - 10) << 3;

    private final ZstdDecompressCtx context = new ZstdDecompressCtx();
    private ByteBuf payload = Unpooled.buffer();
    private boolean streamStarted;

    /** Returns the payload that {@code frame} completes, valid until the next call, or null if more frames follow. */
    @Nullable
    ByteBuffer decodeFrame(ByteBuf frame) throws IOException {
        if (!frame.isReadable(Integer.BYTES)) {
            throw new ProtocolException("A frame of " + frame.readableBytes() + " bytes is shorter than its header");
        }
        int encodingAndFlags = frame.readUnsignedByte();
        int size = (int) PayloadReader.checkRange(
                "decoded frame size",
                frame.readUnsignedMedium(),
                Math.min(FeedProtocol.MAX_FRAME_SIZE, FeedProtocol.MAX_PAYLOAD_SIZE - payload.writerIndex()));
        boolean split = (encodingAndFlags & FeedProtocol.FLAG_SPLIT) != 0;
        switch (encodingAndFlags & ~FeedProtocol.FLAG_MORE_FRAMES) {
            case FeedProtocol.ENCODING_RAW -> {
                checkDecodedSize(frame.readableBytes(), size);
                payload.writeBytes(frame);
            }
            case FeedProtocol.ENCODING_ZSTD_START, FeedProtocol.ENCODING_ZSTD_START | FeedProtocol.FLAG_SPLIT ->
                decompressFrame(frame, size, split, true);
            case FeedProtocol.ENCODING_ZSTD_CONTINUE, FeedProtocol.ENCODING_ZSTD_CONTINUE | FeedProtocol.FLAG_SPLIT ->
                decompressFrame(frame, size, split, false);
            default -> throw new ProtocolException("Unknown frame encoding " + encodingAndFlags);
        }
        if ((encodingAndFlags & FeedProtocol.FLAG_MORE_FRAMES) != 0) {
            return null;
        }
        ByteBuffer completePayload = payload.nioBuffer();
        payload = payload.capacity() > FeedProtocol.MAX_RETAINED_BUFFER_SIZE ? Unpooled.buffer() : payload.clear();
        return completePayload;
    }

    @Override
    public void close() {
        context.close();
    }

    /** Bounds the window that zstd allocates, for which the context has no setter (RFC 8878, section 3.1.1.1). */
    private void startStream(ByteBuf frame) throws ProtocolException {
        int index = frame.readerIndex();
        if (!frame.isReadable(ZSTD_HEADER_SIZE)
                || frame.getIntLE(index) != Zstd.magicNumber()
                || frame.getByte(index + 4) != 0
                || frame.getUnsignedByte(index + 5) > MAX_WINDOW_DESCRIPTOR) {
            throw new ProtocolException("Expected a zstd header without options and with a window log up to "
                    + FeedProtocol.MAX_WINDOW_LOG);
        }
        context.reset();
        streamStarted = true;
    }

    private void decompressFrame(ByteBuf frame, int size, boolean split, boolean newStream) throws IOException {
        int[] partSizes = split ? readPartSizes(frame, size) : new int[] {size};
        if (newStream) {
            startStream(frame);
        } else if (!streamStarted) {
            throw new ProtocolException("A frame continues a zstd stream that has not started");
        }
        ByteBuffer parts =
                decompressBytes(frame, split ? Arrays.stream(partSizes).sum() : size);
        if (split) {
            payload.writeBytes(joinParts(parts, partSizes), 0, size);
        } else {
            payload.writeBytes(parts);
        }
    }

    private static int[] readPartSizes(ByteBuf frame, int size) throws ProtocolException {
        int[] partSizes = new int[SplitFrame.PART_COUNT];
        if (!frame.isReadable((partSizes.length - 1) * Integer.BYTES)) {
            throw new ProtocolException("A split frame ends inside its part sizes");
        }
        partSizes[SplitFrame.SKELETON] = size;
        int remainingSize = size;
        for (int partIndex = 1; partIndex < partSizes.length; partIndex++) {
            partSizes[partIndex] = (int) PayloadReader.checkRange("part size", frame.readInt(), remainingSize);
            remainingSize -= partSizes[partIndex];
        }
        return partSizes;
    }

    private static byte[] joinParts(ByteBuffer parts, int[] partSizes) throws ProtocolException {
        SplitFrame split = SplitFrame.getForThread();
        for (int partIndex = 0; partIndex < partSizes.length; partIndex++) {
            parts.get(split.getPart(partIndex), 0, partSizes[partIndex]);
        }
        int[] usedSizes = split.joinText(partSizes[SplitFrame.SKELETON]);
        if (!Arrays.equals(usedSizes, partSizes)) {
            throw new ProtocolException("A frame's skeleton needs parts of " + Arrays.toString(usedSizes)
                    + " bytes, but they have " + Arrays.toString(partSizes));
        }
        return split.getText();
    }

    /** Returns a buffer that is valid until this thread's next call. */
    private ByteBuffer decompressBytes(ByteBuf frame, int size) throws IOException {
        PayloadReader.checkRange("compressed frame size", frame.readableBytes(), ZstdBuffers.CAPACITY);
        ByteBuffer input = ZstdBuffers.getForThread().compressed().clear().limit(frame.readableBytes());
        frame.readBytes(input);
        // The additional byte detects output beyond the declared size.
        ByteBuffer output = ZstdBuffers.getForThread().uncompressed().clear().limit(size + 1);
        try {
            if (!input.flip().hasRemaining()
                    || context.decompressDirectByteBufferStream(output, input)
                    || input.hasRemaining()) {
                throw new ProtocolException(
                        "A frame is empty, ends the zstd stream or exceeds its decoded size " + size);
            }
        } catch (ZstdException e) {
            throw new IOException("A frame has invalid zstd data: " + e.getMessage(), e);
        }
        checkDecodedSize(output.position(), size);
        return output.flip();
    }

    private static void checkDecodedSize(int size, int expectedSize) throws ProtocolException {
        if (size != expectedSize) {
            throw new ProtocolException("A frame decodes to " + size + " bytes, expected " + expectedSize);
        }
    }
}
