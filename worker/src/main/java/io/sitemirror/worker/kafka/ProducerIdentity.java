package io.sitemirror.worker.kafka;

/** One epoch of a transactional producer. */
public record ProducerIdentity(String transactionalId, long producerId, short epoch) {
    /** A producer without idempotence. */
    public static final ProducerIdentity NONE = new ProducerIdentity("", -1, (short) -1);
}
