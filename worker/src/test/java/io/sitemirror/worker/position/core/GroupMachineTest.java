package io.sitemirror.worker.position.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One group that has committed 100 in both partitions at North. The lists of offsets are North's, East's and Harbor's. */
class GroupMachineTest {
    private static final TopicPartition FIRST = CoreSite.FIRST;
    private static final TopicPartition SECOND = CoreSite.SECOND;

    private final CoreMesh mesh = new CoreMesh();
    private final CoreSite north = mesh.north;
    private final CoreSite east = mesh.east;
    private final CoreSite harbor = mesh.harbor;

    @BeforeEach
    void startGroupAtNorth() {
        north.changeMembers(true);
        north.commitOffset(FIRST, 100);
        north.commitOffset(SECOND, 100);
        north.changeMembers(false);
        mesh.advanceSeconds(10);
        assertOffsets(FIRST, 100, 100, 100);
    }

    @Test
    void rewindIsStoredBeforeItsExportAndBeforeItsTranslation() {
        north.storeStalled = true;
        east.storeStalled = true;
        north.resetOffset(FIRST, 20);
        mesh.advanceSeconds(10);
        assertOffsets(FIRST, 20, 100, 100);

        north.storeStalled = false;
        mesh.advanceSeconds(1);
        assertOffsets(FIRST, 20, 100, 20);
        assertThat(east.planOffset(FIRST)).isEqualTo(new OffsetPlan.Wait(OffsetPlan.Reason.STORE, "north"));
    }

    /** East's transaction of offset 150 had an unknown result, and completes after the plan of the rewind. */
    @Test
    void lateTranslationDoesNotTakeTheLineageOfAPlannedRewind() {
        east.storeStalled = true;
        north.commitOffset(FIRST, 150);
        north.resetOffset(FIRST, 20);
        mesh.advanceSeconds(1);

        east.completeTranslation(FIRST, 150);
        east.storeStalled = false;
        mesh.advanceSeconds(10);

        assertOffsets(FIRST, 20, 20, 20);
    }

    @Test
    void formerSiteOfAClampedRunReturnsToTheFastPath() {
        int index = east.group.findIndex(FIRST);
        Position position = east.group.readPosition(index);
        position.setFlag(Position.Flag.REPLAY_CHECKED, true);
        east.applyEvent(new GroupEvent.PositionLoaded(position));

        north.commitOffset(FIRST, 150);
        mesh.advanceSeconds(10);

        FastPath.prepare(east.group, index, east.log);
        assertThat(FastPath.canAdvance(east.group, index, east.log.getCurrentTimeMs()))
                .isTrue();
    }

    @Test
    void concurrentRewindsEndAtTheLowest() {
        mesh.isolateSite(harbor);
        harbor.resetOffset(FIRST, 30);
        north.resetOffset(FIRST, 50);
        mesh.advanceSeconds(10);
        mesh.restoreLinks();
        mesh.advanceSeconds(10);

        assertOffsets(FIRST, 30, 30, 30);
    }

    @Test
    void siteThatOutlastsARewindOverridesItInItsIdlePartitionsToo() {
        east.changeMembers(true);
        east.commitOffset(FIRST, 200);
        north.resetOffset(FIRST, 20);
        north.resetOffset(SECOND, 20);
        mesh.advanceSeconds(1);
        consume(List.of(east), 11);
        assertOffsets(FIRST, 20, 310, 20);

        consume(List.of(east), 2);
        assertOffsets(FIRST, 330, 330, 330);
        assertOffsets(SECOND, 100, 100, 100);
        assertThat(east.group.readLocalFacts().overriddenRewind.site()).isEqualTo("north");
    }

    @Test
    void longOverlapIsAConflictUntilAMoveResolvesIt() {
        east.changeMembers(true);
        north.changeMembers(true);
        east.commitOffset(FIRST, 500);
        consume(List.of(north, east), 16);
        east.changeMembers(false);
        north.changeMembers(false);
        mesh.advanceSeconds(10);
        assertThat(mesh.sites).allMatch(CoreSite::hasConflict);
        assertOffsets(FIRST, 260, 660, 260);

        east.applyEvent(new GroupEvent.MoveCommand(true, east.log.timeMs));
        mesh.advanceSeconds(10);
        assertThat(mesh.sites).noneMatch(CoreSite::hasConflict);
        assertOffsets(FIRST, 660, 660, 660);
    }

