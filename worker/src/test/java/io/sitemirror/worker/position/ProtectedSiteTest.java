package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An owner and the origin of a one-way flow take positions only through {@code failover}, and keep them, in every partition. */
class ProtectedSiteTest extends TwoPartitionScenario {
    static String[] listSettings() {
        return new String[] {
            "groups: {owners: [{pattern: billing, site: north}]}",
            "flows: [{from: north, to: east}, {from: north, to: harbor}]"
        };
    }

    @ParameterizedTest
    @MethodSource("listSettings")
    void runAfterAFailbackProtectsItsIdlePartition(String settings) {
        configure(settings);
        failBack();
        runMembers(north, 300);

        runMembers(east, 900, 900);

        assertPositions(BUSY, 300, 900, 900);
        assertPositions(IDLE, 150, 900, 900);
    }

    @ParameterizedTest
    @MethodSource("listSettings")
    void unchangedCommitOfAnAssignConsumerEndsTheFailback(String settings) {
        configure(settings);
        commitPosition(north, BUSY, 100);
        commitPosition(north, IDLE, 100);
        mesh.advanceSeconds(10);
        commitPosition(east, BUSY, 200);
        mesh.advanceSeconds(10);
        moveToNorth();
        commitPosition(north, IDLE, 100);
        mesh.advanceSeconds(10);

        commitPosition(east, BUSY, 900);
        commitPosition(east, IDLE, 900);
        mesh.advanceSeconds(10);

        assertPositions(BUSY, 200, 900, 900);
        assertPositions(IDLE, 100, 900, 900);
    }

    @ParameterizedTest
    @MethodSource("listSettings")
    void failbackCoversNoLaterRunOfAnotherSite(String settings) {
        configure(settings);
        failBack();
        mesh.advanceSeconds(60);
        north.killWorkers();
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        runMembers(east, 900, 900);

        assertPositions(IDLE, 150, 900, 900);
    }

    @ParameterizedTest
    @MethodSource("listSettings")
    void partitionsThatTheGroupHasNotReadStartAtTheLogStart(String settings) {
        configure(settings);
        commitPosition(north, BUSY, 100);
        mesh.advanceSeconds(10);
        setPartitionCount(3);

        runMembers(east, 900, 900, 900);

        assertPositions(BUSY, 100, 900, 900);
        assertPositions(IDLE, 0, 900, 900);
        assertPositions(2, 0, 900, 900);
    }

    @Test
    void originOfAOneWayFlowIsProtectedFromTheFirstRunOfAGroupThere() {
        configure(listSettings()[1]);
        runMembers(east, 200, 200);
        assertPositions(IDLE, 200, 200, 200);
        commitPosition(north, BUSY, 300);
        mesh.advanceSeconds(10);

        runMembers(east, 900, 900);

        assertPositions(BUSY, 300, 900, 900);
        assertPositions(IDLE, 200, 900, 900);
    }

    @Test
    void ownerAtWhichTheGroupHasNeverRunNeedsAFailover() {
        configure(listSettings()[0]);
        runMembers(east, 900, 900);
        assertPositions(IDLE, 0, 900, 900);

        moveToNorth();

        assertPositions(IDLE, 900, 900, 900);
    }

    @ParameterizedTest
    @MethodSource("listSettings")
    void reloadKeepsTheTranslationsThatItFinds(String settings) {
        runMembers(north, 100, 100);
        runMembers(east, 900, 900);
        commitPosition(east, IDLE, 20, Optional.empty());
        mesh.advanceSeconds(10);

        configure(settings);
        mesh.advanceSeconds(10);
        runMembers(east, 950, 950);

        assertThat(fetchPosition(north, BUSY)).isEqualTo(900);
        assertThat(fetchPosition(north, IDLE)).isEqualTo(20);
    }

    @ParameterizedTest
    @MethodSource("listSettings")
    void restartWithNewSettingsKeepsTheTranslationsThatItFinds(String settings) {
        runMembers(north, 100, 100);
        runMembers(east, 900, 900);
        mesh.advanceSeconds(30);
        mesh.sites.forEach(SimulatedSite::killWorkers);

        configure(settings);
        mesh.restoreAll();
        mesh.advanceSeconds(20);

        assertPositions(IDLE, 900, 900, 900);
    }

    @Test
    void ownerKeepsTheLogEndOfALatestGroupThatBeganElsewhere() {
        configure("groups: {latest: [billing]}");
        runMembers(east, 1_000);
        configure("groups: {latest: [billing], owners: [{pattern: billing, site: north}]}");
        setEndOffset(1_100);

        runMembers(east, 1_100, 1_100);

        assertPositions(IDLE, 1_000, 1_100, 1_100);
    }

    /** With one-way flows, the verdict also names the topics that do not reach North. */
    private void moveToNorth() {
        new SimulatedCommands(mesh, report -> {}).runFailover(north, GROUP, Duration.ofSeconds(30));
        mesh.advanceSeconds(1);
    }

    private void failBack() {
        runMembers(north, 100, 100);
        runMembers(east, 200, 150);
        moveToNorth();
        assertPositions(IDLE, 150, 150, 150);
    }
}
