package io.sitemirror.worker.position;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Histories in which a group skips or repeats records. Each test asserts the correct result, and is expected to fail. */
class OpenPositionBugsTest extends CommitScenario {
    private static final String AMBIGUOUS = "ambiguous-histories";

    @Test
    void groupThatIsDeletedAtItsOnlySiteHasNoOffsetElsewhere() {
        deleteGroup(north);
        mesh.advanceSeconds(10);

        expectPosition(AMBIGUOUS, east, -1, 100);
    }

    @Test
    void firstCommitsWithoutALeaderEpochAfterAMoveAreNoRewind() {
        commitWithoutLeaderEpoch(east, 110);
        mesh.advanceSeconds(20);
        mesh.isolateSite(east);
        commitWithoutLeaderEpoch(east, 120);
        commitWithoutLeaderEpoch(harbor, 900);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        expectPosition(AMBIGUOUS, harbor, 900, 120);
    }

    @Test
    void independentJobsThatTakeTurnsKeepTheirOwnOffsets() {
        runConsumer(east, ORIGIN, 200);
        runConsumer(north, ORIGIN, 900);

        expectPosition(AMBIGUOUS, east, 200, 900);
    }

    @Test
    void rewindSurvivesTheCommitOfAnAssignConsumerThatNeverReadIt() {
        commitWithoutLeaderEpoch(east, 20);
        mesh.advanceSeconds(10);

        commitAndWait(north, 110);
        mesh.advanceSeconds(10);

        expectPosition(AMBIGUOUS, east, 20, 110);
    }

    /** The stopped consumer's next commit would have had the same record, and must not lower East. */
    @Test
    void forwardResetDirectlyAfterARunWithoutLeaderEpochsIsARewind() {
        for (long offset = 110; offset <= 150; offset += 10) {
            commitWithoutLeaderEpoch(north, offset);
        }
        east.commitPosition(GROUP, ORIGIN, 900);
        commitWithoutLeaderEpoch(north, 500);
        mesh.advanceSeconds(15);

        expectPosition(AMBIGUOUS, north, 500, 900);
    }

    @Test
    void secondResetSurvivesAnAssignConsumerThatStartedOnTheFirst() {
        commitWithoutLeaderEpoch(harbor, 20);
        // A consumer starts at East, and reads up to 110 before the second reset.
        commitWithoutLeaderEpoch(north, 50);
        commitAndWait(east, 110);
        mesh.advanceSeconds(15);

        expectPosition(AMBIGUOUS, north, 50, 110);
    }

    /** East's first commit counts as a reset, and North's run begins before its translation. */
    @Test
    void failbackOfAGroupWithoutLeaderEpochsBeforeItsFirstTranslationIsNoRewind() {
        north.coordinator.resetOffset("other", north.getPartition(ORIGIN), 100);
        mesh.advanceSeconds(10);
        mesh.isolateSite(east);
        east.coordinator.resetOffset("other", east.getPartition(ORIGIN), 200 + east.getShift(ORIGIN));
        mesh.advanceSeconds(10);
        north.coordinator.resetOffset("other", north.getPartition(ORIGIN), 300);
        mesh.restoreAll();
        mesh.advanceSeconds(15);

        expectFailure(
                "translation-before-first-commit",
                "but was: 200L",
                () -> assertThat(north.fetchPosition("other", ORIGIN)).isEqualTo(300));
    }

    @Test
    void lateCommitOfASuspendedAssignConsumerIsNoRewind() {
        commitAndWait(east, 900);
        mesh.advanceSeconds(10);

        commitAndWait(north, 110);
        mesh.advanceSeconds(10);

        expectPosition(AMBIGUOUS, east, 900, 110);
    }

    /** The consumer has fetched 100 at East before North's last commit is translated. */
    @Test
    void firstCommitOfAnAssignConsumerThatStartedBeforeATranslationIsNoRewind() {
        commitAndWait(north, 1_000);

        commitAndWait(east, 110);
        mesh.advanceSeconds(10);

        expectPosition("translation-before-first-commit", north, 1_000, 110);
    }

