package io.sitemirror.worker.status;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the reports of a site's workers. */
public final class SiteAggregator {
    private static final long CURRENT_LAG_MS = 1_000;

    /** A link that the site uses to reach {@code remoteSites}. */
    public record LinkBudget(String name, List<String> remoteSites, long bitsPerSecond) {}

    private final List<WorkerReport> reports;
    private final List<StoredAges> storedAges;
    private final int workerCount;

    private SiteAggregator(List<WorkerReport> reports, int workerCount) {
        this.workerCount = workerCount;
        this.reports = reports;
        storedAges = reports.stream()
                .map(report -> report.current().storedAges())
                .filter(Objects::nonNull)
                .toList();
    }

    public static SiteStatus aggregate(
            String site,
            List<String> remoteSites,
            List<LinkBudget> budgets,
            List<SiteStatus.Worker> workers,
            List<WorkerReport> reports) {
        SiteAggregator aggregator = new SiteAggregator(selectCurrentReports(reports), workers.size());
        Map<String, Integer> problemCounts = new TreeMap<>();
        Map<String, Integer> incidentCounts = new TreeMap<>();
        for (WorkerReport report : reports) {
            report.problemCounts()
                    .forEach((kind, count) -> problemCounts.merge(
                            kind, Math.max(0, count - report.incidentCounts().getOrDefault(kind, 0)), Integer::sum));
            report.incidentCounts().forEach((kind, count) -> incidentCounts.merge(kind, count, Math::max));
        }
        incidentCounts.forEach((kind, count) -> problemCounts.merge(kind, count, Integer::sum));
        List<SiteStatus.Peer> peers =
                remoteSites.stream().map(aggregator::aggregatePeer).toList();
        OutageProblems outages = new OutageProblems(peers, budgets, reports);
        Set<Problem> problems = new LinkedHashSet<>(outages.listOutages());
        problems.forEach(outage -> problemCounts.merge(outage.kind(), 1, Integer::sum));
        reports.stream().flatMap(report -> report.problems().stream()).forEach(problem -> {
            if (outages.coversProblem(problem)) {
                problemCounts.computeIfPresent(problem.kind(), (kind, count) -> count > 1 ? count - 1 : null);
            } else {
                problems.add(problem);
            }
        });
        return new SiteStatus(
                site,
                workers,
                remoteSites.stream().map(aggregator::aggregateFlow).toList(),
                remoteSites.stream().map(aggregator::aggregateCheckpoints).toList(),
                peers,
                budgets.stream().map(aggregator::aggregateLink).toList(),
                problemCounts,
                List.copyOf(problems),
                incidentCounts);
    }

    /** A worker with an earlier assignment, as after a pause, reports shards that others own now. */
    private static List<WorkerReport> selectCurrentReports(List<WorkerReport> reports) {
        int generation = reports.stream()
                .map(report -> report.current().storedAges())
                .filter(Objects::nonNull)
                .mapToInt(StoredAges::generation)
                .max()
                .orElse(0);
        return reports.stream()
                .filter(report -> {
                    StoredAges ages = report.current().storedAges();
                    return ages == null || ages.generation() == 0 || ages.generation() == generation;
                })
                .toList();
    }

