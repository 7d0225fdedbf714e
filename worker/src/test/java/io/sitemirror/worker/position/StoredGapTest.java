package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Retention overtakes Harbor's backlog while its offset syncs cannot be written. East keeps those records. */
class StoredGapTest {
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite east = mesh.getSite("east");
    private final CopyingSite harbor = mesh.getSite("harbor");
    private int firstLostIndex;

    @BeforeEach
    void loseRecordsWithoutSyncs() {
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(10);
        harbor.feedStalled = true;
        mesh.advanceSeconds(10);
        firstLostIndex = harbor.findLog(PARTITION).getEndIndex();
        SimulatedLog origin = north.findLog(PARTITION).log;
        origin.deleteRecordsBefore(origin.getEndOffset() - 3);
        setSyncHealth(SimulatedLog.Health.LEADERLESS);
        harbor.feedStalled = false;
    }

    @Test
    void lossSurvivesACrashOfTheSink() {
        List<Long> endOffsets = getSyncLogs().map(SimulatedLog::getEndOffset).toList();
        mesh.advanceSeconds(5);
        harbor.killWorkers();
        setSyncHealth(SimulatedLog.Health.WRITABLE);
        mesh.advanceSeconds(5);
        // The simulation also delivers the requests that waited for a leader when their sender died.
        Iterator<Long> endOffset = endOffsets.iterator();
        getSyncLogs().forEach(log -> log.truncate(endOffset.next()));
        harbor.restoreWorkers();
        mesh.advanceSeconds(15);

        NumberedLog log = harbor.findLog(PARTITION);
        harbor.coordinator.commitOffset(
                "billing", log.partition, new OffsetAndMetadata(log.log.getEndOffset(), Optional.of(0), ""));
        mesh.advanceSeconds(10);

        NumberedLog copy = east.findLog(PARTITION);
        assertThat(copy.toIndex(
                        east.coordinator.fetchOffset("billing", copy.partition).offset()))
                .isEqualTo(firstLostIndex);
    }

    @Test
    void copyingContinuesIfTheSyncsStayUnavailable() {
        SimulatedLog copy = harbor.findLog(PARTITION).log;
        long endOffset = copy.getEndOffset();

        mesh.advanceSeconds(20);

        assertThat(copy.getEndOffset()).isGreaterThan(endOffset + 10);
    }

    private void setSyncHealth(SimulatedLog.Health health) {
        getSyncLogs().forEach(log -> log.setHealth(health));
    }

    private Stream<SimulatedLog> getSyncLogs() {
        return IntStream.range(0, SyncTopic.PARTITION_COUNT)
                .mapToObj(index -> harbor.cluster.getLog(new TopicPartition(SyncTopic.NAME, index)));
    }
}