    @Test
    void compactedCommitsOfAFormerSiteAreNoRewind() {
        north.killWorkers();
        north.commitPosition(GROUP, ORIGIN, 140);
        north.commitPosition(GROUP, ORIGIN, 150);
        commitAndWait(east, 900);
        compactAndRestoreWorkers(north);

        expectPosition(AMBIGUOUS, east, 900, 150);
    }

    @Test
    void restartOfAllBrokersAndWorkersReplacesNoOffsetOfAMemberThatHasNotCommitted() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(2);
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(12);
        east.stopSite();
        commitAndWait(north, 110);
        mesh.advanceSeconds(10);

        east.restoreWorkers();
        mesh.advanceSeconds(10);

        expectPosition("live-member-replaced", east, 100, 110);
    }

    @Test
    void shortOverlapOfTwoFirstStartsIsNoConflict() {
        mesh.isolateSite(north);
        north.commitPosition("other", ORIGIN, 10);
        east.commitPosition("other", ORIGIN, 900);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        expectFailure(
                AMBIGUOUS,
                "position_conflict",
                () -> assertThat(harbor.getProblemKinds()).isEmpty());
    }

    @Test
    void groupWhoseSiteFailsBeforeItsFirstExportHasAPosition() {
        north.commitPosition("other", ORIGIN, 10);
        north.stopSite();
        mesh.advanceSeconds(15);

        expectFailure(
                AMBIGUOUS,
                "but was: -1L",
                () -> assertThat(east.fetchPosition("other", ORIGIN)).isEqualTo(10));
    }

    /** Only North has the first checkpoint, and it relays none before Harbor has been silent for 6 s. */
    @Test
    void groupWhoseFirstCheckpointReachedOnlyASiteThatIsThenCutOffHasAPosition() {
        mesh.cutLink(east, harbor);
        harbor.commitPosition("other", ORIGIN, 10);
        mesh.advanceSeconds(1);
        harbor.stopSite();
        mesh.advanceSeconds(2);
        mesh.isolateSite(north);
        mesh.advanceSeconds(15);

        assertThat(north.fetchPosition("other", ORIGIN)).isEqualTo(10);
        expectFailure(
                AMBIGUOUS,
                "but was: -1L",
                () -> assertThat(east.fetchPosition("other", ORIGIN)).isEqualTo(10));
    }

    @Test
    void groupWithMoreIdlePartitionsThanAShardHoldsIsSeeded() {
        mesh.sites.forEach(site -> site.setPartitionCount(260_000));
        mesh.advanceSeconds(1);

        north.joinGroup("other", List.of(ORIGIN));
        north.commitPosition("other", ORIGIN, 5);
        mesh.advanceSeconds(10);

        expectOffset("seed-limit", east, "other", new TopicPartition("north.orders", 259_999));
    }

    @Test
    void twoMovesOfAnAssignGroupThatEachPrecedeATranslationAreNoConflict() {
        commitAndWait(east, 110);
        mesh.advanceSeconds(15);
        moveToEastBeforeTheLastTranslation(200);
        assertPositions(250, 250, 250);

        moveToEastBeforeTheLastTranslation(400);

        assertThat(harbor.getProblemKinds()).isEmpty();
    }

    /** The consumer fetches {@code startOffset} at East, and North's last commit is translated before its first commit. */
    private void moveToEastBeforeTheLastTranslation(long startOffset) {
        commitAndWait(north, startOffset);
        commitAndWait(north, startOffset + 30);
        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(startOffset + 30);
        commitAndWait(east, startOffset + 5);
        commitAndWait(east, startOffset + 50);
        mesh.advanceSeconds(15);
    }

    private static void expectOffset(String slug, SimulatedSite site, String group, TopicPartition partition) {
        expectFailure(
                slug,
                "not to be null",
                () -> assertThat(site.coordinator.fetchOffset(group, partition)).isNotNull());
    }

    private static void expectPosition(String slug, SimulatedSite site, long expected, long actual) {
        expectFailure(
                slug,
                "but was: " + actual + "L",
                () -> assertThat(site.fetchPosition(GROUP, ORIGIN)).isEqualTo(expected));
    }
}
