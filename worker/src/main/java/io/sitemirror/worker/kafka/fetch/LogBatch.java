package io.sitemirror.worker.kafka.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * A record batch whose records are decoded on demand.
 *
 * @param baseOffset may precede the cursor's offset; the records before that offset are omitted
 * @param lastOffset the batch's last offset, even if compaction removed that record
 * @param producerId -1 if the producer was not idempotent
 * @param codec name of the compression type, such as {@code none} or {@code lz4}
 * @param size stored size in bytes
 * @param records opens an iterator over the records; a marker has none
 */
public record LogBatch(
        long baseOffset,
        long lastOffset,
        int leaderEpoch,
        long producerId,
        short producerEpoch,
        Kind kind,
        String codec,
        int size,
        Supplier<RecordIterator> records) {
    /** The role of a batch in transactions. */
    public enum Kind {
        NON_TRANSACTIONAL,
        TRANSACTIONAL,
        COMMIT_MARKER,
        ABORT_MARKER
    }

    public boolean isMarker() {
        return kind == Kind.COMMIT_MARKER || kind == Kind.ABORT_MARKER;
    }

    /** Decompresses all records at once. */
    public List<LogRecord> readRecords() {
        List<LogRecord> result = new ArrayList<>();
        try (RecordIterator iterator = records.get()) {
            for (LogRecord record = iterator.readNext(); record != null; record = iterator.readNext()) {
                result.add(record);
            }
        }
        return result;
    }
}
