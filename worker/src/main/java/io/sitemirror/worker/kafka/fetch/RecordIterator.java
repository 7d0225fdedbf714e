package io.sitemirror.worker.kafka.fetch;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the records of a batch one at a time, so that memory does not depend on the compression ratio. */
public interface RecordIterator extends AutoCloseable {
    /** Returns an iterator over records that are already decoded. */
    static RecordIterator of(List<LogRecord> records) {
        Iterator<LogRecord> iterator = records.iterator();
        return () -> iterator.hasNext() ? iterator.next() : null;
    }

    /**
     * Returns the next record, or null after the last.
     *
     * @throws org.apache.kafka.common.KafkaException if the batch is malformed despite a valid checksum
     */
    @Nullable
    LogRecord readNext();

    /** Releases the decompressor. */
    @Override
    default void close() {}
}
