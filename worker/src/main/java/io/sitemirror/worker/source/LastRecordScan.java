package io.sitemirror.worker.source;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Finds the last record in a range of offsets, from the chunks of a cursor that starts at the range. */
final class LastRecordScan {
    private static final int RANGE_GROWTH_FACTOR = 8;

    private final Uuid topicId;
    private final long startOffset;
    private final long endOffset;
    private @Nullable RecordFingerprint lastRecord;
    private boolean tombstone;

    LastRecordScan(Uuid topicId, long startOffset, long endOffset) {
        this.topicId = topicId;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
    }

    long getStartOffset() {
        return startOffset;
    }

    @Nullable
    RecordFingerprint getLastRecord() {
        return lastRecord;
    }

    boolean endsWithTombstone() {
        return tombstone;
    }

    /** Returns a scan of a larger range that ends where this one starts. */
    LastRecordScan createPrecedingScan(long minOffset) {
        long offsetCount =
                RANGE_GROWTH_FACTOR * Math.min(endOffset - startOffset, Long.MAX_VALUE / RANGE_GROWTH_FACTOR);
        return new LastRecordScan(topicId, Math.max(minOffset, startOffset - offsetCount), startOffset);
    }

    /** Adds the next chunk, and returns whether it completes the range. */
    boolean addChunk(LogChunk chunk) {
        for (int index = chunk.batches().size() - 1; index >= 0; index--) {
            LogBatch batch = chunk.batches().get(index);
            if (batch.baseOffset() < endOffset && addRecords(batch)) {
                break;
            }
        }
        return chunk.nextPosition().offset() >= endOffset;
    }

    /** Returns whether {@code batch} has a record in the range. */
    private boolean addRecords(LogBatch batch) {
        boolean found = false;
        try (RecordIterator records = batch.openValidRecords()) {
            for (LogRecord record = records.readNext();
                    record != null && record.offset() < endOffset;
                    record = records.readNext()) {
                lastRecord =
                        RecordFingerprint.of(new OriginHeader(topicId, batch.leaderEpoch(), record.offset()), record);
                tombstone = record.value() == null;
                found = true;
            }
        }
        return found;
    }
}
