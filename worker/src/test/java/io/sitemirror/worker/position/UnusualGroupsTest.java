package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
