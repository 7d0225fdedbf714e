package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.log.CopiedBatchFilter;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last copied record that belongs to the origin's current history, by an exponential and then binary search
 * from
 * the copy's end.
 *
 * <p>The origin cannot name that record. After a second unclean election, its common epoch can end later than it did in
 * the
 * history that was copied, and continuing at the reported offset would skip the restored records. If epochs may have
 * been
 * reused, each examined record is compared with the origin's.
 */
final class DivergenceSearch implements LogListener, Cancellable {
    /** The next subscription validates {@code lastCommonRecord}, in case the reported epoch was reused. */
    record Result(OriginPosition resumePosition, @Nullable RecordFingerprint lastCommonRecord, long firstLostOffset) {}

    private final SearchScope scope;
    private final CopiedBatchFilter filter;
    private final Divergence divergence;
    private final Consumer<Result> onResult;

    /** The copy offsets that remain to be examined. */
    private long startOffset;

    private long endOffset;
    private long probeOffset;
    private long distance = 1;
    private List<Long> segmentStartOffsets = List.of();
    private OriginPosition commonEnd;
    private @Nullable RecordFingerprint lastCommonRecord;
    private boolean endsWithinReportedEpoch;
    private long firstLostOffset;
    private boolean reachedDeletedRecords;

    /** The first offset from {@link #probeOffset} on that is not known to hold a marker. */
    private long expectedRecordOffset;

    private boolean gapFollowsCommonRecord;
    private boolean gapStartsLaterSegment;
    private Runnable comparingSearch = () -> {};

    /** This search, or the comparing one that has replaced it. */
    private DivergenceSearch lastSearch = this;

    private Cancellable operation = () -> {};

    DivergenceSearch(SearchScope scope, Divergence divergence, Consumer<Result> onResult) {
        this.scope = scope;
        this.divergence = divergence;
        this.onResult = onResult;
        filter = new CopiedBatchFilter(scope.recorder()::getMap);
        commonEnd = divergence.reported();
        firstLostOffset = commonEnd.offset();
        endsWithinReportedEpoch =
                commonEnd.leaderEpoch() == divergence.previous().leaderEpoch();
    }

    /** Searches the given copy offsets. If no record there is common, copying resumes at {@code streamStartOffset}. */
    void start(long copyStartOffset, long copyEndOffset, long streamStartOffset, List<Long> segmentStarts) {
        segmentStartOffsets = segmentStarts;
        comparingSearch = () -> {
            DivergenceSearch search = new DivergenceSearch(scope, divergence.withoutEpoch(), onResult);
            operation = search;
            lastSearch = search;
            search.start(copyStartOffset, copyEndOffset, streamStartOffset, segmentStarts);
        };
        startOffset = copyStartOffset;
        endOffset = copyEndOffset;
        commonEnd = new OriginPosition(
                commonEnd.topicId(), OriginPosition.UNKNOWN_EPOCH, Math.min(streamStartOffset, commonEnd.offset()));
        continueSearch();
    }

    /** Returns whether the search went back to offsets that the copy's retention has deleted. */
    boolean hasReachedDeletedRecords() {
        return lastSearch.reachedDeletedRecords;
    }

    /** Returns whether compaction may have removed records between the last common one and the next in the copy, or at the start of a later segment. */
    boolean hasGapAfterCommonRecord() {
        return lastSearch.gapFollowsCommonRecord || lastSearch.gapStartsLaterSegment;
    }

    /** Returns whether the search passed a record below {@code originOffset}, which the origin may merely have compacted. */
    boolean hasPassedRecordBelow(long originOffset) {
        return lastSearch.firstLostOffset < originOffset;
    }

    @Override
    public void cancel() {
        operation.cancel();
    }

    @Override
    public void onChunk(LogChunk chunk) {
        for (LogBatch batch : chunk.batches()) {
            if (batch.isMarker() && batch.baseOffset() == expectedRecordOffset) {
                expectedRecordOffset++;
            }
            CopiedBatchFilter.Verdict verdict = filter.classifyBatch(batch);
            Cancellable lookup = verdict == CopiedBatchFilter.Verdict.UNKNOWN
                    ? filter.identifyProducer(scope.reader(), scope.copy(), batch, this::onError, this::readProbe)
                    : null;
            if (lookup != null) {
                operation.cancel();
                operation = lookup;
                return;
            }
            if (verdict != CopiedBatchFilter.Verdict.COPIED) {

                continue;
            }
            try (RecordIterator records = batch.records().get()) {
                LogRecord record = records.readNext();
                OriginHeader header = record == null
                        ? null
                        : OriginHeader.find(record.headers()).orElse(null);
                if (record != null && header != null && record.offset() < endOffset) {
                    operation.cancel();
                    examineRecord(record, header);
                    return;
                }
            }
        }
        if (chunk.nextPosition().offset() >= endOffset) {
            operation.cancel();
            gapFollowsCommonRecord |= expectedRecordOffset < endOffset;
            endOffset = probeOffset;
            continueSearch();
        }
    }

