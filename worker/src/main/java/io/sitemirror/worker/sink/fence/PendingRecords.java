package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.produce.ProduceBatch;

/** The records of one batch, before a {@link FencedLog} has chosen their producer and sequence. */
public interface PendingRecords {
    int getRecordCount();

    long getMaxTimestamp();

    /** Returns about the stored size in bytes without the origin headers, once the batch has been encoded. */
    long estimateOriginSize();

    /** Returns whether a record has a negative timestamp, which Kafka takes for none. */
    boolean hasRecordWithoutTimestamp();

    /** Returns whether {@code batch} has exactly these records. */
    boolean matchesBatch(LogBatch batch);

    ProduceBatch createBatch(ProducerIdentity producer, int baseSequence);
}
