package io.sitemirror.worker.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.SiteAggregator.LinkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteAggregatorTest {
    private static final List<SiteStatus.Worker> WORKERS =
            List.of(new SiteStatus.Worker("a:1", true, true), new SiteStatus.Worker("b:1", false, true));

    @Test
    void sumsRatesAndEstimatesRecoveryFromShrinkingBacklog() {
        SiteStatus status = aggregate(WORKERS, createReport(4_000, 500), createReport(2_000, 900));

        assertThat(status.flows().get(0))
                .isEqualTo(new SiteStatus.Flow(
                        "north",
                        20,
                        18,
                        2,
                        3_000,
                        3_000_000,
                        6_000L,
                        0,
                        60_000,
                        3.0,
                        new CatchUpStatus(4, 2_000, 0),
                        0));
        assertThat(status.links()).containsExactly(new SiteStatus.Link("uplink", List.of("north"), 400, 800, 8_000));
        assertThat(status.checkpoints().get(0).ageMs()).isEqualTo(900);
    }

    @Test
    void hasNoEstimateWhileBacklogGrows() {
        assertThat(aggregate(WORKERS, createReport(6_000, 0), createReport(6_000, 0))
                        .flows()
                        .get(0)
                        .estimatedRecoveryS())
                .isNull();
    }

    @Test
    void hasNoBacklogWhileAWorkerDoesNotAnswer() {
        assertThat(aggregate(WORKERS, createReport(0, 0)).flows().get(0).backlogRecords())
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, true"})
    void outageIsOneProblem(int connectionCount, boolean siteReported) {
        WorkerReport report = createOutageReport(connectionCount, siteReported);

        SiteStatus status = aggregate(WORKERS, report, report);

        assertThat(status.problems()).map(Problem::kind).containsExactly("site_unreachable", "partition_blocked");
        assertThat(status.problemCounts()).isEqualTo(Map.of("site_unreachable", 1, "partition_blocked", 2));
    }

    @Test
    void problemsOfAReachableSiteStaySeparate() {
        WorkerReport report = createOutageReport(1, false);

        assertThat(aggregate(WORKERS, report).problems()).isEqualTo(report.problems());
    }

    private static WorkerReport createOutageReport(int connectionCount, boolean siteReported) {
        WorkerSample sample = new WorkerSample(
                0,
                List.of(),
                List.of(),
                List.of(new PeerTraffic("north", "records", connectionCount, 0, 0)),
                List.of());
        List<Problem> problems = new ArrayList<>(List.of(
                new Problem("budget_lease_missing", "uplink", "", ""),
                new Problem("checkpoints_stale", "north", "", ""),
                new Problem("copy_lagging", "north", "", ""),
                new Problem("origin_worker_unreachable", "north n:1", "", ""),
                new Problem("partition_blocked", "north.orders-0", "", "")));
        if (siteReported) {
            problems.add(new Problem("site_unreachable", "north", "", ""));
        }
        return new WorkerReport(
                sample,
                sample,
                problems.stream().collect(Collectors.toMap(Problem::kind, problem -> 1)),
                problems,
                Map.of());
    }

    private static SiteStatus aggregate(List<SiteStatus.Worker> workers, WorkerReport... reports) {
        return SiteAggregator.aggregate(
                "harbor",
                List.of("north"),
                List.of(new LinkBudget("uplink", List.of("north"), 400)),
                workers,
                List.of(reports));
    }

    private static WorkerReport createReport(long backlogRecords, long checkpointAgeMs) {
        return new WorkerReport(
                createSample(3, backlogRecords, checkpointAgeMs),
                createSample(1, 5_000, 0),
                Map.of(),
                List.of(),
                Map.of());
    }

    private static WorkerSample createSample(long seconds, long backlogRecords, long checkpointAgeMs) {
        return new WorkerSample(
                seconds * 1_000,
                List.of(new FlowStatus(
                        "north",
                        10,
                        9,
                        1,
                        seconds * 1_500,
                        seconds * 1_500_000,
                        backlogRecords,
                        0,
                        60_000,
                        false,
                        Long.MAX_VALUE,
                        new CatchUpStatus(2, backlogRecords, 0))),
                List.of(new CheckpointStatus("north", 5, 0, 0, 0, checkpointAgeMs, true)),
                List.of(new PeerTraffic("north", "records", 1, seconds * 50, seconds * 500)),
                List.of());
    }
}
