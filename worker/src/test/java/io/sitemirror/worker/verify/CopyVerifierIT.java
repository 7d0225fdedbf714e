package io.sitemirror.worker.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.verify.VerificationReport.Difference;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One cluster holds both an origin topic and a hand-written copy of it. */
class CopyVerifierIT {
    private static final List<String> KEYS = List.of("a", "b", "a", "c", "d");

    private final EmbeddedKafka kafka = EmbeddedKafka.getShared();
    private final KafkaClients clients = new KafkaClients(kafka.getClientProperties());
    private final Admin admin = kafka.createAdmin();
    private final KafkaProducer<String, String> producer =
            new KafkaProducer<>(kafka.getClientProperties(), new StringSerializer(), new StringSerializer());
    private final String topic = "verify-" + UUID.randomUUID();
    private final TopicPartition copy = new TopicPartition("east." + topic, 0);
    private final long timestamp = System.currentTimeMillis();
    private Uuid topicId;

    @BeforeEach
    void writeOrigin() throws Exception {
        topicId = admin.createTopics(
                        List.of(new NewTopic(topic, 1, (short) 1), new NewTopic(copy.topic(), 1, (short) 1)))
                .topicId(topic)
                .get();
        for (int offset = 0; offset < KEYS.size(); offset++) {
            producer.send(createRecord(topic, offset, "value")).get();
        }
    }

    @AfterEach
    void closeClients() {
        producer.close();
        admin.close();
    }

    @Test
    void acceptsIdenticalCopyWithBacklogAndExpiredOrigin() throws Exception {
        copyRecords("value", 0, 1, 2, 3);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();

        VerificationReport report = verifyCopy("delete");

        assertThat(report.isVerified()).isTrue();
        assertThat(List.of(report.getIdenticalRecords(), report.getUncomparableRecords(), report.getTrailingOffsets()))
                .containsExactly(3L, 1L, 1L);
    }

    @Test
    void namesMissingRepeatedAlteredAndForeignRecords() throws Exception {
        copyRecords("value", 1, 1, 3);
        producer.send(createRecord(copy.topic(), 0, "foreign")).get();
        copyRecords("altered", 4);

        assertThat(verifyCopy("delete").getDifferences())
                .extracting(Difference::cause)
                .containsExactlyInAnyOrder(
                        "origin offset 0 is missing from the copy",
                        "origin offset 1 is repeated or out of order at local offset 1",
                        "origin offset 2 is missing from the copy",
                        "the record at local offset 3 has no origin header",
                        "origin offset 4 has different content in the copy");
    }

    @Test
    void acceptsOnlySupersededGapsInCompactedCopy() throws Exception {
        copyRecords("value", 2, 3, 4);

        assertThat(verifyCopy("compact").getDifferences())
                .extracting(Difference::cause)
                .containsExactly("origin offset 1 is missing from the copy");
    }

    @Test
    void revealsNothingAboutUnexportedTopic() throws Exception {
        copyRecords("value", 0, 1);

        VerificationReport report = verifyAgainst(
                clients,
                topic,
                request -> OriginDigests.answerRequest(
                        request, Map.of(), () -> new BrokerRangeReader(clients, IsolationLevel.READ_COMMITTED)));

        assertThat(List.of(report.getIdenticalRecords(), report.getUncomparableRecords(), report.getTrailingOffsets()))
                .containsExactly(0L, 2L, 0L);
    }

    @Test
    void doesNotConfirmTheCopyOfARecreatedOrigin() throws Exception {
        copyRecords("value", 0, 1);
        topicId = Uuid.randomUuid();

        VerificationReport report = verifyCopy("delete");

        assertThat(report.isVerified()).isFalse();
        assertThat(report.getReplacedTopics()).containsExactly(copy.topic());
    }

    @Test
    void failsIfOriginIsUnreachable() {
        VerificationReport report = verifyAgainst(clients, topic, request -> {
            throw new IOException("link is down");
        });

        assertThat(report.isVerified()).isFalse();
        assertThat(report.getError()).isEqualTo("Cannot get digests from site east: link is down");
    }

    @Test
    void verifiesCompressedRecordsThatTogetherExceedTheHeap() throws Exception {
        Map<String, Object> properties = new HashMap<>(kafka.getClientProperties());
        properties.put("compression.type", "zstd");
        String value = "0".repeat(1_000_000);
        copyRecords("value", 0, 1, 2, 3, 4);
        try (var compressor = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            for (int offset = KEYS.size(); offset < 150; offset++) {
                compressor.send(new ProducerRecord<>(topic, 0, timestamp, null, value));
                ProducerRecord<String, String> record = new ProducerRecord<>(copy.topic(), 0, timestamp, null, value);
                record.headers().add(OriginHeader.KEY, new OriginHeader(topicId, 0, offset).encode());
                compressor.send(record);
            }
        }

        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        VerifierMain.class.getName(),
                        kafka.getCluster().bootstrapServers(),
                        topic,
                        topicId.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("150 identical records");
    }

    /** Runs both ends of a verification. Its arguments are the bootstrap servers, and the origin's name and ID. */
    static final class VerifierMain {
        private VerifierMain() {}

        public static void main(String[] arguments) {
            KafkaClients clients = new KafkaClients(Map.of("bootstrap.servers", arguments[0]));
            OriginTopic origin = new OriginTopic("east", arguments[1], Uuid.fromString(arguments[2]), 1, Map.of());
            System.out.println(
                    verifyAgainst(clients, origin.name(), createOrigin(clients, origin))
                                    .getIdenticalRecords() + " identical records");
        }
    }

    private ProducerRecord<String, String> createRecord(String topicName, int originOffset, String value) {
        ProducerRecord<String, String> record =
                new ProducerRecord<>(topicName, 0, timestamp, KEYS.get(originOffset), value);
        record.headers().add("trace", "1".getBytes(UTF_8));
        return record;
    }

    private void copyRecords(String value, int... originOffsets) throws Exception {
        for (int originOffset : originOffsets) {
            ProducerRecord<String, String> record = createRecord(copy.topic(), originOffset, value);
            record.headers().add(OriginHeader.KEY, new OriginHeader(topicId, 0, originOffset).encode());
            producer.send(record).get();
        }
    }

    private VerificationReport verifyCopy(String cleanupPolicy) {
        OriginTopic originTopic = new OriginTopic("east", topic, topicId, 1, Map.of("cleanup.policy", cleanupPolicy));
        return verifyAgainst(clients, topic, createOrigin(clients, originTopic));
    }

    private static CopyVerifier.Origin createOrigin(KafkaClients clients, OriginTopic topic) {
        return request -> OriginDigests.answerRequest(
                request,
                Map.of(topic.name(), topic),
                () -> new BrokerRangeReader(clients, IsolationLevel.READ_COMMITTED));
    }

    private static VerificationReport verifyAgainst(KafkaClients clients, String topic, CopyVerifier.Origin origin) {
        return new CopyVerifier("east", origin, progress -> {})
                .verifyPartitions(
                        clients,
                        TestConfigs.createThreeSites("").topics(),
                        List.of(new TopicPartition("east." + topic, 0)));
    }
}
