package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group commits again at North after its offset there was removed, and moves to East before that commit has left. */
class RestartWithoutOffsetTest extends CommitScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveAfterTheFirstCommitInARecreatedTopicIsNoConflict(boolean hasRunAtEast) {
        runAtNorth(hasRunAtEast);
        OriginTopic recreated = new OriginTopic(ORIGIN, "orders", new Uuid(2, 2), 1, Map.of());
        north.coordinator.commitOffset(GROUP, north.getPartition(ORIGIN), null);
        north.catalog.set(new TopicCatalog(
                true, Map.of("orders", recreated), north.catalog.get().remoteTopics(), Map.of()));
        mesh.advanceSeconds(12);

        moveDuringCut();

        assertMoved();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveOntoTheSeedOfAReusedGroupIsNoConflict(boolean hasRunAtEast) {
        runAtNorth(hasRunAtEast);
        deleteGroup(north);
        runConsumer(north, "east", 7);
        assertPositions(-1, 0, 0);

        moveDuringCut();

        assertMoved();
    }

    /** East has not started on the seed, so North's new start must not move it forward. */
    @Test
    void reuseDuringACutConflictsWithTheGroupThatWentOn() {
        mesh.isolateSite(north);
        deleteGroup(north);
        runConsumer(north, "east", 7);
        runConsumer(north, ORIGIN, 900);
        runConsumer(east, ORIGIN, 200);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertPositions(900, 200, 200);
    }

    private void runAtNorth(boolean hasRunAtEast) {
        if (hasRunAtEast) {
            commitAndWait(east, 110);
            mesh.advanceSeconds(10);
        }
        commitAndWait(north, 120);
        mesh.advanceSeconds(10);
    }

    private void moveDuringCut() {
        mesh.isolateSite(north);
        runConsumer(north, ORIGIN, 200);
        runConsumer(east, ORIGIN, 900);
        mesh.restoreAll();
        mesh.advanceSeconds(15);
    }

    private void assertMoved() {
        assertPositions(900, 900, 900);
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }
}
