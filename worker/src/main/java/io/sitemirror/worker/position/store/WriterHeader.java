package io.sitemirror.worker.position.store;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The header of each record that a {@link FencedPartition} writes.
 *
 * @param attemptIndex distinguishes the batches of one owner
 * @param expectedOffset the offset up to which the owner had read the partition
 */
record WriterHeader(long ownerId, int attemptIndex, long expectedOffset) {
    private static final String KEY = "writer";
    private static final byte FORMAT_VERSION = 1;
    private static final int SIZE = 21;

    /** Returns the header of the first record of {@code batch}, or null if it has none. */
    static @Nullable WriterHeader find(LogBatch batch) {
        try (RecordIterator records = batch.openValidRecords()) {
            LogRecord record = records.readNext();
            byte[] value = record != null
                            && record.headers().length == 1
                            && record.headers()[0].key().equals(KEY)
                    ? record.headers()[0].value()
                    : null;
            if (value == null || value.length != SIZE || value[0] != FORMAT_VERSION) {
                return null;
            }
            ByteBuffer buffer = ByteBuffer.wrap(value, 1, SIZE - 1);
            return new WriterHeader(buffer.getLong(), buffer.getInt(), buffer.getLong());
        }
    }

    Header encodeHeader() {
        return ProduceBatch.createHeader(
                KEY,
                ByteBuffer.allocate(SIZE)
                        .put(FORMAT_VERSION)
                        .putLong(ownerId)
                        .putInt(attemptIndex)
                        .putLong(expectedOffset)
                        .array());
    }
}
