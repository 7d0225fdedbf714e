package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.OriginTopic;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the local repartition topics whose old records Kafka Streams does not purge, so that their copies must retain them too. */
final class PurgeMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(PurgeMonitor.class);
    private static final long SCAN_INTERVAL_NANOS = Duration.ofMinutes(5).toNanos();

    private static final long RETRY_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long MAX_RESULT_AGE_NANOS = Duration.ofHours(1).toNanos();

    /** Half of a copy's bound. The other half covers an outage of the workers. */
    private static final Duration MAX_RECORD_AGE = Duration.ofHours(84);

    /** Keeps the names within one message. */
    private static final int MAX_TOPIC_COUNT = 4_000;

    private final ReconcilerContext context;
    private @Nullable Map<TopicPartition, Long> oldOffsets;
    private Set<String> unpurgedNames = Set.of();
    private long nextScanNanos;
    private long lastSuccessNanos;

    PurgeMonitor(ReconcilerContext context) {
        this.context = context;
        nextScanNanos = context.nanoClock().getAsLong();
    }

    /** Scans the topics if that is due, and returns the last result. */
    Set<String> findUnpurgedTopics(Collection<OriginTopic> topics) {
        long nowNanos = context.nanoClock().getAsLong();
        if (nowNanos - nextScanNanos < 0) {
            return unpurgedNames;
        }
        List<TopicPartition> partitions = topics.stream()
                .filter(CopyRetention::isAssumedPurged)
                .flatMap(topic -> IntStream.range(0, topic.partitionCount())
                        .mapToObj(index -> new TopicPartition(topic.name(), index)))
                .toList();
        if (partitions.isEmpty()) {
            unpurgedNames = Set.of();
        } else {
            nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
            scanPartitions(partitions);
        }
        return unpurgedNames;
    }

    private void scanPartitions(List<TopicPartition> partitions) {
        Map<TopicPartition, Long> previous = oldOffsets;
        try {
            Map<TopicPartition, Long> current = context.admin()
                    .findOldFirstRecords(partitions, System.currentTimeMillis() - MAX_RECORD_AGE.toMillis());
            oldOffsets = current;
            lastSuccessNanos = context.nanoClock().getAsLong();
            // An application that processes old events has purged its first record since the previous scan.
            setUnpurged(current.keySet().stream()
                    .filter(partition ->
                            previous == null || Objects.equals(previous.get(partition), current.get(partition))));
        } catch (InterruptException e) {
            throw e;
        } catch (KafkaException e) {
            LOG.warn("Cannot read the first records of the repartition topics: {}", e.toString());
            nextScanNanos = context.nanoClock().getAsLong() + RETRY_INTERVAL_NANOS;
            if (previous == null || context.nanoClock().getAsLong() - lastSuccessNanos > MAX_RESULT_AGE_NANOS) {
                setUnpurged(partitions.stream());
            }
        }
    }

    private void setUnpurged(Stream<TopicPartition> partitions) {
        unpurgedNames = partitions
                .map(TopicPartition::topic)
                .distinct()
                .sorted()
                .limit(MAX_TOPIC_COUNT)
                .collect(Collectors.toSet());
    }
}
