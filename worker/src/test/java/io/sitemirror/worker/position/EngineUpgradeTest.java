package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sites whose workers change between the two engines, as in a rolling upgrade or its rollback. North changes first. */
class EngineUpgradeTest extends CommitScenario {
    @ParameterizedTest
    @EnumSource(names = {"LEGACY", "MACHINE"})
    void rewindOfEitherEngineAppliesAtTheOtherAndSurvivesAChange(EngineChoice northEngine) {
        splitEngines(northEngine);
        commitAndWait(east, 500);
        mesh.advanceSeconds(8);

        commitAndWait(north, 20);
        assertPositions(20, 20, 20);
        swapEngines();
        assertPositions(20, 20, 20);

        commitAndWait(harbor, 30);
        assertPositions(30, 30, 30);
    }

    @ParameterizedTest
    @EnumSource(names = {"LEGACY", "MACHINE"})
    void conflictLastsThroughAChangeUntilEitherEngineResolvesIt(EngineChoice northEngine) {
        splitEngines(northEngine);
        north.commitPosition("other", ORIGIN, 500);
        east.commitPosition("other", ORIGIN, 200);
        mesh.advanceSeconds(10);
        swapEngines();
        assertThat(fetchPositions("other", ORIGIN)).containsExactly(500L, 200L, 200L);
        assertThat(mesh.sites).allMatch(site -> site.hasConflict("other", ORIGIN));

        north.resolveConflicts("other");
        mesh.advanceSeconds(10);
        assertThat(fetchPositions("other", ORIGIN)).containsOnly(500L);
        east.commitPosition("other", ORIGIN, 600);
        mesh.advanceSeconds(10);

        assertThat(fetchPositions("other", ORIGIN)).containsOnly(600L);
        assertThat(mesh.sites).noneMatch(site -> site.hasConflict("other", ORIGIN));
    }

    @ParameterizedTest
    @EnumSource(names = {"LEGACY", "MACHINE"})
    void subscribedTopicWithoutACommitIsSeededByTheOtherEngine(EngineChoice northEngine) {
        splitEngines(northEngine);

        runConsumer(north, ORIGIN, 200);

        assertThat(fetchPositions(GROUP, "east")).containsExactly(-1L, 0L, 0L);
    }

    @ParameterizedTest
    @EnumSource(names = {"LEGACY", "MACHINE"})
    void deletionIsNotUndoneAndARestartSupersedesIt(EngineChoice northEngine) {
        splitEngines(northEngine);
        north.commitPosition(GROUP, "east", 70);
        runConsumer(north, ORIGIN, 700);

        deleteGroup(north);
        mesh.advanceSeconds(10);
        deleteGroup(harbor);
        swapEngines();
        assertPositions(-1, 700, -1);

        runConsumer(north, ORIGIN, 10);
        assertPositions(10, 10, 10);
        assertThat(fetchPositions(GROUP, "east")).allMatch(position -> position <= 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"LEGACY", "MACHINE"})
    void clampedPositionFollowsItsCopyAfterAChangeWithoutItsSource(EngineChoice northEngine) {
        splitEngines(northEngine);
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        mesh.isolateSite(harbor);

        swapEngines();
        harbor.setEndOffset(ORIGIN, 1_000);
        mesh.advanceSeconds(5);

        assertPositions(500, 500, 500);
    }

    private void splitEngines(EngineChoice northEngine) {
        mesh.sites.forEach(site -> site.engine = site.equals(north) ? getOtherEngine(northEngine) : northEngine);
        swapEngines();
    }

    private void swapEngines() {
        for (SimulatedSite site : mesh.sites) {
            site.engine = getOtherEngine(site.engine);
            restartWorkers(site);
        }
        mesh.advanceSeconds(5);
    }

    private static EngineChoice getOtherEngine(EngineChoice engine) {
        return engine == EngineChoice.LEGACY ? EngineChoice.MACHINE : EngineChoice.LEGACY;
    }

    private List<Long> fetchPositions(String group, String origin) {
        return mesh.sites.stream()
                .map(site -> site.fetchPosition(group, origin))
                .toList();
    }
}
