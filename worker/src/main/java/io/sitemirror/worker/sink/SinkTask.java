package io.sitemirror.worker.sink;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.TopicRule;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.feed.RecordHold;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.sink.fence.FenceContext;
import io.sitemirror.worker.sink.fence.SinkShardId;
import io.sitemirror.worker.sink.status.CatchUpTracker;
import io.sitemirror.worker.sink.status.FlowCounters;
import io.sitemirror.worker.sink.tombstone.RepairBudget;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.TopicStatus;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.TopicNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this worker's shard writers in line with the assignment, the topic catalog and the configuration. */
final class SinkTask {
    private static final Logger LOG = LoggerFactory.getLogger(SinkTask.class);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);
    /** Stalled partitions together keep at most this much of the feed's flow-control window. */
    private static final long MAX_STALLED_SIZE = 16 * 1024 * 1024;
    /** The pending batches of the other stalled partitions keep at most this much memory. Dropping one fences its whole shard again. */
    private static final long MAX_STALLED_BATCHES_SIZE = 48 * 1024 * 1024;

    private final Map<SinkShardId, ShardWriter> shards = new LinkedHashMap<>();
    private final Map<String, FlowCounters> countersByOrigin = new TreeMap<>();
    private final Map<String, CatchUpTracker> catchUpTrackersByOrigin = new HashMap<>();
    private final Map<Uuid, Integer> initialPartitionCounts = new HashMap<>();
    private final String site;
    private final SinkContext context;
    private final FenceContext fenceContext;
    private final ObservableValue<MirrorConfig> config;
    private final ObservableValue<TopicCatalog> catalog;
    private final AppendScheduler appendScheduler;
    private final LongerCopyReporter longerCopies;
    private final RepairBudget repairBudget = RepairBudget.createDefault();
    private final List<Cancellable> subscriptions;
    private volatile List<FlowStatus> status = List.of();
    private volatile @Nullable SiteAssignment statusAssignment;
    private volatile long statusNanos;
    private @Nullable SiteAssignment reconciledAssignment;
    private @Nullable Long takeoverStartNanos;
    private Predicate<RemoteTopic> isHeld = copy -> false;
    private Set<RemoteTopic> heldCopies = Set.of();

    SinkTask(
            String site,
            SinkContext context,
            ObservableValue<MirrorConfig> config,
            ObservableValue<TopicCatalog> catalog) {
        this.site = site;
        this.context = context;
        this.config = config;
        this.catalog = catalog;
        Scheduler scheduler = context.scheduler();
        fenceContext = context.createFenceContext();
        longerCopies = new LongerCopyReporter(
                context.problems(), origin -> config.get().lostSites().contains(origin));
        appendScheduler = new AppendScheduler(scheduler);
        context.peers().setConnectionListener(this::updateUpstreams);
        context.copies().getInquiryForwarder().setPeers(context.peers());
        subscriptions = List.of(
                config.subscribe(scheduler, unused -> reconcileShards()),
                catalog.subscribe(scheduler, unused -> reconcileShards()),
                context.membership().getAssignments().subscribe(scheduler, unused -> reconcileShards()),
                scheduler.scheduleRepeatedly(MAINTENANCE_INTERVAL, this::runMaintenance));
    }

    /** Returns the flows as of the last maintenance. After a later rebalance, their catch-up counts as just changed. Thread-safe. */
    List<FlowStatus> getStatus() {
        SiteAssignment assignment = statusAssignment;
        long stalledMs =
                (context.scheduler().getNanoTime() - statusNanos) / 1_000_000 - 2 * MAINTENANCE_INTERVAL.toMillis();
        List<FlowStatus> flows = stalledMs > 0
                ? status.stream().map(flow -> flow.withStall(stalledMs)).toList()
                : status;
        return Objects.equals(
                        assignment, context.membership().getAssignments().get().get(site))
                ? flows
                : flows.stream().map(FlowStatus::withChangedCatchUp).toList();
    }

    void deferCopyingWhile(BooleanSupplier condition) {
        appendScheduler.deferCopyingWhile(condition);
    }

    void holdCopiesWhile(Predicate<RemoteTopic> condition) {
        isHeld = condition;
    }

    void close() {
        subscriptions.forEach(Cancellable::cancel);
        shards.values().forEach(ShardWriter::close);
        longerCopies.updateProblems(List.of());
    }

    private void reconcileShards() {
        SiteAssignment assignment = context.membership().getAssignments().get().get(site);
        TopicCatalog topics = catalog.get();
        if (assignment == null || !topics.loaded()) {
            return;
        }
        boolean reassigned = reconciledAssignment != null && !assignment.equals(reconciledAssignment);
        reconciledAssignment = assignment;
        heldCopies = topics.remoteTopics().values().stream().filter(isHeld).collect(Collectors.toSet());
        assignment.sinkOwners().keySet().forEach(this::getCounters);
        initialPartitionCounts
                .keySet()
                .retainAll(topics.remoteTopics().values().stream()
                        .map(RemoteTopic::topicId)
                        .collect(Collectors.toSet()));

        Map<SinkShardId, Map<TopicPartition, CopySettings>> ownedPartitions = new LinkedHashMap<>();
        topics.remoteTopics().values().forEach(topic -> addOwnedPartitions(topic, assignment, ownedPartitions));
        for (SinkShardId shard : List.copyOf(shards.keySet())) {
            if (!ownedPartitions.containsKey(shard)) {
                requireNonNull(shards.remove(shard)).close();
            }
        }
        if (takeoverStartNanos == null && ownedPartitions.size() > shards.size()) {
            takeoverStartNanos = context.scheduler().getNanoTime();
        }
        // A fence costs one transaction per shard, whereas claims share theirs.
        boolean claimsFirst = ownedPartitions.size() > shards.size() + 1;
        ownedPartitions.forEach((shard, partitions) -> shards.computeIfAbsent(
                        shard,
                        unused -> new ShardWriter(
                                context,
                                fenceContext,
                                appendScheduler,
                                repairBudget,
                                getCounters(shard.origin()),
                                shard,
                                claimsFirst))
                .updatePartitions(partitions));
        if (reassigned) {
            publishStatus(context.scheduler().getNanoTime());
        }
    }

    private void addOwnedPartitions(
            RemoteTopic topic,
            SiteAssignment assignment,
            Map<SinkShardId, Map<TopicPartition, CopySettings>> ownedPartitions) {
        OriginTopic origin = topic.origin();
        int shardCount =
                assignment.sinkOwners().getOrDefault(origin.site(), List.of()).size();
        if (shardCount == 0) {
            return;
        }
        TopicRule rule = config.get().topics().getRule(origin.name());
        CopySettings settings = CopySettings.create(
                addObservedHistory(topic),
                TopicNames.isCopiedTo(config.get(), site, origin),
                rule.paused() || heldCopies.contains(topic),
                rule.start(),
                config.get().migration().getAdoptionChoice(topic.name()));
        for (int index = 0; index < topic.partitionCount(); index++) {
            SinkShardId shard =
                    new SinkShardId(origin.site(), SiteAssignment.getShard(origin.name(), index, shardCount));
            if (shard.isOwnedBy(context.membership().getSelf(), assignment)) {
                ownedPartitions
                        .computeIfAbsent(shard, unused -> new LinkedHashMap<>())
                        .put(new TopicPartition(topic.name(), index), settings);
            }
        }
    }

    /** A leader of an earlier release stores no history, so the partitions that this worker saw being added count too. */
    private RemoteTopic addObservedHistory(RemoteTopic topic) {
        int initialCount = initialPartitionCounts.merge(topic.topicId(), topic.getInitialPartitionCount(), Math::min);
        CopyHistory history = new CopyHistory(
                        topic.history().newTopic(),
                        topic.partitionCount() - initialCount,
                        topic.history().createdMs())
                .withCompactionEnd(topic.history().compactionEndedMs());
        return topic.withHistory(topic.history().lateStart() ? history.withLateStart() : history);
    }

    private FlowCounters getCounters(String origin) {
        return countersByOrigin.computeIfAbsent(origin, unused -> new FlowCounters());
    }

    private void updateUpstreams() {
        shards.values().forEach(shard -> shard.getPartitions().forEach(PartitionWriter::updateUpstream));
        longerCopies.updateProblems(shards.values());
    }

    private void runMaintenance() {
        if (!heldCopies.stream().allMatch(isHeld)) {
            reconcileShards();
        }
        long nowNanos = context.scheduler().getNanoTime();
        long stalledSize = 0;
        long stalledBatchesSize = 0;
        for (ShardWriter shard : shards.values()) {
            shard.runMaintenance(nowNanos);
            for (PartitionWriter partition : shard.getPartitions()) {
                long size = partition.isStalled(nowNanos) ? partition.getQueue().getSize() : 0;
                if (stalledSize + size <= MAX_STALLED_SIZE) {
                    stalledSize += size;
                    if (size > 0) {
                        partition.getQueue().reportBlocked();
                    }
                    continue;
                }
                partition.trimQueue();
                if (stalledBatchesSize + partition.getQueue().getSize() > MAX_STALLED_BATCHES_SIZE) {
                    partition.dropQueue();
                }
                stalledBatchesSize += partition.getQueue().getSize();
            }
        }
        logCompletedTakeover(nowNanos);
        longerCopies.updateProblems(shards.values());
        publishStatus(nowNanos);
    }

    private void publishStatus(long nowNanos) {
        status = countersByOrigin.keySet().stream()
                .filter(config.get().sites()::containsKey)
                .map(origin -> summarizeFlow(origin, nowNanos))
                .toList();
        statusAssignment = reconciledAssignment;
        statusNanos = nowNanos;
    }

    private void logCompletedTakeover(long nowNanos) {
        if (takeoverStartNanos != null
                && shards.values().stream()
                        .flatMap(shard -> shard.getPartitions().stream())
                        .allMatch(PartitionWriter::hasResumePosition)) {
            LOG.info(
                    "Took over new shards within {} ms; this worker now copies {} shards",
                    (nowNanos - takeoverStartNanos) / 1_000_000,
                    shards.size());
            takeoverStartNanos = null;
        }
    }

    /** Summarizes the partitions that their origin exports, including paused ones. */
    private FlowStatus summarizeFlow(String origin, long nowNanos) {
        List<RecordQueue> queues = new ArrayList<>();
        int activeCount = 0;
        int blockedCount = 0;
        long backlogRecords = 0;
        long backlogKnownNanos = nowNanos;
        long maxLagMs = 0;
        long retentionMarginMs = Long.MAX_VALUE;
        long recordMarginMs = Long.MAX_VALUE;
        long nowMs = context.scheduler().getCurrentTimeMillis();
        for (Map.Entry<SinkShardId, ShardWriter> shard : shards.entrySet()) {
            if (!shard.getKey().origin().equals(origin)) {
                continue;
            }
            for (PartitionWriter partition : shard.getValue().getPartitions()) {
                long lagMs = Math.max(0, nowNanos - partition.getQueue().getCaughtUpNanos()) / 1_000_000;
                boolean expected = isExpected(partition);
                long retentionMs = partition.estimateRetentionMs();
                if (retentionMs != Long.MAX_VALUE && expected) {
                    retentionMarginMs = Math.min(retentionMarginMs, retentionMs - lagMs);
                    if (!partition.getQueue().hasCaughtUp()) {
                        recordMarginMs = Math.min(
                                recordMarginMs,
                                retentionMs - partition.getQueue().getRecordAgeMs(nowMs));
                    }
                }
                if (expected) {
                    queues.add(partition.getQueue());
                    activeCount += partition.isActive() ? 1 : 0;
                    blockedCount += partition.isBlocked() ? 1 : 0;
                    backlogRecords += partition.getQueue().getBacklogRecords(nowNanos);
                    backlogKnownNanos =
                            Math.min(backlogKnownNanos, partition.getQueue().getOriginEndKnownNanos());
                    maxLagMs = Math.max(maxLagMs, lagMs);
                }
            }
        }
        long caughtUpNanos = nowNanos - maxLagMs * 1_000_000;
        RecordHold hold = context.peers().findHold(origin, caughtUpNanos);
        context.copies().setHold(origin, hold);
        FlowCounters counters = getCounters(origin);
        return new FlowStatus(
                origin,
                queues.size(),
                activeCount,
                blockedCount,
                counters.getRecordCount(),
                counters.getByteCount(),
                backlogRecords,
                backlogKnownNanos == Long.MIN_VALUE ? Long.MAX_VALUE : (nowNanos - backlogKnownNanos) / 1_000_000,
                maxLagMs,
                !queues.stream().allMatch(RecordQueue::hasCaughtUp),
                retentionMarginMs,
                recordMarginMs,
                catchUpTrackersByOrigin
                        .computeIfAbsent(origin, unused -> new CatchUpTracker(nowNanos))
                        .updateStatus(queues, nowNanos),
                catalog.get().countExportedPartitions(origin),
                hold == null ? 0 : Math.max(0, caughtUpNanos - hold.sinceNanos()) / 1_000_000);
    }

    /** Returns this worker's share of each copy that {@link #summarizeFlow} covers. */
    List<TopicStatus> describeTopics() {
        long nowNanos = context.scheduler().getNanoTime();
        Map<String, TopicStatus> topics = new HashMap<>();
        shards.values().stream()
                .flatMap(shard -> shard.getPartitions().stream())
                .filter(SinkTask::isExpected)
                .map(partition -> describePartition(partition, nowNanos))
                .forEach(partition -> topics.merge(partition.topic(), partition, TopicStatus::addPartitions));
        return List.copyOf(topics.values());
    }

    /** Until a partition has caught up, its lag counts only from its takeover. */
    private static TopicStatus describePartition(PartitionWriter partition, long nowNanos) {
        RecordQueue queue = partition.getQueue();
        boolean backlogKnown = queue.getOriginEndKnownNanos() >= nowNanos - FlowStatus.MAX_BACKLOG_AGE_MS * 1_000_000;
        return new TopicStatus(
                partition.getSettings().topic().name(),
                queue.getOrigin().site(),
                1,
                partition.isBlocked() ? 1 : 0,
                backlogKnown ? queue.getBacklogRecords(nowNanos) : null,
                queue.hasCaughtUp()
                        ? Math.max(0, nowNanos - queue.getCaughtUpNanos()) / 1_000_000
                        : SiteStatus.Flow.UNKNOWN_LAG_MS);
    }

    private static boolean isExpected(PartitionWriter partition) {
        CopySettings settings = partition.getSettings();
        return partition.isEnabled() || (settings.paused() && settings.topic().exported());
    }
}
