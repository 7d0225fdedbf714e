package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedBrokers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** Checks P4 and P5 for one group, from its consumers' history, the faults, and the coordinators' offsets. */
final class GroupChecker {
    static final String CONFLICT_PROBLEM = "position_conflict";
    static final String OVERRIDE_PROBLEM = "position_rewind_overridden";
    private static final Set<String> REWIND_PROBLEMS = Set.of("position_rewound");
    static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long MAX_DEPARTURE_DELAY_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long MAX_UNAFFECTED_AGE_NANOS =
            Duration.ofMillis(2_500).toNanos();

    private final Map<OriginPartition, PartitionHistory> histories = new HashMap<>();
    private final Map<CopyingSite, Long> lastActiveNanos = new HashMap<>();

    /** By log, the time up to which its records must be reflected in the group's offset. */
    private final Map<NumberedLog, Long> dueRecordsNanos = new HashMap<>();

    /** By site, when the group first had an offset. */
    private final Map<CopyingSite, Long> firstOffsetNanos = new HashMap<>();

    private final Map<NumberedLog, Long> expiryNanos = new HashMap<>();

    /** The logs in which the workers have had the time to give the group an offset. */
    private final Set<NumberedLog> logsWithDueOffset = new HashSet<>();

    /** The sites at which a consumer has started without an offset. */
    private final Set<CopyingSite> sitesWithResetStart = new HashSet<>();

    /** By log, the last time at which P5 applied to the group's position in it. */
    private final Map<NumberedLog, Long> lastHealthyNanos = new HashMap<>();

    private final Map<CopyingSite, Long> runStartNanos = new HashMap<>();

    /** By site, when its run first advanced. */
    private final Map<CopyingSite, Long> advanceNanos = new HashMap<>();

    private final Set<CopyingSite> compactedSites = new HashSet<>();
    private final SimulatedGroup group;
    private final CopyingMesh mesh;
    private final FaultInjector faults;
    private final OracleResults results;
    private boolean conflictPermitted;
    private boolean overridePermitted;

    GroupChecker(SimulatedGroup group, CopyingMesh mesh, FaultInjector faults, OracleResults results) {
        this.group = group;
        this.mesh = mesh;
        this.faults = faults;
        this.results = results;
    }

    PartitionHistory getHistory(OriginPartition partition) {
        return histories.computeIfAbsent(partition, unused -> new PartitionHistory());
    }

    long getLastActiveNanos(CopyingSite site) {
        return lastActiveNanos.getOrDefault(site, 0L);
    }

    /** Returns whether translations are due at {@code site}. Only a timeout shows that an {@code assign()} consumer has stopped. */
    boolean isStopped(CopyingSite site) {
        return mesh.simulation.getNanoTime() - getLastActiveNanos(site)
                >= (group.client.protocol() == SimulatedGroup.Protocol.ASSIGN
                        ? MAX_AGE_NANOS
                        : MAX_DEPARTURE_DELAY_NANOS);
    }

    /** Returns how many records of {@code log} have been there long enough for a clamped position to follow them. */
    int getDueEndIndex(NumberedLog log) {
        return log.getEndIndexAt(dueRecordsNanos.getOrDefault(log, 0L));
    }

    void recordActivity() {
        for (CopyingSite site : mesh.sites) {
            if (group.isActive(site)) {
                lastActiveNanos.put(site, mesh.simulation.getNanoTime());
                site.getLogs().forEach((partition, log) -> getHistory(partition).addRaisedStart(log.getStartIndex()));
            }
        }
    }

