package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rewind survives the commit of a consumer at another site that did not start on it. */
class ConcurrentRewindTest extends CommitScenario {
    private static final String NEW_GROUP = "shipping";

    /** The group uses {@code assign()}, and only its commits at North show that it commits leader epochs. */
    @Test
    void forwardCorrectionOfAResetOfAnAssignGroupIsARewind() {
        commitWithoutLeaderEpoch(east, 300);
        harbor.commitPosition(GROUP, ORIGIN, 900);

        commitWithoutLeaderEpoch(east, 400);
        mesh.advanceSeconds(10);

        assertPositions(400, 400, 400);
    }

    @Test
    void resetOfASubscribingGroupToTheTranslatedOffsetIsARewind() {
        runConsumer(north, ORIGIN, 200);
        mesh.isolateSite(east);
        runConsumer(north, ORIGIN, 900);

        commitWithoutLeaderEpoch(east, 200);
        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertPositions(200, 200, 200);
    }

    /** The reset resembles an advance until the other site's commit shows that the group has leader epochs. */
    @Test
    void resetDirectlyAfterACommitWithoutALeaderEpochIsARewind() {
        north.coordinator.resetOffset(NEW_GROUP, north.getPartition(ORIGIN), 10);
        mesh.advanceSeconds(3);
        north.coordinator.resetOffset(NEW_GROUP, north.getPartition(ORIGIN), 20);
        east.commitPosition(NEW_GROUP, ORIGIN, 900);
        mesh.advanceSeconds(15);

        assertNewGroupPositions(20, 20, 20);
    }
    /** A consumer that has read nothing commits its start offset without a leader epoch. */
    @Test
    void forwardResetAfterAnIdleRunOfAnAssignGroupIsARewind() {
        commitWithoutLeaderEpoch(east, 100);
        harbor.commitPosition(GROUP, ORIGIN, 900);

        commitWithoutLeaderEpoch(east, 400);
        mesh.advanceSeconds(10);

        assertPositions(400, 400, 400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatStartedWithoutAnOffsetDoesNotContinueARewindThatWasTranslatedSince(boolean restartsWorkers) {
        translateRewindUnderAMemberAtEast();
        if (restartsWorkers) {
            restartWorkers(east);
        }

        east.commitPosition(NEW_GROUP, ORIGIN, 900);
        mesh.advanceSeconds(10);
        assertNewGroupPositions(20, 900, 20);

        east.leaveGroup(NEW_GROUP);
        mesh.advanceSeconds(10);
        assertNewGroupPositions(20, 20, 20);
    }

    @Test
    void memberThatJoinsAfterThatTranslationContinuesTheRewind() {
        translateRewindUnderAMemberAtEast();
        east.leaveGroup(NEW_GROUP);
        east.joinGroup(NEW_GROUP, List.of(ORIGIN));

        east.commitPosition(NEW_GROUP, ORIGIN, 900);
        mesh.advanceSeconds(10);

        assertNewGroupPositions(900, 900, 900);
    }

    @Test
    void memberThatCommitsThatTranslationHasFetchedIt() {
        translateRewindUnderAMemberAtEast();

        east.commitPosition(NEW_GROUP, ORIGIN, 20);
        east.commitPosition(NEW_GROUP, ORIGIN, 900);
        mesh.advanceSeconds(10);

        assertNewGroupPositions(900, 900, 900);
    }

    /** The member has either fetched the restored offset, or found none and started at {@code latest}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatJoinsBeforeARemovedOffsetIsRestoredMovesNoOtherSiteUntilAFailover(boolean rewound) {
        if (rewound) {
            commitWithoutLeaderEpoch(north, 20);
        }
        commitAndWait(north, 200);
        mesh.advanceSeconds(10);
        east.coordinator.commitOffset(GROUP, east.getPartition(ORIGIN), null);
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(3);
        assertPositions(200, 200, 200);

        commitAndWait(east, 900);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(10);
        assertPositions(200, 900, 200);
        assertThat(east.getProblemKinds()).contains("position_conflict");

        SimulatedCommands commands = new SimulatedCommands(mesh, report -> {});
        commands.runFailover(east, GROUP, Duration.ofSeconds(10));
        mesh.advanceSeconds(10);
        assertPositions(200, 900, 200);

        commands.runFailover(east, SimulatedCommands.createResolution(GROUP, null), Duration.ofSeconds(10));
        mesh.advanceSeconds(10);
        assertPositions(900, 900, 900);
    }

    private void translateRewindUnderAMemberAtEast() {
        north.killWorkers();
        north.commitPosition(NEW_GROUP, ORIGIN, 500);
        north.coordinator.resetOffset(NEW_GROUP, north.getPartition(ORIGIN), 20);
        east.joinGroup(NEW_GROUP, List.of(ORIGIN));
        north.restoreWorkers();
        mesh.advanceSeconds(15);
        assertNewGroupPositions(20, 20, 20);
    }

    private void assertNewGroupPositions(long atNorth, long atEast, long atHarbor) {
        assertThat(mesh.sites)
                .map(site -> site.fetchPosition(NEW_GROUP, ORIGIN))
                .containsExactly(atNorth, atEast, atHarbor);
    }
}
