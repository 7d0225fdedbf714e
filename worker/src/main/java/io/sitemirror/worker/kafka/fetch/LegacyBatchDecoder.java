package io.sitemirror.worker.kafka.fetch;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.AbstractLegacyRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/** Decodes a batch of message format 0 or 1 with Kafka's iterator. */
record LegacyBatchDecoder(CloseableIterator<Record> records, long firstOffset) implements RecordIterator {
    /** Kafka decodes all records of such a batch at once, so {@code limit} applies to the whole batch. */
    static RecordIterator openBatch(
            RecordBatch batch, long firstOffset, BufferSupplier buffers, RecordSizeLimit limit) {
        if (batch.isCompressed()) {
            Compression codec = Compression.of(batch.compressionType()).build();
            try (InputStream input = codec.wrapForInput(
                    ((AbstractLegacyRecordBatch) batch).outerRecord().value(), batch.magic(), buffers)) {
                limit.checkSize(batch.lastOffset(), input.transferTo(OutputStream.nullOutputStream()));
            } catch (IOException e) {
                throw new InvalidRecordException(
                        "The batch that ends at offset " + batch.lastOffset() + " is malformed", e);
            }
        }
        return new LegacyBatchDecoder(batch.streamingIterator(buffers), firstOffset);
    }

    @Override
    public @Nullable LogRecord readNext() {
        while (records.hasNext()) {
            Record record = records.next();
            if (record.offset() >= firstOffset) {
                return new LogRecord(
                        record.offset(), record.timestamp(), record.key(), record.value(), record.headers());
            }
        }
        return null;
    }

    @Override
    public void close() {
        records.close();
    }
}
