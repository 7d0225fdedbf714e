package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

/** DNS sends a running consumer from one copy to another, in which its offset belongs to a later record. */
class RedirectedClientTest extends PositionScenario {
    @Test
    void commitOfAnotherSitesOffsetPassesNoUnreadRecord() {
        mesh.sites.forEach(site -> site.setEndOffset(ORIGIN, 10_000_000));
        commitAndWait(harbor, 200);
        long fetchOffset = harbor.coordinator
                .fetchOffset(GROUP, harbor.getPartition(ORIGIN))
                .offset();
        assertThat(east.coordinator
                        .fetchOffset(GROUP, east.getPartition(ORIGIN))
                        .offset())
                .isLessThan(fetchOffset);

        east.coordinator.commitOffset(
                GROUP, east.getPartition(ORIGIN), new OffsetAndMetadata(fetchOffset + 1, Optional.of(0), ""));
        mesh.advanceSeconds(5);

        KnownBug.expectFailure(
                "redirected-client",
                "position at the origin",
                () -> assertThat(north.fetchPosition(GROUP, ORIGIN))
                        .as("position at the origin")
                        .isLessThanOrEqualTo(200));
    }
}
