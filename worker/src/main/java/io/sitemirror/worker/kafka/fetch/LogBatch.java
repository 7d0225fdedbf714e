package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.ProducerIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * A record batch whose records are decoded on demand.
 *
 * @param baseOffset may precede the cursor's offset; the records before that offset are omitted
 * @param lastOffset the batch's last offset, even if compaction removed that record
 * @param producerId -1 if the producer was not idempotent
 * @param baseSequence -1 for a marker, or if the producer was not idempotent
 * @param codec name of the compression type, such as {@code none} or {@code lz4}
 * @param size stored size in bytes
 * @param maxTimestamp for a marker, the broker's time at its append
 * @param records opens an iterator over the records; a marker has none
 */
public record LogBatch(
        long baseOffset,
        long lastOffset,
        int leaderEpoch,
        long producerId,
        short producerEpoch,
        int baseSequence,
        Kind kind,
        String codec,
        int size,
        long maxTimestamp,
        Supplier<RecordIterator> records) {
    private static final int MAX_DECODED_SIZE = 64 << 20;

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

    /** Returns whether this batch has the producer ID and epoch of {@code producer}. */
    public boolean isWrittenBy(ProducerIdentity producer) {
        return producerId == producer.producerId() && producerEpoch == producer.epoch();
    }

    /** Returns whether this batch has the producer ID of {@code producer} and a later epoch. */
    public boolean fencesProducer(ProducerIdentity producer) {
        return producerId == producer.producerId() && producerEpoch > producer.epoch();
    }

    /** Returns this batch without the first of its records, which must be decodable. */
    public LogBatch skipFirstRecord() {
        return new LogBatch(
                baseOffset,
                lastOffset,
                leaderEpoch,
                producerId,
                producerEpoch,
                baseSequence,
                kind,
                codec,
                size,
                maxTimestamp,
                () -> {
                    RecordIterator iterator = records.get();
                    iterator.readNext();
                    return iterator;
                });
    }

    /** Opens an iterator that ends at the first undecodable record, which only another application can have written. */
    public RecordIterator openValidRecords() {
        return new ValidRecordIterator(this);
    }

    /** Decompresses the valid records of an internal topic's batch at once, up to a size that only foreign ones reach. */
    public List<LogRecord> readRecords() {
        List<LogRecord> result = new ArrayList<>();
        long decodedSize = 0;
        try (RecordIterator iterator = openValidRecords()) {
            for (LogRecord record = iterator.readNext();
                    record != null && decodedSize < MAX_DECODED_SIZE;
                    record = iterator.readNext()) {
                result.add(record);
                decodedSize += record.getHeapSize();
            }
        }
        return result;
    }
}
