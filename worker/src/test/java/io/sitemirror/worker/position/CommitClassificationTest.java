package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that resemble a rewind, and members that resemble dead ones. */
class CommitClassificationTest extends CommitScenario {
    /** The foreign records repeat the copied ones, so the commit is neither behind nor ahead of the group. */
    @ParameterizedTest
    @ValueSource(longs = {550, 1_000})
    void commitOfMirrorMakerDuringARollbackMovesNoSite(long position) {
        rollBackMigrationAtEast();
        north.commitPosition(GROUP, ORIGIN, position);
        east.coordinator.resetOffset(GROUP, east.getPartition(ORIGIN), east.getShift(ORIGIN) + 700);

        east.restoreWorkers();
        mesh.advanceSeconds(15);

        assertPositions(position, Math.min(position, 600), position);
    }

    /** MirrorMaker 2 never lowers a synced offset, so it can predate a reset at the group's source. */
    @Test
    void offsetThatMirrorMakerSyncedBeforeTheAdoptionMovesNoGroupForward() {
        rollBackMigrationAtEast();
        east.coordinator.resetOffset("other", east.getPartition(ORIGIN), east.getShift(ORIGIN) + 60);
        east.coordinator.resetOffset("local", east.getPartition(ORIGIN), east.getShift(ORIGIN) + 60);
        north.commitPosition("other", ORIGIN, 10);

        east.restoreWorkers();
        mesh.advanceSeconds(15);

        assertThat(mesh.sites).map(site -> site.fetchPosition("other", ORIGIN)).containsOnly(10L);
        assertThat(mesh.sites).map(site -> site.fetchPosition("local", ORIGIN)).containsOnly(60L);
    }

    @Test
    void overriddenRewindIsUndoneInAnIdlePartitionOfAnAssignConsumer() {
        configureGroups("max-overlap: 10s");
        north.commitPosition(GROUP, "east", 50);
        mesh.advanceSeconds(12);
        north.commitPosition(GROUP, "east", 51);
        east.commitPosition(GROUP, "east", 0);
        east.commitPosition(GROUP, ORIGIN, 0);

        for (long offset = 52; offset < 62; offset++) {
            mesh.advanceSeconds(2);
            north.commitPosition(GROUP, "east", offset);
        }

        assertThat(north.getProblemKinds()).containsExactly("position_rewind_overridden");
        assertPositions(100, 100, 100);
    }

    @Test
    void resetToACopiedRecordDuringARollbackIsARewind() {
        rollBackMigrationAtEast();
        north.commitPosition(GROUP, ORIGIN, 1_000);
        east.coordinator.resetOffset(GROUP, east.getPartition(ORIGIN), east.getShift(ORIGIN) + 500);

        east.restoreWorkers();
        mesh.advanceSeconds(15);

        assertPositions(500, 500, 500);
    }

    /** After a failback, a replay of what the other site processed starts at this site's last commit, 120. */
    @ParameterizedTest
    @ValueSource(longs = {119, 120, 128, 500})
    void backwardCommitOfAnAssignConsumerIsARewind(long position) {
        moveToEast();

        commitAndWait(north, position);
        mesh.advanceSeconds(10);

        assertPositions(position, position, position);
    }

    /** The consumer starts on 1,000, and seeks to 100. */
    @Test
    void seekDirectlyAfterATranslationIsARewind() {
        commitAndWait(north, 1_000);

        commitAndWait(east, 110);
        mesh.advanceSeconds(10);

        assertPositions(110, 110, 110);
    }

    @Test
    void coordinatorFailoverWithoutWorkersReplacesNoOffsetOfAMember() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(2);
        east.joinGroup(GROUP, ORIGINS);
        east.commitPosition(GROUP, "east", 7);
        mesh.advanceSeconds(12);
        east.killWorkers();
        east.coordinator.getLog(GroupRecord.TOPIC, GROUP).electLeader();
        commitAndWait(north, 110);
        mesh.advanceSeconds(10);

