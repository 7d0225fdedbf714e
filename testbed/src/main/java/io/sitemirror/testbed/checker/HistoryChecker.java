package io.sitemirror.testbed.checker;

import io.sitemirror.client.OriginHeader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.Record;
import org.jspecify.annotations.Nullable;

/**
 * The checker of one run. Add all partitions and groups before other threads use it.
 *
 * <p>It expects every partition and copy to be read with {@code read_committed}, and every copy also with
 * {@code read_uncommitted}.
 */
public final class HistoryChecker {
    /** The bound of P5. */
    public static final int MAX_CHECKPOINT_AGE_MS = 10_000;

    /** A write that takes longer while its site is up counts as blocked. */
    static final int MAX_WRITE_LATENCY_MS = 10_000;

    /** Traffic that never reaches this share of the budget does not exercise P6. */
    private static final double MIN_EXERCISED_BUDGET_RATIO = 0.5;

    private final RunState run;
    private final List<PartitionHistory> partitions = new ArrayList<>();
    private final List<GroupHistory> groups = new ArrayList<>();
    private final Set<String> originTopics = new HashSet<>();
    private final DoubleAccumulator peakBudgetRatio = new DoubleAccumulator(Math::max, 0);

    public HistoryChecker(List<String> sites) {
        run = new RunState(sites);
    }

    public PartitionHistory addPartition(int origin, TopicPartition topicPartition, boolean compacted) {
        PartitionHistory partition = new PartitionHistory(run, partitions.size(), origin, topicPartition, compacted);
        partitions.add(partition);
        originTopics.add(topicPartition.topic());
        return partition;
    }

    public GroupHistory addGroup(String groupId, int site, List<PartitionHistory> groupPartitions) {
        GroupHistory group = new GroupHistory(run, groupId, site, groupPartitions);
        groups.add(group);
        return group;
    }

    /** Returns the history of a group that has its own topics. It may be called at any time. */
    public MoveHistory createMoveHistory(String groupId) {
        return new MoveHistory(run, groupId);
    }

    /** Starts a check of P8 while a target cannot reach {@code origin}. */
    public SurvivorCheck startSurvivorCheck(int origin) {
        return new SurvivorCheck(run, partitions, origin);
    }

    /** Returns a history whose violations count as this checker's. */
    public GatewayHistory createGatewayHistory(int partitionCount) {
        return new GatewayHistory(run.violations, partitionCount);
    }

    public List<String> getSites() {
        return run.sites;
    }

    public List<PartitionHistory> getPartitions() {
        return Collections.unmodifiableList(partitions);
    }

    public List<GroupHistory> getGroups() {
        return Collections.unmodifiableList(groups);
    }

    public OutageLog getOutages() {
        return run.outages;
    }

    public long getViolationCount() {
        return run.violations.getTotalCount();
    }

    /** Returns the first violation of each kind since the previous call. */
    public List<String> drainRecentViolations() {
        return run.violations.drainRecentExamples();
    }

    public long getDuplicateCount(IsolationLevel isolation) {
        return run.getDuplicateCounter(isolation).sum();
    }

    /** Fetches a stale position every 0.2 s instead of every 0.3 to 1 s, so that its age is overstated less. */
    public void enablePreciseAge() {
        run.preciseAge = true;
    }

    /** Fetches a stale position every second instead of every 6 s also while its link is down, for P4. */
    public void enableOutageSampling() {
        run.outageSampling = true;
    }

    /** Requires {@link GroupHistory#recordUnclampedOffset} for every commit that stays clamped for the bound of P5. */
    public void enableUnclampedAge() {
        run.unclampedPositionsRead = true;
    }

    public MeasurementWindow startWindow() {
        return startWindow(null);
    }

    /** Starts a window that also measures the positions outside the scope of {@code failure} separately. */
    public MeasurementWindow startWindow(@Nullable FailureScope failure) {
        MeasurementWindow window = new MeasurementWindow(run, partitions.size(), failure);
        run.windows.add(window);
        return window;
    }

    /** Records an outage. Call it before injecting the fault. */
    public void beginOutage(OutageLog.Kind kind, int site, int nowMs) {
        run.outages.begin(kind, site, nowMs);
    }

    /** Records an outage of kind {@code BROKER}, whose duration extends P5 for the positions in {@code scope}. */
    public void beginFailover(FailureScope scope, int beginMs) {
        run.outages.begin(OutageLog.Kind.BROKER, scope.site(), beginMs);
        run.failovers.begin(scope, beginMs);
    }

    public void endOutage(OutageLog.Kind kind, int site, int nowMs) {
        if (kind == OutageLog.Kind.BROKER) {
            run.failovers.end(site, nowMs);
        }
        markDelayedRecords(site);
        run.outages.end(kind, site, nowMs);
        groups.forEach(group -> group.scheduleObservations(nowMs));
    }

