package io.sitemirror.worker.sink.divergence;

import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;

/** Reads an adopted prefix backwards, in windows of growing size, until it finds an origin record. */
final class AdoptedRecordSearch implements LogListener, Cancellable {
    private static final long FIRST_WINDOW_OFFSET_COUNT = 100;

    /** Where the prefix has the record. */
    enum Result {
        /** It is the last one of the searched offsets. */
        LAST,
        /** Other records follow it. */
        FOLLOWED,
        /** The prefix shows that it never had the record. */
        ABSENT,
        /** Retention or compaction may have removed it. */
        UNKNOWN
    }

    private final SearchScope scope;
    private final AdoptedPrefix prefix;
    private final long endOffset;
    private final OriginRecord expected;
    private final boolean expectedAtStart;
    private final Consumer<Result> onResult;
    private Cancellable cursor = () -> {};
    private long windowStartOffset;
    private long windowEndOffset;
    private long recordCount;
    private long markerCount;
    private long minTimestamp = Long.MAX_VALUE;
    private long maxTimestamp = -1;
    private long lastRecordOffset = -1;
    private boolean newerValueFound;

    /** The last offset with the expected key and value, and the last that also has its timestamp. */
    private long contentOffset = -1;

    private long recordOffset = -1;

    /** Searches the offsets below {@code endOffset}. If {@code expectedAtStart}, a deletion may have removed the record unless older and newer ones remain. */
    AdoptedRecordSearch(
            SearchScope scope,
            AdoptedPrefix prefix,
            long endOffset,
            OriginRecord expected,
            boolean expectedAtStart,
            Consumer<Result> onResult) {
        this.scope = scope;
        this.prefix = prefix;
        this.endOffset = endOffset;
        this.expected = expected;
        this.expectedAtStart = expectedAtStart;
        this.onResult = onResult;
        openWindow(endOffset);
    }

    @Override
    public void cancel() {
        cursor.cancel();
    }

    @Override
    public void onChunk(LogChunk chunk) {
        chunk.batches().stream()
                .filter(batch -> batch.baseOffset() < windowEndOffset)
                .forEach(this::compareBatch);
        if (chunk.nextPosition().offset() >= windowEndOffset) {
            finishWindow(chunk.logStartOffset());
        }
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        // The cursor continues at the log start.
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        finishSearch(Result.UNKNOWN);
    }

    @Override
    public void onError(KafkaException error) {
        scope.onError().accept(error);
    }

    private void openWindow(long nextEndOffset) {
        cursor.cancel();
        windowEndOffset = nextEndOffset;
        windowStartOffset = Math.max(0, nextEndOffset - Math.max(FIRST_WINDOW_OFFSET_COUNT, endOffset - nextEndOffset));
        cursor = scope.reader()
                .openCursor(
                        scope.copy(), LogPosition.ofOffset(windowStartOffset), IsolationLevel.READ_UNCOMMITTED, this);
    }

    private void compareBatch(LogBatch batch) {
        maxTimestamp = Math.max(maxTimestamp, batch.maxTimestamp());
        markerCount += batch.isMarker() ? 1 : 0;
        try (RecordIterator records = batch.openValidRecords()) {
            for (LogRecord record = records.readNext();
                    record != null && record.offset() < windowEndOffset;
                    record = records.readNext()) {
                recordCount++;
                minTimestamp = Math.min(minTimestamp, record.timestamp());
                lastRecordOffset = Math.max(lastRecordOffset, record.offset());
                if (Objects.equals(record.key(), expected.key())) {
                    compareValue(record);
                }
            }
        }
    }

    private void compareValue(LogRecord record) {
        newerValueFound |= record.key() != null && record.timestamp() > expected.timestamp();
        if (Objects.equals(record.value(), expected.value())) {
            contentOffset = Math.max(contentOffset, record.offset());
            // Kafka Connect replaces a missing timestamp with the current time.
            if (record.timestamp() == expected.timestamp() || expected.timestamp() < 0) {
                recordOffset = Math.max(recordOffset, record.offset());
            }
        }
    }

    private void finishWindow(long logStartOffset) {
        // The stored timestamp has a margin if the topic replaced the origin's timestamps with its append times.
        long foundOffset = recordOffset < 0 && prefix.maxTimestamp() > maxTimestamp ? contentOffset : recordOffset;
        if (foundOffset >= 0) {
            finishSearch(foundOffset == lastRecordOffset ? Result.LAST : Result.FOLLOWED);
        } else if (windowStartOffset > logStartOffset) {
            openWindow(windowStartOffset);
        } else {
            boolean compacted = recordCount + markerCount < endOffset - logStartOffset;
            boolean surrounded = minTimestamp < expected.timestamp() && expected.timestamp() <= maxTimestamp;
            boolean mayBeRemoved = recordCount == 0
                    || (logStartOffset > 0 && (expectedAtStart ? !surrounded : expected.timestamp() < maxTimestamp))
                    || (compacted && (expectedAtStart || newerValueFound || expected.value() == null));
            finishSearch(mayBeRemoved ? Result.UNKNOWN : Result.ABSENT);
        }
    }

    private void finishSearch(Result result) {
        cancel();
        onResult.accept(result);
    }
}
