package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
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

    private void commitMetadata(long offset, int length) {
        north.coordinator.commitOffset(
                GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(offset, Optional.of(0), "x".repeat(length)));
        mesh.advanceSeconds(5);
    }

    private static String fetchMetadata(SimulatedSite site) {
        return site.coordinator.fetchOffset(GROUP, site.getPartition(ORIGIN)).metadata();
    }
}
