package io.sitemirror.worker.overview;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.Action;
import io.sitemirror.worker.position.query.AffectedGroups;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.GroupTotals;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.status.SiteStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** East has one group of North, and no topic {@code scans}. */
class AuditTest {
    private long harborLagMs;
    private State state = State.SOURCE_UNREACHABLE;
    private Set<State> acceptedStates = Set.of();
    private String producerTopic = "orders";
    private List<String> unreachableSites = List.of();
    private int unverifiedGroupCount;
    private Map<String, Integer> problemCounts = Map.of();

    @ParameterizedTest
    @EnumSource(State.class)
    void failsForEachStateThatNeitherAStopNorAWaitEnds(State groupState) {
        state = groupState;

        assertThat(listFailures().isEmpty())
                .isEqualTo(Set.of(Action.STOP, Action.WAIT, Action.START).contains(state.getAction()));
    }

    @Test
    void acceptedStateIsNoFailure() {
        state = State.OUTPUT_STRANDED;
        acceptedStates = Set.of(state);

        assertThat(listFailures()).isEmpty();
    }

    @Test
    void failsForAProducerWithoutATopic() {
        producerTopic = "scans";

        assertThat(listFailures()).singleElement().asString().contains("no topic scans");
    }

    @Test
    void failsForTheLagAndTheCheckpointAgeOfASurvivor() {
        harborLagMs = SiteStatus.Flow.UNKNOWN_LAG_MS;

        assertThat(listFailures()).hasSize(2).allMatch(failure -> failure.contains("from harbor"));
    }

    @Test
    void failsOnceForASiteThatDoesNotAnswer() {
        harborLagMs = 60_000;
        unreachableSites = List.of("harbor");

        assertThat(listFailures()).singleElement().asString().contains("harbor does not answer");
    }

    @Test
    void failsForAGroupThatIsNotFullyExamined() {
        unverifiedGroupCount = 1;

        assertThat(listFailures()).hasSize(1);
    }

    @Test
    void printedTimesAreThoseOfTheAssessment() {
        Audit audit = createAudit();

        assertThat(GroupViews.describeAudit(audit).lines())
                .anyMatch(line -> line.contains("east has those of north until 2026-05-01T12:00:00Z"));
        assertThat(GroupViews.describeAffectedGroups(List.of(audit)).get(0).title())
                .contains("2026-05-01T12:00:00Z");
    }

    @Test
    void checkpointAgeIsUnknownWhileAGroupIsRewound() {
        assertThat(createAudit().checkpointAgeMs()).isZero();

        problemCounts = Map.of("position_rewound", 1);

        assertThat(createAudit().checkpointAgeMs()).isEqualTo(SiteStatus.Flow.UNKNOWN_LAG_MS);
    }

    private List<String> listFailures() {
        return createAudit().failures();
    }

    private Audit createAudit() {
        GroupTotals totals = new GroupTotals(1, Map.of(state.getAction(), 1), Map.of(state, 1), 0, 0, 0, 0);
        return Audit.combineReports(
                Instant.parse("2026-05-01T12:00:00.900Z").toEpochMilli(),
                Statuses.createStatus("east", Map.of("north", 0L, "harbor", harborLagMs), problemCounts),
                new TopicReport(List.of(new TopicReport.Origin("north", 2, 0, 0, List.of(), List.of("scans")))),
                new AffectedGroups("north", unreachableSites, totals, unverifiedGroupCount, List.of()),
                new Audit.Options(
                        new MoveRequest(MoveRequest.Mode.PREVIEW, ".*", null, null, acceptedStates),
                        producerTopic::equals,
                        0));
    }
}
