package io.sitemirror.worker.offsetsync.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.StaleLeaderReader;
import java.time.Duration;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class SyncTopicReaderTest {
    @Test
    void doesNotWaitForTheEndOffsetOfADeletedTopicWithTheSameName() {
        ManualScheduler scheduler = new ManualScheduler();
        SimulatedCluster cluster = new SimulatedCluster(scheduler, new Random(1));
        SyncTopicReader reader = new SyncTopicReader(
                scheduler,
                new StaleLeaderReader(cluster.createLogReader(scheduler), scheduler),
                new TopicPartition("maps", 0),
                records -> {},
                () -> {},
                error -> {});

        reader.open(cluster.createTopic("maps", 1), 1_000);
        reader.runWhenCaughtUp(() -> {}, () -> {});
        scheduler.advanceTime(Duration.ofSeconds(5));

        assertThat(reader.isLoaded()).isTrue();
    }
}
