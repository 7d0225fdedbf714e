package io.sitemirror.worker.position.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moves to East of a group whose members have committed only the first partition at North. */
class MoveAssessorTest {
    private static final TopicPartition FIRST = CoreSite.FIRST;
    private static final MoveAssessor.SiteReport STOPPED = new MoveAssessor.SiteReport(false, true, List.of());

    private final CoreMesh mesh = new CoreMesh();
    private final CoreSite north = mesh.north;
    private final CoreSite east = mesh.east;
    private final SimulatedCatalog catalog = new SimulatedCatalog(east);
    private final Map<String, MoveAssessor.SiteReport> reports =
            new HashMap<>(Map.of("north", STOPPED, "harbor", STOPPED));
    private final Map<String, Long> completeUntilMs = new HashMap<>();

    @BeforeEach
    void commitAtNorth() {
        north.changeMembers(true);
        north.commitOffset(FIRST, 100);
        mesh.advanceSeconds(10);
    }

    @Test
    void successNeedsADeclarationAndAnOffsetInEveryMatchingPartition() {
        catalog.addSeeds();
        assertThat(assessMove().getAction()).isEqualTo(Verdict.Action.DECLARE);

        catalog.createTopic("refunds", "north", "refunds", 1);
        catalog.declaredTopics = List.of("orders", "refunds");
        assertThat(assessMove().findings()).contains(new Verdict.Finding(Verdict.Cause.CHECKPOINT_PENDING, "refunds"));
        assertThat(assessMove().isSuccess(Set.of(Verdict.Cause.values()))).isFalse();

        catalog.addSeeds();
        assertThat(assessMove().getAction()).isEqualTo(Verdict.Action.START_WITH_REPEATS);
        assertThat(east.fetchOffset(new TopicPartition("refunds", 0))).isZero();
    }

    @Test
    void moveWithCommitsInAllDeclaredPartitionsIsExact() {
        declareAndCommitAll();

        assertThat(assessMove().findings()).isEmpty();
    }

    @Test
    void declarationThatOmitsACommittedTopicNeedsADecision() {
        declareAndCommitAll();
        catalog.declaredTopics = List.of();

        assertThat(assessMove().isSuccess(Set.of())).isFalse();
        assertThat(assessMove().isSuccess(Set.of(Verdict.Cause.TOPIC_NOT_DECLARED)))
                .isTrue();
    }

    @Test
    void groupThatRunsAtAThirdSiteIsNotStartableWhileItsSourceIsUnreachable() {
        declareAndCommitAll();
        reports.remove("north");
        reports.put("harbor", new MoveAssessor.SiteReport(true, true, List.of()));

        assertThat(assessMove().findings())
                .first()
                .isEqualTo(new Verdict.Finding(Verdict.Cause.ACTIVE_AT_SOURCE, "harbor"));
    }

    @Test
    void consistentMoveStartsAtTheLastCheckpointWhoseOutputHasArrived() {
        declareAndCommitAll();
        PipelineHistory history = PipelineHistory.EMPTY;
        for (int step = 1; step <= 100; step++) {
            north.commitOffset(FIRST, 100 + step, -1, "", true);
            if (step <= 3) {
                completeUntilMs.put("north", north.log.timeMs);
            }
            mesh.advanceSeconds(5);
            history = history.addSamples(east.group, completeUntilMs);
        }
        assertThat(history.samples().get(FIRST)).hasSize(PipelineHistory.MAX_SAMPLE_COUNT);
        assertThat(assessMove().getAction()).isEqualTo(Verdict.Action.WAIT);
        reports.remove("north");
        assertThat(assessMove().getAction()).isEqualTo(Verdict.Action.REWIND);
        assertThat(history.planRewinds(east.group, Map.of(), east.log.timeMs)).isNull();

        history.planRewinds(east.group, completeUntilMs, east.log.timeMs).forEach(east::applyEvent);
        mesh.advanceSeconds(1);
        assertThat(mesh.fetchOffsets(FIRST)).containsExactly(200L, 103L, 103L);
        assertThat(assessMove().isSuccess(Set.of())).isTrue();
    }

    @Test
    void rehearsalGetsTheTranslatedOffsets() {
        catalog.addSeeds();

        assertThat(MoveAssessor.planRehearsal(east.group, index -> east.log))
                .isEqualTo(Map.of(FIRST, 200L, CoreSite.SECOND, 0L));
        east.log.lookupsPending = true;
        assertThat(MoveAssessor.planRehearsal(east.group, index -> east.log)).isNull();
    }

    private void declareAndCommitAll() {
        catalog.declaredTopics = List.of("orders");
        north.commitOffset(CoreSite.SECOND, 50);
        mesh.advanceSeconds(1);
    }

    private Verdict assessMove() {
        return MoveAssessor.assessMove(
                east.group,
                index -> east.log,
                catalog,
                new MoveAssessor.Evidence(Set.of("north", "harbor"), reports, completeUntilMs));
    }
}
