package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group commits while its site has no worker, and the topic or copy is deleted before one returns. */
class RemovedCommitTest extends CommitScenario {
    private static final OriginPartition PARTITION = new OriginPartition(ORIGIN, "orders", 0);

    private final CopyingMesh copyingMesh = new CopyingMesh(1);
    private final CopyingSite copySite = copyingMesh.getSite("east");

    @ParameterizedTest
    @ValueSource(longs = {20, 900})
    void lastCommitInADeletedTopicReachesItsCopies(long offset) {
        north.killWorkers();
        commitAndWait(north, offset);
        north.coordinator.commitOffset(GROUP, north.getPartition(ORIGIN), null);
        north.catalog.set(new TopicCatalog(true, Map.of(), north.catalog.get().remoteTopics(), Map.of()));

        north.restoreWorkers();
        mesh.advanceSeconds(10);

        assertPositions(-1, offset, offset);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6, 40})
    void lastCommitInADeletedCopyReachesEverySite(int index) {
        commitAndDeleteCopy(index);

        copySite.restoreWorkers();
        copyingMesh.advanceSeconds(20);

        assertThat(copyingMesh.sites).map(RemovedCommitTest::fetchIndex).containsOnly(index);
    }

    @Test
    void rewindInADeletedCopySurvivesCompaction() {
        commitAndDeleteCopy(6);
        // The last batch is never compacted.
        copySite.coordinator.setSubscribedTopics(GROUP, List.of());
        copySite.coordinator.compactLog(GROUP);

        copySite.restoreWorkers();
        copyingMesh.advanceSeconds(20);

        KnownBug.expectFailure(
                "unread-commits-lost-with-topic",
                "but was: 20",
                () -> assertThat(fetchIndex(copyingMesh.getSite(ORIGIN))).isEqualTo(6));
    }

    @Test
    void firstCommitInADeletedTopicGivesItsCopiesTheLogStart() {
        north.killWorkers();
        north.commitPosition("other", ORIGIN, 20);
        north.coordinator.commitOffset("other", north.getPartition(ORIGIN), null);
        north.catalog.set(new TopicCatalog(true, Map.of(), north.catalog.get().remoteTopics(), Map.of()));

        north.restoreWorkers();
        mesh.advanceSeconds(10);

        assertThat(east.fetchPosition("other", ORIGIN)).isZero();
    }

    /** The workers run, but the deletion follows the commit before they have converted it. */
    @Test
    void firstCommitInADeletedCopyGivesEverySiteAPosition() {
        CopyingSite origin = copyingMesh.getSite(ORIGIN);
        origin.addPartition(PARTITION.topic());
        copyingMesh.advanceSeconds(50);
        assertThat(copySite.findLog(PARTITION).getEndIndex()).isGreaterThan(20);
        commitIndex(20);
        copySite.deleteCopy("north.orders");

        copyingMesh.advanceSeconds(20);

        assertThat(copyingMesh.sites).map(RemovedCommitTest::fetchIndex).allMatch(index -> index <= 20);
    }

    private void commitAndDeleteCopy(int index) {
        copyingMesh.getSite(ORIGIN).addPartition(PARTITION.topic());
        copyingMesh.advanceSeconds(50);
        assertThat(copySite.findLog(PARTITION).getEndIndex()).isGreaterThan(40);
        commitIndex(20);
        copyingMesh.advanceSeconds(15);
        copySite.killWorkers();
        commitIndex(index);
        copySite.deleteCopy("north.orders");
    }

    private void commitIndex(int index) {
        NumberedLog log = copySite.findLog(PARTITION);
        copySite.coordinator.commitOffset(
                GROUP, log.partition, new OffsetAndMetadata(log.toOffset(index), Optional.of(0), ""));
    }

    private static int fetchIndex(CopyingSite site) {
        NumberedLog log = site.findLog(PARTITION);
        return log.toIndex(site.coordinator.fetchOffset(GROUP, log.partition).offset());
    }
}
