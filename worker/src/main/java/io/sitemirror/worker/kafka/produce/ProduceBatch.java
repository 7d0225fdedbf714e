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
import org.apache.kafka.common.utils.Utils;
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
    public static final class Builder {
        private final ProducerIdentity producer;
        private final int baseSequence;
        private final CompressionType codec;
        private final ByteBuffer buffer;
        private ByteBuffer output;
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
            output = codec.equals(CompressionType.NONE.name) ? buffer.slice() : BatchCompressor.getInputBuffer();
            reserveBytes(HEADER_SIZE);
            output.position(HEADER_SIZE);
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
                size += getFieldSize(ByteBuffer.wrap(RawHeader.of(header).keyBytes()))
                        + getFieldSize(Utils.wrapNullable(header.value()));
            }
            reserveBytes(ByteUtils.sizeOfVarint(size) + size);
            ByteUtils.writeVarint(size, output);
            output.put((byte) 0); // The attributes are unused.
            ByteUtils.writeVarlong(timestamp - baseTimestamp, output);
            ByteUtils.writeVarint(recordCount++, output);
            writeField(key);
            writeField(value);
            ByteUtils.writeVarint(headers.length, output);
            for (Header header : headers) {
                writeField(ByteBuffer.wrap(RawHeader.of(header).keyBytes()));
                writeField(Utils.wrapNullable(header.value()));
            }
        }

        public ByteBuffer buildBytes() {
            ByteBuffer batch = codec == CompressionType.NONE
                    ? output.slice(0, output.position())
                    : BatchCompressor.compressBatch(
                            output.slice(HEADER_SIZE, output.position() - HEADER_SIZE), codec, buffer);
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

        private void writeField(@Nullable ByteBuffer field) {
            ByteUtils.writeVarint(field == null ? -1 : field.remaining(), output);
            if (field != null) {
                output.put(field.duplicate());
            }
        }

        private void reserveBytes(int size) {
            if (output.remaining() < size) {
                output = ByteBuffer.allocate(Math.max(output.position() + size, 2 * output.capacity()))
                        .put(output.flip());
            }
        }
    }
}
