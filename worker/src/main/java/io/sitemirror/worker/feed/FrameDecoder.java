package io.sitemirror.worker.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.feed.column.ColumnDecoder;
import io.sitemirror.worker.feed.column.Rows;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reassembles payloads from the frames of one connection. After an exception it can only be closed. */
final class FrameDecoder implements AutoCloseable {
    private static final ThreadLocal<ColumnDecoder> COLUMN_DECODER = ThreadLocal.withInitial(ColumnDecoder::new);

    private final ZstdDecoder mainDecoder = new ZstdDecoder();
    private final ZstdDecoder variableDecoder = new ZstdDecoder();
    private ByteBuf payload = Unpooled.buffer();

    /** Returns the payload that {@code frame} completes, valid until this thread's next call, or null if more frames follow. */
    @Nullable
    Rows decodeFrame(ByteBuf frame) throws IOException {
        if (!frame.isReadable(Integer.BYTES)) {
            throw new ProtocolException("A frame of " + frame.readableBytes() + " bytes is shorter than its header");
        }
        int encodingAndFlags = frame.readUnsignedByte();
        int size = (int) PayloadReader.checkRange(
                "decoded frame size",
                frame.readUnsignedMedium(),
                Math.min(FeedProtocol.MAX_FRAME_SIZE, FeedProtocol.MAX_PAYLOAD_SIZE - payload.writerIndex()));
        int encoding = encodingAndFlags & ~(FeedProtocol.FLAG_MORE_FRAMES | FeedProtocol.FLAG_COLUMNS);
        int zstdEncoding = encoding & ~(FeedProtocol.FLAG_SPLIT | FeedProtocol.FLAG_NEW_VARIABLE_STREAM);
        boolean newStream = zstdEncoding == FeedProtocol.ENCODING_ZSTD_START;
        boolean compressed = newStream || zstdEncoding == FeedProtocol.ENCODING_ZSTD_CONTINUE;
        if (encoding == FeedProtocol.ENCODING_RAW) {
            ZstdDecoder.checkDecodedSize(frame.readableBytes(), size);
            payload.writeBytes(frame);
        } else if (compressed && encoding == zstdEncoding) {
            payload.writeBytes(mainDecoder.decompressBytes(frame, size, newStream));
        } else if (compressed && (encoding & FeedProtocol.FLAG_SPLIT) != 0) {
            joinParts(frame, size, newStream, (encoding & FeedProtocol.FLAG_NEW_VARIABLE_STREAM) != 0);
        } else {
            throw new ProtocolException("Unknown frame encoding " + encodingAndFlags);
        }
        if ((encodingAndFlags & FeedProtocol.FLAG_MORE_FRAMES) != 0) {
            return null;
        }
        Rows completePayload = (encodingAndFlags & FeedProtocol.FLAG_COLUMNS) == 0
                ? new Rows(payload.array(), payload.writerIndex(), null)
                : COLUMN_DECODER.get().decodeColumns(payload.array(), payload.writerIndex());
        payload = payload.capacity() > FeedProtocol.MAX_RETAINED_BUFFER_SIZE ? Unpooled.buffer() : payload.clear();
        return completePayload;
    }

    @Override
    public void close() {
        mainDecoder.close();
        variableDecoder.close();
    }

    private static int[] readPartSizes(ByteBuf frame, int size) throws ProtocolException {
        int[] partSizes = new int[SplitFrame.PART_COUNT];
        if (!frame.isReadable(partSizes.length * Integer.BYTES)) {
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

    private void joinParts(ByteBuf frame, int size, boolean newMainStream, boolean newVariableStream)
            throws IOException {
        int[] partSizes = readPartSizes(frame, size);
        ByteBuf skeleton = frame.readSlice(
                (int) PayloadReader.checkRange("compressed skeleton size", frame.readInt(), frame.readableBytes()));
        SplitFrame split = SplitFrame.getForThread();
        mainDecoder.decompressBytes(skeleton, size, newMainStream).get(split.getPart(SplitFrame.SKELETON), 0, size);
        int variableSize = Arrays.stream(partSizes).sum() - size;
        ByteBuffer parts = variableSize == 0 && !frame.isReadable()
                ? ByteBuffer.allocate(0)
                : variableDecoder.decompressBytes(frame, variableSize, newVariableStream);
        for (int partIndex = 1; partIndex < partSizes.length; partIndex++) {
            parts.get(split.getPart(partIndex), 0, partSizes[partIndex]);
        }
        int[] usedSizes = split.joinText(size);
        if (!Arrays.equals(usedSizes, partSizes)) {
            throw new ProtocolException("A frame's skeleton needs parts of " + Arrays.toString(usedSizes)
                    + " bytes, but they have " + Arrays.toString(partSizes));
        }
        payload.writeBytes(split.getText(), 0, size);
    }
}
