package io.sitemirror.worker.status;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether groups can move to a site with few repeats. */
public final class Readiness {
    public static final String REJECTED_GROUP_PROBLEM = "position_commit_rejected";
    public static final String WITHHELD_GROUP_PROBLEM = "position_withheld";
    public static final String REWOUND_GROUP_PROBLEM = "position_rewound";

    private static final String CONFIG_MISMATCH_PROBLEM = "config_mismatch";

    /** What a caller may choose not to wait for. */
    public enum Condition {
        STALLED,
        REJECTED,
        WITHHELD,
        CONFLICT,
        WOULD_SKIP,
        PARTLY_MIRRORED,
        LONGER_COPY,
        OUTPUT_STRANDED,
        CONFIG_MISMATCH
    }

    /** The time without progress after which a site counts as dark, and a partition as stalled. */
    private static final long STALL_TIMEOUT_MS = 30_000;

    /** The longest delay of an offset sync plus that of a clamped position's next evaluation. */
    private static final long CLAMP_DELAY_MS = 2_500;

    private final List<String> failures = new ArrayList<>();
    private final List<String> exclusions = new ArrayList<>();
    private final List<String> presumedDarkSites = new ArrayList<>();
    private final List<String> excludedSites;
    private final Set<Condition> acceptedConditions;

    /** Assesses the positions and records from all sites except {@code ignoredSites}. */
    public Readiness(SiteStatus status, Collection<String> ignoredSites, Set<Condition> acceptedConditions) {
        this.acceptedConditions = acceptedConditions;
        checkWorkers(status.workers());
        checkRejectedGroups(status);
        checkProblems(
                status,
                WITHHELD_GROUP_PROBLEM,
                Condition.WITHHELD,
                "Open transactions withhold the positions of %d groups");
        checkProblems(
                status, "position_conflict", Condition.CONFLICT, "Several sites advance the positions of %d groups");
        checkProblems(
                status,
                "position_below_log_start",
                Condition.WOULD_SKIP,
                "This site has deleted unread records of %d groups");
        checkProblems(
                status,
                "position_limit_exceeded",
                Condition.PARTLY_MIRRORED,
                "%d groups or shards exceed a limit on positions");
        checkProblems(
                status,
                "longer_copy_at_peer",
                Condition.LONGER_COPY,
                "Peers hold records that this site lacks in %d cases");
        checkPassedRecords(status);
        checkWorkerFiles(status);
        checkIncidents(status);
        checkAmbiguousRewinds(status);
        excludedSites = new ArrayList<>(ignoredSites);
        boolean isolated = isIsolated(status);
        for (SiteStatus.Flow flow : status.flows()) {
            if (!isOriginDark(status, flow)) {
                continue;
            }
            if (isolated && !ignoredSites.contains(flow.origin())) {
                failures.add("This site reaches no other, so its own link may be down. If " + flow.origin()
                        + " is dark, add ignore=" + flow.origin() + ".");
            } else {
                exclusions.add("Site " + flow.origin() + " is unreachable; its positions and records are not awaited.");
                if (!ignoredSites.contains(flow.origin())) {
                    presumedDarkSites.add(flow.origin());
                }
            }
            excludedSites.add(flow.origin());
        }
        long maxCheckpointAgeMs = 0;
        for (CheckpointStatus checkpoint : status.checkpoints()) {
            if (!excludedSites.contains(checkpoint.source()) && checkPositions(checkpoint)) {
                maxCheckpointAgeMs = Math.max(maxCheckpointAgeMs, checkpoint.computeImportAgeMs());
            }
        }
        for (SiteStatus.Flow flow : status.flows()) {
            if (!excludedSites.contains(flow.origin())) {
                checkRecords(flow, maxCheckpointAgeMs);
            }
        }
    }

    /** Returns why the site is not ready; empty if it is. */
    public List<String> getFailures() {
        return failures;
    }

    /** Returns what is not current, but no longer delays readiness. */
    public List<String> getExclusions() {
        return exclusions;
    }

    /** Returns the ignored and the unreachable sites, whose records are not awaited. */
    public List<String> getExcludedSites() {
        return excludedSites;
    }

    /** Adds the {@code groupCount} transactional groups whose position is later than the records from {@code site}. */
    public void checkStrandedGroups(String site, int groupCount) {
        if (groupCount > 0) {
            addCondition(
                    Condition.OUTPUT_STRANDED,
                    "This site may lack the output of " + groupCount + " transactional groups of " + site
                            + ", which `sitemirror audit` names. Rewind them with `sitemirror failover --consistent`.");
        }
    }

    public void addUnansweredBrokers() {
        failures.add("The broker that coordinates this site's workers does not answer.");
    }

    /** Returns whether an unreachable site is left out, which the reachable ones must confirm. */
    public boolean hasPresumedDarkSites() {
        return !presumedDarkSites.isEmpty();
    }

    /**
     * Adds a failure for each presumed dark site that {@code peer} reaches, since its groups may still be running.
     *
     * @param connectedSites the sites to which {@code peer} is connected, or null if it did not answer
     */
    public void checkPeerConnections(String peer, @Nullable Set<String> connectedSites) {
        for (String site : presumedDarkSites) {
            if (connectedSites == null) {
                failures.add("Site " + peer + " has not confirmed that " + site + " is dark. If it is, add ignore="
                        + site + ".");
            } else if (connectedSites.contains(site)) {
                failures.add("Site " + site + " is running: " + peer + " reaches it, but this site does not."
                        + " To start anyway, add ignore=" + site + ".");
            }
        }
    }

