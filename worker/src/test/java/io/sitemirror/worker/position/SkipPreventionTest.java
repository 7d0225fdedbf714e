package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories in which a consumer that moves or restarts could skip records or lose a rewind. */
class SkipPreventionTest extends PositionScenario {
    @Test
    void rewindReachesTheSiteOfAConcurrentCommit() {
        mesh.cutLink(east, harbor);
        commitAndWait(east, 300);
        commitAndWait(harbor, 20);
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertPositions(20, 20, 20);
    }

    @Test
    void delayedEndRequestCommitsNoLaterTranslation() {
        Runnable deliverRequest = east.cluster.getCoordinator().delayNextEndRequest();
        commitAndWait(north, 150);
        mesh.advanceSeconds(4);
        east.coordinator.beforeTranslation = () -> {
            east.commitPosition(GROUP, ORIGIN, 3);
            mesh.simulation.execute(deliverRequest);
        };
        commitAndWait(north, 200);
        mesh.advanceSeconds(10);
        assertPositions(3, 3, 3);
    }

    @Test
    void replayedCommitKeepsTheGenerationThatWasExported() {
        north.coordinator.serviceTime = Duration.ofSeconds(8);
        east.commitPosition("billing-1", ORIGIN, 1);
        mesh.advanceSeconds(2);
        commitAndWait(north, 50);
        assertPositions(50, 50, 50);
        north.stopSite();
        north.coordinator.serviceTime = Duration.ZERO;
        commitAndWait(east, 60);
        mesh.restoreAll();
        mesh.advanceSeconds(15);
        assertPositions(60, 60, 60);
    }

    @Test
    void consumerWithASlowCommitIntervalIsNotAdvancedUntilItMissesACommit() {
        configureGroups("activity-timeout: [{pattern: '.*', timeout: 65s}]");
        for (int position = 101; position <= 103; position++) {
            mesh.advanceSeconds(60);
            north.commitPosition(GROUP, ORIGIN, position);
        }
        commitAndWait(east, 500);
        restartWorkers(north);
        mesh.advanceSeconds(52);
        assertPositions(103, 500, 500);
        mesh.advanceSeconds(10);
        assertPositions(500, 500, 500);
    }

    @Test
    void groupThatReturnsAfterARewindHasNoSlowCommitInterval() {
        mesh.advanceSeconds(10);
        commitAndWait(north, 101);
        commitAndWait(east, 20);
        mesh.advanceSeconds(16);
        commitAndWait(north, 21);

        east.commitPosition(GROUP, ORIGIN, 30);
        mesh.advanceSeconds(10);

        assertPositions(30, 30, 30);
    }

    @Test
    void groupThatMovesAtRegularTimesIsInNoConflict() {
        for (int position = 101; position <= 110; position++) {
            mesh.sites.get(position % 2).commitPosition(GROUP, ORIGIN, position);
            mesh.advanceSeconds(10);
            assertPositions(position, position, position);
        }
    }

    @Test
    void takeoverKeepsTheActivityOfAConsumerThatRepeatsItsOffset() {
        north.commitPosition(GROUP, ORIGIN, 100);
        commitAndWait(east, 500);
        for (int round = 1; round <= 5; round++) {
            east.commitPosition("billing-1", ORIGIN, round);
            commitAndWait(north, 100);
        }
        north.killWorkers();
        mesh.restoreAll();
        mesh.advanceSeconds(4);
        assertPositions(100, 500, 500);
    }

