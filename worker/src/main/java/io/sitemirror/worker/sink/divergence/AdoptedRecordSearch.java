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

    /** A current MirrorMaker 2 has copied a record within this time. */
    private static final long MAX_COPY_DELAY_MS = 1_000;

    private final SearchScope scope;
    private final AdoptedPrefix prefix;
    private final OriginRecord expected;
    private final Consumer<Boolean> onResult;
    private Cancellable cursor = () -> {};
    private long windowStartOffset;
    private long windowEndOffset;
    private long recordCount;
    private long laterWindowsRecordCount;
    private long markerCount;
    private long maxTimestamp = -1;
    private boolean newerValueFound;
    private boolean contentFound;
    private boolean recordFound;
    private boolean laterRecordFound;

    /** The timestamp of the record after the found one or, until that is read, after the current window. */
    private long nextTimestamp = -1;

    private long windowFirstTimestamp = -1;

    /** {@code onResult} receives true only if the prefix has records, and shows that it never had {@code expected}. */
    AdoptedRecordSearch(SearchScope scope, AdoptedPrefix prefix, OriginRecord expected, Consumer<Boolean> onResult) {
        this.scope = scope;
        this.prefix = prefix;
        this.expected = expected;
        this.onResult = onResult;
        openWindow(prefix.copyEndOffset());
    }

    /** Returns whether the prefix continues after the record, which it does not after a clean stop of MirrorMaker 2. */
    boolean hasLaterRecord() {
        return laterRecordFound || (recordFound && laterWindowsRecordCount > 0);
    }

    /** Returns whether the progress was stored between the record and the next one, and the prefix continues after that time, as after a kill. */
    boolean matchesProgressTime() {
        long progressTimestamp = prefix.progressTimestamp();
        return progressTimestamp >= Math.max(0, expected.timestamp())
                && progressTimestamp < nextTimestamp + MAX_COPY_DELAY_MS
                && progressTimestamp < prefix.maxTimestamp();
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
        if (recordFound) {
            finishSearch(false);
        } else if (chunk.nextPosition().offset() >= windowEndOffset) {
            finishWindow(chunk.logStartOffset());
        }
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        // The cursor continues at the log start.
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        finishSearch(false);
    }

    @Override
    public void onError(KafkaException error) {
        scope.onError().accept(error);
    }

    private void openWindow(long endOffset) {
        cursor.cancel();
        windowEndOffset = endOffset;
        laterWindowsRecordCount = recordCount;
        nextTimestamp = windowFirstTimestamp;
        windowStartOffset =
                Math.max(0, endOffset - Math.max(FIRST_WINDOW_OFFSET_COUNT, prefix.copyEndOffset() - endOffset));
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
                if (recordCount++ == laterWindowsRecordCount) {
                    windowFirstTimestamp = record.timestamp();
                }
                if (recordFound && !laterRecordFound) {
                    laterRecordFound = true;
                    nextTimestamp = record.timestamp();
                }
                if (Objects.equals(record.key(), expected.key())) {
                    newerValueFound |= record.key() != null && record.timestamp() > expected.timestamp();
                    if (Objects.equals(record.value(), expected.value())) {
                        contentFound = true;
                        // Kafka Connect replaces a missing timestamp with the current time.
                        recordFound |= record.timestamp() == expected.timestamp() || expected.timestamp() < 0;
                    }
                }
            }
        }
    }

    private void finishWindow(long logStartOffset) {
        // The stored timestamp has a margin if the topic replaced the origin's timestamps with its append times.
        if (contentFound && prefix.maxTimestamp() > maxTimestamp) {
            finishSearch(false);
        } else if (windowStartOffset > logStartOffset) {
            openWindow(windowStartOffset);
        } else {
            boolean compacted = recordCount + markerCount < prefix.copyEndOffset() - logStartOffset;
            finishSearch(recordCount > 0 && !(compacted && (newerValueFound || expected.value() == null)));
        }
    }

    private void finishSearch(boolean absent) {
        cancel();
        onResult.accept(absent);
    }
}
