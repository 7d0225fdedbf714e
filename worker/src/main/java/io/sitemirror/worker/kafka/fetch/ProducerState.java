package io.sitemirror.worker.kafka.fetch;

/**
 * What a partition's leader requires of the next batch of one producer ID.
 *
 * @param nextSequence the only base sequence that it accepts with {@code epoch}
 * @param transactionOpen whether the partition has records of the producer ID that no marker follows
 */
public record ProducerState(short epoch, int nextSequence, boolean transactionOpen) {}
