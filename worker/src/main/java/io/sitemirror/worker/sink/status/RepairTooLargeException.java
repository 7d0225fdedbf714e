package io.sitemirror.worker.sink.status;

import org.apache.kafka.common.KafkaException;

/** The search for missed tombstones exceeds its share of the heap. Copying on could leave deleted keys in the copy. */
public final class RepairTooLargeException extends KafkaException {
    static final String FIX =
            "Raise the workers' -Xmx. Or save the records that only the copy holds, and then delete it so that it is rebuilt.";

    private static final long serialVersionUID = 1;

    public RepairTooLargeException() {
        super(
                "The origin may have removed tombstones before they were copied, and finding them needs over 3/32 of the heap.");
    }
}
