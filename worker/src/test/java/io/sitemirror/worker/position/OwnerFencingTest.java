package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

/** What a former owner of a position shard can still write, and what its successor makes of it. */
class OwnerFencingTest extends CommitScenario {
    @Test
    void ownerAbortsOnceItReadsTheClaimBeforeItsOffsets() {
        SimulatedLog log = east.coordinator.getLog(GroupRecord.TOPIC, GROUP);
        ShardId shard = getShard();
        // No epoch fences the owner, as after an expiry of the transactional ID.
        east.coordinator.beforeTranslation = () -> {
            east.coordinator.beforeTranslation = () -> {};
            east.coordinator.commitOffset(
                    shard.findControlGroup(),
                    shard.getOffsetsPartition(),
                    new OffsetAndMetadata(0, "1 0000000000000007"));
        };
        long startOffset = log.getEndOffset();

        commitAndWait(north, 110);

        assertThat(log.getBatches(startOffset, 100))
                .filteredOn(LogBatch::isMarker)
                .map(LogBatch::kind)
                .startsWith(LogBatch.Kind.ABORT_MARKER);
        assertPositions(110, 110, 110);
    }

    @Test
    void lateCommitOfAFormerOwnerDoesNotUndoARewindToTheCommittedOffset() {
        east.dropMarkers((transactionalId, partition) -> {
            east.killWorkers();
            return true;
        });
        commitAndWait(north, 200);
        east.dropMarkers((transactionalId, partition) -> false);
        commitAndWait(north, 100);
        mesh.isolateSite(east);
        restartWorkers(east);
        east.killWorkers();

        east.restoreMarkers();
        mesh.advanceSeconds(1);

        assertThat(east.coordinator.isStable(GROUP)).isTrue();
        assertPositions(100, 100, 100);
    }

    @Test
    void rewritesATranslationThatTheCoordinatorReportedAsCommittedButAborted() {
        SimulatedLog log = east.coordinator.getLog(GroupRecord.TOPIC, GROUP);
        east.dropMarkers((transactionalId, partition) -> {
            if (partition.topic().equals(GroupRecord.TOPIC)) {
                log.appendMarker(findLastTranslator(), false);
                east.dropMarkers((laterId, laterPartition) -> false);
                east.killWorkers();
            }
            return false;
        });
        commitAndWait(north, 110);
        assertPositions(110, 100, 110);

        restartWorkers(east);

        assertPositions(110, 110, 110);
    }

    @Test
    void delayedUnclampedValueOfAFormerOwnerIsNotAppendedAfterARewind() {
        SimulatedLog clampedLog = harbor.coordinator.getLog(ClampedPosition.TOPIC, GROUP);
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        Runnable deliverRequest = harbor.cluster.delayNextProduceRequest();
        commitAndWait(north, 600);
        restartWorkers(harbor);
        commitAndWait(north, 150);
        long endOffset = clampedLog.getEndOffset();

        deliverRequest.run();
        mesh.advanceSeconds(1);

        assertPositions(150, 150, 150);
        assertThat(clampedLog.getEndOffset()).isEqualTo(endOffset);
        assertThat(clampedLog.getRecordHistory()).last().returns(null, LogRecord::value);
    }

    @Test
    void successorKeepsAnAdvanceThatWasNotStoredWhileItsSourceIsUnreachable() {
        east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).setAppendError(new KafkaException("The disk is full"));
        commitAndWait(north, 200);
        mesh.isolateSite(east);
        east.killWorkers();
        mesh.advanceSeconds(1);
        east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).setAppendError(null);

        restartWorkers(east);

        assertPositions(200, 200, 200);
    }

    @Test
    void successorDoesNotTakeAnEarlierElectionInAnIdlePartitionForARestart() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(2);
        east.coordinator.getLog(GroupRecord.TOPIC, GROUP).electLeader();
        mesh.advanceSeconds(3);

        restartWorkers(east);
        commitAndWait(north, 110);

        assertPositions(110, 100, 110);
    }

    @Test
    void runningWorkerDoesNotTakeAnElectionDuringATakeoverForARestart() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(2);
        east.workers.get(getShard().index()).process.kill();
        east.coordinator.getLog(GroupRecord.TOPIC, GROUP).electLeader();
        mesh.advanceSeconds(5);

        commitAndWait(north, 110);

        assertPositions(110, 100, 110);
    }

    @Test
    void restoresADeletedClaimWithoutAReload() {
        List<PositionShard> shards = getRunningShards(east);
        ShardId shard = getShard();

        east.coordinator.commitOffset(shard.findControlGroup(), shard.getOffsetsPartition(), null);
        commitAndWait(north, 110);

        assertThat(east.coordinator.fetchOffset(shard.findControlGroup(), shard.getOffsetsPartition()))
                .isNotNull();
        assertThat(shards).allMatch(PositionShard::isRunning);
        assertPositions(110, 110, 110);
    }

    private ShardId getShard() {
        int index = east.coordinator.getPartition(GroupRecord.TOPIC, GROUP).partition();
        return new ShardId(index, east.createAssignment().positionOwners().size());
    }

    private ProducerIdentity findLastTranslator() {
        return east.coordinator.getLog(GroupRecord.TOPIC, GROUP).getBatches(0, Integer.MAX_VALUE).stream()
                .filter(batch -> batch.kind() == LogBatch.Kind.TRANSACTIONAL)
                .map(batch -> new ProducerIdentity("", batch.producerId(), batch.producerEpoch()))
                .reduce((first, second) -> second)
                .orElseThrow();
    }
}
