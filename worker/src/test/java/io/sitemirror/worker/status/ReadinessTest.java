package io.sitemirror.worker.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadinessTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            current           |  0 | 60000 |   900 | 1 | '' | ''
            stale positions   |  0 | 60000 | 11000 | 1 | Positions from north are 11 s old. | ''
            shrinking backlog |  1 |     0 |   900 | 1 | 1 of 10 partitions from north are behind. | ''
            backlog just gone |  0 |  3000 |   900 | 1 | Positions may not have followed the records from north yet. | ''
            positions follow  |  0 |  3400 |   900 | 1 | '' | ''
            briefly stalled   |  1 | 30000 |   900 | 1 | 1 of 10 partitions from north are behind. | ''
            stalled minority  |  1 | 30001 |   900 | 1 | 1 of 10 partitions from north are stalled. To start anyway, add accept=stalled. | ''
            stalled majority  |  6 | 90000 |   900 | 1 | 6 of 10 partitions from north are behind. | ''
            dark site         | 10 | 30001 | 40000 | 0 | '' | Site north is unreachable; its positions and records are not awaited.
            late assignment   | 10 |  1000 | 40000 | 0 | Positions from north are 40 s old. 10 of 10 partitions from north are behind. | ''
            site reconnected  | 10 | 30001 | 40000 | 1 | Positions from north are 40 s old. 10 of 10 partitions from north are behind. | ''
            """)
    void assessesPositionsAndRecords(
            String name,
            int laggingCount,
            long unchangedMs,
            long ageMs,
            int connectionCount,
            String expectedFailures,
            String expectedExclusions) {
        SiteStatus status =
                aggregateSamples(createSample(new CatchUpStatus(laggingCount, unchangedMs, 0), ageMs, connectionCount));

        Readiness readiness = new Readiness(status, List.of(), Set.of());

        assertThat(String.join(" ", readiness.getFailures())).isEqualTo(expectedFailures);
        assertThat(String.join(" ", readiness.getExclusions())).isEqualTo(expectedExclusions);
        assertThat(new Readiness(status, List.of("north"), Set.of()).getFailures())
                .isEmpty();
    }

    @Test
    void positionBelowAnUnvalidatedCopyEndRaisesTheAgeAndDelaysNoOtherGroup() {
        WorkerSample current = createSample(new CatchUpStatus(0, 60_000, 0), 900, 1);
        CheckpointStatus delayed = current.checkpoints().get(0).withValidationAge(90_000);

        SiteStatus status = aggregateSamples(
                current, new WorkerSample(0, current.flows(), List.of(delayed), current.traffic(), List.of()));

        assertThat(status.checkpoints().get(0).ageMs()).isEqualTo(90_000);
        assertThat(new Readiness(status, List.of(), Set.of()).getFailures()).isEmpty();
    }

    @Test
    void waitsForAWorkerThatReportsNoFlowYet() {
        WorkerSample current = createSample(new CatchUpStatus(0, 60_000, 0), 900, 1);
        WorkerSample starting = new WorkerSample(0, List.of(), current.checkpoints(), List.of(), List.of());

        assertThat(new Readiness(aggregateSamples(current, starting), List.of(), Set.of()).getFailures())
                .hasSize(1);
    }

    @Test
    void waitsUntilTheLagOfATakenOverPartitionIsKnown() {
        SiteStatus status = aggregateSamples(createSample(new CatchUpStatus(0, 60_000, 2), 900, 1));

        assertThat(new Readiness(status, List.of(), Set.of()).getFailures())
                .containsExactly("The lag of 2 partitions from north is not known yet.");
    }

    @Test
    void waitsForAnUnreachableWorker() {
        assertThat(new Readiness(aggregateSamples(), List.of(), Set.of()).getFailures())
                .contains("Worker a:1 does not answer.", "Positions from north are not imported yet.");
    }

    @Test
    void namesAmbiguousRewindsWithoutWaitingForThem() {
        SiteStatus status =
                aggregateSamples(Map.of("position_rewound", 2), createSample(new CatchUpStatus(0, 60_000, 0), 500, 1));

        Readiness readiness = new Readiness(status, List.of(), Set.of());

        assertThat(readiness.getFailures()).isEmpty();
        assertThat(readiness.getExclusions()).singleElement().asString().contains("2 groups", "repeat");
    }

    @Test
    void waitsForWithheldGroupsUnlessTheyAreAccepted() {
        SiteStatus status =
                aggregateSamples(Map.of("position_withheld", 1), createSample(new CatchUpStatus(0, 60_000, 0), 500, 1));

        assertThat(new Readiness(status, List.of(), Set.of()).getFailures())
                .singleElement()
                .asString()
                .contains("accept=withheld");
        assertThat(new Readiness(status, List.of(), Set.of(Readiness.Condition.WITHHELD)).getFailures())
                .isEmpty();
    }

    @Test
    void waitsForRejectedGroupsUnlessTheyAreAnAcceptedMinority() {
        WorkerSample sample = createSample(new CatchUpStatus(0, 60_000, 0), 500, 1);
        SiteStatus minority = aggregateSamples(Map.of("position_commit_rejected", 2), sample);
        SiteStatus majority = aggregateSamples(Map.of("position_commit_rejected", 3), sample);
        Set<Readiness.Condition> accepted = Set.of(Readiness.Condition.REJECTED);

        assertThat(new Readiness(minority, List.of(), Set.of()).getFailures())
                .singleElement()
                .asString()
                .contains("2 groups");
        assertThat(new Readiness(minority, List.of(), accepted).getFailures()).isEmpty();
        assertThat(new Readiness(minority, List.of(), accepted).getExclusions())
                .singleElement()
                .asString()
                .contains("2 groups");
        assertThat(new Readiness(majority, List.of(), accepted).getFailures())
                .singleElement()
                .asString()
                .contains("3 groups");
    }

    @Test
    void siteThatReachesNoOtherIsNotReadyUnlessBothAreIgnored() {
        assertThat(new Readiness(createStatusWithDarkNorth(1), List.of(), Set.of()).getFailures())
                .isEmpty();
        assertThat(new Readiness(createStatusWithDarkNorth(0), List.of(), Set.of()).getFailures())
                .hasSize(2);
        assertThat(new Readiness(createStatusWithDarkNorth(0), List.of("north"), Set.of()).getFailures())
                .singleElement()
                .asString()
                .contains("ignore=east");
        assertThat(new Readiness(createStatusWithDarkNorth(0), List.of("north", "east"), Set.of()).getFailures())
                .isEmpty();
    }

    @Test
    void oneOfTwoSitesThatReturnsWithoutItsLinkIsNotReady() {
        WorkerSample dark = createSample(new CatchUpStatus(10, 60_000, 0), 60_000, 0);
        WorkerSample returned = new WorkerSample(
                0,
                dark.flows(),
                List.of(new CheckpointStatus("north", 5, 0, 0, 0, 60_000, false)),
                dark.traffic(),
                List.of());

        assertThat(new Readiness(aggregateSamples(returned), List.of(), Set.of()).getFailures())
                .singleElement()
                .asString()
                .contains("ignore=north");
    }

    @ParameterizedTest
    @CsvSource({
        "position_below_log_start, WOULD_SKIP",
        "position_limit_exceeded, PARTLY_MIRRORED",
        "position_conflict, CONFLICT",
        "config_mismatch, CONFIG_MISMATCH",
        "longer_copy_at_peer, LONGER_COPY",
        "incidents_unknown, LONGER_COPY",
        "peer_unanswered, LONGER_COPY",
        "records_only_at_peer, LONGER_COPY",
        "former_topic_unfinished, LONGER_COPY"
    })
    void groupThatMaySkipRecordsNeedsAcceptance(String problemKind, Readiness.Condition condition) {
        SiteStatus status =
                aggregateSamples(Map.of(problemKind, 1), createSample(new CatchUpStatus(0, 60_000, 0), 500, 1));

        assertThat(new Readiness(status, List.of(), Set.of()).getFailures())
                .singleElement()
                .asString()
                .containsIgnoringCase("accept=" + condition);
        assertThat(new Readiness(status, List.of(), Set.of(condition)).getFailures())
                .isEmpty();
    }

    private static SiteStatus createStatusWithDarkNorth(int eastConnectionCount) {
        WorkerSample north = createSample(new CatchUpStatus(10, 60_000, 0), 60_000, 0);
        CatchUpStatus eastCatchUp = new CatchUpStatus(eastConnectionCount == 0 ? 10 : 0, 60_000, 0);
        WorkerSample sample = new WorkerSample(
                0,
                List.of(
                        north.flows().get(0),
                        new FlowStatus("east", 10, 10, 0, 0, 0, 0, 0, 0, false, Long.MAX_VALUE, eastCatchUp)),
                List.of(
                        north.checkpoints().get(0),
                        new CheckpointStatus("east", 5, 0, 0, 0, eastConnectionCount == 0 ? 60_000 : 500, true)),
                List.of(new PeerTraffic("east", "records", eastConnectionCount, 0, 0)),
                List.of());
        return SiteAggregator.aggregate(
                "harbor",
                List.of("north", "east"),
                List.of(),
                List.of(new SiteStatus.Worker("a:1", true, true)),
                List.of(new WorkerReport(sample, sample, Map.of(), List.of(), Map.of())));
    }

    private static SiteStatus aggregateSamples(WorkerSample... samples) {
        return aggregateSamples(Map.of(), samples);
    }

    private static SiteStatus aggregateSamples(Map<String, Integer> problemCounts, WorkerSample... samples) {
        return SiteAggregator.aggregate(
                "harbor",
                List.of("north"),
                List.of(),
                List.of(new SiteStatus.Worker("a:1", true, samples.length > 0)),
                Arrays.stream(samples)
                        .map(sample -> new WorkerReport(sample, sample, problemCounts, List.of(), Map.of()))
                        .toList());
    }

    private static WorkerSample createSample(CatchUpStatus catchUp, long ageMs, int connectionCount) {
        return new WorkerSample(
                0,
                List.of(new FlowStatus("north", 10, 10, 0, 0, 0, 0, 0, 0, false, Long.MAX_VALUE, catchUp)),
                List.of(new CheckpointStatus("north", 5, 0, 0, 0, ageMs, true)),
                List.of(new PeerTraffic("north", "records", connectionCount, 0, 0)),
                List.of());
    }
}
