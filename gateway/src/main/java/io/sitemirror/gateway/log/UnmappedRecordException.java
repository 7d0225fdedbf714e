package io.sitemirror.gateway.log;

import org.apache.kafka.common.KafkaException;

/** A record has no virtual offset, or one that does not exceed its predecessor's. No consumer may pass it. */
public final class UnmappedRecordException extends KafkaException {
    private static final long serialVersionUID = 1;

    private final boolean retriable;

    UnmappedRecordException(PartitionLog log, long localOffset, boolean retriable, String reason) {
        super("Offset " + localOffset + " of " + log + " has no virtual offset: " + reason);
        this.retriable = retriable;
    }

    static UnmappedRecordException createForDecrease(PartitionLog log, long localOffset) {
        // The cached ranges can now give one position two offsets.
        log.invalidate();
        return new UnmappedRecordException(
                log, localOffset, true, "its origin coordinates are below its predecessor's, in the same incarnation");
    }

    /** Returns whether the cause may be that the gateway has yet to read what the workers have stored. */
    public boolean isRetriable() {
        return retriable;
    }
}