    /**
     * Records a commit that is about to be made.
     *
     * @param knownCommit the offset that the client expects to replace, or -1
     */
    void recordCommit(
            CopyingSite site, OriginPartition partition, OffsetAndMetadata commit, long knownCommit, boolean isRewind) {
        PartitionHistory history = getHistory(partition);
        NumberedLog log = site.findLog(partition);
        long replaced = group.fetchOffset(site, partition);
        int position = log.toIndex(commit.offset());
        boolean usesAssign = group.client.protocol() == SimulatedGroup.Protocol.ASSIGN;
        boolean resemblesReset = commit.leaderEpoch().isEmpty()
                && !site.coordinator.members.hasMembers(group.name)
                && commit.offset() != replaced;
        if (isRewind) {
            history.addRewind(site.name, position);
        } else if ((usesAssign || knownCommit < 0) && (commit.offset() < replaced || resemblesReset)) {
            history.addPossibleRewind(site.name);
        }
        if (usesAssign && replaced != knownCommit) {
            // The consumer has not read the translation that it replaces, so this resembles a seek.
            history.completeRecords(log.toIndex(replaced), position);
        }
        conflictPermitted |=
                (usesAssign && replaced != knownCommit) || (knownCommit < 0 && history.hasCommitOutside(site.name));
        if (group.findConsumer(site) != null && commit.offset() > replaced) {
            recordAdvance(site, log.toIndex(replaced) < history.getMaxCommit());
        }
        history.addCommit(site.name, position, mesh.simulation.getNanoTime());
        lastActiveNanos.put(site, mesh.simulation.getNanoTime());
        mesh.traceEvent(
                "{}: {} {} {} record {} (offset {}, epoch {}, replaces offset {})",
                site,
                group.name,
                isRewind ? "rewinds" : "commits",
                describePartition(partition),
                position,
                commit.offset(),
                commit.leaderEpoch().orElse(-1),
                replaced);
    }

    /** To brokers, a consumer continues the previous run if that still has members, or has committed recently without any. */
    void recordRunStart(CopyingSite site) {
        boolean usesAssign = group.client.protocol() == SimulatedGroup.Protocol.ASSIGN;
        if (!runStartNanos.containsKey(site) || (usesAssign ? isStopped(site) : !group.isActive(site))) {
            runStartNanos.put(site, mesh.simulation.getNanoTime());
            advanceNanos.remove(site);
        }
    }

    /** A run that advances again {@code behind} a later one, which has stopped, may take that one for a trial and rewind it. */
    private void recordAdvance(CopyingSite site, boolean behind) {
        long nowNanos = mesh.simulation.getNanoTime();
        Long previousNanos = advanceNanos.putIfAbsent(site, nowNanos);
        if (behind
                && previousNanos != null
                && previousNanos < nowNanos
                && mesh.sites.stream()
                        .anyMatch(other ->
                                !group.isActive(other) && mayHaveStartedLater(other, site) && !other.equals(site))) {
            site.getLogs().forEach((partition, log) -> {
                int position = log.toIndex(group.fetchOffset(site, partition));
                if (group.fetchOffset(site, partition) >= 0
                        && position < getHistory(partition).getMaxCommit()) {
                    getHistory(partition).addPossibleRewind(site.name);
                    getHistory(partition).addCommit(site.name, position, nowNanos);
                }
            });
        }
    }

    /** The order of two runs is unknown if the later one began without contact to the site of the earlier one. */
    private boolean mayHaveStartedLater(CopyingSite site, CopyingSite otherSite) {
        long otherStartNanos = runStartNanos.get(otherSite);
        return runStartNanos.containsKey(site)
                && (runStartNanos.get(site) >= otherStartNanos
                        || Math.max(faults.getLastCutNanos(site, otherSite), faults.getLastImpairedNanos(otherSite))
                                >= otherStartNanos - MAX_AGE_NANOS);
    }

    /** Records that the workers of {@code site} can no longer tell whether its last commits followed a rewind. */
    void recordCompaction(CopyingSite site) {
        compactedSites.add(site);
        site.getLogs().forEach((partition, log) -> {
            if (getHistory(partition).hasCommitAt(site.name)) {
                getHistory(partition).addPossibleRewind(site.name);
                getHistory(partition)
                        .addCommit(
                                site.name,
                                log.toIndex(group.fetchOffset(site, partition)),
                                mesh.simulation.getNanoTime());
            }
        });
    }

