package io.sitemirror.worker.sink;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.StoredTail;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fences all earlier generations on one partition.
 *
 * <ol>
 *   <li>Ask the leader for the log end. A marker for a log that it has not created yet can stall the coordinator.
 *   <li>Commit a marker of the primary ID, unless the partition already has its epoch.
 *   <li>Read from the {@link StoredTail} up to that marker. If there is none, or the log no longer has it, read from the
 *       predecessor of the last copied batch, in growing windows.
 *   <li>Commit and read a marker of each backfill ID that is still at epoch 0 in that range. If a part of the range is gone, do that for the backfill IDs of the most recent epochs.
 * </ol>
 *
 * <p>The range suffices. The writer of the last copied batch had fenced its predecessors, and a generation uses its
 * backfill ID only after it has read that ID's marker with no newer primary marker before it.
 */
final class FenceScan extends LogScan {
    private static final long INITIAL_WINDOW = 2;
    private static final long WINDOW_GROWTH_FACTOR = 8;
    /** Ends the search for a producer ID that belongs to another application, or whose transactional ID has expired. */
    private static final int MAX_EPOCH_DISTANCE = 256;

    private static final int INCOMPLETE_TAIL_EPOCH_DISTANCE = 8;

    /**
     * A fenced partition.
     *
     * @param end the position after the last fence marker, where no earlier generation can append
     * @param writers the writers of the fence markers
     * @param deletedEndOffset the log start if retention has deleted entries that a sink may have written, otherwise 0
     */
    record Result(LogPosition end, List<MarkerWriter> writers, LogTail tail, long deletedEndOffset) {}

    private final Set<MarkerWriter> writers = new LinkedHashSet<>();
    private final MarkerWriter primaryWriter;
    private final long misplacedOffset;
    private final Consumer<Result> onFenced;
    private LogTail tail;
    private LogPosition fenceEnd = LogPosition.ofOffset(0);
    private long window = INITIAL_WINDOW;
    private long startOffset;
    private long firstBatchOffset;
    private boolean backfillIdsFenced;
    /** The high watermark before the primary marker was requested. */
    private long unfencedEndOffset;
    /** The end of the stored tail if the read started there, otherwise -1. */
    private long storedEndOffset = -1;

    /** The end of the adopted prefix, whose records are neither read nor reported as foreign. */
    private long minStartOffset;

    FenceScan(FenceScope scope, long misplacedOffset, long minStartOffset, Consumer<Result> onFenced) {
        super(scope);
        this.minStartOffset = minStartOffset;
        this.misplacedOffset = misplacedOffset;
        this.onFenced = onFenced;
        tail = new LogTail(0, true, -1, misplacedOffset);
        primaryWriter = scope.generation().getPrimaryWriter();
        writers.add(primaryWriter);
        findHighWatermark(this::checkEpochIsUnused);
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        // LogTail detects any other gap from the next batch's offset.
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
        firstBatchOffset = Math.min(firstBatchOffset, batch.baseOffset());
        tail.addBatch(batch);
        // The marker that fences a backfill ID can be a delayed one of an earlier generation.
        if (batch.isMarker()) {
            fenceEnd = new LogPosition(batch.leaderEpoch(), batch.lastOffset() + 1);
        }
    }

    @Override
    void onLogEnd(LogChunk chunk) {
        boolean hasEarlierEntries =
                storedEndOffset < 0 && startOffset > Math.max(minStartOffset, chunk.logStartOffset());
        if (hasEarlierEntries
                && (tail.isPredecessorUnread() || (backfillIdsFenced && tail.getCopiedEndOffset() == 0))) {
            window *= WINDOW_GROWTH_FACTOR;
            readWindowBefore(firstBatchOffset);
        } else if (!backfillIdsFenced) {
            backfillIdsFenced = true;
            setRead(() -> {});
            tail.removeUnfencedProducer(primaryWriter.getIdentity().producerId());
            selectBackfillWriters(1, new ArrayList<>(), chunk);
        } else if (!tail.hasTrailingMarker(primaryWriter.getIdentity())) {
            // A backfill batch arrived after the marker, which must be the predecessor of this generation's first
            // batch.
            requestMarker(primaryWriter);
            openCursor(chunk.nextPosition());
        } else {
            cancel();
            long deletedEndOffset = chunk.logStartOffset() > minStartOffset ? chunk.logStartOffset() : 0;
            onFenced.accept(new Result(fenceEnd, List.copyOf(writers), tail, deletedEndOffset));
        }
    }

