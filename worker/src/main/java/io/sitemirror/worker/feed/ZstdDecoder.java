package io.sitemirror.worker.feed;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** The decompressing end of a sequence of zstd streams. */
final class ZstdDecoder implements AutoCloseable {
    private static final int HEADER_SIZE = 6;
    private static final int MAX_WINDOW_DESCRIPTOR = (FeedProtocol.MAX_WINDOW_LOG - 10) << 3;

    private final ZstdDecompressCtx context = new ZstdDecompressCtx();
    private boolean streamStarted;

    /** Decodes all of {@code data} to {@code size} bytes, in a buffer that is valid until this thread's next call. */
    ByteBuffer decompressBytes(ByteBuf data, int size, boolean newStream) throws IOException {
        if (newStream) {
            startStream(data);
        } else if (!streamStarted) {
            throw new ProtocolException("A frame continues a zstd stream that has not started");
        }
        PayloadReader.checkRange("compressed frame size", data.readableBytes(), ZstdBuffers.CAPACITY);
        ByteBuffer input = ZstdBuffers.getForThread().compressed().clear().limit(data.readableBytes());
        data.readBytes(input);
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

    @Override
    public void close() {
        context.close();
    }

    /** Bounds the window that zstd allocates, for which the context has no setter (RFC 8878, section 3.1.1.1). */
    private void startStream(ByteBuf data) throws ProtocolException {
        int index = data.readerIndex();
        if (!data.isReadable(HEADER_SIZE)
                || data.getIntLE(index) != Zstd.magicNumber()
                || data.getByte(index + 4) != 0
                || data.getUnsignedByte(index + 5) > MAX_WINDOW_DESCRIPTOR) {
            throw new ProtocolException("Expected a zstd header without options and with a window log up to "
                    + FeedProtocol.MAX_WINDOW_LOG);
        }
        context.reset();
        streamStarted = true;
    }

    static void checkDecodedSize(int size, int expectedSize) throws ProtocolException {
        if (size != expectedSize) {
            throw new ProtocolException("A frame decodes to " + size + " bytes, expected " + expectedSize);
        }
    }
}
