package io.sitemirror.worker.topic.catalog;

import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;

/**
 * Notices without blocking that brokers use partitions which were added to {@code __consumer_offsets}. They keep the former
 * partition count until they restart, so the count alone proves nothing. Not thread-safe.
 */
final class OffsetsExpansionDetector {
    private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    private final Supplier<Future<Boolean>> checkAddedPartitions;
    private Future<Boolean> result;
    private long requestNanos = System.nanoTime();

    /** {@code checkAddedPartitions} returns whether an added partition has a record. */
    OffsetsExpansionDetector(Supplier<Future<Boolean>> checkAddedPartitions) {
        this.checkAddedPartitions = checkAddedPartitions;
        result = checkAddedPartitions.get();
    }

    boolean isExpanded() {
        if (!result.isDone() || System.nanoTime() - requestNanos < CHECK_INTERVAL_NANOS) {
            return false;
        }
        Future<Boolean> completed = result;
        requestNanos = System.nanoTime();
        result = checkAddedPartitions.get();
        try {
            return TopicAdmin.getResult(completed);
        } catch (KafkaException e) {
            // The next check repeats the requests.
            return false;
        }
    }
}
