package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new group commits in a recreated topic, whose catalog entry reaches the workers late. */
class CatalogPublicationTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite harbor = mesh.getSite("harbor");

    /** The publishing thread is preempted between the subscribers of the catalog, while the position thread runs. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200})
    void exportsAFirstCommitThatPrecedesTheCatalogOfARecreatedTopic(int preemptionMs) {
        NumberedLog origin = recreateTopicAndCommit();
        mesh.simulation.advanceTime(Duration.ofMillis(500));
        north.catalogPublicationHook = () -> mesh.simulation.advanceTime(Duration.ofMillis(preemptionMs));
        north.reconcileTopics();
        mesh.advanceSeconds(10);

        assertThat(harbor.listHeldPositions(GROUP, harbor.findLog(PARTITION).partition))
                .flatMap(held -> held.checkpointsBySite().values())
                .map(ConvertedCommit::position)
                .containsExactly(new OriginPosition(origin.log.getTopicId(), 0, 30));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void newGroupPassesTheFormerTopicAlthoughItsCheckpointPrecedesTheTargetsCatalog(int catalogDelaySeconds) {
        recreateTopicAndCommit();
        harbor.catalogStalled = true;
        mesh.advanceSeconds(catalogDelaySeconds);
        harbor.catalogStalled = false;
        mesh.advanceSeconds(10);

        NumberedLog copy = harbor.findLog(PARTITION);
        assertThat(copy.toIndex(
                        harbor.coordinator.fetchOffset(GROUP, copy.partition).offset()))
                .isPositive()
                .isEqualTo(copy.getEndIndex());
    }

    @Test
    void newGroupPassesTheFormerTopicAlthoughATakeoverPrecedesTheTargetsCatalog() {
        recreateTopicAndCommit();
        harbor.catalogStalled = true;
        mesh.advanceSeconds(3);
        harbor.killWorkers();
        harbor.restoreWorkers();
        mesh.advanceSeconds(10);
        harbor.catalogStalled = false;
        mesh.advanceSeconds(10);

        NumberedLog copy = harbor.findLog(PARTITION);
        int index = copy.toIndex(
                harbor.coordinator.fetchOffset(GROUP, copy.partition).offset());
        assertThat(index).isEqualTo(copy.getEndIndex());
    }

    /** The partition is added after the group has stopped, so the group has only a seed in it. */
    @ParameterizedTest
    @ValueSource(ints = {2, 10})
    void olderGroupWithoutACommitStaysBeforeTheFormerTopic(int intervalSeconds) {
        OriginPartition added = new OriginPartition("north", "orders", 1);
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(10);
        north.coordinator.commitOffset(
                GROUP, north.findLog(PARTITION).partition, new OffsetAndMetadata(3, Optional.of(0), ""));
        mesh.advanceSeconds(intervalSeconds);
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(intervalSeconds + 1);
        north.recreateTopic(PARTITION.topic());
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(15);

        north.coordinator.commitOffset(
                GROUP, north.findLog(added).partition, new OffsetAndMetadata(3, Optional.of(0), ""));
        mesh.advanceSeconds(10);

        NumberedLog copy = harbor.findLog(added);
        assertThat(harbor.coordinator.fetchOffset(GROUP, copy.partition).offset())
                .isLessThanOrEqualTo(copy.log.getRecordHistory().get(0).offset());
    }

    private NumberedLog recreateTopicAndCommit() {
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(15);
        mesh.sites.forEach(site -> site.feedStalled = true);

        north.recreateTopic(PARTITION.topic());
        NumberedLog origin = north.findLog(PARTITION);
        origin.appendRecords(100);
        north.coordinator.setSubscribedTopics(GROUP, List.of(PARTITION.topic()));
        north.coordinator.commitOffset(GROUP, origin.partition, new OffsetAndMetadata(30, Optional.of(0), ""));
        north.coordinator.setSubscribedTopics(GROUP, List.of());
        return origin;
    }
}
