package io.sitemirror.worker.sink.fence;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.StoredTail;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fences all earlier sessions on one partition.
 *
 * <ol>
 *   <li>Write the marker of the {@link FencePlan}.
 *   <li>Read from the {@link StoredTail} up to that marker. If there is none, or the log no longer has it, read from
 *     the
 *       predecessor of the last copied batch, in growing windows.
 *   <li>Commit and read a marker of each backfill ID that is still at epoch 0 in that range. If a part of the range
 *       is gone, do that for the backfill IDs of the most recent epochs.
 * </ol>
 *
 * <p>The range suffices. The writer of the last copied batch had fenced its predecessors, and a session uses its
 * backfill ID only after it has read that ID's marker with no newer primary or claim marker before it.
 */
public final class FenceScan extends LogScan {
    private static final long INITIAL_WINDOW = 2;
    private static final long WINDOW_GROWTH_FACTOR = 8;
    /** Ends the search for a producer ID that belongs to another application, or whose transactional ID has expired. */
    private static final int MAX_EPOCH_DISTANCE = 256;

    private static final int INCOMPLETE_TAIL_EPOCH_DISTANCE = 8;

    /**
     * A fenced partition.
     *
     * @param ownEpochUnshared whether the session's own marker started the epoch, and no other owner has claimed it
     * @param producer writes the first batch
     * @param end the position after the last fence marker, where no earlier session can append, except one batch after
     *     a claim
     * @param lastRecord the last copied record, if the log or the offset syncs have it
     * @param writers the writers of the fence markers
     * @param deletedEndOffset the log start if retention has deleted entries that a sink may have written, otherwise 0
     * @param unstoredRecords null unless the producer state shows such records
     */
    public record Result(
            FencePlan plan,
            Predecessors predecessors,
            boolean ownEpochUnshared,
            ProducerIdentity producer,
            int nextSequence,
            LogPosition end,
            List<MarkerWriter> writers,
            CopyTailSummary tail,
            @Nullable RecordFingerprint lastRecord,
            long deletedEndOffset,
            @Nullable UnstoredRecords unstoredRecords) {
        /** Returns whether {@code resumePosition} follows the {@code unstoredRecords}. */
        public boolean hasFoundUnstoredRecords(@Nullable OriginPosition resumePosition) {
            return unstoredRecords != null
                    && lastRecord != null
                    && !lastRecord.equals(unstoredRecords.previous())
                    && lastRecord.coordinates().getNextPosition().equals(resumePosition);
        }

        /** Passes the last copied record, if it is known, to {@code recorder}. */
        public void recordLastRecord(PartitionRecorder recorder) {
            if (unstoredRecords != null
                    && lastRecord != null
                    && hasFoundUnstoredRecords(recorder.getResumePosition())) {
                ProducerState state = unstoredRecords.state();
                recorder.recordLastRecord(
                        unstoredRecords.endOffset() - 1,
                        unstoredRecords.producerId(),
                        state.epoch(),
                        state.nextSequence(),
                        lastRecord);
            } else {
                tail.recordLastRecord(recorder);
            }
        }

        /** Returns this result for a tail whose deleted records are known to end with {@code record}. */
        Result withDeletedRecord(RecordFingerprint record) {
            return new Result(
                    plan,
                    predecessors,
                    ownEpochUnshared,
                    producer,
                    nextSequence,
                    end,
                    writers,
                    tail,
                    record,
                    deletedEndOffset,
                    unstoredRecords);
        }
    }

    private final Set<MarkerWriter> writers = new LinkedHashSet<>();
    private final Set<Long> knownProducerIds = new HashSet<>();
    private final FencePlan plan;
    private final boolean predecessorUnfenced;
    private final MarkerWriter markerWriter;
    private final long unfencedEndOffset;
    private final long misplacedOffset;
    private final Consumer<Result> onFenced;
    private CopyTailSummary tail;
    private @Nullable StoredTail storedTail;
    private boolean markerCommitted;
    private boolean ownEpochStarted;
    private boolean ownEpochClaimed;
    private LogPosition fenceEnd = LogPosition.ofOffset(0);
    private long window = INITIAL_WINDOW;
    private long startOffset;
    private long firstBatchOffset;
    private boolean backfillIdsFenced;
    private long firstMarkerOffset = Long.MAX_VALUE;
    /** The end of the stored tail if the read started there, otherwise -1. */
    private long storedEndOffset = -1;

