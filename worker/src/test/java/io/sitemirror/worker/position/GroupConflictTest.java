package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North and East consume one partition independently. Their conflict holds in the group's other partitions too. */
class GroupConflictTest extends TwoPartitionScenario {
    @BeforeEach
    void startConflict() {
        configure("groups: {max-overlap: 6s}");
        runMembers(north, 100, 100);
        joinGroup(north);
        joinGroup(east);
        for (int round = 1; round <= 7; round++) {
            commitPosition(east, BUSY, 200 + round);
            commitPosition(north, BUSY, 500 + round);
            mesh.advanceSeconds(2);
        }
        leaveGroup(north);
        assertThat(north.getProblemKinds()).containsExactly("position_conflict");
    }

    @Test
    void eachSiteKeepsItsPositionInAnIdlePartitionAndAThirdGetsTheLowest() {
        commitPosition(east, IDLE, 110);
        mesh.advanceSeconds(10);
        assertPositions(IDLE, 100, 110, 100);

        mesh.sites.forEach(SimulatedSite::killWorkers);
        mesh.restoreAll();
        mesh.advanceSeconds(20);
        assertPositions(IDLE, 100, 110, 100);
    }

    @Test
    void siteKeepsTheTranslationOnWhichItStarted() {
        leaveGroup(east);

        runMembers(north, 600, 900);

        assertPositions(IDLE, 900, 100, 100);
    }

    @Test
    void addedPartitionStartsAtTheLogStartWhereItWasNotRead() {
        setPartitionCount(3);
        commitPosition(east, 2, 50);
        mesh.advanceSeconds(10);

        assertPositions(2, 0, 50, 0);
    }

    @Test
    void resolutionPassesNoUnreadRecordOfTheTarget() {
        setPartitionCount(3);
        commitPosition(east, IDLE, 110);
        commitPosition(east, 2, 50);
        leaveGroup(east);

        north.resolveConflicts(GROUP);
        mesh.advanceSeconds(10);

        assertPositions(IDLE, 100, 100, 100);
        assertPositions(2, 0, 0, 0);
        assertThat(mesh.sites).allMatch(site -> site.getProblemKinds().isEmpty());
        runMembers(east, 700, 700, 700);
        assertPositions(IDLE, 700, 700, 700);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void resetThatEndsTheConflictRaisesNoOtherPartition(int siteIndex) {
        setPartitionCount(3);
        commitPosition(east, IDLE, 110);
        commitPosition(east, 2, 50);
        leaveGroup(east);

        resetPosition(mesh.sites.get(siteIndex), BUSY, 20);
        mesh.advanceSeconds(10);

        assertPositions(BUSY, 20, 20, 20);
        assertPositions(IDLE, 100, 100, 100);
        assertPositions(2, 0, 0, 0);
        runMembers(east, 700, 700, 700);
        assertPositions(IDLE, 700, 700, 700);
    }

    @Test
    void resetThatEndsTheConflictRaisesNoPartitionThatItsSiteHasRewound() {
        commitPosition(east, IDLE, 700);
        mesh.advanceSeconds(5);
        commitPosition(east, IDLE, 600);
        leaveGroup(east);

        resetPosition(east, BUSY, 20);
        mesh.advanceSeconds(10);

        assertPositions(IDLE, 100, 100, 100);
    }

    @Test
    void resetThatEndsTheConflictRaisesNoPartitionThatKafkasToolHasRewound() {
        commitPosition(east, IDLE, 700);
        leaveGroup(east);
        east.coordinator.resetOffset(GROUP, getPartition(east, IDLE), 600 + east.getShift(ORIGIN));
        mesh.advanceSeconds(10);

        resetPosition(east, BUSY, 20);
        mesh.advanceSeconds(10);

        assertPositions(IDLE, 100, 100, 100);
    }

    @Test
    void resetThatEndsTheConflictRaisesNoPartitionThatHasAdvancedSinceItsReset() {
        leaveGroup(east);
        resetPosition(east, IDLE, 10);
        joinGroup(east);
        commitPosition(east, IDLE, 700);
        leaveGroup(east);
        assertThat(fetchPosition(north, IDLE)).isEqualTo(100);

        resetPosition(east, BUSY, 20);
        mesh.advanceSeconds(10);

        assertPositions(IDLE, 100, 100, 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {BUSY, IDLE})
    void forwardResetOfAllPartitionsEndsTheConflictInAnyOrder(int firstPartition) {
        commitPosition(east, IDLE, 110);
        leaveGroup(east);

        resetPosition(north, firstPartition, 800);
        resetPosition(north, 1 - firstPartition, 800);
        mesh.advanceSeconds(10);

        assertPositions(BUSY, 800, 800, 800);
        assertPositions(IDLE, 800, 800, 800);
    }

    @Test
    void thirdSiteGetsTheLogStartWhereAnUnreachableParticipantHasNoCheckpoint() {
        mesh.isolateSite(north);
        setPartitionCount(3);
        commitPosition(east, 2, 50);
        mesh.advanceSeconds(20);

        assertThat(fetchPosition(harbor, 2)).isEqualTo(0);

        leaveGroup(east);
        harbor.resolveConflicts(GROUP);
        mesh.advanceSeconds(5);
        mesh.restoreAll();
        mesh.advanceSeconds(20);
        assertPositions(2, 0, 0, 0);
    }

    @Test
    void thirdSiteKeepsItsCommitWhereAnUnreachableParticipantHasNoCheckpoint() {
        mesh.isolateSite(north);
        setPartitionCount(3);
        commitPosition(east, 2, 50);
        mesh.advanceSeconds(20);

        commitPosition(harbor, 2, 10);
        mesh.advanceSeconds(20);

        assertThat(fetchPosition(harbor, 2)).isEqualTo(10);
    }

    @Test
    void thirdSiteThatCommitsOnlyInTheIdlePartitionKeepsItsPosition() {
        commitPosition(east, IDLE, 110);
        mesh.advanceSeconds(10);

        commitPosition(harbor, IDLE, 400);
        mesh.advanceSeconds(20);

        assertPositions(IDLE, 100, 110, 400);
    }

    private void resetPosition(SimulatedSite site, int partition, long position) {
        new SimulatedCommands(mesh, report -> {})
                .resetOffset(site, GROUP, getPartition(site, partition), position + site.getShift(ORIGIN));
    }
}
