package io.sitemirror.worker.sink;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.sink.fence.FenceContext;
import io.sitemirror.worker.sink.fence.ProducerSession;
import io.sitemirror.worker.sink.fence.SinkShardId;
import io.sitemirror.worker.sink.fence.TransactionMonitor;
import io.sitemirror.worker.sink.status.FlowCounters;
import io.sitemirror.worker.sink.tombstone.RepairBudget;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partitions of one owned shard, and its current session. */
final class ShardWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ShardWriter.class);
    private static final Duration MIN_SESSION_INTERVAL = Duration.ofMillis(250);

    private final Map<TopicPartition, PartitionWriter> partitions = new LinkedHashMap<>();
    private final SinkContext context;
    private final FenceContext fenceContext;
    private final AppendScheduler appendScheduler;
    private final RepairBudget repairBudget;
    private final FlowCounters counters;
    private final SinkShardId shard;
    private final TransactionMonitor monitor;
    private @Nullable ProducerSession session;
    private long sessionStartNanos;
    private boolean closed;

    ShardWriter(
            SinkContext context,
            FenceContext fenceContext,
            AppendScheduler appendScheduler,
            RepairBudget repairBudget,
            FlowCounters counters,
            SinkShardId shard,
            boolean claimsFirst) {
        this.context = context;
        this.fenceContext = fenceContext;
        this.appendScheduler = appendScheduler;
        this.repairBudget = repairBudget;
        this.counters = counters;
        this.shard = shard;
        monitor = new TransactionMonitor(fenceContext, shard.getTransactionalId());
        startSession(claimsFirst);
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

    void runMaintenance(long nowNanos) {
        if (session != null) {
            if (session.isPrimaryWaiting()
                    || !partitions.values().stream().allMatch(PartitionWriter::hasResumePosition)) {
                monitor.pollCoordinator();
                session.checkStalledProducer();
            } else {
                monitor.reset();
            }
            if (partitions.values().stream().allMatch(PartitionWriter::isFenced)) {
                session.rotateExhaustedProducerId();
            }
            session.renewTransactionalIdsIfDue(nowNanos);
        }
        partitions.values().forEach(partition -> partition.runMaintenance(nowNanos));
    }

    void close() {
        closed = true;
        closeSession();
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
                new PartitionWriter(context, appendScheduler, repairBudget, counters, settings, partition.partition());
        if (previous != null) {
            previous.close();
            writer.inheritMisplacedBatch(previous);
        }
        partitions.put(partition, writer);
        if (session != null) {
            writer.attachTo(session);
        }
    }

    private void startSession(boolean claimsFirst) {
        sessionStartNanos = context.scheduler().getNanoTime();
        ProducerSession newSession = new ProducerSession(fenceContext, shard, monitor, claimsFirst, this::onSessionEnd);
        session = newSession;
        partitions.values().forEach(partition -> partition.attachTo(newSession));
    }

    private void closeSession() {
        if (session != null) {
            session.close();
            session = null;
            partitions.values().forEach(PartitionWriter::detach);
        }
    }

    private void onSessionEnd(String reason) {
        LOG.info("Shard {} of origin {} needs a new producer epoch: {}", shard.index(), shard.origin(), reason);
        closeSession();
        Duration delay = MIN_SESSION_INTERVAL.minusNanos(context.scheduler().getNanoTime() - sessionStartNanos);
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
            startSession(false);
        } else {
            scheduleConfirmation(MIN_SESSION_INTERVAL);
        }
    }
}
