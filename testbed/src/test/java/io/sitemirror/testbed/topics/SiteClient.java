package io.sitemirror.testbed.topics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.SiteStatus;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ThrowingRunnable;

/** Blocking operations of an application or operator at one site. */
final class SiteClient implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    final Admin admin;
    private final Testbed testbed;
    private final String site;

    SiteClient(Testbed testbed, String site) {
        this.testbed = testbed;
        this.site = site;
        admin = Admin.create(createProperties(Map.of()));
    }

    static void waitUntil(ThrowingRunnable assertions) {
        await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(POLL_INTERVAL)
                .dontCatchUncaughtExceptions()
                .ignoreExceptions()
                .untilAsserted(assertions);
    }

    void createTopic(String name, int partitionCount, Map<String, String> configs) throws Exception {
        admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1).configs(configs)))
                .all()
                .get();
        waitUntil(() -> assertThat(listTopics()).contains(name));
    }

    void deleteTopic(String name) throws Exception {
        admin.deleteTopics(List.of(name)).all().get();
    }

    Set<String> listTopics() throws Exception {
        return admin.listTopics().names().get();
    }

    void setConfig(String topic, String name, String value) throws Exception {
        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic),
                        List.of(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    void waitForConfig(String topic, String name, String value) {
        waitUntil(() -> assertThat(admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, topic)))
                        .all()
                        .get()
                        .values())
                .extracting(config -> config.get(name).value())
                .containsExactly(value));
    }

    KafkaProducer<String, String> createProducer(Map<String, Object> properties) {
        return new KafkaProducer<>(createProperties(properties), new StringSerializer(), new StringSerializer());
    }

    RecordMetadata sendRecord(ProducerRecord<String, String> record) throws Exception {
        try (KafkaProducer<String, String> producer =
                createProducer(Map.of(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, 8 << 20))) {
            return producer.send(record).get();
        }
    }

    void sendValues(String topic, int partition, String... values) throws Exception {
        for (String value : values) {
            sendRecord(new ProducerRecord<>(topic, partition, value, value));
        }
    }

    /** Reads a partition from its start, at the isolation level read_uncommitted, until it has {@code minCount} records. */
    List<ConsumerRecord<String, String>> readRecords(String topic, int partition, int minCount) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        Map<String, Object> properties = createProperties(Map.of(
                ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
                "earliest",
                ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG,
                false));
        try (KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(topic, partition)));
            long startNanos = System.nanoTime();
            while (records.size() < minCount && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
                consumer.poll(POLL_INTERVAL).forEach(records::add);
            }
        }
        assertThat(records.size())
                .as("record count of %s-%d at %s", topic, partition, site)
                .isGreaterThanOrEqualTo(minCount);
        return records;
    }

    void assertValues(String topic, int partition, String... expectedValues) {
        assertThat(readRecords(topic, partition, expectedValues.length))
                .extracting(ConsumerRecord::value)
                .containsExactly(expectedValues);
    }

    /** Waits for a problem of {@code kind} whose subject, cause or fix contain all {@code fragments}. */
    void waitForProblem(String kind, String... fragments) {
        waitUntil(() -> {
            try (InputStream body =
                    testbed.getWorkerHttpUri(site, 0).resolve("/status").toURL().openStream()) {
                assertThat(Json.decode(body.readAllBytes(), SiteStatus.class).problems())
                        .filteredOn(problem -> problem.kind().equals(kind))
                        .anySatisfy(problem -> assertThat(problem.toString()).contains(fragments));
            }
        });
    }

    /** Waits until the status and a worker's log name the lost range, and its metrics count it. */
    void waitForLostOffsets(String kind, String partition, long firstOffset, long lastOffset) {
        String range = "offsets " + firstOffset + " to " + lastOffset;
        waitForProblem(kind, partition, range);
        waitUntil(() -> assertThat(IntStream.range(0, testbed.getOptions().workerCount()))
                .anySatisfy(worker -> {
                    assertThat(testbed.getWorkerLogFile(site, worker))
                            .content()
                            .containsPattern(kind + " " + partition + ": .*" + range);
                    assertThat(testbed.fetchWorkerPage(site, worker, "/metrics").orElseThrow())
                            .asString()
                            .containsPattern("sitemirror_lost_offsets_total\\{kind=\"" + kind + "\".* [1-9]");
                }));
    }

    @Override
    public void close() {
        admin.close();
    }

    private Map<String, Object> createProperties(Map<String, Object> overrides) {
        Map<String, Object> properties = new HashMap<>(overrides);
        properties.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, testbed.getBootstrapServers(site));
        return properties;
    }
}
