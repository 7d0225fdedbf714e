package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a copy still ends with what its writer last appended or read, and classifies everything after that. A
 * truncation or a newer session ends the writer's session instead of completing the scan.
 */
final class GapScan extends LogScan {
    /**
     * What follows the known end. Offsets of things that were not found are -1.
     *
     * @param end the high watermark
     * @param pendingOffset base offset of the writer's pending batch
     * @param foreignOffset last offset that another application wrote
     * @param zombieOffset last offset that an earlier session wrote despite the fence
     * @param entriesRemoved whether retention or compaction removed an unread entry, which may have been a claim marker
     * @param producerMarked whether the writer's producer ID and epoch have a marker there
     */
    record Result(
            LogPosition end,
            long logStartOffset,
            long pendingOffset,
            long foreignOffset,
            long zombieOffset,
            boolean entriesRemoved,
            boolean producerMarked) {}

    /**
     * What the writer knows.
     *
     * @param end without a leader epoch if it follows a batch of {@code producer}, because produce responses have none
     * @param appendLeaderEpoch the leader epoch that was verified before that batch was sent
     * @param pendingRecords the batch that {@code producer} may have appended
     * @param sequenceShared whether a predecessor may have used the sequence of that batch
     * @param unfencedProducerIds the producer IDs of predecessors that could not be fenced
     */
    record WriterState(
            ProducerIdentity producer,
            LogPosition end,
            int appendLeaderEpoch,
            @Nullable PendingRecords pendingRecords,
            boolean sequenceShared,
            Set<Long> unfencedProducerIds) {
        WriterState withoutPendingRecords() {
            return new WriterState(producer, end, appendLeaderEpoch, null, sequenceShared, unfencedProducerIds);
        }
    }

    private final Set<Long> markerProducerIds = new HashSet<>();
    private final LogPosition knownEnd;
    private final Consumer<Result> onResult;
    private WriterState writer;
    private boolean knownEndConfirmed;
    private boolean highWatermarkAwaited;
    private boolean entriesRemoved;
    private boolean producerMarked;
    private long nextOffset;
    private long pendingOffset = -1;
    private long foreignOffset = -1;
    private long zombieOffset = -1;

    GapScan(FenceScope scope, ProducerIdentity primary, WriterState writer, Consumer<Result> onResult) {
        super(scope, primary);
        this.writer = writer;
        this.onResult = onResult;
        knownEnd = writer.end();
        nextOffset = knownEnd.offset();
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
        if (abortIfClaimed(batch)) {
            return;
        }
        entriesRemoved |= batch.baseOffset() > nextOffset;
        nextOffset = batch.lastOffset() + 1;
        boolean sameProducer = !batch.isMarker() && batch.isWrittenBy(writer.producer());
        if (!knownEndConfirmed) {
            knownEndConfirmed = sameProducer && batch.lastOffset() == knownEnd.offset() - 1;
            abortUnlessConfirmed();
            if (knownEndConfirmed && batch.leaderEpoch() > writer.appendLeaderEpoch()) {
                abort("has its last batch in leader epoch " + batch.leaderEpoch()
                        + ", so it may follow a truncation and a claim");
            }
        } else if (sameProducer && pendingOffset < 0 && isPendingBatch(batch)) {
            pendingOffset = batch.baseOffset();
        } else if (sameProducer ? mayShareProducer() : isUnfencedEntry(batch)) {
            abort("has an entry at offset " + batch.baseOffset() + " that may be another owner's");
        } else if (!batch.isMarker()
                && (batch.producerId() == primary.producerId()
                        || scope.session().hasProducerId(batch.producerId()))) {
            zombieOffset = batch.lastOffset();
        } else if (batch.isMarker()) {
            markerProducerIds.add(batch.producerId());
            producerMarked |= batch.isWrittenBy(writer.producer());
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
            // The writer keeps this scan as a handle, but flow control stops counting the records once they are
            // appended.
            writer = writer.withoutPendingRecords();
            onResult.accept(new Result(
                    chunk.nextPosition(),
                    chunk.logStartOffset(),
                    pendingOffset,
                    foreignOffset,
                    zombieOffset,
                    entriesRemoved || chunk.nextPosition().offset() > nextOffset,
                    producerMarked));
        }
    }

    private boolean mayShareProducer() {
        return writer.sequenceShared() || entriesRemoved;
    }

    private boolean isUnfencedEntry(LogBatch batch) {
        // An owner whose epoch lies between the claimed one and this session's may have used a backfill ID.
        boolean ownMarker = batch.isMarker() && (batch.isWrittenBy(primary) || batch.isWrittenBy(writer.producer()));
        return writer.unfencedProducerIds().contains(batch.producerId())
                || (writer.sequenceShared() && !ownMarker && batch.producerId() == primary.producerId());
    }

    private boolean isPendingBatch(LogBatch batch) {
        PendingRecords records = writer.pendingRecords();
        return records != null
                && batch.lastOffset() - batch.baseOffset() + 1 == records.getRecordCount()
                && (!mayShareProducer() || records.matchesBatch(batch));
    }

    private void startReading() {
        openCursor(knownEndConfirmed ? knownEnd : LogPosition.ofOffset(knownEnd.offset() - 1));
    }

    /**
     * A new leader's high watermark can be below acknowledged records. Until it is not, only ListOffsets fails
     * (KIP-207).
     */
    private void awaitHighWatermark() {
        highWatermarkAwaited = true;
        setRead(scope.findHighWatermark(unused -> startReading()));
    }

    private void abortUnlessConfirmed() {
        if (!knownEndConfirmed) {
            abort("no longer has the acknowledged record at offset " + (knownEnd.offset() - 1));
        }
    }
}
