package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.PrefixAuditor;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Checks that the keys and values which an origin retains below the progress are a subsequence of the adopted ones. */
final class PrefixComparison implements LogListener, Cancellable {
    /** The compared records cross the link. A {@link PrefixAuditor} compares more, by their digests. */
    private static final long MAX_OFFSET_COUNT = 100_000;

    private final Queue<OriginRecord> expectedRecords = new ArrayDeque<>();

    /** Their credit bounds {@link #expectedRecords}. */
    private final Queue<RecordBlock> heldBlocks = new ArrayDeque<>();

    private final SearchScope scope;
    private final AdoptedPrefix prefix;
    private final Consumer<@Nullable String> onResult;
    private final Runnable onTooLarge;
    private final OriginReader origin;
    private @Nullable Cancellable cursor;
    private long copyOffset;
    private boolean originEnded;

    /** {@code onResult} receives null if the prefix is complete, and otherwise why that is not known. */
    PrefixComparison(
            SearchScope scope, AdoptedPrefix prefix, Consumer<@Nullable String> onResult, Runnable onTooLarge) {
        this.scope = scope;
        this.prefix = prefix;
        this.onResult = onResult;
        this.onTooLarge = onTooLarge;
        origin = new OriginReader();
    }

    @Override
    public void cancel() {
        origin.cancel();
        closeCursor();
    }

    @Override
    public void onChunk(LogChunk chunk) {
        chunk.batches().forEach(this::matchBatch);
        if (!expectedRecords.isEmpty() && chunk.nextPosition().offset() >= prefix.copyEndOffset()) {
            finishComparison("The adopted records lack origin offset "
                    + expectedRecords.element().offset());
        } else {
            continueComparison();
        }
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        // The cursor continues at the log start.
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        finishComparison("The copy was truncated during its comparison");
    }

    @Override
    public void onError(KafkaException error) {
        scope.onError().accept(error);
    }

    private void matchBatch(LogBatch batch) {
        try (RecordIterator records = batch.openValidRecords()) {
            for (LogRecord record = records.readNext();
                    record != null && record.offset() < prefix.copyEndOffset() && !expectedRecords.isEmpty();
                    record = records.readNext()) {
                OriginRecord expected = expectedRecords.element();
                if (record.offset() >= copyOffset
                        && Objects.equals(record.key(), expected.key())
                        && Objects.equals(record.value(), expected.value())) {
                    expectedRecords.remove();
                    copyOffset = record.offset() + 1;
                }
            }
        }
    }

    private void continueComparison() {
        if (expectedRecords.isEmpty() && originEnded) {
            finishComparison(null);
        } else if (expectedRecords.isEmpty()) {
            closeCursor();
            while (!heldBlocks.isEmpty()) {
                origin.skipBlock(heldBlocks.remove());
            }
        } else if (cursor == null) {
            cursor = scope.reader()
                    .openCursor(scope.copy(), LogPosition.ofOffset(copyOffset), IsolationLevel.READ_UNCOMMITTED, this);
        }
    }

    private void closeCursor() {
        if (cursor != null) {
            cursor.cancel();
            cursor = null;
        }
    }

    private void finishComparison(@Nullable String doubt) {
        cancel();
        onResult.accept(doubt);
    }

    private final class OriginReader extends OriginProbe {
        OriginReader() {
            super(
                    scope,
                    prefix.getOriginStart(),
                    unused -> finishComparison("The origin diverged during its comparison"));
        }

        @Override
        public void onBlock(RecordBlock block) {
            long progressOffset = prefix.originEnd().offset();
            if (!block.records().isEmpty() && progressOffset - block.records().getOffset(0) > MAX_OFFSET_COUNT) {
                PrefixComparison.this.cancel();
                onTooLarge.run();
                return;
            }
            for (OriginRecord record : block.records()) {
                if (record.offset() < progressOffset) {
                    expectedRecords.add(record);
                }
            }
            heldBlocks.add(block);
            originEnded |= block.nextPosition().offset() >= progressOffset;
            continueComparison();
        }

        @Override
        public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
            // The stream continues at the first retained record.
        }

        @Override
        void onLogEnd() {
            originEnded = true;
            continueComparison();
        }
    }
}