    /** The end of the adopted prefix, whose records are neither read nor reported as foreign. */
    private final long minStartOffset;

    FenceScan(
            FenceScope scope,
            FencePlan plan,
            long misplacedOffset,
            long adoptedEndOffset,
            boolean predecessorUnfenced,
            Consumer<Result> onFenced) {
        super(scope, plan.primary());
        this.plan = plan;
        this.misplacedOffset = misplacedOffset;
        this.onFenced = onFenced;
        unfencedEndOffset = plan.unfencedEndOffset();
        this.predecessorUnfenced = predecessorUnfenced;
        minStartOffset = adoptedEndOffset;
        knownProducerIds.add(primary.producerId());
        plan.producerStates().forEach((producerId, state) -> {
            if (state.hasMarker()) {
                knownProducerIds.add(producerId);
            }
        });
        tail = new CopyTailSummary(0, true, knownProducerIds, misplacedOffset);
        markerWriter = plan.markerWriter();
        writers.add(markerWriter);
        setRead(markerWriter.requestMarker(
                scope.appender(),
                () -> {
                    markerCommitted = true;
                    scope.context()
                            .syncs
                            .findStoredTail(
                                    scope.appender().getPartition(),
                                    stored -> scope.boundary().runTask(() -> readTail(stored)));
                },
                scope.onError()));
    }

    /** Returns whether the marker is committed, and the read has yet to reach the log's end. */
    boolean isReading() {
        return markerCommitted && !isAtLogEnd();
    }

    boolean hasReadMarker() {
        return firstMarkerOffset != Long.MAX_VALUE;
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        // CopyTailSummary detects any other gap from the next batch's offset.
        if (firstLostOffset == storedEndOffset) {
            readWindowBefore(unfencedEndOffset);
        }
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        if (previousOffset == storedEndOffset) {
            readWindowBefore(unfencedEndOffset);
        } else {
            abort("was truncated to offset " + divergence.offset() + " during its fence");
        }
    }

    @Override
    void onBatch(LogBatch batch) {
        if (!validatePlan(batch)) {
            return;
        }
        firstBatchOffset = Math.min(firstBatchOffset, batch.baseOffset());
        tail.addBatch(batch);
        ownEpochStarted |= scope.session().getPrimaryWriter().hasWritten(batch);
        ownEpochClaimed |= ownEpochStarted && isOtherOwnersClaim(batch);
        // The marker that fences a backfill ID can be a delayed one of an earlier session.
        if (batch.isMarker()) {
            fenceEnd = new LogPosition(batch.leaderEpoch(), batch.lastOffset() + 1);
        }
    }

    @Override
    void onLogEnd(LogChunk chunk) {
        boolean hasEarlierEntries =
                storedEndOffset < 0 && startOffset > Math.max(minStartOffset, chunk.logStartOffset());
        boolean claimUnidentified =
                tail.hasUnidentifiedClaim(plan.producerStates().keySet());
        if (storedEndOffset >= 0 && claimUnidentified) {
            readWindowBefore(storedEndOffset);
        } else if (hasEarlierEntries
                && (tail.isPredecessorUnread()
                        || claimUnidentified
                        || (backfillIdsFenced && tail.getCopiedEndOffset() == 0))) {
            window *= WINDOW_GROWTH_FACTOR;
            readWindowBefore(firstBatchOffset);
        } else if (!backfillIdsFenced) {
            backfillIdsFenced = true;
            setRead(() -> {});
            tail.removeUnfencedProducer(primary.producerId());
            selectBackfillWriters(1, new ArrayList<>(), chunk);
        } else if (!tail.hasTrailingMarker(markerWriter.getIdentity())) {
            // A backfill batch arrived after the marker, which must be the predecessor of this session's first
            // batch.
            requestMarker(markerWriter);
            openCursor(chunk.nextPosition());
        } else {
            cancel();
            Result result = createResult(chunk.logStartOffset() > minStartOffset ? chunk.logStartOffset() : 0);
            FencePlan.Claim claim = plan.claim();
            if (claim != null && !result.producer().equals(primary) && tail.getCopiedEndOffset() > unfencedEndOffset) {
                claim.onConflict().run();
            } else {
                onFenced.accept(result);
            }
        }
    }