    /** Records what a reader received from {@code partition}, or from its copy at {@code site}. */
    public void recordRead(
            PartitionHistory partition,
            int site,
            IsolationLevel isolation,
            ConsumerRecord<byte[], byte[]> record,
            int nowMs) {
        recordRead(
                partition,
                site,
                isolation,
                record.offset(),
                EventId.readFrom(record),
                record.headers().toArray(),
                nowMs);
    }

    /**
     * Records a record of a fetched batch as a {@code read_uncommitted} reader of a copy receives it, and unless its transaction is
     * {@code aborted}, as a {@code read_committed} reader does.
     */
    public void recordStoredRecord(PartitionHistory partition, int site, Record record, boolean aborted, int nowMs) {
        EventId id = EventId.readFrom(record.timestamp(), record.key(), record.value(), record.headers());
        if (!aborted) {
            recordRead(partition, site, IsolationLevel.READ_COMMITTED, record.offset(), id, record.headers(), nowMs);
        }
        if (site != partition.getOrigin()) {
            recordRead(partition, site, IsolationLevel.READ_UNCOMMITTED, record.offset(), id, record.headers(), nowMs);
        }
    }

    private void recordRead(
            PartitionHistory partition,
            int site,
            IsolationLevel isolation,
            long offset,
            @Nullable EventId id,
            Header[] headers,
            int nowMs) {
        if (id == null || id.partitionId() != partition.getId() || id.sequence() < 0) {
            run.violations.add(
                    classifyForeignRecord(id, partition, site),
                    1,
                    nowMs,
                    () -> partition.describe(site) + " has " + (id == null ? "a record that was never sent" : id)
                            + " at offset " + offset + " (" + isolation + ")");
            return;
        }
        boolean mayBeRetry = run.producersExpire
                && (site != partition.getOrigin()
                        || Arrays.stream(headers)
                                .noneMatch(header -> header.key().equals(OriginHeader.KEY)));
        partition.recordRead(site, isolation, offset, id.sequence(), mayBeRetry, nowMs);
        if (site != partition.getOrigin() && isolation == IsolationLevel.READ_COMMITTED) {
            run.copiedRecordCount.increment();
        }
    }

    /** Declares that brokers forget the load's producers and store their retries. Each copy must then have the same. */
    public void expectProducerRetries() {
        run.producersExpire = true;
    }

    /** Checks that no topic at {@code site} is a copy of a copy, or a copy of one of the site's own topics. */
    public void checkTopicNames(int site, Collection<String> topics, int nowMs) {
        for (String topic : topics) {
            List<String> parts = List.of(topic.split("\\.", -1));
            List<String> prefixes = parts.subList(0, parts.size() - 1);
            boolean returned = prefixes.contains(run.sites.get(site));
            if ((returned || prefixes.size() > 1)
                    && run.sites.containsAll(prefixes)
                    && originTopics.contains(parts.get(prefixes.size()))) {
                run.violations.add(
                        returned ? ViolationKind.RECORD_RETURNED_TO_ORIGIN : ViolationKind.COPY_OF_COPY,
                        1,
                        nowMs,
                        () -> "topic " + topic + " exists at " + run.sites.get(site));
            }
        }
    }

    /** Checks the bytes of the busiest 1 s window of one direction of a link. */
    public void checkLinkTraffic(String direction, long peakBytes, long budgetBytesPerSecond, int nowMs) {
        peakBudgetRatio.accumulate((double) peakBytes / budgetBytesPerSecond);
        if (peakBytes > budgetBytesPerSecond) {
            run.violations.add(
                    ViolationKind.BUDGET_EXCEEDED,
                    1,
                    nowMs,
                    () -> peakBytes + " bytes in 1 s " + direction + " exceed the budget of " + budgetBytesPerSecond);
        }
    }

    /** Measures the lag of every copy, and adds it to the running windows. */
    public LagSample sampleLag(int nowMs) {
        long backlog = 0;
        int[] inboundLagsMs = new int[run.sites.size()];
        int[] outboundLagsMs = new int[run.sites.size()];
        for (PartitionHistory partition : partitions) {
            partition.trimAcknowledgementTimes(nowMs);
            for (int site = 0; site < run.sites.size(); site++) {
                int lagMs = site == partition.getOrigin() ? 0 : partition.getLagMs(site, nowMs);
                if (lagMs > 0) {
                    backlog += partition.getBacklog(site);
                    inboundLagsMs[site] = Math.max(inboundLagsMs[site], lagMs);
                    outboundLagsMs[partition.getOrigin()] = Math.max(outboundLagsMs[partition.getOrigin()], lagMs);
                    for (MeasurementWindow window : run.windows) {
                        window.recordSampledLag(partition, site, lagMs);
                    }
                }
            }
        }
        return new LagSample(nowMs, backlog, IntArrayList.wrap(inboundLagsMs), IntArrayList.wrap(outboundLagsMs), (int)
                run.recentCheckpointAgeMs.getThenReset());
    }

