package io.sitemirror.worker.kafka.fetch;

import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends at a batch's first undecodable record, where an exception would end the worker again after each restart. */
final class ValidRecordIterator implements RecordIterator {
    private static final Logger LOG = LoggerFactory.getLogger(ValidRecordIterator.class);

    private final LogBatch batch;
    private @Nullable RecordIterator records;

    ValidRecordIterator(LogBatch batch) {
        this.batch = batch;
    }

    @Override
    public @Nullable LogRecord readNext() {
        try {
            if (records == null) {
                records = batch.records().get();
            }
            return records.readNext();
        } catch (KafkaException e) {
            LOG.warn(
                    "Ignoring the remainder of the batch of producer {} at offset {}: {}",
                    batch.producerId(),
                    batch.baseOffset(),
                    e.getMessage());
            return null;
        }
    }

    @Override
    public void close() {
        if (records != null) {
            records.close();
        }
    }
}