    @Test
    void startWithoutAnOffsetIsAConflictUntilItsDeletion() {
        harbor.removeOffsets(FIRST);
        harbor.commitOffset(FIRST, 900);
        mesh.advanceSeconds(10);
        assertThat(mesh.sites).allMatch(CoreSite::hasConflict);
        assertOffsets(FIRST, 100, 100, 900);

        harbor.removeOffsets(FIRST);
        mesh.advanceSeconds(10);
        north.commitOffset(FIRST, 110);
        mesh.advanceSeconds(10);
        assertThat(mesh.sites).noneMatch(CoreSite::hasConflict);
        assertOffsets(FIRST, 110, 110, 110);
    }

    @Test
    void deletionIsLocalUntilTheRestartRewindsEveryDeletedPartition() {
        north.removeOffsets(FIRST, SECOND);
        mesh.advanceSeconds(10);
        harbor.removeOffsets(FIRST, SECOND);
        mesh.advanceSeconds(10);
        assertOffsets(SECOND, -1, 100, -1);

        north.commitOffset(FIRST, 5);
        mesh.advanceSeconds(10);
        assertOffsets(FIRST, 5, 5, 5);
        assertOffsets(SECOND, -1, 0, 0);
    }

    @Test
    void commitOrMoveElsewhereAcknowledgesADeletion() {
        north.removeOffsets(FIRST, SECOND);
        mesh.advanceSeconds(10);
        east.commitOffset(FIRST, 150);
        mesh.advanceSeconds(10);
        assertOffsets(SECOND, 100, 100, 100);

        east.removeOffsets(FIRST);
        mesh.advanceSeconds(10);
        assertOffsets(FIRST, 150, -1, 150);
        east.applyEvent(new GroupEvent.MoveCommand(false, east.log.timeMs));
        mesh.advanceSeconds(1);
        // All commits in the partition have been deleted.
        assertOffsets(FIRST, 0, 0, 0);
        assertOffsets(SECOND, 100, 100, 100);
    }

    @Test
    void deletionOfACopyIsNoDeletionOfTheGroup() {
        east.commitOffset(FIRST, 150);
        mesh.advanceSeconds(10);
        east.log.localId = new Uuid(5, 5);
        east.removeOffsets(FIRST, SECOND);
        mesh.advanceSeconds(10);

        assertOffsets(FIRST, 150, 150, 150);
    }

    @Test
    void deleteCommandReachesASiteThatWasCutOffAndOutlastsOutdatedMessages() {
        mesh.isolateSite(harbor);
        harbor.commitOffset(FIRST, 300);
        mesh.advanceSeconds(10);
        east.applyEvent(new GroupEvent.DeleteCommand(east.log.timeMs));
        mesh.advanceSeconds(10);
        assertOffsets(FIRST, -1, -1, 300);

        mesh.restoreLinks();
        List.copyOf(mesh.sentMessages).forEach(north::receiveMessage);
        mesh.advanceSeconds(10);
        assertOffsets(FIRST, -1, -1, -1);

        north.commitOffset(FIRST, 5);
        mesh.advanceSeconds(10);
        assertOffsets(FIRST, 5, 5, 5);
        assertOffsets(SECOND, -1, -1, -1);
    }

    @Test
    void resetCommandToTheUnchangedOffsetIsARewind() {
        mesh.isolateSite(north);
        north.commitOffset(FIRST, 400);
        east.applyEvent(new GroupEvent.ResetCommand(FIRST, Map.of(), east.log.timeMs));
        mesh.restoreLinks();
        mesh.advanceSeconds(10);

        assertOffsets(FIRST, 100, 100, 100);
    }

    @Test
    void ownerKeepsItsOffsetUntilTheGroupIsMovedBack() {
        mesh.sites.forEach(site -> site.setOwner("north"));
        east.commitOffset(FIRST, 400);
        east.resetOffset(SECOND, 10);
        mesh.advanceSeconds(10);
        assertOffsets(FIRST, 100, 400, 400);
        assertOffsets(SECOND, 100, 10, 10);

        north.applyEvent(new GroupEvent.MoveCommand(false, north.log.timeMs));
        mesh.advanceSeconds(1);
        assertOffsets(FIRST, 400, 400, 400);
    }

