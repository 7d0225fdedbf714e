package io.sitemirror.worker.runtime;

import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An unexpected exception that stops one partition instead of the worker. */
public final class PartitionFaultException extends KafkaException {
    /** The fix of the problems that report this exception. */
    public static final String FIX =
            "This is a bug; report it with the stack trace in the worker's log. The partition is retried, and no record is skipped.";

    private static final Logger LOG = LoggerFactory.getLogger(PartitionFaultException.class);
    private static final long serialVersionUID = 1;

    private PartitionFaultException(RuntimeException fault) {
        super("Unexpected " + fault, fault);
    }

    public static PartitionFaultException logAndWrap(TopicPartition partition, RuntimeException fault) {
        LOG.error("An unexpected exception stopped partition {}", partition, fault);
        return new PartitionFaultException(fault);
    }
}
