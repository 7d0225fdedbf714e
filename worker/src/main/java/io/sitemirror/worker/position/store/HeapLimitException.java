package io.sitemirror.worker.position.store;

import org.apache.kafka.common.KafkaException;

/** A shard's groups do not fit into this worker's heap. The shard ends, and its stored state remains. */
public final class HeapLimitException extends KafkaException {
    private static final long serialVersionUID = 1;

    private final long requiredBytes;

    public HeapLimitException(long requiredBytes) {
        super("its groups need at least " + ((requiredBytes + (1 << 20) - 1) >> 20)
                + " MiB, which do not fit into the worker's heap beside those of the other shards");
        this.requiredBytes = requiredBytes;
    }

    /** Returns a lower bound of the shard's heap use. */
    public long getRequiredBytes() {
        return requiredBytes;
    }
}
