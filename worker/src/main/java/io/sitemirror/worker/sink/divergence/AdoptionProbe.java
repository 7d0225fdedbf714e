package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether the origin's last record below an adopted prefix's end is missing from the prefix. The progress
 * then belongs to a deleted topic, and the result is the origin's start. See journal/bug-adoption-after-recreation.md.
 */
public final class AdoptionProbe implements Cancellable {
    /** The last offsets may hold markers, aborted records or compaction gaps. */
    private static final long WINDOW_OFFSET_COUNT = 100;

    private final SearchScope scope;
    private final AdoptedPrefix prefix;
    private final Consumer<Optional<OriginPosition>> onResult;
    private final boolean startsAtEarliest;
    private Cancellable operation;

    public AdoptionProbe(
            SearchScope scope,
            AdoptedPrefix prefix,
            boolean startsAtEarliest,
            Consumer<Optional<OriginPosition>> onResult) {
        this.scope = scope;
        this.prefix = prefix;
        this.startsAtEarliest = startsAtEarliest;
        this.onResult = onResult;
        operation = new Window(prefix.originEnd().offset());
    }

    @Override
    public void cancel() {
        operation.cancel();
    }

    private void onLastRecordSearched(boolean absent) {
        if (startsAtEarliest
                && operation instanceof AdoptedRecordSearch search
                && search.hasLaterRecord()
                && !search.matchesProgressTime()) {
            operation = new FirstRecord();
        } else {
            reportResult(absent);
        }
    }

    private void reportResult(boolean absent) {
        onResult.accept(absent ? Optional.of(prefix.getOriginStart()) : Optional.empty());
    }

    /** Compares the key and value at offset 0 of both logs, which differ if the adopted records were loaded into a new origin after earlier ones. */
    private final class FirstRecord extends OriginProbe {
        FirstRecord() {
            super(scope, prefix.getOriginStart(), onResult);
        }

        @Override
        public void onBlock(RecordBlock block) {
            if (block.records().size() == 0 || block.records().getOffset(0) > 0) {
                finishProbe(Optional.empty());
                return;
            }
            OriginRecord firstRecord = block.records().get(0);
            cancel();
            searchContent(firstRecord, 1, differs -> {
                if (differs) {
                    // The remote topic can start with the records of an origin that MirrorMaker 2 saw being replaced.
                    searchContent(firstRecord, prefix.copyEndOffset(), AdoptionProbe.this::reportResult);
                } else {
                    reportResult(false);
                }
            });
        }

        /** A prefix with an unlimited timestamp is searched by key and value only. */
        private void searchContent(OriginRecord record, long copyEndOffset, Consumer<Boolean> onAbsence) {
            operation = new AdoptedRecordSearch(
                    scope, new AdoptedPrefix(copyEndOffset, prefix.originEnd(), Long.MAX_VALUE), record, onAbsence);
        }

        @Override
        public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
            finishProbe(Optional.empty());
        }
    }

    /** Reads the last offsets below {@code endOffset}. */
    private final class Window extends OriginProbe {
        private final long endOffset;
        private @Nullable OriginRecord lastRecord;

        Window(long endOffset) {
            super(
                    scope,
                    new OriginPosition(
                            prefix.originEnd().topicId(),
                            OriginPosition.UNKNOWN_EPOCH,
                            Math.max(0, endOffset - WINDOW_OFFSET_COUNT)),
                    onResult);
            this.endOffset = endOffset;
        }

        @Override
        public void onBlock(RecordBlock block) {
            PackedRecords records = block.records();
            for (int index = 0; index < records.size() && records.getOffset(index) < endOffset; index++) {
                lastRecord = records.get(index);
            }
            if (block.nextPosition().offset() >= endOffset) {
                onLogEnd();
            } else {
                skipBlock(block);
            }
        }

        @Override
        public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
            // The stream continues at the first retained record.
        }

        /** The origin's log ends before this window. */
        @Override
        public void onDivergence(long previousOffset, OriginPosition divergence) {
            cancel();
            operation = new Window(Math.min(endOffset, divergence.offset()));
        }

        @Override
        void onLogEnd() {
            if (lastRecord == null) {
                finishProbe(Optional.empty());
            } else if (lastRecord.timestamp() > prefix.maxTimestamp()) {
                finishProbe(Optional.of(prefix.getOriginStart()));
            } else {
                cancel();
                operation =
                        new AdoptedRecordSearch(scope, prefix, lastRecord, AdoptionProbe.this::onLastRecordSearched);
            }
        }
    }
}
