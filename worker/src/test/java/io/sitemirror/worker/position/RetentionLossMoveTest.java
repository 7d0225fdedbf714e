package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention overtakes Harbor's backlog, and East keeps those records. The workers run the production translator. */
class RetentionLossMoveTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite east = mesh.getSite("east");
    private final CopyingSite harbor = mesh.getSite("harbor");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossHoldsAGroupOnlyIfItHasNotReadThoseRecordsElsewhere(boolean readAtOrigin) {
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(10);
        harbor.feedStalled = true;
        int firstLostIndex = harbor.findLog(PARTITION).getEndIndex();
        mesh.advanceSeconds(10);
        NumberedLog origin = north.findLog(PARTITION);
        commitOffset(north, origin.toOffset(readAtOrigin ? origin.getEndIndex() : 1));
        origin.log.deleteRecordsBefore(origin.log.getEndOffset() - 3);
        harbor.feedStalled = false;
        mesh.advanceSeconds(15);
        north.producedTopics.clear();
        mesh.advanceSeconds(3);

        commitOffset(harbor, harbor.findLog(PARTITION).log.getEndOffset());
        mesh.advanceSeconds(10);

        NumberedLog copy = east.findLog(PARTITION);
        assertThat(copy.toIndex(
                        east.coordinator.fetchOffset(GROUP, copy.partition).offset()))
                .isEqualTo(readAtOrigin ? origin.getEndIndex() : firstLostIndex);
    }

    private void commitOffset(CopyingSite site, long offset) {
        site.coordinator.commitOffset(
                GROUP, site.findLog(PARTITION).partition, new OffsetAndMetadata(offset, Optional.of(0), ""));
    }
}