    private Result createResult(long deletedEndOffset) {
        Predecessors predecessors = findPredecessors(deletedEndOffset);
        ProducerIdentity producer = primary;
        int nextSequence = plan.nextSequence();
        CopyTailSummary.Producer writer = predecessors.unfencedWriter();
        if (writer != null) {
            ProducerState state = plan.producerStates().get(writer.id());
            producer = new ProducerIdentity(
                    primary.transactionalId(), writer.id(), state == null ? writer.epoch() : state.epoch());
            nextSequence = state == null ? FencePlan.NO_SEQUENCE : state.nextSequence();
        }
        StoredTail deletedTail = findDeletedTail(deletedEndOffset);
        return new Result(
                plan,
                predecessors,
                ownEpochStarted && !ownEpochClaimed && plan.nextSequence() == 0,
                producer,
                nextSequence == FencePlan.NO_SEQUENCE
                        ? PartitionClaim.getInitialSequence(firstMarkerOffset)
                        : nextSequence,
                fenceEnd,
                List.copyOf(writers),
                tail,
                deletedTail == null ? tail.getLastRecord() : deletedTail.lastRecord(),
                deletedEndOffset,
                deletedTail == null ? null : UnstoredRecords.find(deletedTail, plan, deletedEndOffset));
    }

    private Predecessors findPredecessors(long deletedEndOffset) {
        StoredTail deletedTail = findDeletedTail(deletedEndOffset);
        CopyTailSummary.Producer lastWriter = deletedTail == null
                ? tail.getLastWriter()
                : new CopyTailSummary.Producer(deletedTail.producerId(), deletedTail.producerEpoch());
        boolean writerUnknown = lastWriter == null
                && deletedEndOffset > 0
                && !plan.producerStates().containsKey(primary.producerId());
        return Predecessors.find(
                tail,
                lastWriter,
                plan,
                producerId -> writers.stream().anyMatch(writer -> writer.hasProducerId(producerId)),
                predecessorUnfenced || writerUnknown);
    }

    /** Returns the stored tail if retention has deleted its record and all later copied ones. */
    private @Nullable StoredTail findDeletedTail(long deletedEndOffset) {
        return storedTail != null
                        && tail.getCopiedEndOffset() == 0
                        && storedTail.end().offset() <= deletedEndOffset
                ? storedTail
                : null;
    }

    /** Returns whether {@code batch} leaves the plan valid. Otherwise it ends this scan. */
    private boolean validatePlan(LogBatch batch) {
        FencePlan.Claim claim = plan.claim();
        boolean ownMarker = batch.isMarker() && markerWriter.hasWritten(batch);
        if (ownMarker) {
            firstMarkerOffset = Math.min(firstMarkerOffset, batch.baseOffset());
        }
        if (batch.baseOffset() > firstMarkerOffset && abortIfClaimed(batch)) {
            return false;
        }
        if (batch.baseOffset() > Math.max(tail.getNextOffset(), unfencedEndOffset)) {
            abort("lost entries before offset " + batch.baseOffset()
                    + " during its fence, which may have been a claim");
        } else if (claim == null && !batch.isMarker() && batch.isWrittenBy(primary)) {
            abort("has another owner's batch with producer epoch " + primary.epoch());
        } else if (claim != null
                && (ownMarker ? batch.leaderEpoch() != claim.leaderEpoch() : mayChangePrimaryState(batch))) {
            claim.onConflict().run();
        }
        return !isCancelled();
    }

