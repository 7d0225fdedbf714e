package io.sitemirror.worker.position.store;

import org.apache.kafka.common.KafkaException;

/** A shard's stored state does not fit into this worker's heap. */
public final class HeapLimitException extends KafkaException {
    private static final long serialVersionUID = 1;

    public HeapLimitException(String message) {
        super(message);
    }
}
