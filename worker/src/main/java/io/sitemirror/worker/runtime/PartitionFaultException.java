package io.sitemirror.worker.runtime;

import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** An unexpected exception that stops one partition instead of the worker. */
public final class PartitionFaultException extends KafkaException {
    /** The fix of the problems that report this exception. */
    public static final String FIX =
            "This is a bug; report it with the stack trace in the worker's log. The partition is retried, and no record is skipped.";

    private static final long serialVersionUID = 1;

    private PartitionFaultException(RuntimeException fault) {
        super("Unexpected " + fault, fault);
    }

    public static PartitionFaultException logAndWrap(
            Scheduler scheduler, TopicPartition partition, RuntimeException fault) {
        scheduler.logPartitionFault(partition, fault);
        return new PartitionFaultException(fault);
    }
}
