package io.sitemirror.worker.position.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

class ShardSessionTest {
    private final ManualScheduler simulation = new ManualScheduler();
    private final List<KafkaException> failures = new ArrayList<>();

    @Test
    void exceptionInARecordEndsOnlyTheSession() {
        simulation.allowPartitionFaults();

        readFaultyChunk();

        assertThat(failures).singleElement().asString().contains("injected fault");
    }

    @Test
    void simulationFailsOnAnExceptionThatItDidNotAllow() {
        assertThatThrownBy(this::readFaultyChunk)
                .isInstanceOf(AssertionError.class)
                .hasRootCauseMessage("injected fault");
    }

    private void readFaultyChunk() {
        SimulatedCluster cluster = new SimulatedCluster(simulation, new Random(1));
        ShardId shard = new ShardId(0, 1);
        cluster.createTopic(shard.getOffsetsPartition().topic(), 1);
        ShardSession session = new ShardSession(
                new ShardContext(simulation, cluster.createLogReader(simulation), null, null, null, null, null, null),
                shard,
                1,
                failures::add);
        session.openCursor(shard.getOffsetsPartition(), 0, chunk -> {
            throw new IllegalStateException("injected fault");
        });
        simulation.advanceTime(Duration.ofSeconds(5));
    }
}