    @Test
    void lossOfTheStoredStateChangesNoOffset() {
        east.resetOffset(FIRST, 20);
        mesh.advanceSeconds(10);
        north.changeMembers(true);
        north.commitOffset(FIRST, 60);
        mesh.advanceSeconds(10);
        mesh.takeOver(north, /* hasState= */ false);
        north.commitOffset(FIRST, 70);
        mesh.advanceSeconds(10);

        assertOffsets(FIRST, 70, 70, 70);
        assertThat(mesh.sites).noneMatch(CoreSite::hasConflict);
    }

    @Test
    void commitAfterACompactedAndUnstoredTranslationIsNoIndependentStart() {
        TopicPartition added = new TopicPartition("orders", 2);
        north.commitOffset(added, 100);
        north.runTasks();
        north.outbox.forEach(east::receiveMessage);
        east.applyEvent(new GroupEvent.OffsetsDiscarded());
        east.commitOffset(added, 120);
        mesh.advanceSeconds(10);

        assertThat(mesh.sites).noneMatch(CoreSite::hasConflict);
        assertOffsets(added, 120, 120, 120);
    }

    @Test
    void restartAtTheLogEndPassesNoRunThatWentOnDuringACut() {
        mesh.isolateSite(north);
        north.removeOffsets(FIRST, SECOND);
        north.commitOffset(FIRST, 900);
        east.commitOffset(FIRST, 200);
        mesh.advanceSeconds(10);
        mesh.restoreLinks();
        mesh.advanceSeconds(10);

        assertOffsets(FIRST, 900, 200, 200);
    }

    @Test
    void offsetsAreRestoredOnlyWithinTheRetentionAndTheGroupIsThenForgotten() {
        mesh.advanceTime(Duration.ofDays(6));
        east.removeOffsets(FIRST);
        mesh.advanceSeconds(1);
        assertOffsets(FIRST, 100, 100, 100);

        mesh.advanceTime(Duration.ofDays(2));
        mesh.sites.forEach(site -> site.removeOffsets(FIRST, SECOND));
        mesh.advanceTime(Duration.ofDays(7));
        assertOffsets(FIRST, -1, -1, -1);
        east.applyEvent(new GroupEvent.TimerExpired(east.log.timeMs, false));
        assertThat(east.group.getPositionCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "AQAAAYvP5WgA, AQAAAYvP5WgA",
        "Af//////////, Af//////////",
        "AgAAAYvP5WgAAAAAAA==, AgAAAYvP5WgAAAAAAA==",
        "bAA9/////w==, ''",
        "AQAAAYvP5WgAAAAA, ''",
        "next=117, ''"
    })
    void onlyMetadataThatHoldsNoOffsetsIsCopied(String metadata, String expected) {
        north.commitOffset(FIRST, 110, SimulatedLog.LEADER_EPOCH, metadata, false);
        mesh.advanceSeconds(1);

        assertThat(east.readPosition(FIRST).metadataHash).isEqualTo(expected.hashCode());
    }

    private void consume(List<CoreSite> sites, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            mesh.advanceSeconds(10);
            sites.forEach(site -> site.commitOffset(FIRST, site.fetchOffset(FIRST) + 10));
            mesh.advanceSeconds(0);
        }
    }

    private void assertOffsets(TopicPartition partition, long atNorth, long atEast, long atHarbor) {
        assertThat(mesh.fetchOffsets(partition)).containsExactly(atNorth, atEast, atHarbor);
    }

    @Test
    void otherReplicatorsCommitsBecomeNoRewindWhenTheGroupShowsItsEpochs() {
        Group group = new Group("migrated", east.group.getSettings(), 0);
        for (long offset = 1; offset <= 2; offset++) {
            GroupMachine.applyEvent(
                    group,
                    new GroupEvent.Committed(
                            FIRST, offset, -1, "", offset, offset, offset, false, false, GroupEvent.Adoption.IN_PREFIX),
                    (changed, index, changes) -> {});
        }

        GroupMachine.applyEvent(
                group,
                new GroupEvent.FactsReceived(GroupFacts.EMPTY.addTrait(GroupFacts.Trait.COMMITS_EPOCHS)),
                (changed, index, changes) -> {});

        assertThat(group.readPosition(0).listVersions()).singleElement().matches(Version::fallback, "is a fallback");
    }
}
