package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.StoredTail;
import org.jspecify.annotations.Nullable;

/**
 * Records that a former owner appended after the stored tail, and that are deleted. Their producer's state outlives them.
 *
 * @param previous the last stored record
 * @param endOffset a copy offset after the records
 * @param state the producer's state after the records
 */
public record UnstoredRecords(
        RecordFingerprint previous, int recordCount, long endOffset, long producerId, ProducerState state) {
    static @Nullable UnstoredRecords find(StoredTail stored, FencePlan plan, long deletedEndOffset) {
        ProducerState state = plan.producerStates().get(stored.producerId());
        if (state == null || state.epoch() != stored.producerEpoch() || stored.nextSequence() < 0) {
            return null;
        }
        int recordCount = (state.nextSequence() - stored.nextSequence()) & Integer.MAX_VALUE;
        long endOffset = Math.min(deletedEndOffset, plan.unfencedEndOffset());
        // Any other entry may be a claim, whose owner can have spent sequences on records that it copied again.
        return recordCount > 0 && recordCount == endOffset - stored.end().offset()
                ? new UnstoredRecords(stored.lastRecord(), recordCount, endOffset, stored.producerId(), state)
                : null;
    }
}
