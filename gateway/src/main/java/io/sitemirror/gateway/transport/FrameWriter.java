package io.sitemirror.gateway.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;

/** Serializes a message. Large record sets are sent from their own memory, which must stay valid until then. */
final class FrameWriter implements Writable {
    private static final int MIN_ZERO_COPY_BYTES = 4 << 10;
    private static final int MAX_INITIAL_BYTES = 8 << 10;

    private final Channel channel;
    private final ByteBuf output;
    private final List<ByteBuffer> insertedBuffers = new ArrayList<>();
    private final IntArrayList insertionIndexes = new IntArrayList();

    private FrameWriter(Channel channel, int size) {
        this.channel = channel;
        output = channel.alloc().ioBuffer(Math.min(Integer.BYTES + size, MAX_INITIAL_BYTES));
        output.writeInt(size);
    }

    /** Writes and flushes one frame, and passes its size to {@code sizeListener}. If serialization throws, nothing is written. */
    static ChannelFuture writeFrame(
            Channel channel,
            ApiMessage header,
            short headerVersion,
            ApiMessage body,
            short version,
            IntConsumer sizeListener) {
        ObjectSerializationCache cache = new ObjectSerializationCache();
        int size = header.size(cache, headerVersion) + body.size(cache, version);
        sizeListener.accept(size);
        FrameWriter writer = new FrameWriter(channel, size);
        try {
            header.write(writer, cache, headerVersion);
            body.write(writer, cache, version);
        } catch (RuntimeException e) {
            writer.output.release();
            throw e;
        }
        return writer.sendOutput();
    }

    private ChannelFuture sendOutput() {
        for (int index = 0; index < insertedBuffers.size(); index++) {
            channel.write(output.readRetainedSlice(insertionIndexes.getInt(index) - output.readerIndex()));
            channel.write(Unpooled.wrappedBuffer(insertedBuffers.get(index)));
        }
        return channel.writeAndFlush(output);
    }

    @Override
    public void writeByteBuffer(ByteBuffer buffer) {
        if (buffer.remaining() < MIN_ZERO_COPY_BYTES) {
            output.writeBytes(buffer.duplicate());
        } else {
            insertedBuffers.add(buffer.slice());
            insertionIndexes.add(output.writerIndex());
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
