package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** North's {@code __consumer_offsets} gains partitions until the group belongs to another, in which it has no offset. */
class OffsetsTopicExpansionTest extends CommitScenario {
    private SimulatedLog formerLog;

    @BeforeEach
    void moveGroupToAnotherPartition() {
        mesh.advanceSeconds(10);
        formerLog = north.coordinator.getLog(GroupRecord.TOPIC, GROUP);
        north.stopSite();
        while (formerLog.equals(north.coordinator.getLog(GroupRecord.TOPIC, GROUP))) {
            north.addShard();
        }
        north.restoreWorkers();
        mesh.advanceSeconds(10);
    }

    @Test
    void groupGetsItsOffsetBackAndIsMirroredByOneShard() {
        assertPositions(100, 100, 100);
        commitAndWait(north, 300);
        restartWorkers(east);
        restartWorkers(north);

        assertPositions(300, 300, 300);
        assertThat(getRunningShards(north))
                .filteredOn(shard -> shard.engine.getGroupNames().contains(GROUP))
                .hasSize(1);
    }

    @Test
    void recordsInTheFormerPartitionAreIgnored() {
        north.workers.get(1).process.kill();
        mesh.advanceSeconds(10);
        commitAndWait(north, 300);
        formerLog.appendRecords(
                List.of(north.coordinator.createCommit(GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(20))));
        mesh.advanceSeconds(10);

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(300);
    }
}