    /** Without stored state, the last of a site's compacted commits looks like the first of an independent consumer. */
    void recordStateLoss(CopyingSite site) {
        conflictPermitted |= compactedSites.contains(site);
    }

    /** Records that a copy is about to be deleted. A commit that no worker has converted by then has no meaning. */
    void recordDeletion(CopyingSite site, OriginPartition partition) {
        long healthyNanos = lastHealthyNanos.getOrDefault(site.findLog(partition), 0L);
        long nowNanos = mesh.simulation.getNanoTime();
        boolean healthy = nowNanos - getLastFaultNanos(site, partition) >= MAX_AGE_NANOS;
        getHistory(partition)
                .discardCommitsAfter(site.name, (healthy ? nowNanos : healthyNanos) - MAX_UNAFFECTED_AGE_NANOS);
    }

    /** Records that the group's offset in {@code log} is about to expire. P5 gives the workers 10 s to restore it. */
    void recordExpiry(NumberedLog log) {
        expiryNanos.put(log, mesh.simulation.getNanoTime());
        dueRecordsNanos.remove(log);
        logsWithDueOffset.remove(log);
    }

    void permitConflict() {
        conflictPermitted = true;
    }

    void permitOverride() {
        overridePermitted = true;
        histories.values().forEach(PartitionHistory::discardUpperBounds);
    }

    /** Makes all commits so far due at {@code target}. */
    void markAllCommitsDue(CopyingSite target) {
        for (CopyingSite source : mesh.sites) {
            histories
                    .values()
                    .forEach(
                            history -> history.markCommitsDue(source.name, target.name, mesh.simulation.getNanoTime()));
        }
    }

    boolean isReported(String problemKind) {
        return mesh.sites.stream()
                .anyMatch(site -> site.getProblemKinds(group.name).contains(problemKind));
    }

    void checkStart(CopyingSite site, OriginPartition partition, long offset) {
        checkPosition(site, partition);
        NumberedLog log = site.findLog(partition);
        mesh.traceEvent(
                "{}: {} starts {} at record {} (committed offset {})",
                site,
                group.name,
                describePartition(partition),
                log.toIndex(offset),
                group.fetchOffset(site, partition));
        if (group.fetchOffset(site, partition) < 0) {
            sitesWithResetStart.add(site);
        }
        getHistory(partition).addStart(log.toIndex(offset));
        getHistory(partition).inheritPassedRecords(site.name, log.getStartIndex());
        if (group.fetchOffset(site, partition) >= 0
                && log.toIndex(group.fetchOffset(site, partition)) <= log.getStartIndex()) {
            getHistory(partition).addStartAtLogStart(site.name, log.getStartIndex());
        }
        if (offset != group.fetchOffset(site, partition)) {
            // The consumer started before its first offset was due, or retention has deleted its records.
            getHistory(partition).completeRecords(0, log.toIndex(offset));
        }
    }

    void checkTranslation(CopyingSite site, GroupRecord.OffsetCommit commit, long logOffset, boolean replacesOffset) {
        site.getLogs().forEach((partition, log) -> {
            if (!log.partition.equals(commit.partition())) {
                return;
            }
            int position = log.toIndex(commit.offset());
            int maxPosition = Math.max(getHistory(partition).getMaxCommit(), log.getStartIndex());
            mesh.traceEvent(
                    "{}: {} gets {} record {} (offset {})",
                    site,
                    group.name,
                    describePartition(partition),
                    position,
                    commit.offset());
            results.checkCondition(
                    Oracle.WITHIN_LOG,
                    commit.offset() <= log.log.getEndOffset(),
                    () -> describePosition(site, partition, position) + ", past the log end");
            results.checkCondition(
                    Oracle.NO_SKIP,
                    position <= maxPosition,
                    () -> describePosition(site, partition, position) + ", expected at most " + maxPosition);
            SimulatedConsumer consumer = group.findConsumer(site);
            // Nothing shows whether a member that joined before the restoration has fetched it.
            conflictPermitted |= !replacesOffset
                    && expiryNanos.containsKey(log)
                    && consumer != null
                    && consumer.isSubscribedBefore(log.partition.topic(), Long.MAX_VALUE);
            if (consumer != null && consumer.isSubscribedBefore(log.partition.topic(), logOffset)) {
                results.checkCondition(
                        Oracle.MEMBERS_KEEP_OFFSETS,
                        !replacesOffset,
                        () -> describePosition(site, partition, position) + ", which replaced the offset of a member");
            }
        });
        checkConflicts();
    }

