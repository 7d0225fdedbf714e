package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** East still lists a silent member when the group has run at Harbor, and is deleted there. */
class DeadMemberDeletionTest extends CommitScenario {
    @BeforeEach
    void joinAtEast() {
        east.joinGroup(GROUP, ORIGINS);
        commitAndWait(east, 150);
        mesh.advanceSeconds(8);
    }

    @Test
    void memberThatExpiresRestoresNoOffset() {
        runAndDeleteAtHarbor();
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(90);

        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(-1);
        assertThat(north.fetchPosition(GROUP, ORIGIN)).isEqualTo(180);
    }

    @Test
    void memberThatExpiresReplacesNoSeedOfTheReusedGroup() {
        runAndDeleteAtHarbor();
        runConsumer(harbor, "east", 7);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(90);

        assertPositions(0, 0, -1);
    }

    @Test
    void memberThatCommitsKeepsItsPositionAtAllSites() {
        runAndDeleteAtHarbor();
        commitAndWait(east, 150);
        mesh.advanceSeconds(3);

        assertPositions(150, 150, 150);
    }

    @Test
    void memberThatOutlastsItsSessionTimeoutWithdrawsTheDeletedRunAtItsNextCommit() {
        runAndDeleteAtHarbor();
        mesh.advanceSeconds(55);
        assertPositions(180, 150, -1);

        commitAndWait(east, 160);
        assertPositions(160, 160, 160);
    }

    @Test
    void deletionAfterARunWithoutCommitsRestoresNoOffset() {
        harbor.joinGroup(GROUP, ORIGINS);
        mesh.advanceSeconds(12);
        harbor.leaveGroup(GROUP);
        deleteGroup(harbor);
        mesh.advanceSeconds(10);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(90);

        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(-1);
    }

    @Test
    void memberThatCommittedSecondsBeforeTheDeletionRestoresNoOffset() {
        commitAndWait(east, 160);
        harbor.joinGroup(GROUP, ORIGINS);
        commitAndWait(harbor, 180);
        harbor.leaveGroup(GROUP);
        deleteGroup(harbor);
        mesh.advanceSeconds(10);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(90);

        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(-1);
    }

    private void runAndDeleteAtHarbor() {
        runConsumer(harbor, ORIGIN, 180);
        deleteGroup(harbor);
        mesh.advanceSeconds(10);
    }
}
