package io.sitemirror.worker.kafka;

/**
 * A committed or aborted transaction whose markers are not all written. Its transactional ID is unusable meanwhile.
 *
 * @param startTimeMs distinguishes the transactions of one epoch
 */
public record PreparedTransaction(ProducerIdentity producer, long startTimeMs, boolean committed) {}
