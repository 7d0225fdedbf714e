package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a session excludes its predecessors from one partition.
 *
 * @param markerWriter the primary writer, or that of a {@link PartitionClaim}
 * @param primary the identity of the primary ID that writes the batches
 * @param nextSequence the base sequence of the first batch, or {@link #NO_SEQUENCE}
 * @param lastPredecessorEpoch the highest primary epoch whose backfill ID a predecessor may use
 * @param unfencedEndOffset the high watermark before the producer state was read and the marker was requested
 * @param producerStates the producer states before the marker
 * @param claim null for a fence by a new epoch
 */
record FencePlan(
        MarkerWriter markerWriter,
        ProducerIdentity primary,
        int nextSequence,
        int lastPredecessorEpoch,
        long unfencedEndOffset,
        Map<Long, ProducerState> producerStates,
        @Nullable Claim claim) {
    /** A claim found no producer state, so its marker's offset determines the sequence. */
    static final int NO_SEQUENCE = -1;

    /**
     * The condition under which a claim's {@code primary} and {@code nextSequence} still hold at its marker.
     *
     * @param leaderEpoch the leader epoch before the producer state was read
     * @param onConflict runs if the leader or the log has changed since then
     */
    record Claim(int leaderEpoch, Runnable onConflict) {}
}
