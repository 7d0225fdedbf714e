package io.sitemirror.gateway.log;

import org.apache.kafka.common.KafkaException;

/** A position from another site is among the records of a {@link LocalPrefix}, and nothing shows at which. */
public final class AmbiguousPositionException extends KafkaException {
    private static final long serialVersionUID = 1;

    AmbiguousPositionException(PartitionLog log, long position) {
        super("The position " + position + " from another site is among the adopted records of " + log
                + ", or those of a former topic without a history. The consumer gets its group's translated offset "
                + "when it commits or restarts");
    }
}
