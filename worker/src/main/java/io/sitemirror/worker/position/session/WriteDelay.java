package io.sitemirror.worker.position.session;

import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A write to {@code partition} that has not succeeded since {@code startNanos}.
 *
 * @param failure the last error, if a request has failed
 */
public record WriteDelay(
        TopicPartition partition, long startNanos, @Nullable KafkaException failure) {}
