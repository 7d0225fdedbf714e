package io.sitemirror.gateway.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;

/** Serializes a message. Large record sets are sent from their own memory, which must stay valid until then. */
final class FrameWriter implements Writable {
    private static final int MIN_ZERO_COPY_BYTES = 4 << 10;
    private static final int MAX_INITIAL_BYTES = 8 << 10;

    /** The frame's length and the longest header, without a client ID. */
    private static final int HEADER_BYTES = 15;

    /** {@code buffer} belongs before the byte of the output at {@code index}. */
    private record Insertion(int index, ByteBuffer buffer) {}

    private final List<Insertion> insertions = new ArrayList<>();
    private final ByteBuf output;
    private int insertedBytes;

    private FrameWriter(ByteBuf output) {
        this.output = output;
    }

    /** Writes and flushes one frame. If serialization throws, nothing is written. */
    static void writeRequest(
            Channel channel,
            ApiKeys api,
            int correlationId,
            String clientId,
            ApiMessage body,
            short version,
            ChannelPromise promise) {
        byte[] clientIdBytes = clientId.getBytes(StandardCharsets.UTF_8);
        if (clientIdBytes.length > Short.MAX_VALUE) {
            throw new IllegalArgumentException("A client ID has " + clientIdBytes.length + " bytes");
        }
        FrameWriter writer = startFrame(channel, clientIdBytes.length, body);
        writer.output
                .writeShort(api.id)
                .writeShort(version)
                .writeInt(correlationId)
                .writeShort(clientIdBytes.length)
                .writeBytes(clientIdBytes);
        writer.finishFrame(channel, api.requestHeaderVersion(version) >= 2, body, version, promise);
    }

    /** Like {@link #writeRequest}. Returns the frame's length. */
    static int writeResponse(Channel channel, Request request, ApiMessage body, short version, ChannelPromise promise) {
        FrameWriter writer = startFrame(channel, 0, body);
        writer.output.writeInt(request.header().correlationId());
        return writer.finishFrame(
                channel, request.getApi().responseHeaderVersion(version) >= 1, body, version, promise);
    }

    static int computeSize(OutputMessage message, short version) {
        FrameWriter writer = new FrameWriter(Unpooled.buffer());
        message.writeFields(writer, version);
        int size = writer.getSize();
        writer.output.release();
        return size;
    }

    private static FrameWriter startFrame(Channel channel, int clientIdLength, ApiMessage body) {
        int bodyBytes = body instanceof OutputMessage message ? message.estimateSize() : 0;
        int capacity = Math.min(HEADER_BYTES + clientIdLength + bodyBytes, MAX_INITIAL_BYTES);
        return new FrameWriter(channel.alloc().ioBuffer(capacity).writeInt(0));
    }

    private int finishFrame(
            Channel channel, boolean flexibleHeader, ApiMessage body, short version, ChannelPromise promise) {
        try {
            if (flexibleHeader) {
                output.writeByte(0); // Tagged fields
            }
            writeBody(body, version);
        } catch (RuntimeException e) {
            output.release();
            throw e;
        }
        int length = getSize() - Integer.BYTES;
        output.setInt(0, length);
        for (Insertion insertion : insertions) {
            channel.write(output.readRetainedSlice(insertion.index() - output.readerIndex()));
            channel.write(Unpooled.wrappedBuffer(insertion.buffer()));
        }
        channel.writeAndFlush(output, promise);
        return length;
    }

    private void writeBody(ApiMessage body, short version) {
        if (body instanceof OutputMessage message) {
            message.writeFields(this, version);
        } else {
            // A generated class finds its strings and lengths in the cache, which computing its size fills.
            ObjectSerializationCache cache = new ObjectSerializationCache();
            output.ensureWritable(Math.min(body.size(cache, version), MAX_INITIAL_BYTES));
            body.write(this, cache, version);
        }
    }

    private int getSize() {
        return output.writerIndex() + insertedBytes;
    }

    @Override
    public void writeByteBuffer(ByteBuffer buffer) {
        if (buffer.remaining() < MIN_ZERO_COPY_BYTES) {
            output.writeBytes(buffer.duplicate());
        } else {
            insertions.add(new Insertion(output.writerIndex(), buffer.slice()));
            insertedBytes += buffer.remaining();
        }
    }

    @Override
    public void writeByte(byte value) {
        output.writeByte(value);
    }

    @Override
    public void writeShort(short value) {
        output.writeShort(value);
    }

    @Override
    public void writeInt(int value) {
        output.writeInt(value);
    }

    @Override
    public void writeLong(long value) {
        output.writeLong(value);
    }

    @Override
    public void writeDouble(double value) {
        output.writeDouble(value);
    }

    @Override
    public void writeByteArray(byte[] value) {
        output.writeBytes(value);
    }

    @Override
    public void writeUnsignedVarint(int value) {
        writeUnsignedVarlong(Integer.toUnsignedLong(value));
    }

    @Override
    public void writeVarint(int value) {
        writeVarlong(value);
    }

    @Override
    public void writeVarlong(long value) {
        writeUnsignedVarlong((value << 1) ^ (value >> 63));
    }

    private void writeUnsignedVarlong(long value) {
        long remainder = value;
        while ((remainder & ~0x7FL) != 0) {
            output.writeByte((int) (remainder & 0x7F) | 0x80);
            remainder >>>= 7;
        }
        output.writeByte((int) remainder);
    }
}
