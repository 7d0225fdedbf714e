package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.CoordinatorRecords;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

/** Takeovers, and state that brokers lost or that another producer wrote. */
class PositionRecoveryTest extends PositionScenario {
    @Test
    void exportsCommitsThatNoWorkerSawBeforeATakeover() {
        north.killWorkers();
        north.commitPosition(GROUP, ORIGIN, 5);
        mesh.restoreAll();
        mesh.advanceSeconds(6);

        assertPositions(5, 5, 5);
    }

    @Test
    void doesNotExportAStoredCheckpointThatAReplayedRewindReplaces() {
        SimulatedLog stateLog = north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long stateEndOffset = stateLog.getEndOffset();
        commitAndWait(north, 10);
        north.killWorkers();
        stateLog.truncate(stateEndOffset);
        // The replayed commit cannot be converted until the end offset is restored.
        north.setEndOffset(ORIGIN, 5);

        north.restoreWorkers();
        mesh.advanceSeconds(6);
        assertPositions(10, 10, 10);

        north.setEndOffset(ORIGIN, 1_000);
        commitAndWait(north, 20);
        assertPositions(20, 20, 20);
    }

    @Test
    void resumesAfterTheSourcesBrokersWereUnavailableForHalfAnHour() {
        north.cluster.setFaultProbability(1);
        north.commitPosition(GROUP, ORIGIN, 110);
        mesh.advanceSeconds(1_800);
        assertPositions(110, 100, 100);
        assertThat(east.getStatus("north")).anyMatch(status -> status.ageMs() > 1_790_000);

        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertPositions(110, 110, 110);
    }

    @Test
    void translatesAStoredCheckpointAfterAStartWithBothOtherSitesDark() {
        north.setEndOffset(ORIGIN, 2_000);
        commitAndWait(north, 1_500);
        assertPositions(1_500, 1_000, 1_000);
        mesh.isolateSite(harbor);
        harbor.killWorkers();
        harbor.setEndOffset(ORIGIN, 2_000);

        harbor.restoreWorkers();
        mesh.advanceSeconds(10);

        assertPositions(1_500, 1_000, 1_500);
    }

    @Test
    void openTransactionSurvivesATakeoverAndDelaysNoOtherGroup() {
        Consumer<Boolean> endTransaction =
                north.coordinator.commitInTransaction("other", north.getPartition(ORIGIN), new OffsetAndMetadata(40));
        Consumer<Boolean> endOvertakenTransaction =
                north.coordinator.commitInTransaction(GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(900));
        commitAndWait(north, 110);
        assertPositions(110, 110, 110);
        assertThat(east.fetchPosition("other", ORIGIN)).isEqualTo(-1);

        north.killWorkers();
        endTransaction.accept(true);
        endOvertakenTransaction.accept(true);
        mesh.restoreAll();
        mesh.advanceSeconds(6);

        assertPositions(110, 110, 110);
        assertThat(east.fetchPosition("other", ORIGIN)).isEqualTo(40);
    }

    @Test
    void rewritesATranslationThatTheTargetLostInAPowerFailure() {
        long durableEndOffset =
                east.coordinator.getLog(GroupRecord.TOPIC, GROUP).getEndOffset();
        commitAndWait(north, 10);
        east.killWorkers();
        east.coordinator.truncateLog(GROUP, durableEndOffset);
        assertPositions(10, 100, 10);

        mesh.restoreAll();
        mesh.advanceSeconds(6);

        assertPositions(10, 10, 10);
    }

    @Test
    void rebuildsStateThatWasLostWhileTheWorkerRan() {
        mesh.isolateSite(north);
        north.commitPosition("billing-1", ORIGIN, 40);
        mesh.advanceSeconds(2);
        north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(0);
        commitAndWait(north, 110);
        north.killWorkers();
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertPositions(110, 110, 110);
        assertThat(east.fetchPosition("billing-1", ORIGIN)).isEqualTo(40);
    }

    @Test
    void resumesAfterTheTransactionCoordinatorLostProducerEpochs() {
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            east.killWorkers();
            mesh.restoreAll();
            mesh.advanceSeconds(4);
        }
        east.killWorkers();
        east.cluster.getCoordinator().loseEpochs(2);
        mesh.restoreAll();
        mesh.advanceSeconds(4);
        commitAndWait(north, 110);

        assertPositions(110, 110, 110);
    }

    @Test
    void ignoresForeignRecordsInTheStateTopic() {
        north.coordinator
                .getLog(ShardId.STATE_TOPIC, GROUP)
                .appendRecords(
                        List.of(new LogRecord(0, 0, ByteBuffer.allocate(3), ByteBuffer.allocate(3), new Header[0])));
        north.killWorkers();
        mesh.restoreAll();
        mesh.advanceSeconds(6);
        commitAndWait(north, 110);

        assertPositions(110, 110, 110);
    }

    @Test
    void forgetsAMemberWhoseTombstoneWasCleanedWhileNoWorkerRan() {
        SimulatedLog log = east.coordinator.getLog(GroupRecord.TOPIC, GROUP);
        log.appendRecords(List.of(
                CoordinatorRecords.createPatternMember(GROUP, "member", "north.*"),
                CoordinatorRecords.createPatternMatches(GROUP, "north.*", List.of("north.orders"))));
        commitAndWait(east, 101);
        east.killWorkers();
        log.appendRecords(List.of(CoordinatorRecords.createPatternMember(GROUP, "member", null)));
        east.commitPosition("billing-1", ORIGIN, 1);
        east.coordinator.compactLog(GROUP);
        mesh.restoreAll();
        commitAndWait(north, 900);
        mesh.advanceSeconds(10);

        assertPositions(900, 900, 900);
    }
}