    private boolean mayChangePrimaryState(LogBatch batch) {
        return batch.lastOffset() >= unfencedEndOffset
                && (batch.producerId() == primary.producerId() || isOtherOwnersClaim(batch));
    }

    private void readTail(@Nullable StoredTail stored) {
        if (isCancelled()) {
            return;
        }
        storedTail = stored;
        if (stored != null) {
            knownProducerIds.add(stored.producerId());
        }
        if (stored != null && misplacedOffset < 0 && canValidate(stored.end())) {
            storedEndOffset = stored.end().offset();
            tail = new CopyTailSummary(stored, knownProducerIds);
            expectMarker(markerWriter);
            openCursor(stored.end());
        } else {
            readWindowBefore(unfencedEndOffset);
        }
    }

    /** Returns whether a fetch at {@code position} detects a truncation below it, and reaches the marker. */
    private boolean canValidate(LogPosition position) {
        return position.leaderEpoch() >= 0
                && position.leaderEpoch() <= scope.appender().getLeaderEpoch()
                && position.offset() <= unfencedEndOffset;
    }

    private void readWindowBefore(long offset) {
        storedEndOffset = -1;
        startOffset = Math.max(minStartOffset, offset - window);
        firstBatchOffset = startOffset;
        backfillIdsFenced = false;
        ownEpochStarted = false;
        tail = new CopyTailSummary(startOffset, startOffset == minStartOffset, knownProducerIds, misplacedOffset);
        expectMarker(markerWriter);
        openCursor(LogPosition.ofOffset(startOffset));
    }

    /** Returns whether a former owner fenced a backfill ID whose markers this session must go on repeating. */
    private boolean hasExpiringFence() {
        return !scope.context().producer.getBrokerTimeouts().isProducerStateLongLived()
                && plan.producerStates().entrySet().stream()
                        .anyMatch(entry -> entry.getValue().hasMarker()
                                && entry.getValue().epoch() > 0
                                && entry.getValue().nextSequence() == 0
                                && entry.getKey() != primary.producerId()
                                && writers.stream().noneMatch(writer -> writer.hasProducerId(entry.getKey())));
    }

    /** After a power loss, the coordinator issues epochs again, and never completes a rejected transaction. */
    private boolean rejectsMarkerOf(ProducerIdentity producer) {
        ProducerState state = plan.producerStates().get(producer.producerId());
        return state != null && state.epoch() > producer.epoch();
    }

    /** Learns the producer IDs of earlier backfill IDs, newest first, until the tail has no unknown one. */
    private void selectBackfillWriters(int epochDistance, List<MarkerWriter> selected, LogChunk lastChunk) {
        if (isCancelled()) {
            return;
        }
        boolean mayLackFence =
                (!tail.isComplete() || hasExpiringFence()) && epochDistance <= INCOMPLETE_TAIL_EPOCH_DISTANCE;
        if (epochDistance <= Math.min(MAX_EPOCH_DISTANCE, plan.lastPredecessorEpoch() + 1)
                && (mayLackFence || tail.hasUnfencedProducers())) {
            MarkerWriter writer = scope.session()
                    .getBackfillWriter(primary.producerId(), plan.lastPredecessorEpoch() + 1 - epochDistance);
            writer.awaitIdentity(
                    this::isCancelled,
                    scope.boundary().guardTask(() -> {
                        ProducerIdentity identity = writer.getIdentity();
                        // Obtaining epoch 0 here means that no session has it.
                        if (tail.removeUnfencedProducer(identity.producerId())
                                || (mayLackFence && identity.epoch() > 0 && !rejectsMarkerOf(identity))) {
                            if (writers.add(writer)) {
                                selected.add(writer);
                            }
                        }
                        selectBackfillWriters(epochDistance + 1, selected, lastChunk);
                    }),
                    scope.onError());
        } else if (selected.isEmpty()) {
            onLogEnd(lastChunk);
        } else {
            selected.forEach(this::requestMarker);
            openCursor(lastChunk.nextPosition());
        }
    }
}
