package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A summary of a copy from its last copied batch on, built by adding batches in log order. */
final class LogTail {
    private final Set<Long> unfencedProducerIds = new HashSet<>();
    private final long misplacedOffset;
    private @Nullable OriginPosition positionBeforeMisplacedBatch;
    private long nextOffset;
    private long copiedEndOffset;
    private long foreignOffset = -1;
    private boolean complete;

    /**
     * Starts a summary at {@code startOffset}.
     *
     * @param misplacedOffset batches from this offset on do not count as copied; -1 for no limit
     */
    LogTail(long startOffset, long misplacedOffset) {
        this.misplacedOffset = misplacedOffset;
        nextOffset = startOffset;
        complete = startOffset == 0;
    }

    void addBatch(LogBatch batch) {
        complete &= batch.baseOffset() <= nextOffset;
        nextOffset = batch.lastOffset() + 1;
        if (batch.isMarker()) {
            addProducer(batch);
            return;
        }
        try (RecordIterator records = batch.openValidRecords()) {
            LogRecord record = records.readNext();
            if (record == null) {
                addProducer(batch);
            } else if (batch.kind() == LogBatch.Kind.TRANSACTIONAL
                    || batch.producerId() < 0
                    || findNextPosition(record) == null) {
                foreignOffset = batch.lastOffset();
            } else {
                if (misplacedOffset < 0 || batch.baseOffset() < misplacedOffset) {
                    unfencedProducerIds.clear();
                    copiedEndOffset = nextOffset;
                    foreignOffset = -1;
                    complete = true;
                    for (; misplacedOffset >= 0 && record != null; record = records.readNext()) {
                        positionBeforeMisplacedBatch = findNextPosition(record);
                    }
                }
                addProducer(batch);
            }
        }
    }

    /** Returns the offset after the last copied batch, or 0 if there is none. */
    long getCopiedEndOffset() {
        return copiedEndOffset;
    }

    /** Returns the offset of the last record that another application wrote, or -1. */
    long getForeignOffset() {
        return foreignOffset;
    }

    @Nullable
    OriginPosition getPositionBeforeMisplacedBatch() {
        return positionBeforeMisplacedBatch;
    }

    /** Returns whether retention and compaction have removed nothing from the last copied batch on. */
    boolean isComplete() {
        return complete;
    }

    /** Removes {@code producerId} from the IDs whose last entry has epoch 0, and returns whether it was one of them. */
    boolean removeUnfencedProducer(long producerId) {
        return unfencedProducerIds.remove(producerId);
    }

    boolean hasUnfencedProducers() {
        return !unfencedProducerIds.isEmpty();
    }

    private void addProducer(LogBatch batch) {
        if (batch.producerEpoch() == 0) {
            unfencedProducerIds.add(batch.producerId());
        } else {
            unfencedProducerIds.remove(batch.producerId());
        }
    }

    private static @Nullable OriginPosition findNextPosition(LogRecord record) {
        return OriginHeader.find(record.headers())
                .map(OriginHeader::getNextPosition)
                .orElse(null);
    }
}