    @Override
    public void onRecordsDeleted(long firstDeletedOffset, long logStartOffset) {
        // The cursor continues at the first retained record.
        reachedDeletedRecords = true;
        expectedRecordOffset = logStartOffset;
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition position) {
        // The copy has a new leader epoch, for which its writer cancels the search.
    }

    @Override
    public void onError(KafkaException error) {
        scope.onError().accept(error);
    }

    private void continueSearch() {
        gapStartsLaterSegment |= gapFollowsCommonRecord && segmentStartOffsets.contains(endOffset);
        if (startOffset < endOffset) {
            probeOffset = Math.max(endOffset - distance, startOffset + (endOffset - startOffset) / 2);
            // An earlier segment ends with lost records, so the search enters it only if this one has no common record.
            for (long segmentStart : segmentStartOffsets) {
                probeOffset = segmentStart < endOffset ? Math.max(probeOffset, segmentStart) : probeOffset;
            }
            distance = Math.min(2 * distance, endOffset);
            readProbe();
            return;
        }
        if (endsWithinReportedEpoch) {
            finishSearch(divergence.reported());
        } else if (divergence.mayReuseEpochs()) {
            finishSearch(commonEnd);
        } else {
            searchOffsetSyncs();
        }
    }

    private void finishSearch(OriginPosition position) {
        boolean precedesPosition =
                lastCommonRecord != null && lastCommonRecord.coordinates().isBefore(position);
        if (endsWithinReportedEpoch && lastCommonRecord != null && !precedesPosition) {
            // The reported epoch starts earlier at the origin than in the copy.
            comparingSearch.run();
        } else {
            onResult.accept(new Result(
                    position,
                    precedesPosition ? lastCommonRecord : null,
                    Math.min(firstLostOffset, position.offset())));
        }
    }

    /** The offset syncs also have the common records that compaction or retention has removed from the copy. */
    private void searchOffsetSyncs() {
        int leaderEpoch = divergence.reported().leaderEpoch();
        advanceCommonEnd(scope.recorder().findCopiedEpochEnd(leaderEpoch, startOffset));
        PartitionRecorder.ArchivedEnd archived = scope.recorder().findArchivedEpochEnd(leaderEpoch, startOffset);
        if (archived == null || archived.position().offset() <= commonEnd.offset()) {
            finishSearch(commonEnd);
            return;
        }
        LogPosition copyEnd = archived.copyEnd();
        operation = scope.reader()
                .findEpochEndByTopicId(
                        scope.copy(),
                        copyEnd.leaderEpoch(),
                        validEnd -> {
                            if (validEnd.leaderEpoch() == copyEnd.leaderEpoch()
                                    && validEnd.offset() >= copyEnd.offset()) {
                                advanceCommonEnd(archived.position());
                            }
                            finishSearch(commonEnd);
                        },
                        this::onError);
    }

    private void advanceCommonEnd(@Nullable OriginPosition copiedEnd) {
        OriginPosition reported = divergence.reported();
        if (copiedEnd != null && copiedEnd.topicId().equals(reported.topicId())) {
            long offset = Math.min(copiedEnd.offset(), reported.offset());
            if (offset > commonEnd.offset()) {
                commonEnd = new OriginPosition(reported.topicId(), copiedEnd.leaderEpoch(), offset);
            }
        }
    }

    private void readProbe() {
        expectedRecordOffset = probeOffset;
        operation = scope.reader()
                .openCursor(scope.copy(), LogPosition.ofOffset(probeOffset), IsolationLevel.READ_UNCOMMITTED, this);
    }

    private void examineRecord(LogRecord record, OriginHeader header) {
        if (!header.topicId().equals(commonEnd.topicId())) {
            // After a restore that undid a recreation, the origin's topic also precedes this record.
            PartitionRecorder.SegmentEnd earlierEnd =
                    scope.recorder().findSegmentEnd(commonEnd.topicId(), record.offset());
            if (earlierEnd == null) {
                startOffset = record.offset() + 1;
            } else {
                endOffset = earlierEnd.copyOffset();
            }
            continueSearch();
        } else if (divergence.mayReuseEpochs()) {
            operation = new OriginComparison(scope, record, header, position -> narrowRange(record, header, position));
        } else {
            narrowRange(
                    record,
                    header,
                    Optional.of(header.getNextPosition()).filter(position -> divergence.isBeforeReportedEnd(header)));
        }
    }

    /** {@code commonPosition} follows the record, and is absent if the origin lost it. */
    private void narrowRange(LogRecord record, OriginHeader header, Optional<OriginPosition> commonPosition) {
        if (commonPosition.isPresent()) {
            commonEnd = commonPosition.get();
            lastCommonRecord = RecordFingerprint.of(header, record);
            startOffset = record.offset() + 1;
        } else {
            endsWithinReportedEpoch |= !divergence.mayReuseEpochs()
                    && header.leaderEpoch() == divergence.reported().leaderEpoch();
            firstLostOffset = Math.min(firstLostOffset, header.offset());
            gapFollowsCommonRecord = expectedRecordOffset < record.offset();
            endOffset = probeOffset;
        }
        continueSearch();
    }
}
