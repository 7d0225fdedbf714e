package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

class CheckpointAgeStatusTest extends PositionScenario {
    @Test
    void ageRisesWhileThePositionThreadIsStalled() {
        commitAndWait(north, 100);
        east.workers.forEach(worker -> worker.process.pause());

        mesh.advanceSeconds(20);

        assertThat(east.getStatus("north")).isNotEmpty().allMatch(status -> status.ageMs() >= 20_000);
    }

    /** Kafka has acknowledged the transaction, and a frozen broker delays its marker. */
    @Test
    void ageIncludesATransactionalCommitUntilItIsTranslated() {
        Consumer<Boolean> writeMarker =
                north.coordinator.commitInTransaction(GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(200));
        mesh.advanceSeconds(30);
        assertThat(east.getStatus("north")).allMatch(status -> status.computeImportAgeMs() < 3_000);

        writeMarker.accept(true);
        for (int step = 0; step < 100 && east.fetchPosition(GROUP, ORIGIN) != 200; step++) {
            assertThat(east.getStatus("north")).anyMatch(status -> status.ageMs() > 29_500);
            mesh.simulation.advanceTime(Duration.ofMillis(20));
        }
        mesh.advanceSeconds(3);

        assertPositions(200, 200, 200);
        assertThat(east.getStatus("north")).allMatch(status -> status.ageMs() < 3_000);
    }
}
