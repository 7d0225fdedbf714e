package io.sitemirror.worker.sink;

import io.sitemirror.worker.kafka.produce.PartitionAppender;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;

/**
 * One partition within one generation.
 *
 * @param onError receives failures that are being retried
 */
record FenceScope(
        SinkContext context, ShardGeneration generation, PartitionAppender appender, Consumer<KafkaException> onError) {
    /** Ends the generation because of {@code event}, a clause whose subject is the partition. */
    void requestSuccessor(String event) {
        generation.requestSuccessor(appender.getPartition().topicPartition() + " " + event);
    }
}
