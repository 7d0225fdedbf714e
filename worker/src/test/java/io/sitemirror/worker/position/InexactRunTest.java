package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
