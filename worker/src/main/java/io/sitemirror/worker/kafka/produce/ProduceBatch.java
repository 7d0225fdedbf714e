package io.sitemirror.worker.kafka.produce;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.RawHeader;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * A non-transactional record batch. It may be encoded only when it is sent, so that a queued batch takes no memory.
 *
 * @param maxSize about the encoded size in bytes, or the size before compression
 * @param needsCompression whether {@code encoder} compresses
 * @param encoder thread-safe; returns the batch in Kafka's format, with the same records each time; it may use its argument, a buffer of {@code maxSize} bytes
 */
public record ProduceBatch(
        ProducerIdentity producer,
        int baseSequence,
        int recordCount,
        int maxSize,
        boolean needsCompression,
        UnaryOperator<ByteBuffer> encoder) {
    /** The size in bytes of a batch without records. */
    public static final int HEADER_SIZE = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

    /** Bounds a record's encoded size before compression. {@code dataSize} counts key, value and headers. */
    public static int getMaxRecordSize(int dataSize, int headerCount) {
        return DefaultRecord.MAX_RECORD_OVERHEAD
                + dataSize
                + ByteUtils.sizeOfVarint(headerCount)
                + 2 * (1 + headerCount) * ByteUtils.sizeOfVarint(dataSize);
    }

    /** Creates a header, for which Kafka has no public class. */
    public static Header createHeader(String key, byte[] value) {
        return new RawHeader(key, value);
    }

    /** Returns the batch in a buffer that is never modified. */
    public ByteBuffer encodeBytes() {
        return encoder.apply(ByteBuffer.allocate(maxSize));
    }

    /** Returns this batch with its compression, if any, already done. */
    ProduceBatch compressRecords() {
        return needsCompression ? wrapBytes(producer, baseSequence, recordCount, encodeBytes()) : this;
    }

    private static ProduceBatch wrapBytes(
            ProducerIdentity producer, int baseSequence, int recordCount, ByteBuffer bytes) {
        return new ProduceBatch(
                producer,
                baseSequence,
                recordCount,
                bytes.remaining(),
                false,
                buffer -> buffer.put(bytes.duplicate()).flip());
    }

    /** Returns the base sequence of the following batch. Sequences wrap from {@link Integer#MAX_VALUE} to 0. */
    public int getNextSequence() {
        return DefaultRecordBatch.incrementSequence(baseSequence, recordCount);
    }

    /** Encodes one batch. Kafka's builder refuses negative timestamps, and alters header keys that are not UTF-8. */
    @SuppressWarnings("ByteBufferBackingArray") // It checks for an array, and adds its offset.
    public static final class Builder {
        private final ProducerIdentity producer;
        private final int baseSequence;
        private final CompressionType codec;
        private final ByteBuffer buffer;

        // The batch before compression fills bytes from start to end, and may grow up to limit.
        private byte[] bytes;
        private int start;
        private int end;
        private int limit;

        private int recordCount;
        private long baseTimestamp;
        private long maxTimestamp = RecordBatch.NO_TIMESTAMP;

        /**
         * Starts a batch.
         *
         * @param codec name of the compression type
         * @param expectedSize initial buffer size in bytes
         */
        public Builder(ProducerIdentity producer, int baseSequence, String codec, int expectedSize) {
            this(producer, baseSequence, codec, ByteBuffer.allocate(expectedSize));
        }

        /** Starts a batch in {@code buffer}, which is replaced if it is too small. A thread builds one batch at a time. */
        public Builder(ProducerIdentity producer, int baseSequence, String codec, ByteBuffer buffer) {
            this.producer = producer;
            this.baseSequence = baseSequence;
            this.codec = CompressionType.forName(codec);
            this.buffer = buffer;
            ByteBuffer output =
                    this.codec == CompressionType.NONE && buffer.hasArray() ? buffer : BatchCompressor.getInputBuffer();
            bytes = output.array();
            start = output.arrayOffset() + output.position();
            end = start;
            limit = start + output.remaining();
            reserveBytes(HEADER_SIZE);
            end += HEADER_SIZE;
        }

        public void addRecord(long timestamp, @Nullable ByteBuffer key, @Nullable ByteBuffer value, Header[] headers) {
            if (recordCount == 0) {
                baseTimestamp = Math.max(timestamp, RecordBatch.NO_TIMESTAMP);
            }
            maxTimestamp = Math.max(maxTimestamp, timestamp);
            int size = Byte.BYTES
                    + ByteUtils.sizeOfVarlong(timestamp - baseTimestamp)
                    + ByteUtils.sizeOfVarint(recordCount)
                    + getFieldSize(key)
                    + getFieldSize(value)
                    + ByteUtils.sizeOfVarint(headers.length);
            for (Header header : headers) {
                RawHeader raw = RawHeader.of(header);
                size += getFieldSize(raw.keyBytes()) + getFieldSize(raw.value());
            }
            reserveBytes(ByteUtils.sizeOfVarint(size) + size);
            writeVarlong(size);
            bytes[end++] = 0; // The attributes are unused.
            writeVarlong(timestamp - baseTimestamp);
            writeVarlong(recordCount++);
            writeField(key);
            writeField(value);
            writeVarlong(headers.length);
            for (Header header : headers) {
                RawHeader raw = RawHeader.of(header);
                writeField(raw.keyBytes());
                writeField(raw.value());
            }
        }

        public ByteBuffer buildBytes() {
            ByteBuffer batch = ByteBuffer.wrap(bytes).slice(start, end - start);
            if (codec != CompressionType.NONE) {
                batch = BatchCompressor.compressBatch(
                        batch.position(HEADER_SIZE).slice(), codec, buffer);
            } else if (!buffer.hasArray()) {
                // One copy of the batch costs less than a checked write per field to a direct buffer.
                int size = batch.remaining();
                batch = (size <= buffer.remaining() ? buffer.slice(buffer.position(), size) : ByteBuffer.allocate(size))
                        .put(0, bytes, start, size);
            }
            DefaultRecordBatch.writeHeader(
                    batch.duplicate(),
                    0,
                    recordCount - 1,
                    batch.remaining(),
                    RecordBatch.MAGIC_VALUE_V2,
                    codec,
                    TimestampType.CREATE_TIME,
                    baseTimestamp,
                    maxTimestamp,
                    producer.producerId(),
                    producer.epoch(),
                    baseSequence,
                    false,
                    false,
                    false,
                    RecordBatch.NO_PARTITION_LEADER_EPOCH,
                    recordCount);
            return batch;
        }

        public ProduceBatch build() {
            return wrapBytes(producer, baseSequence, recordCount, buildBytes());
        }

        private static int getFieldSize(@Nullable ByteBuffer field) {
            return field == null ? 1 : ByteUtils.sizeOfVarint(field.remaining()) + field.remaining();
        }

        private static int getFieldSize(byte @Nullable [] field) {
            return field == null ? 1 : ByteUtils.sizeOfVarint(field.length) + field.length;
        }

        private void writeField(@Nullable ByteBuffer field) {
            writeVarlong(field == null ? -1 : field.remaining());
            if (field != null) {
                field.get(field.position(), bytes, end, field.remaining());
                end += field.remaining();
            }
        }

        private void writeField(byte @Nullable [] field) {
            writeVarlong(field == null ? -1 : field.length);
            if (field != null) {
                System.arraycopy(field, 0, bytes, end, field.length);
                end += field.length;
            }
        }

        /** An {@code int} has the same encoding as a varint. */
        private void writeVarlong(long value) {
            long bits = (value << 1) ^ (value >> (Long.SIZE - 1));
            for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
                bytes[end++] = (byte) (bits | 0x80);
            }
            bytes[end++] = (byte) bits;
        }

        private void reserveBytes(int size) {
            if (limit - end < size) {
                byte[] grown = new byte[Math.max(end - start + size, 2 * (limit - start))];
                System.arraycopy(bytes, start, grown, 0, end - start);
                bytes = grown;
                end -= start;
                start = 0;
                limit = grown.length;
            }
        }
    }
}
