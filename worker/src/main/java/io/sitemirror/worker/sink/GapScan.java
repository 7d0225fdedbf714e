package io.sitemirror.worker.sink;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks that a copy still ends with what its writer last appended or read, and classifies everything after that. A
 * truncation or a newer generation ends the writer's generation instead of completing the scan.
 */
final class GapScan extends LogScan {
    /**
     * What follows the known end. Offsets of things that were not found are -1.
     *
     * @param end the high watermark
     * @param pendingOffset base offset of the writer's pending batch
     * @param foreignOffset last offset that another application wrote
     * @param zombieOffset last offset that an earlier generation wrote despite the fence
     */
    record Result(LogPosition end, long logStartOffset, long pendingOffset, long foreignOffset, long zombieOffset) {}

    private final Set<Long> markerProducerIds = new HashSet<>();
    private final LogPosition knownEnd;
    private final MarkerWriter writer;
    private final int pendingRecordCount;
    private final Consumer<Result> onResult;
    private boolean knownEndConfirmed;
    private boolean highWatermarkAwaited;
    private long pendingOffset = -1;
    private long foreignOffset = -1;
    private long zombieOffset = -1;

    /**
     * Starts the scan.
     *
     * @param knownEnd without a leader epoch if it follows a batch of {@code writer}, because produce responses have none
     * @param pendingRecordCount size of the batch that {@code writer} may have appended, or 0
     */
    GapScan(
            FenceScope scope,
            LogPosition knownEnd,
            MarkerWriter writer,
            int pendingRecordCount,
            Consumer<Result> onResult) {
        super(scope);
        this.knownEnd = knownEnd;
        this.writer = writer;
        this.pendingRecordCount = pendingRecordCount;
        this.onResult = onResult;
        knownEndConfirmed = knownEnd.leaderEpoch() != LogReader.UNKNOWN_EPOCH;
        startReading();
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        knownEndConfirmed = true;
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        abort("was truncated from offset " + previousOffset + " to " + divergence.offset());
    }

    @Override
    void onBatch(LogBatch batch) {
        boolean ownRecords = !batch.isMarker() && writer.hasWritten(batch);
        if (!knownEndConfirmed) {
            knownEndConfirmed = ownRecords && batch.lastOffset() == knownEnd.offset() - 1;
            abortUnlessConfirmed();
        } else if (ownRecords
                && pendingOffset < 0
                && batch.lastOffset() - batch.baseOffset() + 1 == pendingRecordCount) {
            pendingOffset = batch.baseOffset();
        } else if (!batch.isMarker() && scope.generation().hasProducerId(batch.producerId())) {
            zombieOffset = batch.lastOffset();
        } else if (batch.isMarker()) {
            markerProducerIds.add(batch.producerId());
        } else if (batch.kind() == LogBatch.Kind.NON_TRANSACTIONAL && markerProducerIds.contains(batch.producerId())) {
            abort("has a successor's batch with the new producer ID " + batch.producerId());
        } else {
            foreignOffset = batch.lastOffset();
        }
    }

    @Override
    void onLogEnd(LogChunk chunk) {
        if (!knownEndConfirmed && !highWatermarkAwaited) {
            awaitHighWatermark();
            return;
        }
        abortUnlessConfirmed();
        if (!isCancelled()) {
            cancel();
            onResult.accept(new Result(
                    chunk.nextPosition(), chunk.logStartOffset(), pendingOffset, foreignOffset, zombieOffset));
        }
    }

    private void startReading() {
        openCursor(knownEndConfirmed ? knownEnd : LogPosition.ofOffset(knownEnd.offset() - 1));
    }

    /** A new leader's high watermark can be below acknowledged records. Until it is not, only ListOffsets fails (KIP-207). */
    private void awaitHighWatermark() {
        highWatermarkAwaited = true;
        findHighWatermark(unused -> startReading());
    }

    private void abortUnlessConfirmed() {
        if (!knownEndConfirmed) {
            abort("no longer has the acknowledged record at offset " + (knownEnd.offset() - 1));
        }
    }
}
