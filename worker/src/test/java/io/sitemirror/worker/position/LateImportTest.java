package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Imports that are late but continue are no outage. */
class LateImportTest extends PositionScenario {
    private static final TopicPartition UNRELATED = new TopicPartition("harbor.audit", 0);

    @Test
    void unrelatedTopicIsSeededOnlyOnceTheImportsStop() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 200);
        mesh.network.setDelay("north", "east", Duration.ofMillis(2_200));
        mesh.advanceSeconds(20);

        SeedingTest.addCopies(east, "audit");
        for (long position = 201; position <= 220; position++) {
            commitAndWait(north, position);
        }
        assertThat(east.coordinator.fetchOffset(GROUP, UNRELATED)).isNull();

        north.stopSite();
        mesh.advanceSeconds(15);
        assertThat(east.coordinator.fetchOffset(GROUP, UNRELATED)).isNotNull();
    }
}
