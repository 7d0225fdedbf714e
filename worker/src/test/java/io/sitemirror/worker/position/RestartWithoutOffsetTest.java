package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    /** The group returns to North before a translation has replaced its commit there. */
    @ParameterizedTest
    @ValueSource(longs = {7, 300})
    void restartAfterAQuickRoundTripAndADeletionIsNoConflict(long offset) {
        commitAndWait(north, 110);
        commitAndWait(east, 120);
        commitAndWait(north, 130);

        deleteAndCommit(north, offset);
        commitAndWait(north, offset + 1);
        mesh.advanceSeconds(5);

        assertPositions(offset + 1, offset + 1, offset + 1);
        assertNoProblem();
        commitAndWait(north, offset + 2);
        assertPositions(offset + 2, offset + 2, offset + 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartAfterADeletionSupersedesAnEarlierRunThatWasUnknown(boolean takeover) {
        mesh.isolateSite(harbor);
        runConsumer(harbor, ORIGIN, 200);
        runConsumer(east, ORIGIN, 150);
        deleteGroup(east);
        runConsumer(east, ORIGIN, 7);
        if (takeover) {
            mesh.sites.forEach(this::restartWorkers);
        }

        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertPositions(7, 7, 7);
        assertNoProblem();
    }

    /** East has members, so North's restart may be another application. */
    @Test
    void restartAfterADeletionConflictsWithARunThatHasNotEnded() {
        north.joinGroup(GROUP, ORIGINS);
        east.joinGroup(GROUP, ORIGINS);
        commitAndWait(east, 120);
        commitAndWait(north, 130);
        north.leaveGroup(GROUP);

        deleteAndCommit(north, 900);
        mesh.advanceSeconds(15);
        commitAndWait(east, 140);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(15);

        assertPositions(900, 140, 140);
    }

    /** North cannot translate East's rewind before the partition exists again. */
    @Test
    void rewindInADeletedTopicDoesNotLowerTheFirstCommitInItsNextIncarnation() {
        north.coordinator.commitOffset(GROUP, north.getPartition(ORIGIN), null);
        north.catalog.set(new TopicCatalog(true, Map.of(), north.catalog.get().remoteTopics(), Map.of()));
        commitAndWait(east, 20);
        mesh.advanceSeconds(12);

        commitAndWait(north, 80);
        OriginTopic recreated = new OriginTopic(ORIGIN, "orders", new Uuid(2, 2), 1, Map.of());
        north.catalog.set(new TopicCatalog(
                true, Map.of("orders", recreated), north.catalog.get().remoteTopics(), Map.of()));
        mesh.advanceSeconds(15);

        assertThat(north.fetchPosition(GROUP, ORIGIN)).isEqualTo(80);
        assertNoProblem();
    }

    @ParameterizedTest
    @CsvSource({"20, 1", "20, 2", "150, 1", "150, 2"})
    void commitsBeforeTheCatalogShowsARecreationAreNoConflict(long offsetAtEast, int commitCount) {
        runConsumer(east, ORIGIN, offsetAtEast);

        north.setCatalogCurrent(false);
        deleteAndCommit(north, 200);
        if (commitCount > 1) {
            commitAndWait(north, 201);
        }
        OriginTopic recreated = new OriginTopic(ORIGIN, "orders", new Uuid(2, 2), 1, Map.of());
        north.catalog.set(new TopicCatalog(
                true, Map.of("orders", recreated), north.catalog.get().remoteTopics(), Map.of()));
        north.setCatalogCurrent(true);
        mesh.advanceSeconds(15);

        assertNoProblem();
        assertPositions(199 + commitCount, 199 + commitCount, 199 + commitCount);
    }

    private void deleteAndCommit(SimulatedSite site, long offset) {
        site.coordinator.commitOffset(GROUP, site.getPartition(ORIGIN), null);
        commitAndWait(site, offset);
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
        assertNoProblem();
    }

    private void assertNoProblem() {
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }
}
