package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.session.ShardId;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North and East have raised {@code offset.metadata.max.bytes}, and Harbor has the default. */
class LongMetadataTest extends CommitScenario {
    @BeforeEach
    void raiseLimits() {
        north.coordinator.maxMetadataLength = Short.MAX_VALUE;
        east.coordinator.maxMetadataLength = Short.MAX_VALUE;
    }

    @ParameterizedTest
    @ValueSource(ints = {4_097, 5_000, Short.MAX_VALUE})
    void metadataAboveTheDefaultLimitIsMirroredWhereBrokersAcceptIt(int length) {
        commitMetadata(200, length);

        assertPositions(200, 200, 200);
        assertThat(fetchMetadata(east)).isEqualTo("x".repeat(length));
        assertThat(fetchMetadata(harbor)).isEmpty();
        assertThat(harbor.getProblemKinds()).isEmpty();

        commitMetadata(300, 4_096);
        assertThat(fetchMetadata(harbor)).hasSize(4_096);
    }

    @Test
    void longMetadataIsStored() {
        mesh.isolateSite(north);
        commitMetadata(200, 5_000);
        mesh.advanceSeconds(15);
        restartWorkers(north);

        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertThat(fetchMetadata(east)).hasSize(5_000);
    }

    @Test
    void maximumMetadataOfTwoSitesInSixteenPartitionsIsStored() {
        mesh.sites.forEach(site -> site.setPartitionCount(16));
        mesh.advanceSeconds(5);
        commitMaximumMetadata(east, 200);
        mesh.isolateSite(north);
        commitMaximumMetadata(north, 300);
        restartWorkers(north);

        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertPositions(300, 300, 300);
        List<Integer> lengths = listPartitions(east).stream()
                .map(partition -> east.coordinator
                        .fetchOffset(GROUP, partition)
                        .metadata()
                        .length())
                .toList();
        assertThat(lengths).as("metadata lengths").containsOnly((int) Short.MAX_VALUE);

        listPartitions(north)
                .forEach(partition -> north.coordinator.commitOffset(
                        GROUP, partition, new OffsetAndMetadata(400, Optional.of(0), "")));
        mesh.advanceSeconds(15);
        Map<ByteBuffer, Integer> sizes = new HashMap<>();
        north.coordinator
                .getLog(ShardId.STATE_TOPIC, GROUP)
                .getRecordHistory()
                .forEach(record -> sizes.put(
                        record.key(),
                        record.value() == null ? 0 : record.value().remaining()));
        assertThat(sizes.values())
                .as("records with East's metadata")
                .filteredOn(size -> size > Short.MAX_VALUE)
                .hasSize(1);
    }

    private void commitMaximumMetadata(SimulatedSite site, long position) {
        OffsetAndMetadata commit =
                new OffsetAndMetadata(position + site.getShift(ORIGIN), Optional.of(0), "x".repeat(Short.MAX_VALUE));
        listPartitions(site).forEach(partition -> site.coordinator.commitOffset(GROUP, partition, commit));
        mesh.advanceSeconds(15);
    }

    private static List<TopicPartition> listPartitions(SimulatedSite site) {
        return IntStream.range(0, 16)
                .mapToObj(index -> new TopicPartition(site.getPartition(ORIGIN).topic(), index))
                .toList();
    }

    private void commitMetadata(long offset, int length) {
        north.coordinator.commitOffset(
                GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(offset, Optional.of(0), "x".repeat(length)));
        mesh.advanceSeconds(5);
    }

    private static String fetchMetadata(SimulatedSite site) {
        return site.coordinator.fetchOffset(GROUP, site.getPartition(ORIGIN)).metadata();
    }
}