        east.restoreWorkers();
        mesh.advanceSeconds(10);

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(100);
    }

    @Test
    void memberThatDiedBeforeItsFirstCommitDoesNotBlockAReturningSite() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(12);
        east.stopSite();
        commitAndWait(north, 900);
        mesh.advanceSeconds(10);

        east.restoreWorkers();
        mesh.advanceSeconds(10);

        assertPositions(900, 900, 900);
    }

    @Test
    void resetAndALaterSeekAtOneSiteAreNoConflict() {
        runConsumer(east, ORIGIN, 500);
        commitWithoutLeaderEpoch(north, 300);
        runConsumer(east, ORIGIN, 800);

        runConsumer(north, ORIGIN, 600);

        assertPositions(600, 600, 600);
    }

    @Test
    void correctionOfAResetWithinSecondsIsARewind() {
        runConsumer(north, ORIGIN, 200);
        commitWithoutLeaderEpoch(east, 300);
        harbor.commitPosition(GROUP, ORIGIN, 900);

        commitWithoutLeaderEpoch(east, 400);
        mesh.advanceSeconds(10);

        assertPositions(400, 400, 400);
    }

    @Test
    void compactedRewindIsKeptAlthoughItsReplayHasPassedTheLastExportedCommit() {
        north.killWorkers();
        commitAndWait(east, 900);
        north.commitPosition(GROUP, ORIGIN, 20);
        north.commitPosition(GROUP, ORIGIN, 150);
        compactAndRestoreWorkers(north);

        assertPositions(150, 150, 150);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failoverOfOnlyTheCoordinatorReplacesNoOffsetOfAMemberThatHasNotCommitted(boolean startsAtHarbor) {
        north.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(2);
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(12);

        east.killWorkers();
        east.coordinator.getLog(GroupRecord.TOPIC, GROUP).electLeader();
        commitAndWait(startsAtHarbor ? harbor : north, 110);
        mesh.advanceSeconds(10);
        east.restoreWorkers();
        mesh.advanceSeconds(10);

        assertPositions(startsAtHarbor ? 100 : 110, 100, 110);
    }

    @Test
    void newGroupAtTheOriginPassesALostTailOnlyIfItStartsAtLatest() {
        configureGroups("latest: [tailing]");
        east.lostTailOffset = 50;

        north.commitPosition("other", ORIGIN, 900);
        north.commitPosition("tailing", ORIGIN, 900);
        mesh.advanceSeconds(5);

        assertThat(east.fetchPosition("other", ORIGIN)).isEqualTo(50);
        assertThat(east.fetchPosition("tailing", ORIGIN)).isEqualTo(900);
    }

    /** The paused worker resumes with an outdated session, and is assigned its former shard again. */
    @Test
    void workerThatResumesDuringAFailoverReplacesNoOffsetOfAMember() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        runConsumer(east, ORIGIN, 200);
        AbstractSite.Worker owner = north.workers.stream()
                .filter(worker -> worker.mirror.getRunningShards().stream()
                        .anyMatch(shard -> shard.engine.getGroupNames().contains(GROUP)))
                .findFirst()
                .orElseThrow();
        owner.process.pause();
        mesh.advanceSeconds(30);

        north.workers.stream().filter(worker -> !worker.equals(owner)).forEach(worker -> worker.process.kill());
        north.coordinator.getLog(GroupRecord.TOPIC, GROUP).electLeader();
        north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).electLeader();
        north.coordinator.getLog(ClampedPosition.TOPIC, GROUP).electLeader();
        owner.process.resume();
        mesh.advanceSeconds(10);

        assertPositions(100, 200, 200);
    }

    /** The first transaction stalls at its marker and is repeated. No consumer can fetch the offset between the two. */
    @Test
    void repeatedFirstTranslationReplacesNoOffsetOfAMember() {
        List<Boolean> replacements = new ArrayList<>();
        east.coordinator.listener = (commit, recordOffset, replacesOffset) -> replacements.add(replacesOffset);
        east.joinGroup("other", List.of(ORIGIN));
        List<String> transactionalIds = new ArrayList<>();
        east.dropMarkers((transactionalId, partition) -> transactionalIds.add(transactionalId));

        north.commitPosition("other", ORIGIN, 40);
        mesh.advanceSeconds(3);
        east.dropMarkers((transactionalId, partition) -> !transactionalId.equals(transactionalIds.get(0)));
        east.cluster.getCoordinator().resendDroppedMarkers();
        mesh.advanceSeconds(1);
        east.restoreMarkers();
        mesh.advanceSeconds(3);
        north.commitPosition("other", ORIGIN, 50);
        mesh.advanceSeconds(3);

        assertThat(replacements).hasSizeGreaterThan(1).containsOnly(false);
        assertThat(east.fetchPosition("other", ORIGIN)).isEqualTo(40);
    }

    /** The first owner after the site's return fails before it can store anything. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void formerMembersDoNotBlockAReturningSiteAfterATakeover(int killedWorkerIndex) {
        north.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(12);
        north.stopSite();
        runConsumer(east, ORIGIN, 900);
        SimulatedLog stateLog = north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);

        stateLog.setHealth(SimulatedLog.Health.LEADERLESS);
        north.restoreWorkers();
        mesh.advanceSeconds(8);
        north.workers.get(killedWorkerIndex).process.kill();
        stateLog.setHealth(SimulatedLog.Health.WRITABLE);
        mesh.advanceSeconds(6);

        assertPositions(900, 900, 900);
    }

    @Test
    void formerMembersDoNotBlockAReturningSiteWithinTheirSessionTimeout() {
        north.coordinator.setSubscribedTopics(
                GROUP, List.of(north.getPartition(ORIGIN).topic()), "range", 600_000);
        mesh.advanceSeconds(12);
        north.stopSite();
        runConsumer(east, ORIGIN, 500);
        restartWorkers(north);
        mesh.advanceSeconds(120);
        restartWorkers(north);

        runConsumer(east, ORIGIN, 800);
        assertPositions(800, 800, 800);

        // A member that outlasts its session timeout is alive.
        mesh.advanceSeconds(500);
        runConsumer(east, ORIGIN, 900);
        assertPositions(800, 900, 900);
    }

    @Test
    void failoverOfOneBrokerThatLeadsBothPartitionsReplacesNoOffsetOfAMember() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        runConsumer(east, ORIGIN, 200);

        north.killWorkers();
        north.coordinator.getLog(GroupRecord.TOPIC, GROUP).electLeader();
        north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).electLeader();
        mesh.advanceSeconds(10);
        restartWorkers(north);

        assertPositions(100, 200, 200);
    }

    @Test
    void clampedOffsetOfFormerMembersAdvancesAfterATakeover() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        north.setEndOffset(ORIGIN, 200);
        mesh.advanceSeconds(12);
        north.stopSite();
        runConsumer(east, ORIGIN, 900);
        restartWorkers(north);
        assertPositions(200, 900, 900);

        restartWorkers(north);
        north.setEndOffset(ORIGIN, 1_000);
        mesh.advanceSeconds(3);

        assertPositions(900, 900, 900);
    }

    private void moveToEast() {
        commitAndWait(north, 110);
        commitAndWait(north, 120);
        commitAndWait(east, 900);
        mesh.advanceSeconds(12);
        restartWorkers(north);
        assertPositions(900, 900, 900);
    }

    private void rollBackMigrationAtEast() {
        east.killWorkers();
        TopicCatalog catalog = east.catalog.get();
        Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
        copies.compute(
                "north.orders",
                (name, copy) -> copy.withAdoptedPrefixes(Map.of(
                        0,
                        new AdoptedPrefix(
                                east.getShift(ORIGIN) + 60,
                                new OriginPosition(copy.origin().topicId(), 0, 60)))));
        east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), copies, Map.of()));
        east.setEndOffset(ORIGIN, 600);
        east.foreignRecordCount = 500;
    }
}
