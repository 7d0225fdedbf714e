package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.testing.SimulatedLog;
import org.junit.jupiter.api.Test;

/** A site gets a new copy, which stays empty while its offset syncs have no leader. */
class EmptyCopyPositionTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite east = mesh.getSite("east");

    @Test
    void newCopyGetsItsOffsetWhileItsOffsetSyncsHaveNoLeader() {
        mesh.advanceSeconds(10);
        setSyncHealth(SimulatedLog.Health.LEADERLESS);
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(10);
        north.coordinator.resetOffset(GROUP, north.findLog(PARTITION).partition, 3);
        mesh.advanceSeconds(10);

        NumberedLog copy = east.findLog(PARTITION);
        assertThat(copy.getEndIndex()).isZero();
        assertThat(east.coordinator.fetchOffset(GROUP, copy.partition))
                .extracting(GroupRecord.OffsetCommit::offset)
                .isEqualTo(0L);

        setSyncHealth(SimulatedLog.Health.WRITABLE);
        mesh.advanceSeconds(15);
        assertThat(copy.toIndex(
                        east.coordinator.fetchOffset(GROUP, copy.partition).offset()))
                .isEqualTo(north.findLog(PARTITION).toIndex(3));
    }

    private void setSyncHealth(SimulatedLog.Health health) {
        east.cluster.getPartitions().stream()
                .filter(partition -> partition.topic().equals(SyncTopic.NAME))
                .forEach(partition -> east.cluster.getLog(partition).setHealth(health));
    }
}
