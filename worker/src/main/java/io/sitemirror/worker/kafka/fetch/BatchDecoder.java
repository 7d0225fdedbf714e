package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.RawHeader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a batch of message format 2. Unlike Kafka's iterator, it keeps header keys as bytes, and checks a record's
 * size and header count before it allocates them.
 */
public final class BatchDecoder implements RecordIterator {
    /** The largest size of a record's attributes, timestamp delta and offset delta. */
    private static final int MAX_PREFIX_SIZE = 16;

    private final BatchHeader batch;
    private final @Nullable InputStream decompressor;
    private final long firstOffset;
    private final RecordSizeLimit limit;
    private int remainingCount;
    private long nextOffset;

    /** The batch, or the current record of a compressed one. {@link #view} wraps it. */
    private byte[] bytes;

    private ByteBuffer view;
    private int index = BatchHeader.SIZE;

    /** The end of the current record, or of the batch between two records. */
    private int end;

    private BatchDecoder(byte[] bytes, long firstOffset, BufferSupplier buffers, RecordSizeLimit limit) {
        this.firstOffset = firstOffset;
        this.limit = limit;
        this.bytes = bytes;
        view = ByteBuffer.wrap(bytes);
        batch = new BatchHeader(bytes);
        remainingCount = batch.getRecordCount();
        nextOffset = batch.getBaseOffset();
        decompressor = batch.getCodec() != CompressionType.NONE && remainingCount > 0
                ? ((DefaultRecordBatch) wrapBatch(bytes)).recordInputStream(buffers)
                : null;
    }

    /** Opens the records from {@code firstOffset} on of the batch in {@code bytes}, which has any message format. */
    public static RecordIterator openBatch(
            byte[] bytes, long firstOffset, BufferSupplier buffers, RecordSizeLimit limit) {
        BatchHeader header = new BatchHeader(bytes);
        if (!header.hasCurrentFormat()) {
            return LegacyBatchDecoder.openBatch(wrapBatch(bytes), firstOffset, buffers, limit);
        }
        boolean zstd = header.getCodec() == CompressionType.ZSTD;
        return new BatchDecoder(zstd ? BatchDecompressor.decompressIfSmall(bytes) : bytes, firstOffset, buffers, limit);
    }

    private static RecordBatch wrapBatch(byte[] bytes) {
        return MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).firstBatch();
    }

    @Override
    public @Nullable LogRecord readNext() {
        try {
            while (remainingCount > 0) {
                remainingCount--;
                LogRecord record = readRecord();
                if (remainingCount == 0 && (decompressor == null ? index < bytes.length : decompressor.read() >= 0)) {
                    throw new IOException("it has more records than its count of " + batch.getRecordCount());
                }
                if (record != null) {
                    return record;
                }
            }
            return null;
        } catch (IOException | BufferUnderflowException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new InvalidRecordException("The batch at offset " + batch.getBaseOffset() + " is malformed: " + e, e);
        }
    }

    @Override
    public void close() {
        Utils.closeQuietly(decompressor, "decompressor");
    }

    /** Returns null for a record before {@link #firstOffset}, which may have any size. */
    private @Nullable LogRecord readRecord() throws IOException {
        int size = decompressor == null ? openStoredRecord() : decompressRecord(decompressor);
        int unreadSize = size - (end - index);
        takeBytes(1); // The attributes are unused.
        long createTime = batch.getBaseTimestamp() + readVarlong();
        long offset = assignOffset(readVarint());
        if (offset < firstOffset) {
            index = end;
            if (decompressor != null) {
                decompressor.skipNBytes(unreadSize);
            }
            return null;
        }
        limit.checkSize(offset, size);
        ByteBuffer key = readField();
        ByteBuffer value = readField();
        int headerCount = readVarint();
        if (headerCount < 0 || headerCount > end - index) {
            throw new IOException("the record at offset " + offset + " has a header count of " + headerCount);
        }
        limit.checkSize(offset, size + (long) headerCount * RecordSizeLimit.HEADER_OVERHEAD);
        Header[] headers = headerCount == 0 ? Record.EMPTY_HEADERS : readHeaders(headerCount);
        if (index < end) {
            throw new IOException("the record at offset " + offset + " has " + (end - index) + " surplus bytes");
        }
        long timestamp = batch.hasLogAppendTime() ? batch.getMaxTimestamp() : createTime;
        return new LogRecord(offset, timestamp, key, value, headers);
    }

    /**
     * A broker reserves one offset per record, but does not validate the deltas of an uncompressed batch. Returns the
     * nearest offset that follows the previous record and leaves one in the batch for each remaining record.
     */
    private long assignOffset(int offsetDelta) throws IOException {
        long maxOffset = batch.getLastOffset() - remainingCount;
        if (nextOffset > maxOffset) {
            throw new IOException("it has fewer offsets than its " + batch.getRecordCount() + " records");
        }
        long offset = Math.max(nextOffset, Math.min(batch.getBaseOffset() + offsetDelta, maxOffset));
        nextOffset = offset + 1;
        return offset;
    }

    /** Returns the size of the next record. */
    private int openStoredRecord() throws IOException {
        end = bytes.length;
        int size = readVarint();
        int start = takeBytes(size);
        end = index;
        index = start;
        return size;
    }

    /** Returns the size of the next record. Of one above the limit, it decompresses only the prefix. */
    private int decompressRecord(InputStream input) throws IOException {
        int size = ByteUtils.readVarint(input);
        if (size < 0) {
            throw new IOException("a record has the size " + size);
        }
        bytes = new byte[size > limit.maxSize() ? MAX_PREFIX_SIZE : size];
        if (input.readNBytes(bytes, 0, bytes.length) < bytes.length) {
            throw new EOFException("a record of " + size + " bytes is truncated");
        }
        view = ByteBuffer.wrap(bytes);
        index = 0;
        end = bytes.length;
        return size;
    }

    private Header[] readHeaders(int headerCount) throws IOException {
        Header[] headers = new Header[headerCount];
        for (int headerIndex = 0; headerIndex < headerCount; headerIndex++) {
            byte[] key = copyField();
            if (key == null) {
                throw new IOException("header " + headerIndex + " of a record has no key");
            }
            headers[headerIndex] = new RawHeader(key, copyField());
        }
        return headers;
    }

    private @Nullable ByteBuffer readField() throws IOException {
        int size = readVarint();
        return size < 0 ? null : view.slice(takeBytes(size), size);
    }

    private byte @Nullable [] copyField() throws IOException {
        int size = readVarint();
        return size < 0 ? null : Arrays.copyOfRange(bytes, takeBytes(size), index);
    }

    /** Returns the index of the next {@code count} bytes, and skips them. */
    private int takeBytes(int count) throws IOException {
        if (count < 0 || count > end - index) {
            throw new EOFException("a field has " + count + " bytes, but " + (end - index) + " remain");
        }
        index += count;
        return index - count;
    }

    private int readVarint() throws IOException {
        int bits = (int) readUnsigned(Integer.SIZE);
        return (bits >>> 1) ^ -(bits & 1);
    }

    private long readVarlong() throws IOException {
        long bits = readUnsigned(Long.SIZE);
        return (bits >>> 1) ^ -(bits & 1);
    }

    private long readUnsigned(int bitCount) throws IOException {
        long bits = 0;
        for (int shift = 0; shift < bitCount && index < end; shift += 7) {
            byte digit = bytes[index++];
            bits |= (digit & 0x7FL) << shift;
            if (digit >= 0) {
                return bits;
            }
        }
        throw new IOException("an integer is truncated or has more than " + bitCount + " bits");
    }
}
