package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.EmbeddedKafka;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

class TimestampSearchIT {
    private final EmbeddedKafka kafka = EmbeddedKafka.getShared();
    private final TopicPartition partition = new TopicPartition("search-" + UUID.randomUUID(), 0);

    @Test
    void consumerCanSearchAgain() throws Exception {
        long nowMs = System.currentTimeMillis();
        try (Admin admin = kafka.createAdmin();
                var producer = new KafkaProducer<>(
                        kafka.getClientProperties(), new StringSerializer(), new StringSerializer());
                Consumer<byte[], byte[]> consumer = new KafkaClients(kafka.getClientProperties())
                        .createConsumer("search", IsolationLevel.READ_UNCOMMITTED, Map.of())) {
            admin.createTopics(List.of(new NewTopic(partition.topic(), 1, (short) 1)))
                    .all()
                    .get();
            for (int offset = 0; offset < 3; offset++) {
                producer.send(new ProducerRecord<>(partition.topic(), 0, nowMs + offset, "key", "value"))
                        .get();
            }

            assertThat(TimestampSearch.findOffsets(consumer, List.of(partition), nowMs + 2))
                    .containsEntry(partition, 2L);
            assertThat(TimestampSearch.findOffsets(consumer, List.of(partition), nowMs + 1))
                    .containsEntry(partition, 1L);
        }
    }
}