    /** Makes the commits due that P5 covers by now, and checks the start that a consumer would make at each site. */
    void checkPositions() {
        recordActivity();
        checkConflicts();
        for (CopyingSite site : mesh.sites) {
            for (OriginPartition partition : site.getLogs().keySet()) {
                if (group.readsPartition(partition)) {
                    markCommitsDue(site, partition);
                    checkPosition(site, partition);
                }
            }
        }
    }

    /** Checks a group that has stopped everywhere, after all faults have ended. */
    void checkFalseRewinds(CopyingSite site) {
        site.getLogs().forEach((partition, log) -> {
            PartitionHistory history = getHistory(partition);
            int position = log.toIndex(group.fetchOffset(site, partition));
            if (history.hasOnlyAdvances() && isStopped(site)) {
                results.checkCondition(
                        Oracle.FALSE_REWIND_REPORTED,
                        position >= history.getMaxCommit()
                                || site.getProblemKinds(group.name).stream().anyMatch(REWIND_PROBLEMS::contains),
                        () -> describePosition(site, partition, position) + ", expected " + history.getMaxCommit()
                                + " or a report");
            }
        });
    }

    String describePosition(CopyingSite site, OriginPartition partition, int position) {
        return "%s (%s) has record %d of %s at %s"
                .formatted(group.name, group.client.protocol(), position, describePartition(partition), site);
    }

    private static String describePartition(OriginPartition partition) {
        return partition.site() + "/" + partition.topic() + "-" + partition.partition();
    }

    private void checkConflicts() {
        if (!overridePermitted && isReported(OVERRIDE_PROBLEM)) {
            results.checkCondition(
                    Oracle.OVERRIDE_REPORTED,
                    false,
                    () -> "a rewind of " + group.name + " was overridden before groups.max-overlap had elapsed");
        }
        boolean reported = isReported(CONFLICT_PROBLEM);
        if (!conflictPermitted) {
            results.checkCondition(
                    Oracle.NO_FALSE_CONFLICT,
                    !reported,
                    () -> group.name + " (" + group.client.protocol() + ") is in a conflict");
        } else if (reported) {
            histories.values().forEach(history -> history.discardBounds(mesh.simulation.getNanoTime()));
        }
    }

    private void markCommitsDue(CopyingSite target, OriginPartition partition) {
        long nowNanos = mesh.simulation.getNanoTime();
        long dueNanos = nowNanos - MAX_AGE_NANOS;
        NumberedLog log = target.findLog(partition);
        if (group.fetchOffset(target, partition) >= 0) {
            firstOffsetNanos.putIfAbsent(target, nowNanos);
        }
        if (getLastFaultNanos(target, partition) > dueNanos) {
            return;
        }
        lastHealthyNanos.put(log, nowNanos);
        long knownNanos = firstOffsetNanos.getOrDefault(target, nowNanos);
        // A consumer that has applied its reset policy gets no seed in a partition that is as old as its first commit.
        if (knownNanos <= dueNanos && (!sitesWithResetStart.contains(target) || log.creationNanos > knownNanos)) {
            logsWithDueOffset.add(log);
        }
        if (!isStopped(target)) {
            return;
        }
        dueRecordsNanos.put(log, dueNanos);
        for (CopyingSite source : mesh.sites) {
            if (!source.equals(target)
                    && getLastFaultNanos(source, partition) <= dueNanos
                    && faults.getLastCutNanos(source, target) <= dueNanos) {
                getHistory(partition).markCommitsDue(source.name, target.name, dueNanos);
                if (Math.max(faults.getLastWorkerChangeNanos(source), faults.getLastWorkerChangeNanos(target))
                        <= dueNanos) {
                    checkBrokerIsolation(source, target, partition);
                }
            }
        }
    }

