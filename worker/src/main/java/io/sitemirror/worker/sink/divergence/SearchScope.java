package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.feed.OriginFeed;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;

/**
 * A copy, its origin, and the I/O that reads them.
 *
 * @param onError receives failures that are being retried
 */
public record SearchScope(
        Scheduler scheduler,
        LogReader reader,
        TopicIdPartition copy,
        PartitionRecorder recorder,
        OriginFeed feed,
        OriginPartition origin,
        Consumer<KafkaException> onError) {}
