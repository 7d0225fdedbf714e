package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.ProducerIdentity;
import java.util.Map;

/**
 * What a partition's leader requires of the next batch of one producer ID.
 *
 * @param nextSequence the only base sequence that it accepts with {@code epoch}
 * @param transactionOpen whether the partition has records of the producer ID that no marker follows
 * @param hasMarker whether the producer ID has written a marker to the partition, even one that is deleted
 * @param lastTimestamp the largest timestamp of its last batch or marker
 */
public record ProducerState(
        short epoch, int nextSequence, boolean transactionOpen, boolean hasMarker, long lastTimestamp) {
    /**
     * Returns whether a partition with these {@code states} has the epoch of {@code producer} or a later one. A
     * coordinator that lost its log's tail issues epochs again. The marker of an equal epoch fences nobody, and that of
     * a lower one is rejected, after which the coordinator never completes the transaction.
     */
    public static boolean isEpochUsed(Map<Long, ProducerState> states, ProducerIdentity producer) {
        ProducerState state = states.get(producer.producerId());
        return state != null && state.epoch >= producer.epoch();
    }
}
