package io.sitemirror.worker.verify;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.TimestampSearch;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** One cluster holds an origin with the offsets 0 to 9, and a copy with the adopted records 4 to 7 and the mirrored ones after them. */
class CopyStartCheckIT {
    private final EmbeddedKafka kafka = EmbeddedKafka.getShared();
    private final KafkaClients clients = new KafkaClients(kafka.getClientProperties());
    private final TopicPartition origin = new TopicPartition("start-" + UUID.randomUUID(), 0);
    private final TopicPartition copy = new TopicPartition("east." + origin.topic(), 0);
    private final long startTimeMs = System.currentTimeMillis();

    @Test
    void refusesAnAdoptedStartOnlyIfTheOriginHasAnEarlierRecordFromThatTime() throws Exception {
        try (Admin admin = kafka.createAdmin()) {
            OriginTopic topic = writeTopics(admin);

            assertThatIOException().isThrownBy(() -> checkReset(topic, 3)).withMessageContaining(copy + " lacks");
            assertThatCode(() -> checkReset(topic, 4)).doesNotThrowAnyException();
            for (long logStartOffset : List.of(6L, 9L)) {
                admin.deleteRecords(Map.of(origin, RecordsToDelete.beforeOffset(logStartOffset)))
                        .all()
                        .get();
                assertThatCode(() -> checkReset(topic, 3)).doesNotThrowAnyException();
            }
        }
    }

    private OriginTopic writeTopics(Admin admin) throws Exception {
        Uuid topicId = admin.createTopics(
                        List.of(new NewTopic(origin.topic(), 1, (short) 1), new NewTopic(copy.topic(), 1, (short) 1)))
                .topicId(origin.topic())
                .get();
        try (KafkaProducer<String, String> producer =
                new KafkaProducer<>(kafka.getClientProperties(), new StringSerializer(), new StringSerializer())) {
            for (int offset = 0; offset < 10; offset++) {
                producer.send(createRecord(origin, offset)).get();
                ProducerRecord<String, String> copied = createRecord(copy, offset);
                if (offset >= 8) {
                    copied.headers().add(OriginHeader.KEY, new OriginHeader(topicId, 0, offset).encode());
                }
                if (offset >= 4) {
                    producer.send(copied).get();
                }
            }
        }
        return new OriginTopic("east", origin.topic(), topicId, 1, Map.of());
    }

    private ProducerRecord<String, String> createRecord(TopicPartition partition, int originOffset) {
        return new ProducerRecord<>(partition.topic(), 0, startTimeMs + originOffset, null, "v-" + originOffset);
    }

    private void checkReset(OriginTopic topic, int originOffset) throws IOException {
        long timestampMs = startTimeMs + originOffset;
        try (Consumer<byte[], byte[]> consumer =
                clients.createConsumer("test", IsolationLevel.READ_UNCOMMITTED, Map.of())) {
            CopyStartCheck.readFirstRecords(consumer, TimestampSearch.findOffsets(consumer, List.of(copy), timestampMs))
                    .checkCopy(
                            consumer,
                            new RemoteTopic(topic, copy.topic(), Uuid.ZERO_UUID, 1, 0, true),
                            request -> OriginDigests.answerRequest(
                                    request,
                                    Map.of(topic.name(), topic),
                                    isolation -> new BrokerRangeReader(clients, isolation)),
                            timestampMs);
        }
    }
}
