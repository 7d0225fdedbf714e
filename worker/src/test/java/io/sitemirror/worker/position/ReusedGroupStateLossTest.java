package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.session.ShardId;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of two topics is deleted and reused at East, which later replays that history without its stored state. */
class ReusedGroupStateLossTest extends CommitScenario {
    /** How the reused group starts. */
    enum Restart {
        /** Directly after the deletion. */
        IMMEDIATE,
        /** In the other topic first, so that the partition gets a seed. */
        SEEDED,
        /** Like {@code SEEDED}, in the second of the deletion. */
        IMMEDIATELY_SEEDED
    }

    @ParameterizedTest
    @CsvSource({
        "north, IMMEDIATE, true",
        "east, IMMEDIATE, false",
        "north, SEEDED, true",
        "east, SEEDED, true",
        "north, IMMEDIATELY_SEEDED, true",
        "north, IMMEDIATELY_SEEDED, false"
    })
    void commitsAtASiteWithoutItsStateContinueTheReusedGroup(String origin, Restart restart, boolean movesAway) {
        String otherOrigin = origin.equals("north") ? "east" : "north";
        runAndDeleteGroup(origin, otherOrigin);
        if (restart == Restart.SEEDED) {
            mesh.advanceSeconds(2);
            runConsumer(east, otherOrigin, 10);
        } else if (restart == Restart.IMMEDIATELY_SEEDED) {
            mesh.simulation.advanceTime(Duration.ofMillis(300));
            east.joinGroup(GROUP, ORIGINS);
            east.commitPosition(GROUP, otherOrigin, 10);
            mesh.simulation.advanceTime(Duration.ofMillis(500));
        } else {
            east.commitPosition(GROUP, otherOrigin, 10);
        }
        runConsumer(east, origin, 30);
        if (movesAway) {
            runConsumer(north, origin, 50);
        }

        east.killWorkers();
        runConsumer(east, origin, 140);
        restartWithoutState();

        assertPositions(origin, 140);
    }

    @Test
    void deletedRunDoesNotRaiseTheTranslationOfTheReusedGroupDuringACut() {
        runAndDeleteGroup("east", "north");
        mesh.advanceSeconds(2);
        runConsumer(east, "north", 10);
        runConsumer(north, "east", 50);

        mesh.isolateSite(east);
        restartWithoutState();
        assertThat(east.fetchPosition(GROUP, "east")).isEqualTo(50);

        runConsumer(east, "east", 140);
        mesh.restoreAll();
        mesh.advanceSeconds(20);
        assertPositions("east", 140);
    }

    @ParameterizedTest
    @CsvSource({
        "north, true, true",
        "north, true, false",
        "north, false, true",
        "east, true, true",
        "east, false, false"
    })
    void restartThatNoWorkerHasReadSupersedesTheDeletedRun(String origin, boolean hasMoved, boolean subscribes) {
        String group = "reports";
        String otherOrigin = origin.equals("north") ? "east" : "north";
        if (hasMoved) {
            ORIGINS.forEach(name -> north.commitPosition(group, name, 50));
            mesh.advanceSeconds(15);
        }
        ORIGINS.forEach(name -> east.commitPosition(group, name, 70));
        mesh.advanceSeconds(15);

        east.killWorkers();
        ORIGINS.forEach(name -> east.coordinator.commitOffset(group, east.getPartition(name), null));
        mesh.advanceSeconds(2);
        if (subscribes) {
            east.joinGroup(group, ORIGINS);
        }
        east.commitPosition(group, origin, 10);
        east.leaveGroup(group);
        mesh.advanceSeconds(10);
        east.coordinator.getLog(ShardId.STATE_TOPIC, group).truncate(0);
        east.restoreWorkers();
        mesh.advanceSeconds(20);

        assertThat(mesh.sites).map(site -> site.fetchPosition(group, origin)).containsOnly(10L);
        assertThat(mesh.sites)
                .map(site -> site.fetchPosition(group, otherOrigin))
                .containsExactly(0L, -1L, 0L);
        assertThat(mesh.sites).flatMap(AbstractSite::getProblemKinds).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "east"})
    void replayedRestartDoesNotLowerTheRunThatContinuedIt(String origin) {
        String otherOrigin = origin.equals("north") ? "east" : "north";
        runAndDeleteGroup(origin, otherOrigin);
        mesh.advanceSeconds(2);
        runConsumer(east, otherOrigin, 10);
        runConsumer(east, origin, 30);
        east.killWorkers();
        runConsumer(north, origin, 90);

        restartWithoutState();

        assertPositions(origin, 90);
    }

    @Test
    void deletionThatNoWorkerHasReadSurvivesTheLossOfTheState() {
        runConsumer(east, ORIGIN, 200);
        east.killWorkers();
        deleteGroup(east);

        restartWithoutState();

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(-1);
    }

    private void runAndDeleteGroup(String origin, String otherOrigin) {
        runConsumer(north, origin, 100);
        east.commitPosition(GROUP, otherOrigin, 200);
        runConsumer(east, origin, 200);
        SimulatedMesh.SITE_NAMES.stream()
                .filter(name -> east.fetchPosition(GROUP, name) >= 0)
                .forEach(name -> east.coordinator.commitOffset(GROUP, east.getPartition(name), null));
    }

    private void restartWithoutState() {
        east.killWorkers();
        east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(0);
        east.restoreWorkers();
        mesh.advanceSeconds(20);
    }

    private void assertPositions(String origin, long expected) {
        assertThat(mesh.sites).map(site -> site.fetchPosition(GROUP, origin)).containsOnly(expected);
        assertThat(mesh.sites).flatMap(AbstractSite::getProblemKinds).isEmpty();
    }
}
