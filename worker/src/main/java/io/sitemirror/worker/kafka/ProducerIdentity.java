package io.sitemirror.worker.kafka;

/** One epoch of a transactional producer. */
public record ProducerIdentity(String transactionalId, long producerId, short epoch) {}
