package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.RawHeader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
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

    private final DefaultRecordBatch batch;
    private final ByteBuffer storedRecords;
    private final @Nullable InputStream decompressor;
    private final long firstOffset;
    private final RecordSizeLimit limit;
    private int remainingCount;
    private long nextOffset;

    private BatchDecoder(byte[] bytes, long firstOffset, BufferSupplier buffers, RecordSizeLimit limit) {
        this.firstOffset = firstOffset;
        this.limit = limit;
        batch = (DefaultRecordBatch) wrapBatch(bytes);
        storedRecords = ByteBuffer.wrap(bytes).position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        remainingCount = batch.countOrNull();
        nextOffset = batch.baseOffset();
        decompressor = batch.isCompressed() && remainingCount > 0 ? batch.recordInputStream(buffers) : null;
    }

    /** Opens the records from {@code firstOffset} on of the batch in {@code bytes}, which has any message format. */
    public static RecordIterator openBatch(
            byte[] bytes, long firstOffset, BufferSupplier buffers, RecordSizeLimit limit) {
        RecordBatch batch = wrapBatch(bytes);
        if (batch.magic() < RecordBatch.MAGIC_VALUE_V2) {
            return LegacyBatchDecoder.openBatch(batch, firstOffset, buffers, limit);
        }
        boolean zstd = batch.compressionType() == CompressionType.ZSTD;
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
                if (remainingCount == 0
                        && (decompressor == null ? storedRecords.hasRemaining() : decompressor.read() >= 0)) {
                    throw new IOException("it has more records than its count of " + batch.countOrNull());
                }
                if (record != null) {
                    return record;
                }
            }
            return null;
        } catch (IOException | BufferUnderflowException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new InvalidRecordException("The batch at offset " + batch.baseOffset() + " is malformed: " + e, e);
        }
    }

    @Override
    public void close() {
        Utils.closeQuietly(decompressor, "decompressor");
    }

    /** Returns null for a record before {@link #firstOffset}, which may have any size. */
    private @Nullable LogRecord readRecord() throws IOException {
        int size = decompressor == null ? ByteUtils.readVarint(storedRecords) : ByteUtils.readVarint(decompressor);
        ByteBuffer body = readBody(size > limit.maxSize() ? MAX_PREFIX_SIZE : size);
        int unreadSize = size - body.remaining();
        body.get(); // The attributes are unused.
        long createTime = batch.baseTimestamp() + ByteUtils.readVarlong(body);
        long offset = assignOffset(ByteUtils.readVarint(body));
        if (offset < firstOffset) {
            skipBytes(unreadSize);
            return null;
        }
        limit.checkSize(offset, size);
        ByteBuffer key = readField(body);
        ByteBuffer value = readField(body);
        int headerCount = ByteUtils.readVarint(body);
        if (headerCount < 0 || headerCount > body.remaining()) {
            throw new IOException("the record at offset " + offset + " has a header count of " + headerCount);
        }
        limit.checkSize(offset, size + (long) headerCount * RecordSizeLimit.HEADER_OVERHEAD);
        Header[] headers = readHeaders(body, headerCount);
        if (body.hasRemaining()) {
            throw new IOException("the record at offset " + offset + " has " + body.remaining() + " surplus bytes");
        }
        long timestamp = batch.timestampType() == TimestampType.LOG_APPEND_TIME ? batch.maxTimestamp() : createTime;
        return new LogRecord(offset, timestamp, key, value, headers);
    }

    /**
     * A broker reserves one offset per record, but does not validate the deltas of an uncompressed batch. Returns the
     * nearest offset that follows the previous record and leaves one in the batch for each remaining record.
     */
    private long assignOffset(int offsetDelta) throws IOException {
        long maxOffset = batch.lastOffset() - remainingCount;
        if (nextOffset > maxOffset) {
            throw new IOException("it has fewer offsets than its " + batch.countOrNull() + " records");
        }
        long offset = Math.max(nextOffset, Math.min(batch.baseOffset() + offsetDelta, maxOffset));
        nextOffset = offset + 1;
        return offset;
    }

    private ByteBuffer readBody(int size) throws IOException {
        if (decompressor == null) {
            return sliceBytes(storedRecords, size);
        }
        ByteBuffer body = ByteBuffer.allocate(size);
        if (Utils.readFully(decompressor, body) < size) {
            throw new EOFException("a record of " + size + " bytes is truncated");
        }
        return body.flip();
    }

    private void skipBytes(int size) throws IOException {
        if (decompressor == null) {
            sliceBytes(storedRecords, size);
        } else {
            decompressor.skipNBytes(size);
        }
    }

    private static Header[] readHeaders(ByteBuffer body, int headerCount) throws IOException {
        Header[] headers = headerCount == 0 ? Record.EMPTY_HEADERS : new Header[headerCount];
        for (int index = 0; index < headerCount; index++) {
            ByteBuffer key = readField(body);
            if (key == null) {
                throw new IOException("header " + index + " of a record has no key");
            }
            headers[index] = new RawHeader(Utils.toArray(key), Utils.toNullableArray(readField(body)));
        }
        return headers;
    }

    private static @Nullable ByteBuffer readField(ByteBuffer body) {
        int size = ByteUtils.readVarint(body);
        return size < 0 ? null : sliceBytes(body, size);
    }

    private static ByteBuffer sliceBytes(ByteBuffer source, int size) {
        ByteBuffer slice = source.slice(source.position(), size);
        source.position(source.position() + size);
        return slice;
    }
}
