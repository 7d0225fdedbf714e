package io.sitemirror.worker.kafka.produce;

import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;

/**
 * The body of a request with small batches, which Kafka's codec serializes into one direct buffer.
 *
 * <p>Kafka would send two buffers per batch, and with TLS each
 * costs a TLS record and a system call.
 */
final class ContiguousProduceData extends ProduceRequestData {
    private final IntFunction<ByteBuffer> allocator;
    private int serializedSize;

    ContiguousProduceData(IntFunction<ByteBuffer> allocator) {
        this.allocator = allocator;
    }

    @Override
    public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
        MessageSizeAccumulator bodySize = new MessageSizeAccumulator();
        super.addSize(bodySize, cache, version);
        serializedSize = bodySize.totalSize();
        size.addZeroCopyBytes(serializedSize);
    }

    @Override
    public void write(Writable writable, ObjectSerializationCache cache, short version) {
        ByteBuffer bytes = allocator.apply(serializedSize);
        super.write(new ByteBufferAccessor(bytes.duplicate()), cache, version);
        writable.writeByteBuffer(bytes);
    }
}
