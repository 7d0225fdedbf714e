package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.Verdict;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.status.CheckpointStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** Compares what workers and commands report about one group with what a consumer then receives. */
record ReportChecker(SimulatedGroup group, CopyingMesh mesh, FaultInjector faults, OracleResults results) {
    /** The time from reading an age to a consumer's first fetch, in which a running lookup or commit completes. */
    private static final Duration START_DELAY = Duration.ofSeconds(1);

    /** An inactive group's offsets reflect each commit that is older than the age, unless a problem names the group. */
    void checkAges() {
        long nowNanos = mesh.simulation.getNanoTime();
        for (CopyingSite target : mesh.sites) {
            if (isAgeApplicable(target)) {
                Map<String, Long> agesMs = target.getReportedStatus().stream()
                        .collect(Collectors.toMap(CheckpointStatus::source, status -> status.ageMs(), Math::max));
                mesh.simulation.schedule(START_DELAY, () -> {
                    if (isAgeApplicable(target)) {
                        agesMs.forEach((source, ageMs) ->
                                checkAge(source, target, nowNanos - TimeUnit.MILLISECONDS.toNanos(ageMs)));
                    }
                });
            }
        }
    }

    /** Checks the output of {@code positions} at {@code site}, for a group that has stopped everywhere. */
    void checkStates(CopyingSite site) {
        List<GroupSummary.Position> reports = new SimulatedCommands(mesh)
                .describeGroup(site, group.name)
                .map(GroupSummary::getPositionsList)
                .orElse(List.of());
        site.getLogs().forEach((partition, log) -> {
            long offset = group.fetchOffset(site, partition);
            GroupSummary.Position report = reports.stream()
                    .filter(each -> log.partition.equals(new TopicPartition(each.getTopic(), each.getPartition())))
                    .findFirst()
                    .orElse(null);
            results.checkCondition(
                    Oracle.REPORTED_STATE,
                    report == null ? offset < 0 : isAccurate(report, site, partition),
                    () -> group.checker.describePosition(site, partition, log.toIndex(offset)) + ", offset " + offset
                            + ", reported as " + String.valueOf(report).replace('\n', ' '));
        });
    }

    /** Runs {@code failover} for a group that has no consumer at {@code target}, and checks its exit code. */
    void checkFailover(CopyingSite target, Duration timeout, boolean faultsEnded) {
        List<FailoverReport.Group> reports = new ArrayList<>();
        SimulatedCommands commands = new SimulatedCommands(
                mesh, new SimulatedCommands(mesh).onReport().andThen(report -> reports.addAll(report.groups())));
        boolean succeeded = commands.runFailover(target, group.name, timeout);
        if (!reports.isEmpty()
                && reports.get(reports.size() - 1).findings().stream()
                        .anyMatch(finding -> finding.cause() == Verdict.Cause.CONFLICT_WOULD_SKIP)) {
            succeeded = commands.runFailover(target, SimulatedCommands.createResolution(group.name, null), timeout);
        }
        mesh.traceEvent("{}: failover of {} exits with {}", target, group.name, succeeded ? 0 : 1);
        // A consumer waits for an open translation, if that completes.
        for (int step = 0; step < 20 && !target.coordinator.isStable(group.name); step++) {
            mesh.simulation.advanceTime(Duration.ofMillis(10));
        }
        List<OriginPartition> partitions = mesh.sites.stream()
                .flatMap(site -> site.getLogs().keySet().stream())
                .distinct()
                .filter(group::readsPartition)
                .toList();
        if (succeeded) {
            group.checker.markAllCommitsDue(target);
            partitions.forEach(partition -> checkPlannedStart(target, partition));
        } else if (faultsEnded
                && !reports.isEmpty()
                && Long.valueOf(0).equals(reports.get(reports.size() - 1).skippedRecordCount())) {
            partitions.forEach(partition -> checkNoSkippedRecord(target, partition));
        }
        boolean resolved =
                reports.stream().anyMatch(report -> report.state() == FailoverReport.State.CONFLICT_RESOLVED);
        if (faultsEnded && resolved) {
            // The command that ends a conflict exits with 1, and NO_FALSE_CONFLICT judges the conflict. The next one
            // must complete.
            checkFailover(target, timeout, true);
        } else if (faultsEnded && partitions.stream().allMatch(partition -> isAtLastCommit(target, partition))) {
            results.checkCondition(
                    Oracle.FAILOVER_COMPLETES,
                    succeeded,
                    () -> "failover of " + group.name + " (" + group.client.protocol() + ") to " + target
                            + " exits with 1");
        }
    }

