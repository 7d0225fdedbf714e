package io.sitemirror.gateway.log;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Visits the records of a batch without copying them. Malformed input causes a {@link RuntimeException}. */
final class RecordWalker {
    /** The most that one batch may decompress to. */
    private static final int MAX_PAYLOAD_BYTES = 128 << 20;

    private static final int MAX_RETAINED_BYTES = 2 << 20;
    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

    private static final class Buffers {
        final BufferSupplier supplier = BufferSupplier.create();
        byte[] payload = new byte[64 << 10];
    }

    private final ByteBuffer payload;
    private int remainingCount;
    private int attributesIndex;
    private int offsetDeltaIndex;
    private int keyIndex;
    private int endIndex;
    private int offsetDelta;

    /** A thread's next walker of a compressed batch invalidates this one. */
    RecordWalker(ByteBuffer batch) {
        remainingCount = batch.getInt(RecordBatches.RECORD_COUNT_INDEX);
        ByteBuffer stored = batch.slice(RecordBatches.HEADER_BYTES, batch.limit() - RecordBatches.HEADER_BYTES);
        CompressionType type =
                CompressionType.forId(batch.getShort(RecordBatches.ATTRIBUTES_INDEX) & RecordBatches.COMPRESSION_MASK);
        payload = type == CompressionType.NONE ? stored : decompress(type, stored);
    }

    /** Moves to the next record, and returns false if there is none. */
    boolean advance() {
        if (remainingCount <= 0) {
            return false;
        }
        remainingCount--;
        int length = ByteUtils.readVarint(payload.position(endIndex));
        attributesIndex = payload.position();
        ByteUtils.readVarlong(payload.position(attributesIndex + 1));
        offsetDeltaIndex = payload.position();
        offsetDelta = ByteUtils.readVarint(payload);
        keyIndex = payload.position();
        Objects.checkFromIndexSize(attributesIndex, length, payload.limit());
        endIndex = attributesIndex + length;
        Objects.checkIndex(keyIndex, endIndex);
        return true;
    }

    int getOffsetDelta() {
        return offsetDelta;
    }

    ByteBuffer getPayload() {
        return payload;
    }

    /** Returns the index of the record's key in the payload. Its value and headers follow. */
    int getKeyIndex() {
        return keyIndex;
    }

    /** Returns the index after the record's last header. */
    int getEndIndex() {
        return endIndex;
    }

    /** Appends the record with another offset delta. It grows by at most 5 bytes. */
    void writeRecord(ByteBuffer output, int newOffsetDelta) {
        int prefixLength = offsetDeltaIndex - attributesIndex;
        ByteUtils.writeVarint(prefixLength + ByteUtils.sizeOfVarint(newOffsetDelta) + endIndex - keyIndex, output);
        output.put(payload.slice(attributesIndex, prefixLength));
        ByteUtils.writeVarint(newOffsetDelta, output);
        output.put(payload.slice(keyIndex, endIndex - keyIndex));
    }

    private static ByteBuffer decompress(CompressionType type, ByteBuffer stored) {
        Buffers buffers = BUFFERS.get();
        byte[] bytes = buffers.payload;
        try (InputStream input =
                Compression.of(type).build().wrapForInput(stored, RecordBatch.MAGIC_VALUE_V2, buffers.supplier)) {
            int length = input.readNBytes(bytes, 0, bytes.length);
            while (length == bytes.length) {
                if (length >= MAX_PAYLOAD_BYTES) {
                    throw new IllegalArgumentException(
                            "The batch decompresses to " + MAX_PAYLOAD_BYTES + " bytes or more");
                }
                bytes = Arrays.copyOf(bytes, 2 * length);
                length += input.readNBytes(bytes, length, bytes.length - length);
            }
            if (bytes.length <= MAX_RETAINED_BYTES) {
                buffers.payload = bytes;
            }
            return ByteBuffer.wrap(bytes, 0, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
