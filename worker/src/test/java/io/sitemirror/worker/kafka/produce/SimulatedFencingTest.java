package io.sitemirror.worker.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import java.time.Duration;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicIdPartition;

class SimulatedFencingTest extends FencingContract {
    private final ManualScheduler simulation = new ManualScheduler();
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, new Random(1));

    @Override
    Clients createPartition(String topic) {
        simulation.scheduleRepeatedly(Duration.ofMillis(100), cluster::expireProducers);
        return new Clients(
                simulation,
                new TopicIdPartition(cluster.createTopic(topic, 1), 0, topic),
                cluster.createProduceClient(simulation),
                cluster.createTransactionClient(simulation),
                cluster.createLogReader(simulation));
    }

    @Override
    void waitUntil(BooleanSupplier condition) {
        assertThat(simulation.advanceUntil(condition, Duration.ofMinutes(1))).isTrue();
    }
}