    @Test
    void staleAutoCommitAfterATakeoverUndoesNoRewind() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        north.stopSite();
        commitAndWait(east, 20);
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        restartWorkers(north);
        commitAndWait(north, 100);
        assertPositions(100, 20, 20);
    }

    @Test
    void rewindSurvivesTheLossOfItsStoredCheckpoint() {
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long durableEndOffset = stateLog.getEndOffset();
        commitAndWait(north, 10);
        mesh.isolateSite(east);
        east.killWorkers();
        stateLog.truncate(durableEndOffset);
        restartWorkers(east);
        assertPositions(10, 10, 10);
        mesh.restoreAll();
        commitAndWait(north, 30);
        mesh.advanceSeconds(8);
        assertPositions(30, 30, 30);
    }

    @Test
    void rewindSurvivesTheLossOfItsCommit() {
        long durableEndOffset =
                north.coordinator.getLog(GroupRecord.TOPIC, GROUP).getEndOffset();
        commitAndWait(north, 10);
        north.killWorkers();
        north.coordinator.truncateLog(GROUP, durableEndOffset);
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertPositions(10, 10, 10);
    }

    @Test
    void seedsTheOtherPartitionsOfAnAssignedTopic() {
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        mesh.advanceSeconds(3);
        TopicPartition partition = new TopicPartition(east.getPartition(ORIGIN).topic(), 1);
        assertThat(east.coordinator.fetchOffset(GROUP, partition))
                .extracting(GroupRecord.OffsetCommit::offset)
                .isEqualTo(east.getShift(ORIGIN));
    }

    @Test
    void doesNotSeedATopicOfWhichTheGroupReadsASmallPart() {
        mesh.sites.forEach(site -> site.setPartitionCount(30));
        mesh.advanceSeconds(1);
        for (int index = 1; index < 10; index++) {
            north.coordinator.commitOffset(
                    "other", new TopicPartition(north.getPartition(ORIGIN).topic(), index), new OffsetAndMetadata(5));
        }
        mesh.advanceSeconds(3);
        String topic = east.getPartition(ORIGIN).topic();
        assertThat(east.coordinator.fetchOffset("other", new TopicPartition(topic, 9)))
                .isNotNull();
        assertThat(east.coordinator.fetchOffset("other", new TopicPartition(topic, 10)))
                .isNull();
    }

    @Test
    void committedSeedReachesTheSiteThatMadeIt() {
        north.joinGroup(GROUP, List.of(ORIGIN, "east"));
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(3);
        east.commitPosition(GROUP, "east", 0);
        mesh.advanceSeconds(3);
        assertThat(north.fetchPosition(GROUP, "east")).isZero();
    }

    @Test
    void activeSiteExportsTheIdlePositionOfARemovedSite() {
        mesh.cutLink(north, harbor);
        commitAndWait(harbor, 10);
        harbor.stopSite();
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.config.set(TestConfigs.parse("""
                sites:
                  east: {bootstrap.servers: "127.0.0.1:2", workers: ["127.0.0.1:12"]}
                  north: {bootstrap.servers: "127.0.0.1:3", workers: ["127.0.0.1:13"]}
                tls: {enabled: false}
                """));
        mesh.advanceSeconds(3);
        assertPositions(10, 10, 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {" a/b:c\n\0", "请求😀", "polygenelubricants"})
    void mirrorsGroupIdsWithAnyCharactersAndHashCode(String group) {
        north.commitPosition(group, ORIGIN, 7);
        mesh.advanceSeconds(2);
        north.stopSite();
        restartWorkers(east);
        east.coordinator.commitOffset(group, east.getPartition(ORIGIN), null);
        mesh.advanceSeconds(2);
        assertThat(east.fetchPosition(group, ORIGIN)).isEqualTo(7);
    }

    @Test
    void rewindReachesAReturningSiteWhoseFirstTransactionFails() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(2);
        north.stopSite();
        mesh.isolateSite(north);
        commitAndWait(east, 20);
        restartWorkers(north);
        north.cluster.getCoordinator().delayNextEndRequest();
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertPositions(20, 20, 20);
    }

    @Test
    void translationOfAnExpiredTransactionalIdIsNotExported() {
        east.stopSite();
        commitAndWait(north, 200);
        mesh.sites.forEach(SimulatedSite::killWorkers);
        mesh.simulation.advanceTime(Duration.ofHours(13));
        for (int index = 0; index < 2; index++) {
            east.cluster.getCoordinator().setNextEpoch(new ShardId(index, 2).getTransactionalId(0), 0);
        }
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertPositions(200, 200, 200);
    }

    @Test
    void adoptionThatWasNotStoredBlocksNoLaterCheckpoint() {
        mesh.cutLink(north, east);
        east.joinGroup(GROUP, List.of(ORIGIN));
        harbor.commitPosition("billing-1", ORIGIN, 1);
        mesh.advanceSeconds(8);
        // Restoring the other group's offset delays the transaction that stores the adoption.
        east.coordinator.serviceTime = Duration.ofSeconds(5);
        east.coordinator.commitOffset("billing-1", east.getPartition(ORIGIN), null);
        commitAndWait(east, 100);
        east.coordinator.serviceTime = Duration.ZERO;
        east.killWorkers();
        east.leaveGroup(GROUP);
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        commitAndWait(north, 200);
        assertPositions(200, 200, 200);
    }

    private void restartWorkers(SimulatedSite site) {
        site.killWorkers();
        site.restoreWorkers();
        mesh.advanceSeconds(6);
    }
}