    private boolean isAgeApplicable(CopyingSite target) {
        return target.isAssignmentApplied()
                && group.checker.isStopped(target)
                && group.isCoordinatorAvailable(target)
                && target.coordinator.isStable(group.name)
                && !target.getProblemKinds(group.name).contains(GroupChecker.CONFLICT_PROBLEM);
    }

    private void checkAge(String source, CopyingSite target, long translatedNanos) {
        target.getLogs()
                .forEach((partition, log) -> group.checker.checkLowerBound(
                        Oracle.REPORTED_AGE,
                        target,
                        partition,
                        Math.min(
                                group.checker.getHistory(partition).getLowerBound(source, translatedNanos),
                                group.checker.getDueEndIndex(log))));
    }

    private boolean isAccurate(GroupSummary.Position report, CopyingSite site, OriginPartition partition) {
        NumberedLog log = site.findLog(partition);
        long offset = group.fetchOffset(site, partition);
        int position = log.toIndex(offset);
        int checkpoint = mesh.getSite(partition.site()).findLog(partition).toIndex(report.getOriginOffset());
        return switch (report.getState()) {
            case "EXACT", "LOCAL" -> report.getCommittedOffset() == offset && position == checkpoint;
            case "CLAMPED" -> report.getMissingRecordCount() >= checkpoint - position;
            case "RAISED" -> position == log.getStartIndex() && position >= checkpoint;
            default -> report.getCommittedOffset() == offset;
        };
    }

    private void checkPlannedStart(CopyingSite target, OriginPartition partition) {
        PartitionHistory history = group.checker.getHistory(partition);

        int minPosition = Math.max(history.getCommittedLowerBound(target.name), history.getMinStart());
        int maxPosition = Math.min(history.getProcessedEnd(), history.getUpperBound(target.name));
        int position = findStartPosition(target, partition);
        results.checkCondition(
                Oracle.FAILOVER_SUCCESS,
                position >= minPosition && position <= maxPosition,
                () -> group.checker.describePosition(target, partition, position) + ", expected " + minPosition + " to "
                        + maxPosition);
    }

    private void checkNoSkippedRecord(CopyingSite target, OriginPartition partition) {
        int position = findStartPosition(target, partition);
        results.checkCondition(
                Oracle.REPORTED_STATE,
                position <= group.checker.getHistory(partition).getProcessedEnd(),
                () -> group.checker.describePosition(target, partition, position)
                        + ", and failover counts no skipped record");
    }

    private boolean isAtLastCommit(CopyingSite site, OriginPartition partition) {
        int maxCommit = group.checker.getHistory(partition).getMaxCommit();
        return group.checker.getHistory(partition).hasCommitOutside(site.name)
                && findStartPosition(site, partition) == maxCommit
                && site.findLog(partition).getStartIndex() < maxCommit;
    }

    /** Returns the first record that a consumer with {@code auto.offset.reset=latest} would receive. */
    private int findStartPosition(CopyingSite site, OriginPartition partition) {
        NumberedLog log = site.findLog(partition);
        if (log == null) {
            return 0;
        }
        long offset = group.fetchOffset(site, partition);
        return offset < log.log.getStartOffset() ? log.getEndIndex() : log.toIndex(offset);
    }
}
