package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The histories in which a checkpoint is older than 10 s. */
class OpenCheckpointAgeBugsTest extends PositionScenario {
    private static final int MAX_AGE_SECONDS = 10;

    /** About 120 groups per second, as measured after the return of a site with three brokers. */
    private static final Duration COLD_BROKER_SERVICE_TIME = Duration.ofMillis(8);

    private static final List<String> GROUPS =
            IntStream.range(0, 2_000).mapToObj(index -> "group-" + index).toList();

    @Test
    void returningSiteImportsAllGroupsInTime() {
        commitAllGroups(100);
        mesh.advanceSeconds(MAX_AGE_SECONDS);
        assertThat(countLateGroups(100)).isZero();
        east.stopSite();
        commitAllGroups(200);
        mesh.advanceSeconds(20);

        east.coordinator.serviceTime = COLD_BROKER_SERVICE_TIME;
        east.restoreWorkers();
        expectLateGroups(200);
    }

    @Test
    void simultaneousFirstCommitsAreImportedInTime() {
        east.coordinator.serviceTime = COLD_BROKER_SERVICE_TIME;
        commitAllGroups(100);
        expectLateGroups(100);
    }

    @Test
    void commitsAfterAMassMoveAreImportedInTime() {
        commitAllGroups(100);
        mesh.advanceSeconds(2 * MAX_AGE_SECONDS);
        assertThat(countLateGroups(100)).isZero();
        east.coordinator.serviceTime = COLD_BROKER_SERVICE_TIME;

        GROUPS.forEach(group -> harbor.commitPosition(group, ORIGIN, 200));

        expectLateGroups(200);
    }

    @Test
    void positionIsImportedInTimeWhileWorkersFailInARow() {
        east.cluster.setReplicationDelay(Duration.ofMillis(250));
        north.commitPosition(GROUP, ORIGIN, 200);
        // Each owner fails as soon as it has loaded its shards, and is restarted.
        for (int step = 0; step < 10 * MAX_AGE_SECONDS; step++) {
            east.workers.stream()
                    .filter(worker -> !worker.mirror.getRunningShards().isEmpty())
                    .forEach(worker -> worker.process.kill());
            east.restoreWorkers();
            mesh.simulation.advanceTime(Duration.ofMillis(100));
        }
        KnownBug.expectFailure(
                "consecutive-takeovers",
                "but was: 100L",
                () -> assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(200));
        mesh.advanceSeconds(MAX_AGE_SECONDS);
        assertPositions(200, 200, 200);
    }

    /** Like the saturated worker that remains at the full load, it takes seconds per transaction, and 6 s for all groups. */
    @Test
    void remainingWorkerFollowsABacklogInTime() {
        commitAllGroups(1_000);
        mesh.advanceSeconds(MAX_AGE_SECONDS);
        north.setEndOffset(ORIGIN, 2_000);
        east.cluster.setReplicationDelay(Duration.ofMillis(900));
        east.coordinator.serviceTime = Duration.ofMillis(3);

        east.workers.stream()
                .filter(worker -> !worker.mirror.getRunningShards().isEmpty())
                .findFirst()
                .orElseThrow()
                .process
                .kill();
        commitAllGroups(2_000);
        east.setEndOffset(ORIGIN, 1_100);
        mesh.advanceSeconds(MAX_AGE_SECONDS);

        KnownBug.expectFailure(
                "backlog-starves-checkpoints",
                "late groups",
                () -> assertThat(countLateGroups(1_100)).as("late groups").isZero());
        east.cluster.setReplicationDelay(Duration.ZERO);
        mesh.advanceSeconds(MAX_AGE_SECONDS);
        assertThat(countLateGroups(1_100)).isZero();
    }

    private void commitAllGroups(long position) {
        GROUPS.forEach(group -> north.commitPosition(group, ORIGIN, position));
    }

    private long countLateGroups(long position) {
        return GROUPS.stream()
                .filter(group -> east.fetchPosition(group, ORIGIN) != position)
                .count();
    }

    private void expectLateGroups(long position) {
        mesh.advanceSeconds(MAX_AGE_SECONDS);
        KnownBug.expectFailure(
                "import-limited-by-commit-rate",
                "late groups",
                () -> assertThat(countLateGroups(position)).as("late groups").isZero());
        mesh.advanceSeconds(30);
        assertThat(countLateGroups(position)).isZero();
    }
}
