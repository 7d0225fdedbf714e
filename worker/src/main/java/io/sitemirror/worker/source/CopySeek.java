package io.sitemirror.worker.source;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.log.CopiedBatchFilter;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.function.LongConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;

/**
 * Finds a copy offset at or shortly before a segment's last record below an origin offset. The offset map narrows the
 * interval, and a binary search over the headers continues where its ranges are sparse.
 */
public final class CopySeek implements LogListener, Cancellable {
    /** A scan of this many offsets usually needs no more fetches than another step of the search. */
    private static final long MAX_SCANNED_OFFSET_COUNT = 64;

    private final LogReader reader;
    private final TopicIdPartition copy;
    private final CopiedBatchFilter filter;
    private final long originOffset;
    private final LongConsumer onResult;
    private long startOffset;
    private long endOffset;
    private long probeOffset;
    private Cancellable cursor = () -> {};

    public CopySeek(
            LogReader reader,
            TopicIdPartition copy,
            OffsetMap map,
            int segmentIndex,
            long originOffset,
            LongConsumer onResult) {
        this.reader = reader;
        this.copy = copy;
        this.originOffset = originOffset;
        this.onResult = onResult;
        filter = new CopiedBatchFilter(() -> map);
        startOffset = map.segments().get(segmentIndex).copyOffset();
        endOffset = map.getSegmentEndOffset(segmentIndex);
        for (OffsetRange range : map.progress().ranges()) {
            if (range.copyOffset() < startOffset || range.copyOffset() >= endOffset) {
                continue;
            }
            if (range.originOffset() >= originOffset) {
                endOffset = Math.max(startOffset, range.emptyFromOffset());
            } else {
                startOffset =
                        range.copyOffset() + Math.min(range.recordCount(), originOffset - range.originOffset()) - 1;
                endOffset = range.getOriginEndOffset() >= originOffset ? startOffset : endOffset;
            }
        }
    }

    /** The result may be passed inside this call. */
    public void start() {
        cursor.cancel();
        if (endOffset - startOffset <= MAX_SCANNED_OFFSET_COUNT) {
            onResult.accept(startOffset);
        } else {
            probeOffset = startOffset + (endOffset - startOffset) / 2;
            cursor = reader.openCursor(copy, LogPosition.ofOffset(probeOffset), IsolationLevel.READ_COMMITTED, this);
        }
    }

    @Override
    public void cancel() {
        cursor.cancel();
    }

    @Override
    public void onChunk(LogChunk chunk) {
        for (LogBatch batch : chunk.batches()) {
            if (filter.classifyBatch(batch) == CopiedBatchFilter.Verdict.COPIED && examineBatch(batch)) {
                start();
                return;
            }
        }
        if (chunk.nextPosition().offset() >= Math.min(endOffset, chunk.lastStableOffset())) {
            endOffset = probeOffset;
            start();
        }
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        startOffset = Math.min(logStartOffset, endOffset);
        start();
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        endOffset = probeOffset;
        start();
    }

    @Override
    public void onError(KafkaException retriedError) {}

    /** Narrows the interval by the first record of {@code batch}, and returns false if it has none. */
    private boolean examineBatch(LogBatch batch) {
        try (RecordIterator records = batch.openValidRecords()) {
            LogRecord record = records.readNext();
            if (record == null) {
                return false;
            }
            if (record.offset() < endOffset
                    && OriginHeader.find(record.headers())
                            .filter(header -> header.offset() < originOffset)
                            .isPresent()) {
                startOffset = record.offset();
            } else {
                endOffset = probeOffset;
            }
            return true;
        }
    }
}