    /** A coordinator that lost its log's tail issues epochs again. The marker of an equal epoch fences nobody, and that of a lower one is rejected, after which the coordinator never completes the transaction. */
    private void checkEpochIsUnused(long endOffset) {
        setRead(scope.context()
                .reader()
                .findProducerEpochs(
                        scope.appender().getPartition().topicPartition(),
                        epochs -> primaryWriter.awaitIdentity(() -> compareEpochs(epochs, endOffset), scope.onError()),
                        scope.onError()));
    }

    private void compareEpochs(Map<Long, Integer> usedEpochs, long endOffset) {
        if (isCancelled()) {
            return;
        }
        ProducerIdentity identity = primaryWriter.getIdentity();
        int usedEpoch = usedEpochs.getOrDefault(identity.producerId(), -1);
        if (usedEpoch >= identity.epoch()) {
            abort("already has producer epoch " + usedEpoch);
        } else {
            commitPrimaryMarker(endOffset);
        }
    }

    private void commitPrimaryMarker(long endOffset) {
        if (endOffset < minStartOffset) {
            // The copy lost adopted records. Treating the remainder as foreign blocks it instead of leaving a gap.
            minStartOffset = 0;
        }

        unfencedEndOffset = endOffset;
        setRead(primaryWriter.requestMarker(
                scope.appender(),
                () -> scope.context().syncs().findStoredTail(scope.appender().getPartition(), this::readTail),
                scope.onError()));
    }

    private void readTail(@Nullable StoredTail stored) {
        if (isCancelled()) {
            return;
        }
        if (stored != null && misplacedOffset < 0 && canValidate(stored.end())) {
            storedEndOffset = stored.end().offset();
            tail = new LogTail(stored, primaryWriter.getIdentity().producerId());
            expectMarker(primaryWriter);
            openCursor(stored.end());
        } else {
            readWindowBefore(unfencedEndOffset);
        }
    }

    /** Returns whether a fetch at {@code position} detects a truncation below it, and reaches the primary marker. */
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
        tail = new LogTail(
                startOffset,
                startOffset == minStartOffset,
                primaryWriter.getIdentity().producerId(),
                misplacedOffset);
        expectMarker(primaryWriter);
        openCursor(LogPosition.ofOffset(startOffset));
    }

    /** Learns the producer IDs of earlier backfill IDs, newest first, until the tail has no unknown one. */
    private void selectBackfillWriters(int epochDistance, List<MarkerWriter> selected, LogChunk lastChunk) {
        if (isCancelled()) {
            return;
        }
        boolean mayBeDeleted = !tail.isComplete() && epochDistance <= INCOMPLETE_TAIL_EPOCH_DISTANCE;
        if (epochDistance
                        <= Math.min(
                                MAX_EPOCH_DISTANCE, primaryWriter.getIdentity().epoch())
                && (mayBeDeleted || tail.hasUnfencedProducers())) {
            MarkerWriter writer = scope.generation().getBackfillWriter(epochDistance);
            writer.awaitIdentity(
                    () -> {
                        ProducerIdentity identity = writer.getIdentity();
                        // Obtaining epoch 0 here means that no generation has it.
                        if (tail.removeUnfencedProducer(identity.producerId())
                                || (mayBeDeleted && identity.epoch() > 0)) {
                            if (writers.add(writer)) {
                                selected.add(writer);
                            }
                        }
                        selectBackfillWriters(epochDistance + 1, selected, lastChunk);
                    },
                    scope.onError());
        } else if (selected.isEmpty()) {
            onLogEnd(lastChunk);
        } else {
            selected.forEach(this::requestMarker);
            openCursor(lastChunk.nextPosition());
        }
    }
}