    private SiteStatus.Flow aggregateFlow(String origin) {
        Selection<FlowStatus> flows = new Selection<>(
                sample -> sample.flows().stream().filter(flow -> flow.origin().equals(origin)));
        OptionalLong storedLagMs = findUnreportedAge(StoredAges::recordsMs, origin);
        long lagMs = Math.max(flows.getMax(FlowStatus::lagMs), storedLagMs.orElse(0));
        // Without the stored times, a worker's lag starts at its takeover.
        boolean lagKnown = storedAges.isEmpty()
                ? flows.getCurrent().filter(flow -> !flow.initialCopyPending()).count() >= workerCount
                : lagMs != Long.MAX_VALUE
                        && storedAges.stream()
                                .noneMatch(ages -> ages.firstCopyOrigins().contains(origin));
        // A report without stored ages does not tell which shards it covers.
        boolean shardUnreported = storedLagMs.isPresent() && storedAges.size() == reports.size();
        boolean backlogKnown = !shardUnreported
                && flows.getCurrent().filter(FlowStatus::hasKnownBacklog).count() >= workerCount;
        return new SiteStatus.Flow(
                origin,
                Math.max(flows.getSum(FlowStatus::partitionCount), flows.getMax(FlowStatus::sitePartitionCount)),
                flows.getSum(FlowStatus::activePartitionCount),
                flows.getSum(FlowStatus::blockedPartitionCount),
                flows.getRate(FlowStatus::copiedRecords),
                flows.getRate(FlowStatus::copiedBytes),
                backlogKnown ? flows.getSum(FlowStatus::backlogRecords) : null,
                flows.getMax(flow -> Math.min(flow.backlogAgeMs(), flow.lagMs())),
                lagKnown ? lagMs : SiteStatus.Flow.UNKNOWN_LAG_MS,
                backlogKnown ? estimateRecoverySeconds(flows) : null,
                aggregateCatchUp(flows, shardUnreported),
                Math.max(0, flows.getMax(flow -> flow.lagMs() + flow.heldMs()) - lagMs));
    }

    /** Returns the highest stored age among the shards that no report is known to cover. */
    private OptionalLong findUnreportedAge(
            Function<StoredAges, Map<String, Map<Integer, Long>>> selector, String remoteSite) {
        List<Map<Integer, Long>> agesByWorker = storedAges.stream()
                .map(ages -> selector.apply(ages).getOrDefault(remoteSite, Map.of()))
                .toList();
        Map<Integer, Long> agesByShard = new HashMap<>();
        agesByWorker.forEach(ages -> ages.forEach((shard, ageMs) -> agesByShard.merge(shard, ageMs, Math::min)));
        agesByWorker.forEach(ages -> agesByShard.keySet().retainAll(ages.keySet()));
        if (storedAges.size() < reports.size()) {
            // The leader may be of a release that does not store this time.
            agesByShard.remove(StoredAges.LEADER_SHARD);
        }
        // A worker of release 0.1.0 covers shards for which it stores no time.
        return agesByShard.values().stream()
                .mapToLong(Long::longValue)
                .filter(ageMs -> ageMs != Long.MAX_VALUE || storedAges.size() == reports.size())
                .max();
    }

    private CatchUpStatus aggregateCatchUp(Selection<FlowStatus> flows, boolean shardUnreported) {
        // A worker reports no flow until it has its assignment and the topic catalog, and a new copy only later.
        boolean complete = !shardUnreported
                && flows.getCurrent().count() == reports.size()
                && flows.getSum(FlowStatus::partitionCount) >= flows.getMax(FlowStatus::sitePartitionCount);
        return new CatchUpStatus(
                flows.getSum(flow -> flow.catchUp().laggingPartitionCount()),
                complete ? flows.getMin(flow -> flow.catchUp().unchangedMs()) : 0,
                flows.getSum(flow -> flow.catchUp().joiningPartitionCount()));
    }

    private static @Nullable Double estimateRecoverySeconds(Selection<FlowStatus> flows) {
        if (flows.getMax(FlowStatus::lagMs) <= CURRENT_LAG_MS) {
            return 0.0;
        }
        double drainRate = -flows.getRate(FlowStatus::backlogRecords);
        return drainRate > 0 ? flows.getSum(FlowStatus::backlogRecords) / drainRate : null;
    }

