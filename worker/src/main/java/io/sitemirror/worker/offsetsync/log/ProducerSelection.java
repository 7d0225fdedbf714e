package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Selects the sink's producer ID among consecutive batches without a marker. It prefers an identified producer, then
 * one with the epoch of a primary ID, then the one with the most batches.
 */
final class ProducerSelection {
    private static final int MAX_OFFSET_COUNT = 1_000;

    private record Candidate(long producerId, boolean identified, boolean hasPrimaryEpoch, int batchCount) {}

    private final Map<Long, Candidate> candidates = new LinkedHashMap<>();
    private final long startOffset;
    private final Predicate<LogBatch> isIdentified;
    private final Predicate<LogBatch> isPlausible;
    private long nextOffset;

    /** The first added batch must start at {@code startOffset} and satisfy {@code isPlausible}. */
    ProducerSelection(long startOffset, Predicate<LogBatch> isIdentified, Predicate<LogBatch> isPlausible) {
        this.startOffset = startOffset;
        this.isIdentified = isIdentified;
        this.isPlausible = isPlausible;
        nextOffset = startOffset;
    }

    long getStartOffset() {
        return startOffset;
    }

    /** Adds the next batches, and returns whether the selection is complete. */
    boolean addBatches(List<LogBatch> batches) {
        for (LogBatch batch : batches) {
            if (batch.isMarker() || batch.baseOffset() != nextOffset) {
                return true;
            }
            nextOffset = batch.lastOffset() + 1;
            boolean identified = isIdentified.test(batch);
            Candidate previous = candidates.get(batch.producerId());
            if (identified || previous != null || isPlausible.test(batch)) {
                int batchCount = previous == null ? 1 : previous.batchCount() + 1;
                candidates.put(
                        batch.producerId(),
                        new Candidate(batch.producerId(), identified, batch.producerEpoch() > 0, batchCount));
            }
            if (identified || nextOffset - startOffset >= MAX_OFFSET_COUNT) {
                return true;
            }
        }
        return false;
    }

    long getProducerId() {
        return Collections.max(
                        candidates.values(),
                        Comparator.comparing(Candidate::identified)
                                .thenComparing(Candidate::hasPrimaryEpoch)
                                .thenComparingInt(Candidate::batchCount))
                .producerId();
    }
}
