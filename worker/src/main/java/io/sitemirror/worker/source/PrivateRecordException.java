package io.sitemirror.worker.source;

import org.apache.kafka.common.KafkaException;

/** A record must not leave its site, because {@code topics.include} does not name its topic. */
final class PrivateRecordException extends KafkaException {
    static final String FIX = "Add the topic to topics.exclude. To mirror it, add its exact name to topics.include.";

    private static final long serialVersionUID = 1;

    PrivateRecordException(long offset) {
        super("the record at offset " + offset + " is a config of Kafka Connect, which can hold passwords");
    }
}
