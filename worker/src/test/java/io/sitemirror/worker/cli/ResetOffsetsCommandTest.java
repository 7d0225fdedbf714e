package io.sitemirror.worker.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResetOffsetsCommandTest {
    @Test
    void recognizesCopiesByNameAtASiteWithoutACatalog(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("sites.yaml"), """
                sites:
                  north: {bootstrap.servers: "127.0.0.1:9092", workers: ["127.0.0.1:7400"]}
                  east: {bootstrap.servers: "127.0.0.1:9093", workers: ["127.0.0.1:7500"]}
                tls: {enabled: false}
                """);
        TopicPartition copy = new TopicPartition("east.orders", 0);
        List<TopicPartition> partitions = List.of(new TopicPartition("orders.v2", 0), copy);

        assertThat(ResetOffsetsCommand.findCopies(
                        LocalSite.load(file, "north"), new MockConsumer<>("none"), partitions))
                .containsExactly(copy);
    }
}
