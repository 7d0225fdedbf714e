package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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

    /** East commits all groups once in 8 s, so no transaction sends all of its positions. */
    @Test
    void ageFollowsTheOldestPositionInALastingOverload() {
        List<String> groups =
                IntStream.range(0, 400).mapToObj(index -> "group-" + index).toList();
        east.coordinator.serviceTime = Duration.ofMillis(20);
        for (int second = 1; second <= 60; second++) {
            for (String group : groups) {
                north.commitPosition(group, ORIGIN, second);
            }
            mesh.advanceSeconds(1);
            long oldestSecond = groups.stream()
                    .mapToLong(group -> Math.max(0, east.fetchPosition(group, ORIGIN)))
                    .min()
                    .orElseThrow();
            long reportedAgeMs = east.getStatus("north").stream()
                    .mapToLong(status -> status.ageMs())
                    .max()
                    .orElseThrow();

            assertThat(reportedAgeMs).isBetween(1_000 * (second - oldestSecond), 25_000L);
        }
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