    /** Of only two sites, the one that was running when the contact ended counts as the survivor. */
    private static boolean isIsolated(SiteStatus status) {
        return status.peers().stream().allMatch(peer -> peer.connectionCount() == 0)
                && (status.peers().size() > 1
                        || !status.checkpoints().stream().allMatch(CheckpointStatus::initialImportComplete));
    }

    /** The flow's time starts with the worker's assignment, so the wait for the local brokers does not count. */
    private static boolean isOriginDark(SiteStatus status, SiteStatus.Flow flow) {
        return flow.catchUp().unchangedMs() > STALL_TIMEOUT_MS
                && status.peers().stream()
                        .noneMatch(peer -> peer.site().equals(flow.origin()) && peer.connectionCount() > 0)
                && status.checkpoints().stream()
                        .anyMatch(checkpoint -> checkpoint.source().equals(flow.origin())
                                && checkpoint.computeImportAgeMs() > STALL_TIMEOUT_MS);
    }

    private void checkWorkers(List<SiteStatus.Worker> workers) {
        if (workers.stream().noneMatch(SiteStatus.Worker::leader)) {
            failures.add("The workers have no assignment yet.");
        }
        workers.stream()
                .filter(worker -> !worker.reachable())
                .forEach(worker -> failures.add("Worker " + worker.address() + " does not answer."));
    }

    private void checkRejectedGroups(SiteStatus status) {
        int rejectedCount = status.problemCounts().getOrDefault(REJECTED_GROUP_PROBLEM, 0);
        int groupCount = status.checkpoints().stream()
                .mapToInt(CheckpointStatus::groupCount)
                .sum();
        if (rejectedCount > 0) {
            String reason = "The brokers reject the positions of " + rejectedCount
                    + " groups, which `sitemirror status` names.";
            if (rejectedCount <= Math.max(1, groupCount / 2)) {
                addCondition(Condition.REJECTED, reason);
            } else {
                failures.add(reason);
            }
        }
    }

    private void checkProblems(SiteStatus status, String problemKind, Condition condition, String reason) {
        int count = status.problemCounts().getOrDefault(problemKind, 0);
        if (count > 0) {
            addCondition(
                    condition, reason.replace("%d", Integer.toString(count)) + ", which `sitemirror status` names.");
        }
    }

    private void checkPassedRecords(SiteStatus status) {
        checkProblems(
                status, "incidents_unknown", Condition.LONGER_COPY, "%d workers have not read the stored incidents");
        for (String kind : Incident.PASSED_RECORDS_KINDS) {
            checkProblems(
                    status,
                    kind,
                    Condition.LONGER_COPY,
                    "A peer may hold records that this site has passed in %d partitions with the open incident "
                            + kind);
        }
    }

    /** Each worker mirrors only what its own file selects. A difference between two sites has the other site as its subject. */
    private void checkWorkerFiles(SiteStatus status) {
        long siteMismatchCount = status.problems().stream()
                .filter(problem -> problem.kind().equals(CONFIG_MISMATCH_PROBLEM)
                        && status.peers().stream().anyMatch(peer -> peer.site().equals(problem.subject())))
                .count();
        if (status.problemCounts().getOrDefault(CONFIG_MISMATCH_PROBLEM, 0) > siteMismatchCount) {
            addCondition(
                    Condition.CONFIG_MISMATCH,
                    "The configuration files of this site's workers differ, as `sitemirror status` shows.");
        }
    }

    /** Waiting restores no record, and the groups that would skip one have their own condition. */
    private void checkIncidents(SiteStatus status) {
        if (!status.incidentCounts().isEmpty()) {
            exclusions.add("These incidents are not acknowledged: " + status.incidentCounts() + ".");
        }
    }

    /** Waiting does not end them, and a start skips nothing. */
    private void checkAmbiguousRewinds(SiteStatus status) {
        int groupCount = status.problemCounts().getOrDefault(REWOUND_GROUP_PROBLEM, 0);
        if (groupCount > 0) {
            exclusions.add(
                    "The positions of " + groupCount
                            + " groups, which `sitemirror status` names, were lowered by a rewind or a late commit. They would repeat records.");
        }
    }

    private void addCondition(Condition condition, String reason) {
        if (acceptedConditions.contains(condition)) {
            exclusions.add(reason);
        } else {
            failures.add(
                    reason + " To start anyway, add accept=" + condition.name().toLowerCase(Locale.ROOT) + ".");
        }
    }

    /** Returns whether the positions are current. */
    private boolean checkPositions(CheckpointStatus checkpoint) {
        if (checkpoint.hasCurrentPositions()) {
            return true;
        }
        failures.add("Positions from " + checkpoint.source() + " are "
                + (checkpoint.initialImportComplete()
                        ? checkpoint.computeImportAgeMs() / 1000 + " s old."
                        : "not imported yet."));
        return false;
    }

    private void checkRecords(SiteStatus.Flow flow, long maxCheckpointAgeMs) {
        long laggingCount = flow.catchUp().laggingPartitionCount();
        long unchangedMs = flow.catchUp().unchangedMs();
        String partitions = laggingCount + " of " + flow.partitionCount() + " partitions from " + flow.origin();
        if (flow.catchUp().joiningPartitionCount() > 0) {
            failures.add("The lag of " + flow.catchUp().joiningPartitionCount() + " partitions from " + flow.origin()
                    + " is not known yet.");
        }
        if (laggingCount == 0) {
            if (unchangedMs < CLAMP_DELAY_MS + maxCheckpointAgeMs) {
                failures.add("Positions may not have followed the records from " + flow.origin() + " yet.");
            }
        } else if (unchangedMs > STALL_TIMEOUT_MS && laggingCount <= Math.max(1, flow.partitionCount() / 2)) {
            addCondition(Condition.STALLED, partitions + " are stalled.");
        } else {
            failures.add(partitions + " are behind.");
        }
    }
}
