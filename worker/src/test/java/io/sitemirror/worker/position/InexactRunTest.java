package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East's commit converts only to a lower bound, which the last commit of North's earlier run passes. */
class InexactRunTest extends CommitScenario {
    @Test
    void failoverIsNotReadyUntilAnotherRunHasPassedIt() {
        SimulatedCommands commands = new SimulatedCommands(mesh, report -> {});
        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        List.of("east", "harbor").forEach(origin -> north.commitPosition(GROUP, origin, 1_000));
        east.commitsBeyondEndKeepPosition = true;
        east.setEndOffset(ORIGIN, 500);
        commitAndWait(east, 900);
        commitAndWait(north, 110);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);
        assertPositions(110, 110, 110);

        boolean ready = commands.runFailover(harbor, GROUP, Duration.ofSeconds(15));
        assertThat(ready).as("group is ready").isFalse();

        commitAndWait(harbor, 950);
        assertThat(commands.runFailover(north, GROUP, Duration.ofSeconds(15))).isTrue();
    }

    /** North's run begins after East's, but East commits last. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failoverIsNotReadyIfItsRunOutlastedALaterOne(boolean cut) {
        east.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        List.of("east", "harbor").forEach(origin -> east.commitPosition(GROUP, origin, 1_000));
        commitAndWait(east, 105);
        if (cut) {
            mesh.isolateSite(east);
        }
        runConsumer(north, ORIGIN, 110);
        east.commitsBeyondEndKeepPosition = true;
        east.setEndOffset(ORIGIN, 500);
        commitAndWait(east, 900);
        east.leaveGroup(GROUP);
        mesh.restoreAll();
        mesh.advanceSeconds(15);
        assertPositions(110, 110, 110);

        SimulatedCommands commands = new SimulatedCommands(mesh, report -> {});
        assertThat(commands.runFailover(harbor, GROUP, Duration.ofSeconds(15)))
                .as("group is ready")
                .isFalse();

        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        commitAndWait(north, 950);
        north.leaveGroup(GROUP);
        assertThat(commands.runFailover(harbor, GROUP, Duration.ofSeconds(15)))
                .as("group is ready after North's run has continued")
                .isTrue();
    }

    @Test
    void failoverIsNotReadyDirectlyAfterBothRunsHaveEnded() {
        east.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        List.of("east", "harbor").forEach(origin -> east.commitPosition(GROUP, origin, 1_000));
        commitAndWait(east, 105);
        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        commitAndWait(north, 110);
        north.leaveGroup(GROUP);
        east.commitsBeyondEndKeepPosition = true;
        east.setEndOffset(ORIGIN, 500);
        commitAndWait(east, 900);
        east.leaveGroup(GROUP);

        boolean ready = new SimulatedCommands(mesh, report -> {}).runFailover(harbor, GROUP, Duration.ofSeconds(15));

        assertThat(ready).as("group is ready").isFalse();
    }
}
