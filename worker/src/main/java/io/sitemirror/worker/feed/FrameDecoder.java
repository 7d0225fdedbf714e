package io.sitemirror.worker.feed;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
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
        switch (encodingAndFlags & ~FeedProtocol.FLAG_MORE_FRAMES) {
            case FeedProtocol.ENCODING_RAW -> appendToPayload(frame, size);
            case FeedProtocol.ENCODING_ZSTD_START -> {
                startStream(frame);
                decompressFrame(frame, size);
            }
            case FeedProtocol.ENCODING_ZSTD_CONTINUE -> decompressFrame(frame, size);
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

    private void decompressFrame(ByteBuf frame, int size) throws IOException {
        if (!streamStarted) {
            throw new ProtocolException("A frame continues a zstd stream that has not started");
        }
        ByteBuf directFrame = frame.isDirect() && frame.nioBufferCount() == 1
                ? frame.retain()
                : ByteBufAllocator.DEFAULT
                        .directBuffer(frame.readableBytes() + 1)
                        .writeBytes(frame);
        // The additional byte detects output beyond the declared size.
        ByteBuf decoded = ByteBufAllocator.DEFAULT.directBuffer(size + 1);
        try {
            ByteBuffer input = directFrame.nioBuffer();
            ByteBuffer output = decoded.nioBuffer(0, size + 1);
            if (!input.hasRemaining()
                    || context.decompressDirectByteBufferStream(output, input)
                    || input.hasRemaining()) {
                throw new ProtocolException(
                        "A frame is empty, ends the zstd stream or exceeds its decoded size " + size);
            }
            appendToPayload(decoded.writerIndex(size + 1 - output.remaining()), size);
        } catch (ZstdException e) {
            throw new IOException("A frame has invalid zstd data: " + e.getMessage(), e);
        } finally {
            directFrame.release();
            decoded.release();
        }
    }

    private void appendToPayload(ByteBuf decoded, int expectedSize) throws ProtocolException {
        if (decoded.readableBytes() != expectedSize) {
            throw new ProtocolException(
                    "A frame decodes to " + decoded.readableBytes() + " bytes, expected " + expectedSize);
        }
        payload.writeBytes(decoded);
    }
}
