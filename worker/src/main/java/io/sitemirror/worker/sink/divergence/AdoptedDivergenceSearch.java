package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.sink.divergence.AdoptedRecordSearch.Result;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a restored origin has replaced records that the copy has adopted, and from which offset on. Adopted records have
 * no origin offset, so the search probes the origin's offsets, and looks for each record among all adopted ones.
 */
final class AdoptedDivergenceSearch implements Cancellable {
    /** The origin has replaced the adopted records from {@code position} on. */
    record CommonEnd(OriginPosition position, @Nullable RecordFingerprint lastRecord) {}

    private final SearchScope scope;
    private final AdoptedPrefix prefix;
    private final Consumer<Optional<CommonEnd>> onResult;
    private CommonEnd commonEnd;

    /** No origin record from this offset on is known to be common. */
    private long endOffset;

    private long distance = 1;
    private boolean replaced;
    private Cancellable operation = () -> {};

    AdoptedDivergenceSearch(SearchScope scope, AdoptedPrefix prefix, Consumer<Optional<CommonEnd>> onResult) {
        this.scope = scope;
        this.prefix = prefix;
        this.onResult = onResult;
        commonEnd = new CommonEnd(prefix.getOriginStart(), null);
    }

    /** The result is empty unless the adopted records show that they never had the origin's record at {@code offset}. */
    void startAtRecord(long offset) {
        endOffset = offset + 1;
        operation = new RecordProbe(offset);
    }

    /** Searches between the two, of which history IDs show that the origin has the first, and has lost the second. */
    void startInRange(OriginPosition retainedEnd, long lostOffset) {
        commonEnd = new CommonEnd(retainedEnd, null);
        replaced = true;
        continueBelow(lostOffset);
    }

    @Override
    public void cancel() {
        operation.cancel();
    }

    private void examineRecord(long probeOffset, OriginRecord record) {
        // An absent record costs a scan of all adopted ones, so only the first probe must be certain.
        if (replaced && prefix.maxTimestamp() >= 0 && record.timestamp() > prefix.maxTimestamp()) {
            continueBelow(probeOffset);
            return;
        }
        operation = new AdoptedRecordSearch(scope, prefix, prefix.copyEndOffset(), record, false, result -> {
            replaced |= result == Result.ABSENT;
            if (result == Result.LAST || result == Result.FOLLOWED) {
                RecordFingerprint common =
                        RecordFingerprint.of(prefix.originEnd().topicId(), record);
                commonEnd = new CommonEnd(common.coordinates().getNextPosition(), common);
                continueBelow(endOffset);
            } else {
                continueBelow(probeOffset);
            }
        });
    }

    private void continueBelow(long offset) {
        endOffset = offset;
        long startOffset = commonEnd.position().offset();
        if (!replaced) {
            onResult.accept(Optional.empty());
        } else if (startOffset >= endOffset) {
            onResult.accept(Optional.of(commonEnd));
        } else {
            operation = new RecordProbe(Math.max(endOffset - distance, startOffset + (endOffset - startOffset) / 2));
            distance = Math.min(2 * distance, endOffset);
        }
    }

    /** Reads the origin's first record from {@code probeOffset} on, if that is below {@link #endOffset}. */
    private final class RecordProbe extends OriginProbe {
        private final long probeOffset;

        RecordProbe(long probeOffset) {
            super(scope, createPosition(probeOffset), unused -> continueBelow(probeOffset));
            this.probeOffset = probeOffset;
        }

        @Override
        public void onBlock(RecordBlock block) {
            if (!block.records().isEmpty() && block.records().getOffset(0) < endOffset) {
                cancel();
                examineRecord(probeOffset, block.records().get(0));
            } else if (block.nextPosition().offset() >= endOffset) {
                onLogEnd();
            } else {
                skipBlock(block);
            }
        }

        /** No deleted record can be skipped. */
        @Override
        public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
            cancel();
            commonEnd = new CommonEnd(createPosition(Math.min(nextPosition.offset(), endOffset)), null);
            continueBelow(endOffset);
        }
    }

    private OriginPosition createPosition(long offset) {
        return new OriginPosition(prefix.originEnd().topicId(), OriginPosition.UNKNOWN_EPOCH, offset);
    }
}
