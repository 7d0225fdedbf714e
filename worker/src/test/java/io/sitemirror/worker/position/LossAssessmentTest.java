package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sitemirror.worker.position.query.Action;
import io.sitemirror.worker.position.query.AffectedGroups;
import io.sitemirror.worker.position.query.FailoverReport.Group;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.LossRequest;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.topic.TopicCatalog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** What {@code audit} predicts at East for the loss of North, and what the start gate knows of groups without a position. */
class LossAssessmentTest extends CommitScenario {
    private static final String STREAMS_METADATA = "AgAAAYvP5WgA";

    private final SimulatedCommands commands = new SimulatedCommands(mesh, report -> {});

    @Test
    void predictionEqualsTheVerdictAfterTheLoss() throws Exception {
        configureGroups("subscriptions: [{pattern: 'billing|running|late|invoicer', topics: orders}]");
        east.startOffset = 50;
        north.commitPosition("late", ORIGIN, 20);
        north.commitPosition("undeclared", ORIGIN, 100);
        north.joinGroup("running", SimulatedMesh.SITE_NAMES);
        north.commitPosition("running", ORIGIN, 100);
        mesh.advanceSeconds(15);
        north.coordinator
                .commitInTransaction("invoicer", north.getPartition(ORIGIN), new OffsetAndMetadata(100))
                .accept(true);
        mesh.advanceSeconds(1);
        east.completeUntilMs.put(north.name, mesh.simulation.getCurrentTimeMillis() - 1_000);

        List<Group> predicted = assessLoss(Set.of(), Integer.MAX_VALUE).groups();
        north.stopSite();
        mesh.advanceSeconds(15);

        assertThat(predicted)
                .extracting(Group::group, Group::action)
                .startsWith(
                        tuple("late", Action.DECIDE),
                        tuple("invoicer", Action.REWIND),
                        tuple("undeclared", Action.DECLARE))
                .hasSize(5);
        assertThat(commands.createClient(east)
                        .planFailover(MoveRequest.createPreview(".*"))
                        .groups())
                .extracting(Group::group, Group::action, Group::skippedRecordCount)
                .containsExactlyInAnyOrderElementsOf(predicted.stream()
                        .map(group -> tuple(group.group(), group.action(), group.skippedRecordCount()))
                        .toList());
    }

    @Test
    void runningGroupCanStartAndOnlyAStoppedOneIsKnownToRepeatNothing() throws Exception {
        for (String group : List.of("running", "stopped")) {
            north.joinGroup(group, SimulatedMesh.SITE_NAMES);
            SimulatedMesh.SITE_NAMES.forEach(origin -> north.commitPosition(group, origin, 100));
        }
        north.leaveGroup("stopped");
        mesh.advanceSeconds(15);

        assertThat(assessLoss(Set.of(), 10).groups())
                .extracting(Group::group, Group::state, Group::skippedRecordCount, Group::repeatedRecordCount)
                .contains(tuple("running", State.SOURCE_UNREACHABLE, 0L, null), tuple("stopped", State.READY, 0L, 0L));
    }

    @Test
    void groupsOfTheSurvivorsAreNotAffected() throws Exception {
        east.commitPosition("local", ORIGIN, 10);
        harbor.commitPosition("remote", ORIGIN, 10);
        north.commitPosition("moved", ORIGIN, 10);
        mesh.advanceSeconds(15);
        harbor.joinGroup("moved", ORIGINS);
        mesh.advanceSeconds(5);

        assertThat(assessLoss(Set.of(), 10).groups()).map(Group::group).containsExactly(GROUP);
    }

    @Test
    void totalsCoverAllPagesAndTheWorstGroupComesFirst() throws Exception {
        east.startOffset = 50;
        IntStream.range(0, 9_000).forEach(index -> north.commitPosition("group-" + index, ORIGIN, 100));
        north.commitPosition("late", ORIGIN, 40);
        north.commitPosition("later", ORIGIN, 20);
        mesh.advanceSeconds(15);

        AffectedGroups affected = assessLoss(Set.of(State.SUBSCRIPTION_UNKNOWN), 3);

        assertThat(affected.totals().actionCounts())
                .containsEntry(Action.DECIDE, 2)
                .containsEntry(Action.START, 9_001);
        assertThat(affected.totals().skippedRecordCount()).isEqualTo(10 + 30);
        assertThat(affected.groups()).map(Group::group).hasSize(3).startsWith("later", "late");
    }

    @Test
    void groupIsNewOnlyIfEveryOtherSiteConfirmsThatItHasNeitherMembersNorOffsets() throws Exception {
        north.coordinator.commitOffset("unmirrored", new TopicPartition("salaries", 0), new OffsetAndMetadata(5));
        north.coordinator.setSubscribedTopics("joined", List.of("salaries"));
        east.coordinator.setSubscribedTopics("new", List.of("north.orders"));
        mesh.advanceSeconds(5);
        PositionsClient client = commands.createClient(east);

        assertThat(client.areGroupsUnknownElsewhere("new")).isTrue();
        assertThat(client.areGroupsUnknownElsewhere("unmirrored")).isFalse();
        assertThat(client.areGroupsUnknownElsewhere("joined")).isFalse();
        harbor.stopSite();
        assertThat(client.areGroupsUnknownElsewhere("new")).isFalse();
    }

    @Test
    void statefulApplicationMayRestartOnlyWhereItHasLastRun() throws Exception {
        TopicCatalog catalog = north.catalog.get();
        north.catalog.set(new TopicCatalog(
                true,
                catalog.exportedTopics(),
                catalog.remoteTopics(),
                Map.of(GROUP + "-counts-changelog", "excluded")));
        north.coordinator.commitOffset(
                GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(120, Optional.of(0), STREAMS_METADATA));
        mesh.advanceSeconds(15);
        assertThat(checkGate(north)).doesNotContain(State.STATEFUL_STREAMS);
        assertThat(checkGate(east)).contains(State.STATEFUL_STREAMS);

        commitAndWait(east, 200);
        mesh.advanceSeconds(15);

        assertThat(checkGate(north)).contains(State.STATEFUL_STREAMS);
    }

    private List<State> checkGate(SimulatedSite site) throws IOException, InterruptedException {
        return commands.createClient(site)
                .planFailover(SimulatedCommands.createRequest(MoveRequest.Mode.START_GATE, GROUP, null))
                .groups()
                .get(0)
                .listStates();
    }

    private AffectedGroups assessLoss(Set<State> acceptedStates, int maxGroupCount)
            throws IOException, InterruptedException {
        MoveRequest move = new MoveRequest(MoveRequest.Mode.PREVIEW, ".*", null, null, acceptedStates);
        return commands.createClient(east)
                .assessLosses(new LossRequest(move, List.of(north.name), List.of(), false, maxGroupCount))
                .get(0);
    }
}
