package io.sitemirror.worker.sink;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.coordination.SiteAssignment;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partitions of one owned shard, and its current generation. */
final class ShardWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ShardWriter.class);
    private static final Duration MIN_GENERATION_INTERVAL = Duration.ofMillis(250);

    private final Map<TopicPartition, PartitionWriter> partitions = new LinkedHashMap<>();
    private final SinkContext context;
    private final AppendScheduler appendScheduler;
    private final FlowCounters counters;
    private final ShardId shard;
    private final TransactionMonitor monitor;
    private @Nullable ShardGeneration generation;
    private long generationStartNanos;
    private boolean closed;

    ShardWriter(SinkContext context, AppendScheduler appendScheduler, FlowCounters counters, ShardId shard) {
        this.context = context;
        this.appendScheduler = appendScheduler;
        this.counters = counters;
        this.shard = shard;
        monitor = new TransactionMonitor(context, shard.getTransactionalId());
        startGeneration();
    }

    Collection<PartitionWriter> getPartitions() {
        return partitions.values();
    }

    /** Adds, updates and removes partitions without interrupting the others. */
    void updatePartitions(Map<TopicPartition, CopySettings> expectedPartitions) {
        for (TopicPartition partition : List.copyOf(partitions.keySet())) {
            if (!expectedPartitions.containsKey(partition)) {
                requireNonNull(partitions.remove(partition)).close();
            }
        }
        expectedPartitions.forEach(this::updatePartition);
    }

    void runMaintenance(long nowNanos, Duration renewalInterval) {
        if (generation != null && partitions.values().stream().allMatch(PartitionWriter::isFenced)) {
            monitor.reset();
            generation.rotateExhaustedProducerId();
        } else if (generation != null) {
            monitor.pollCoordinator();
            generation.checkStalledProducer();
        }
        partitions.values().forEach(partition -> partition.runMaintenance(nowNanos, renewalInterval));
    }

    void close() {
        closed = true;
        closeGeneration();
        partitions.values().forEach(PartitionWriter::close);
    }

    private void updatePartition(TopicPartition partition, CopySettings settings) {
        PartitionWriter previous = partitions.get(partition);
        if (previous != null
                && previous.getSettings()
                        .topic()
                        .topicId()
                        .equals(settings.topic().topicId())) {
            previous.updateSettings(settings);
            return;
        }
        PartitionWriter writer =
                new PartitionWriter(context, appendScheduler, counters, settings, partition.partition());
        if (previous != null) {
            previous.close();
            writer.inheritMisplacedBatch(previous);
        }
        partitions.put(partition, writer);
        if (generation != null) {
            writer.attachTo(generation);
        }
    }

    private void startGeneration() {
        generationStartNanos = context.scheduler().getNanoTime();
        ShardGeneration newGeneration = new ShardGeneration(context, shard, monitor, this::onGenerationEnd);
        generation = newGeneration;
        partitions.values().forEach(partition -> partition.attachTo(newGeneration));
    }

    private void closeGeneration() {
        if (generation != null) {
            generation.close();
            generation = null;
            partitions.values().forEach(PartitionWriter::detach);
        }
    }

    private void onGenerationEnd(String reason) {
        LOG.info("Shard {} of origin {} needs a new producer epoch: {}", shard.index(), shard.origin(), reason);
        closeGeneration();
        Duration delay = MIN_GENERATION_INTERVAL.minusNanos(context.scheduler().getNanoTime() - generationStartNanos);
        scheduleConfirmation(delay.isNegative() ? Duration.ZERO : delay);
    }

    /** Without the confirmation, a worker with a stale assignment and the real owner would fence each other in turn. */
    private void scheduleConfirmation(Duration delay) {
        context.scheduler()
                .schedule(
                        delay, () -> context.membership().confirmAssignment(context.scheduler(), this::onConfirmation));
    }

    private void onConfirmation(SiteAssignment assignment) {
        if (closed) {
            return;
        }
        if (shard.isOwnedBy(context.membership().getSelf(), assignment)) {
            startGeneration();
        } else {
            scheduleConfirmation(MIN_GENERATION_INTERVAL);
        }
    }
}
