package io.sitemirror.testbed.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.testbed.launcher.Testbed;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** A uniquely named topic with one partition, whose record values count from 0, and the stock clients that use it. */
final class MirroredTopic implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    final String name = "failover-" + UUID.randomUUID();
    final Testbed testbed;
    private final String origin;
    private final Map<String, Admin> admins = new HashMap<>();
    private int nextValue;

    MirroredTopic(Testbed testbed, String origin) throws Exception {
        this(testbed, origin, Map.of());
    }

    MirroredTopic(Testbed testbed, String origin, Map<String, String> configs) throws Exception {
        this.testbed = testbed;
        this.origin = origin;
        createAtOrigin(configs);
    }

    static void waitUntil(ThrowingRunnable assertion) {
        Awaitility.await()
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(POLL_INTERVAL)
                .atMost(TIMEOUT)
                .untilAsserted(assertion);
    }

    void createAtOrigin(Map<String, String> configs) throws Exception {
        getAdmin(origin)
                .createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(configs)))
                .all()
                .get();
    }

    ConsumerGroup createGroup(String suffix) {
        return new ConsumerGroup(this, name + "-" + suffix, Map.of());
    }

    TopicPartition getPartition(String site) {
        return new OriginPartition(origin, name, 0).toLocalPartition(site);
    }

    Pattern getPattern() {
        return Pattern.compile("^((north|east|harbor)\\.)?" + name + "$");
    }

    Admin getAdmin(String site) {
        return admins.computeIfAbsent(site, key -> Admin.create(createProperties(site, Map.of())));
    }

    Consumer<String, String> createConsumer(String site, Map<String, Object> overrides) {
        Map<String, Object> properties = createProperties(site, overrides);
        properties.put("allow.auto.create.topics", false);
        properties.put("enable.auto.commit", false);
        properties.put("isolation.level", "read_committed");
        properties.put("fetch.max.wait.ms", 50);
        properties.put("metadata.max.age.ms", 1_000);
        return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    }

    Producer<String, String> createProducer(Map<String, Object> overrides) {
        Map<String, Object> properties = createProperties(origin, overrides);
        // Pipelined batches can overtake a first batch that the new partition's leader rejects.
        properties.put("max.in.flight.requests.per.connection", 1);
        return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    }

    ProducerRecord<String, String> createRecord(String key) {
        return new ProducerRecord<>(name, key, Integer.toString(nextValue++));
    }

    void produceRecords(int count) {
        try (Producer<String, String> producer = createProducer(Map.of())) {
            for (int index = 0; index < count; index++) {
                producer.send(createRecord("key-" + nextValue));
            }
        }
    }

    /** Waits until the site's log ends with {@code lastValue}, and returns its values by offset. */
    NavigableMap<Long, Integer> awaitLog(String site, int lastValue) {
        NavigableMap<Long, Integer> values = new TreeMap<>();
        try (Consumer<String, String> consumer =
                createConsumer(site, Map.of("auto.offset.reset", "earliest", "max.poll.records", 100_000))) {
            consumer.assign(List.of(getPartition(site)));
            waitUntil(() -> {
                consumer.poll(POLL_INTERVAL)
                        .forEach(record -> values.put(record.offset(), Integer.valueOf(record.value())));
                assertThat(values.lastEntry())
                        .as("last record of %s at %s", name, site)
                        .extracting(Map.Entry::getValue)
                        .isEqualTo(lastValue);
            });
        }
        return values;
    }

    @Override
    public void close() {
        admins.values().forEach(admin -> admin.close(Duration.ZERO));
    }

    private Map<String, Object> createProperties(String site, Map<String, Object> overrides) {
        Map<String, Object> properties = new HashMap<>(overrides);
        properties.put("bootstrap.servers", testbed.getBootstrapServers(site));
        return properties;
    }
}
