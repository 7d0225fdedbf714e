package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A site at which a group may restart commits the start offset that it has exported for an idle partition. */
class ExportedSeedTest extends TwoPartitionScenario {
    @Test
    void latestGroupFailsBackToTheLogEndOfItsFirstRun() {
        configure("groups: {latest: [billing]}");
        runMembers(north, 1_000);
        setEndOffset(1_010);
        runMembers(east, 1_005);

        runFailover(north);

        assertPositions(IDLE, 1_000, 1_000, 1_000);
    }

    @Test
    void startGateAdmitsTheRestartOfALatestGroupAtItsSeed() {
        configure("groups: {latest: [billing]}");
        runMembers(north, 1_000);
        setEndOffset(1_010);

        passStartGate(north);
        assertPositions(IDLE, 1_000, 1_000, 1_000);
    }

    @Test
    void firstCommitOfALaggingMemberReplacesTheSeedOfALatestGroup() {
        configure("groups: {latest: [billing]}");
        joinGroup(north);
        commitPosition(north, BUSY, 1_000);
        mesh.advanceSeconds(3);

        commitPosition(north, IDLE, 990);
        leaveGroup(north);

        assertPositions(IDLE, 990, 990, 990);
        assertThat(mesh.sites).allMatch(site -> site.getAllProblemKinds().isEmpty());
    }

    @Test
    void latestGroupKeepsTheLogEndOfItsRestartAfterADeletion() {
        configure("groups: {latest: [billing]}");

        deleteAndRestartGroup();

        assertPositions(IDLE, 1_000, 1_000, 1_000);
    }

    @Test
    void formerSiteCommitsTheSeedOfARestartAfterADeletion() {
        deleteAndRestartGroup();
        assertPositions(IDLE, -1, 0, 0);

        runMembers(east, 300);

        assertPositions(IDLE, 0, 0, 0);
    }

    @Test
    void startGateAdmitsAGroupThatHasRestartedAfterADeletion() {
        deleteAndRestartGroup();

        passStartGate(north);
        assertPositions(IDLE, 0, 0, 0);
    }

    private void deleteAndRestartGroup() {
        runMembers(north, 100, 100);
        north.coordinator.commitOffset(GROUP, getPartition(north, BUSY), null);
        north.coordinator.commitOffset(GROUP, getPartition(north, IDLE), null);
        mesh.advanceSeconds(10);
        runMembers(north, 200);
    }
}