    /** Returns until when {@code site} lacked the partition, or a fault suspended P5 for the group's position in it. */
    private long getLastFaultNanos(CopyingSite site, OriginPartition partition) {
        NumberedLog log = site.findLog(partition);
        return log == null
                ? Long.MAX_VALUE
                : Math.max(
                        Math.max(expiryNanos.getOrDefault(log, log.creationNanos), faults.getLastImpairedNanos(site)),
                        Math.max(
                                faults.getLastStallNanos(site, log.partition),
                                faults.getLastStallNanos(
                                        site, site.coordinator.getPartition(GroupRecord.TOPIC, group.name))));
    }

    private void checkBrokerIsolation(CopyingSite source, CopyingSite target, OriginPartition partition) {
        if (source.cluster.getBrokers().isFailoverInProgress()
                || target.cluster.getBrokers().isFailoverInProgress()) {
            long dueNanos = mesh.simulation.getNanoTime() - MAX_UNAFFECTED_AGE_NANOS;
            int bound = getHistory(partition).getLowerBound(source.name, dueNanos);
            if (bound > getHistory(partition).getLowerBound(target.name)
                    && bound <= target.findLog(partition).getEndIndexAt(dueNanos)) {
                boolean waitsForState = mayWaitForState(source, partition) || mayWaitForState(target, partition);
                checkLowerBound(
                        waitsForState ? Oracle.STATE_ISOLATION : Oracle.BROKER_ISOLATION, target, partition, bound);
            }
        }
    }

    /** Returns whether a failover at {@code site} may delay storing a new version. */
    private boolean mayWaitForState(CopyingSite site, OriginPartition partition) {
        SimulatedBrokers brokers = site.cluster.getBrokers();
        return brokers.isWriteStalled(site.coordinator.getPartition(ShardId.STATE_TOPIC, group.name))
                && mesh.simulation.getNanoTime() - getHistory(partition).getLastVersionChangeNanos()
                        < 2 * MAX_AGE_NANOS;
    }

    /** Checks that a start at {@code site} repeats no record before {@code bound}. */
    void checkLowerBound(Oracle oracle, CopyingSite site, OriginPartition partition, int bound) {
        if (bound > 0) {
            long offset = group.fetchOffset(site, partition);
            int position = offset < 0 ? -1 : site.findLog(partition).toIndex(offset);
            results.checkCondition(
                    oracle,
                    position >= bound,
                    () -> describePosition(site, partition, position) + ", expected at least " + bound);
        }
    }

    private void checkPosition(CopyingSite site, OriginPartition partition) {
        PartitionHistory history = getHistory(partition);
        NumberedLog log = site.findLog(partition);
        long offset = group.fetchOffset(site, partition);
        checkLowerBound(
                Oracle.BOUNDED_REPEATS,
                site,
                partition,
                Math.min(history.getLowerBoundInLog(site.name, log.getStartIndex()), getDueEndIndex(log)));
        if (logsWithDueOffset.contains(log) && log.getEndIndex() > history.getProcessedEnd()) {
            results.checkCondition(
                    Oracle.NO_SKIP_AT_LATEST,
                    offset >= 0,
                    () -> describePosition(site, partition, log.getEndIndex())
                            + " because it has no offset, expected at most " + history.getProcessedEnd());
        }
        int bound = Math.max(history.getUpperBound(site.name), log.getStartIndex());
        if (offset >= 0 && bound < history.getMaxCommit()) {
            results.checkCondition(
                    Oracle.REWIND_KEPT,
                    log.toIndex(offset) <= bound,
                    () -> describePosition(site, partition, log.toIndex(offset)) + ", expected at most " + bound);
        }
    }
}
