package io.sitemirror.worker.kafka.produce;

import io.sitemirror.worker.kafka.ProducerIdentity;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import java.util.zip.Deflater;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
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
        return new RecordHeader(key, value);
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

    /** Encodes one batch. */
    public static final class Builder {
        private final ProducerIdentity producer;
        private final int baseSequence;
        private final CompressionType codec;
        private final MemoryRecordsBuilder records;
        private final ByteBuffer buffer;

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
            records = MemoryRecords.builder(
                    BatchCompressor.supportsCodec(this.codec) ? BatchCompressor.getInputBuffer() : buffer,
                    RecordBatch.MAGIC_VALUE_V2,
                    selectCompression(this.codec),
                    TimestampType.CREATE_TIME,
                    0,
                    RecordBatch.NO_TIMESTAMP,
                    producer.producerId(),
                    producer.epoch(),
                    baseSequence);
        }

        private static Compression selectCompression(CompressionType codec) {
            if (codec == CompressionType.GZIP) {
                // At the default level, one thread compresses less than a backlog delivers.
                return Compression.gzip().level(Deflater.BEST_SPEED).build();
            }
            return BatchCompressor.supportsCodec(codec)
                    ? Compression.NONE
                    : Compression.of(codec).build();
        }

        /** Adds a record. Every negative {@code timestamp} is stored as -1, which means that the record has none. */
        public void addRecord(long timestamp, @Nullable ByteBuffer key, @Nullable ByteBuffer value, Header[] headers) {
            records.append(Math.max(timestamp, RecordBatch.NO_TIMESTAMP), key, value, headers);
        }

        public ByteBuffer buildBytes() {
            return BatchCompressor.supportsCodec(codec)
                    ? BatchCompressor.compressBatch(records.build(), codec, buffer)
                    : records.build().buffer();
        }

        public ProduceBatch build() {
            ByteBuffer bytes = buildBytes();
            return wrapBytes(producer, baseSequence, records.numRecords(), bytes);
        }
    }
}
