package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.log.CopiedBatchFilter.Verdict;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;

/**
 * Gives a {@link CopiedBatchFilter} evidence about one producer ID until it has a verdict: the leader's producer state,
 * the batches at offsets that are known to be copied, and those before the producer's sequence 0, where a sink has a marker.
 */
final class ProducerIdentification implements LogListener, Cancellable {
    private static final int MAX_MARKER_PROBE_COUNT = 8;

    private final Queue<Long> copiedOffsets = new ArrayDeque<>();
    private final CopiedBatchFilter filter;
    private final LogReader reader;
    private final TopicIdPartition copy;
    private final long producerId;
    private final Consumer<KafkaException> onError;
    private final Runnable onFinished;
    /** An upper bound of the offset of the producer's first record. */
    private long firstRecordOffset;

    private int markerProbeCount;
    private Cancellable operation = () -> {};

    ProducerIdentification(
            CopiedBatchFilter filter,
            LogReader reader,
            TopicIdPartition copy,
            LogBatch batch,
            Consumer<KafkaException> onError,
            Runnable onFinished) {
        this.filter = filter;
        this.reader = reader;
        this.copy = copy;
        this.onError = onError;
        this.onFinished = onFinished;
        producerId = batch.producerId();
        firstRecordOffset = batch.baseOffset() - batch.baseSequence();
    }

    void start(List<Long> knownCopiedOffsets) {
        copiedOffsets.addAll(knownCopiedOffsets);
        operation = reader.findProducerStatesByTopicId(
                copy,
                states -> {
                    ProducerState state = states.get(producerId);
                    if (state != null && state.hasMarker()) {
                        filter.setVerdict(producerId, Verdict.COPIED);
                    }
                    continueSearch();
                },
                onError);
    }

    @Override
    public void cancel() {
        operation.cancel();
    }

    @Override
    public void onChunk(LogChunk chunk) {
        operation.cancel();
        filter.addEvidence(chunk.batches());
        for (LogBatch batch : chunk.batches()) {
            if (batch.producerId() == producerId) {
                firstRecordOffset = Math.min(firstRecordOffset, batch.baseOffset() - batch.baseSequence());
            }
        }
        if (firstRecordOffset <= chunk.logStartOffset()) {
            markerProbeCount = MAX_MARKER_PROBE_COUNT;
        }
        continueSearch();
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        // The cursor continues at the log start.
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        // The cursor continues at the new end. A producer ID keeps its meaning.
    }

    @Override
    public void onError(KafkaException error) {
        onError.accept(error);
    }

    private void continueSearch() {
        if (filter.getVerdict(producerId) != Verdict.UNKNOWN
                || (copiedOffsets.isEmpty() && markerProbeCount == MAX_MARKER_PROBE_COUNT)) {
            onFinished.run();
            return;
        }
        // Other producers' entries move the marker back, so the distance grows by a factor of 8.
        long offset = copiedOffsets.isEmpty()
                ? Math.max(0, firstRecordOffset - (1L << (3 * markerProbeCount++)))
                : copiedOffsets.remove();
        operation = reader.openCursor(copy, LogPosition.ofOffset(offset), IsolationLevel.READ_UNCOMMITTED, this);
    }
}
