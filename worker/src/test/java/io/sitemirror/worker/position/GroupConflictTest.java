package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

    @Test
    void thirdSiteThatCommitsOnlyInTheIdlePartitionKeepsItsPosition() {
        commitPosition(east, IDLE, 110);
        mesh.advanceSeconds(10);

        commitPosition(harbor, IDLE, 400);
        mesh.advanceSeconds(20);

        assertPositions(IDLE, 100, 110, 400);
    }
}