    /** Returns whether every group has a position for each of its partitions at every other site. */
    public boolean hasAllPositions() {
        return groups.stream().allMatch(GroupHistory::hasAllPositions);
    }

    /**
     * Returns, by their descriptions, the conditions that hold once the writes until now are acknowledged and the commits
     * until now are translated at every site. They do not depend on time.
     */
    public Map<String, BooleanSupplier> createProgressConditions() {
        Map<String, BooleanSupplier> conditions = new LinkedHashMap<>();
        for (PartitionHistory partition : partitions) {
            conditions.put(
                    "the writes to " + partition.describe(partition.getOrigin()) + " are acknowledged",
                    partition.createAcknowledgedCondition());
        }
        for (GroupHistory group : groups) {
            for (int site = 0; site < run.sites.size(); site++) {
                conditions.put(
                        "the commits of group " + group.getGroupId() + " are translated at " + run.sites.get(site),
                        group.createTranslatedCondition(site));
            }
        }
        return conditions;
    }

    /** Returns how many records and positions have not arrived everywhere. */
    public long countOutstanding() {
        return partitions.stream().mapToLong(PartitionHistory::countOutstanding).sum()
                + groups.stream().mapToLong(GroupHistory::countOutstanding).sum();
    }

    /** Ends the run: records that are still outstanding count as lost, and positions count with their current age. */
    public List<Verdict> finish(int nowMs) {
        for (PartitionHistory partition : partitions) {
            for (int site = 0; site < run.sites.size(); site++) {
                partition.finish(site, nowMs);
            }
        }
        groups.forEach(group -> group.finish(nowMs));
        long writeCount = run.writeCount.sum();
        long copiedCount = run.copiedRecordCount.sum();
        long positionCount = run.translatedPositionCount.sum();
        long delayedCount = run.delayedRecordCount.sum();
        double budgetRatio = peakBudgetRatio.get();
        Violations violations = run.violations;
        return List.of(
                violations.createVerdict(
                        Promise.P1,
                        writeCount > 0,
                        String.format(
                                Locale.ROOT, "%,d writes, slowest %,d ms", writeCount, run.maxWriteLatencyMs.get())),
                violations.createVerdict(
                        Promise.P2,
                        copiedCount > 0,
                        String.format(Locale.ROOT, "%,d copies, both isolation levels", copiedCount)),
                violations.createVerdict(
                        Promise.P3,
                        copiedCount > 0,
                        String.format(
                                Locale.ROOT,
                                "%,d partitions and all topic names",
                                partitions.size() * run.sites.size())),
                violations.createVerdict(
                        Promise.P4,
                        positionCount > 0,
                        String.format(Locale.ROOT, "%,d positions of %,d groups", positionCount, groups.size())),
                violations.createVerdict(
                        Promise.P5,
                        positionCount > 0,
                        String.format(Locale.ROOT, "oldest %.1f s", run.maxCheckpointAgeMs.get() / 1e3)),
                violations.createVerdict(
                        Promise.P6,
                        budgetRatio >= MIN_EXERCISED_BUDGET_RATIO,
                        budgetRatio == 0
                                ? "no budget or no byte counts"
                                : String.format(Locale.ROOT, "busiest second at %.1f%%", 100 * budgetRatio)),
                violations.createVerdict(
                        Promise.P7,
                        delayedCount > 0,
                        String.format(Locale.ROOT, "%,d copies delayed by outages", delayedCount)),
                violations.createVerdict(
                        Promise.P8,
                        run.peerRecordCount.sum() > 0,
                        String.format(Locale.ROOT, "%,d records were only in one copy", run.peerRecordCount.sum())));
    }

    /** Marks the uncopied records from and to {@code site} as subject to P7. */
    public void markDelayedRecords(int site) {
        for (PartitionHistory partition : partitions) {
            for (int target = 0; target < run.sites.size(); target++) {
                if (target != partition.getOrigin() && (target == site || partition.getOrigin() == site)) {
                    run.delayedRecordCount.add(partition.markDelayedRecords(target));
                }
            }
        }
    }

    private ViolationKind classifyForeignRecord(@Nullable EventId id, PartitionHistory partition, int site) {
        if (id == null || id.partitionId() >= partitions.size()) {
            return ViolationKind.RECORD_CORRUPTED;
        }
        if (id.partitionId() == partition.getId()) {
            return ViolationKind.ABORTED_RECORD_COPIED;
        }
        int recordOrigin = partitions.get(id.partitionId()).getOrigin();
        if (recordOrigin == partition.getOrigin()) {
            return ViolationKind.RECORD_IN_WRONG_PARTITION;
        }
        return recordOrigin == site ? ViolationKind.RECORD_RETURNED_TO_ORIGIN : ViolationKind.COPY_OF_COPY;
    }
}
