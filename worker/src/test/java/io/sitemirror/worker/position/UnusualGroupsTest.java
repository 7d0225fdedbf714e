package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.GroupCommandClient;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.MoveRequest.Mode;
import io.sitemirror.worker.position.query.PositionsClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups that cannot be mirrored, or that live briefly, cost the other groups nothing. */
class UnusualGroupsTest extends CommitScenario {
    private static final List<String> JOBS =
            IntStream.range(0, 50).mapToObj(index -> "job-" + index).toList();

    @Test
    void commitWithAnEmptyGroupIdAffectsNothingElse() {
        north.commitPosition("", ORIGIN, 5);
        commitAndWait(north, 200);
        mesh.advanceSeconds(10);

        assertPositions(200, 200, 200);
        assertThat(mesh.sites).flatMap(AbstractSite::getAllProblemKinds).isEmpty();
    }

    @Test
    void deletedGroupsAreEvictedOnceNoSiteHasAnOffset() {
        runJobs();
        deleteJobs(north);
        deleteJobs(east);
        mesh.advanceSeconds(70);
        assertThat(mesh.sites).map(UnusualGroupsTest::countGroups).containsOnly(JOBS.size() + 1);
        assertThat(JOBS).map(this::fetchPositions).containsOnly(List.of(-1L, -1L, 700L));

        deleteJobs(harbor);
        mesh.advanceSeconds(70);
        assertThat(mesh.sites).map(UnusualGroupsTest::countGroups).containsOnly(1);

        mesh.sites.forEach(this::restartWorkers);
        assertThat(mesh.sites).map(UnusualGroupsTest::countGroups).containsOnly(1);
        assertThat(JOBS).map(this::fetchPositions).containsOnly(List.of(-1L, -1L, -1L));
        assertPositions(100, 100, 100);
    }

    @Test
    void deletedGroupsThatAreExcludedAreEvicted() {
        configureGroups("exclude: ['job-.*']");
        runJobs();
        deleteJobs(north);
        mesh.advanceSeconds(70);

        assertThat(mesh.sites).map(UnusualGroupsTest::countGroups).containsOnly(1);
    }

    /** Harbor's takeover restarts its delay, so that one restart falls between the sites' evictions. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30, 90})
    void restartAroundAnEvictionIsNoConflict(int delaySeconds) {
        runJobs();
        mesh.sites.forEach(this::deleteJobs);
        mesh.advanceSeconds(30);
        restartWorkers(harbor);
        mesh.advanceSeconds(delaySeconds);

        north.commitPosition(JOBS.get(0), ORIGIN, 5);
        mesh.advanceSeconds(10);

        assertThat(fetchPositions(JOBS.get(0))).containsOnly(5L);
        assertThat(mesh.sites).flatMap(AbstractSite::getProblemKinds).isEmpty();
    }

    /** Harbor fails just before its own eviction, and returns after the others' with the state that it has stored. */
    @ParameterizedTest
    @CsvSource({"true, 55", "true, 57", "true, 59", "false, 55", "false, 57", "false, 59"})
    void returningSiteDoesNotRepeatACompletedDeletion(boolean byCommand, int delaySeconds) throws Exception {
        String job = JOBS.get(0);
        runJobs();
        if (byCommand) {
            createCommandClient().deleteGroup(job);
        } else {
            mesh.sites.forEach(site -> site.coordinator.commitOffset(job, site.getPartition(ORIGIN), null));
        }
        mesh.advanceSeconds(delaySeconds);
        harbor.stopSite();
        mesh.advanceSeconds(20);
        north.commitPosition(job, ORIGIN, 5);
        mesh.advanceSeconds(20);

        mesh.restoreAll();
        mesh.advanceSeconds(40);

        assertThat(fetchPositions(job)).containsOnly(5L);
        assertThat(mesh.sites).flatMap(AbstractSite::getProblemKinds).isEmpty();
    }

    /** Both runs must have the generation of the deletion, or one of them deletes the other's offsets. */
    @Test
    void runsOnBothSidesOfACutKeepTheirOffsetsAfterADeletion() throws Exception {
        String job = JOBS.get(0);
        runJobs();
        createCommandClient().deleteGroup(job);
        mesh.advanceSeconds(57);
        mesh.isolateSite(harbor);
        harbor.killWorkers();
        mesh.advanceSeconds(20);
        north.commitPosition(job, ORIGIN, 5);
        harbor.restoreWorkers();
        mesh.advanceSeconds(10);
        harbor.commitPosition(job, "harbor", 7);
        mesh.advanceSeconds(20);

        mesh.restoreAll();
        mesh.advanceSeconds(40);

        assertThat(north.fetchPosition(job, ORIGIN)).isEqualTo(5);
        assertThat(harbor.fetchPosition(job, "harbor")).isEqualTo(7);
    }

    @Test
    void deletedGroupIsNewAlthoughKafkaKeepsItsEmptyRecord() throws Exception {
        runConsumer(north, ORIGIN, 200);
        createCommandClient().deleteGroup(GROUP);
        mesh.advanceSeconds(3);

        PositionsClient client = createCommandClient().client();
        assertThat(client.planFailover(new MoveRequest(Mode.START_GATE, GROUP, null, "orders", Set.of()))
                        .groups())
                .isEmpty();
        assertThat(client.areGroupsUnknownElsewhere(GROUP)).isTrue();
        assertPositions(-1, -1, -1);
    }

    private GroupCommandClient createCommandClient() {
        return new GroupCommandClient(
                new SimulatedCommands(mesh, report -> {}).createClient(north), Duration.ofSeconds(30));
    }

    private void runJobs() {
        JOBS.forEach(job -> north.commitPosition(job, ORIGIN, 700));
        mesh.advanceSeconds(10);
    }

    private void deleteJobs(SimulatedSite site) {
        JOBS.forEach(job -> site.coordinator.commitOffset(job, site.getPartition(ORIGIN), null));
        mesh.advanceSeconds(5);
    }

    private List<Long> fetchPositions(String group) {
        return mesh.sites.stream()
                .map(site -> site.fetchPosition(group, ORIGIN))
                .toList();
    }

    private static int countGroups(SimulatedSite site) {
        return getRunningShards(site).stream()
                .mapToInt(shard -> shard.engine.getGroupNames().size())
                .sum();
    }
}
