package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restarted origin converts the last commit in a deleted topic again, to a lower checkpoint than the one that it has sent. */
class DeletedTopicAgeTest {
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void outdatedCheckpointInADeletedCopyRaisesNoAge(int commitCount) {
        CopyingMesh mesh = new CopyingMesh(3);
        CopyingSite north = mesh.getSite("north");
        List<CopyingSite> targets = List.of(mesh.getSite("east"), mesh.getSite("harbor"));
        north.addPartition(PARTITION.topic());
        north.addPartition("payments");
        mesh.advanceSeconds(30);
        NumberedLog log = north.findLog(PARTITION);
        for (int index = 1; index <= commitCount; index++) {
            mesh.advanceSeconds(5);
            north.coordinator.commitOffset("billing", log.partition, new OffsetAndMetadata(log.toOffset(index)));
        }
        mesh.advanceSeconds(2);
        north.deleteTopic(PARTITION.topic());
        targets.forEach(target -> target.deleteCopy("north.orders"));
        mesh.simulation.advanceTime(Duration.ofMillis(400));

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            mesh.sites.forEach(CopyingSite::killWorkers);
            mesh.advanceSeconds(30);
            mesh.restoreAll();
            mesh.advanceSeconds(20);

            for (CopyingSite target : targets) {
                assertThat(target.getStatus("north"))
                        .isNotEmpty()
                        .allSatisfy(status -> assertThat(status.ageMs()).isBetween(0L, 10_000L));
            }
        }
    }
}