    private CheckpointStatus aggregateCheckpoints(String source) {
        Selection<CheckpointStatus> checkpoints = new Selection<>(sample -> sample.checkpoints().stream()
                .filter(checkpoint -> checkpoint.source().equals(source)));
        long storedAgeMs = findUnreportedAge(StoredAges::positionsMs, source).orElse(0);
        boolean ageKnown = storedAgeMs != Long.MAX_VALUE;
        return new CheckpointStatus(
                        source,
                        (int) checkpoints.getSum(CheckpointStatus::groupCount),
                        checkpoints.getSum(CheckpointStatus::clampedPositionCount),
                        (int) checkpoints.getSum(CheckpointStatus::conflictCount),
                        checkpoints.getSum(CheckpointStatus::translatedPositions),
                        Math.max(checkpoints.getMax(CheckpointStatus::computeImportAgeMs), ageKnown ? storedAgeMs : 0),
                        ageKnown
                                && checkpoints.getCurrent().findAny().isPresent()
                                && checkpoints.getCurrent().allMatch(CheckpointStatus::initialImportComplete))
                .withValidationAge(
                        ageKnown ? checkpoints.getMax(CheckpointStatus::ageMs) : SiteStatus.Flow.UNKNOWN_LAG_MS);
    }

    private SiteStatus.Peer aggregatePeer(String peerSite) {
        Selection<PeerTraffic> traffic = selectTraffic(List.of(peerSite));
        Map<String, PeerTraffic> services = new TreeMap<>();
        traffic.getCurrent()
                .forEach(entry -> services.merge(
                        entry.service(),
                        entry,
                        (first, second) -> new PeerTraffic(
                                peerSite,
                                first.service(),
                                first.connectionCount() + second.connectionCount(),
                                first.sentBytes() + second.sentBytes(),
                                first.receivedBytes() + second.receivedBytes())));
        return new SiteStatus.Peer(
                peerSite,
                traffic.getSum(PeerTraffic::connectionCount),
                8 * traffic.getRate(PeerTraffic::sentBytes),
                8 * traffic.getRate(PeerTraffic::receivedBytes),
                traffic.getSum(PeerTraffic::connectionCount) == 0 ? sumUnsentRecords(peerSite) : null,
                List.copyOf(services.values()));
    }

    /** A worker that started after the disconnect does not know what its predecessor had sent. */
    private @Nullable Long sumUnsentRecords(String target) {
        Selection<UnsentStatus> unsent = new Selection<>(sample ->
                sample.unsent().stream().filter(entry -> entry.target().equals(target)));
        boolean complete = reports.size() == workerCount
                && unsent.getCurrent().findAny().isPresent()
                && unsent.getMin(UnsentStatus::offsetCount) >= 0
                && reports.stream()
                        .allMatch(report -> report.current().uptimeMs() > unsent.getMax(UnsentStatus::disconnectedMs));
        return complete ? unsent.getSum(UnsentStatus::offsetCount) : null;
    }

    private SiteStatus.Link aggregateLink(LinkBudget budget) {
        Selection<PeerTraffic> traffic = selectTraffic(budget.remoteSites());
        return new SiteStatus.Link(
                budget.name(),
                budget.remoteSites(),
                budget.bitsPerSecond(),
                8 * traffic.getRate(PeerTraffic::sentBytes),
                8 * traffic.getRate(PeerTraffic::receivedBytes));
    }

    private Selection<PeerTraffic> selectTraffic(List<String> sites) {
        return new Selection<>(sample -> sample.traffic().stream().filter(traffic -> sites.contains(traffic.site())));
    }

    /** The entries that {@code selector} picks from each worker's samples. */
    private final class Selection<T> {
        private final Function<WorkerSample, Stream<T>> selector;

        Selection(Function<WorkerSample, Stream<T>> selector) {
            this.selector = selector;
        }

        Stream<T> getCurrent() {
            return reports.stream().map(WorkerReport::current).flatMap(selector);
        }

        long getSum(ToLongFunction<T> field) {
            return getCurrent().mapToLong(field).sum();
        }

        long getMin(ToLongFunction<T> field) {
            return getCurrent().mapToLong(field).min().orElse(0);
        }

        long getMax(ToLongFunction<T> field) {
            return getCurrent().mapToLong(field).max().orElse(0);
        }

        double getRate(ToLongFunction<T> field) {
            return reports.stream()
                    .mapToDouble(report -> report.computeRate(
                            sample -> selector.apply(sample).mapToLong(field).sum()))
                    .sum();
        }
    }
}
