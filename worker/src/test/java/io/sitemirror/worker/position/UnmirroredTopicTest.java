package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A group also commits in a topic that is not mirrored, such as the repartition topic of Kafka Streams. */
class UnmirroredTopicTest extends CommitScenario {
    private static final TopicPartition REPARTITION = new TopicPartition("billing-repartition", 0);

    @Test
    void recreationOfTheTopicIsNoConflict() {
        commitInRepartitionTopic(40);
        north.coordinator.commitOffset(GROUP, REPARTITION, null);
        mesh.advanceSeconds(10);

        commitInRepartitionTopic(5);
        assertThat(north.getProblemKinds()).isEmpty();

        restartWorkers(north);
        runConsumer(east, ORIGIN, 300);
        assertThat(north.getProblemKinds()).isEmpty();
        assertPositions(300, 300, 300);
    }

    private void commitInRepartitionTopic(long offset) {
        north.coordinator.commitOffset(GROUP, REPARTITION, new OffsetAndMetadata(offset, Optional.of(0), ""));
        mesh.advanceSeconds(10);
    }
}
