package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class CommitRequestSizeTest extends PositionScenario {
    @Test
    void splitsARequestThatExceedsTheBrokersMessageLimit() {
        mesh.sites.forEach(site -> site.setPartitionCount(1_000));
        east.coordinator.maxRequestOffsetCount = 100;
        mesh.isolateSite(east);
        for (int index = 0; index < 1_000; index++) {
            north.coordinator.commitOffset(
                    GROUP, new TopicPartition("orders", index), new OffsetAndMetadata(200, Optional.of(0), ""));
        }
        mesh.advanceSeconds(5);
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertThat(IntStream.range(0, 1_000)
                        .mapToObj(index ->
                                east.coordinator.fetchOffset(GROUP, new TopicPartition("north.orders", index))))
                .allMatch(commit -> commit != null && commit.offset() == 200 + east.getShift(ORIGIN));
        assertThat(east.getProblemKinds()).isEmpty();
    }
}
