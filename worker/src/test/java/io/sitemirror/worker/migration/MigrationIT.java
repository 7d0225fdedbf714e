package io.sitemirror.worker.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;
import org.apache.kafka.connect.mirror.Heartbeat;
import org.apache.kafka.connect.mirror.RemoteClusterUtils;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/migration.md against a running MirrorMaker 2. A record's value is its origin offset. */
class MigrationIT {
    /** Kafka Streams' format, which is copied for every group. */
    private static final String STREAMS_METADATA = "AgAAAYvP5WgA";

    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final TopicPartition ORIGIN = new TopicPartition("orders", 0);
    private static final TopicPartition COPY = new TopicPartition("north.orders", 0);

    /** The earlier records are deleted, so that an untranslated offset is always wrong. */
    private static final long FIRST_OFFSET = 10;

    private final List<ConsumerRecord<Long, Long>> copiedRecords = new ArrayList<>();
    private final CountDownLatch producerStop = new CountDownLatch(1);

    @Test
    void continuesMirrorMakersCopyUnderLoad(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        ExecutorService producerThread = Executors.newSingleThreadExecutor();
        try (MigrationFixture sites = new MigrationFixture(directory);
                Admin north = sites.north.createAdmin();
                Admin east = sites.east.createAdmin();
                KafkaProducer<Long, Long> producer = new KafkaProducer<>(
                        sites.north.getClientProperties(), new LongSerializer(), new LongSerializer());
                KafkaConsumer<Long, Long> consumer = new KafkaConsumer<>(
                        sites.east.getClientProperties(), new LongDeserializer(), new LongDeserializer())) {
            createTopics(north, east, producer);
            Future<Long> endOffset = producerThread.submit(() -> produceUntilStopped(producer));
            consumer.assign(List.of(COPY));
            consumer.seek(COPY, 0);

            sites.startMirrorMaker();
            waitUntil(() -> assertThat(pollCopy(consumer)).hasSizeGreaterThan(10));
            sites.convertConfig();
            DocumentedAcls.grantAcls(north, "security.md", "*", "east");
            DocumentedAcls.grantAcls(east, "security.md", "audit", "north");
            assertThat(sites.checkEast())
                    .containsOnlyOnce("principal lacks")
                    .contains("lacks READ on topic mm2-offsets.north.internal");
            DocumentedAcls.grantAcls(east, "migration.md", "audit", "north");
            sites.startWorkers();
            waitUntil(() -> assertThat(sites.readLog("east")).contains("MirrorMaker 2 is still running"));
            sites.stopMirrorMaker();
            waitUntil(() -> assertThat(pollCopy(consumer))
                    .filteredOn(MigrationIT::hasOriginHeader)
                    .hasSizeGreaterThan(10));
            producerStop.countDown();

            List<Long> expectedValues =
                    LongStream.range(FIRST_OFFSET, endOffset.get()).boxed().toList();
            waitUntil(() -> assertThat(pollCopy(consumer)).hasSizeGreaterThanOrEqualTo(expectedValues.size()));
            assertThat(copiedRecords).map(ConsumerRecord::value).isEqualTo(expectedValues);

            assertPositions(north, east);
            assertCompatibilityTopics(new HashMap<>(sites.east.getClientProperties()));
            assertThat(north.listTopics().names().get()).noneMatch(name -> name.startsWith("east."));
            assertThat(east.listTopics().names().get())
                    .filteredOn(name -> name.startsWith("north."))
                    .containsOnly("north.orders", "north.heartbeats", "north.checkpoints.internal");

            assertRollback(sites, east, endOffset.get());

        } finally {
            producerThread.shutdownNow();
        }
    }

    /** MirrorMaker 2 finds its progress only under the exact key, and in the partition, that it uses itself. */
    private static void assertRollback(MigrationFixture sites, Admin east, long copiedEndOffset) throws Exception {
        KafkaClients clients = new KafkaClients(sites.east.getClientProperties());
        assertThatIOException()
                .isThrownBy(() -> Rollback.storeProgress(
                        east,
                        clients,
                        new TopicCatalog(true, Map.of(), Map.of(), Map.of()),
                        origin -> TestConfigs.createThreeSites("").migration().getConnector(origin, "east")))
                .withMessageContaining("a worker of this site is running");
        sites.stopEastWorker();
        DocumentedAcls.grantRows(east, List.of("Topic | `mm2-offsets.north.internal` | Literal | Write"));

        assertThat(sites.prepareRollback()).as(sites.readLog("rollback")).isZero();
        await().untilAsserted(() -> assertThat(new TopicAdmin(east, clients)
                        .describeConfigs(List.of("north.orders"), (name, failure) -> {})
                        .get("north.orders"))
                .containsEntry("retention.ms", "604800000"));

        Map<String, String> valuesByKey = new HashMap<>();
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_COMMITTED)) {
            String topic = "mm2-offsets.north.internal";
            reader.readRanges(
                    reader.getLogRanges(List.of(new TopicPartition(topic, 0), new TopicPartition(topic, 1))),
                    (partition, record) -> {
                        valuesByKey.put(
                                partition + " " + UTF_8.decode(record.key()),
                                UTF_8.decode(record.value()).toString());
                        return true;
                    });
        }
        valuesByKey.keySet().removeIf(key -> !key.contains("orders") || !key.contains("\"partition\":0"));
        assertThat(valuesByKey.values()).containsExactly("{\"offset\":" + (copiedEndOffset - 1) + "}");
    }

    private static void createTopics(Admin north, Admin east, KafkaProducer<Long, Long> producer) throws Exception {
        // Partition 1 stays empty, so MirrorMaker 2 stores no progress for it.
        north.createTopics(List.of(new NewTopic(ORIGIN.topic(), 2, (short) 1)))
                .all()
                .get();
        east.createTopics(List.of(new NewTopic("audit", 1, (short) 1))).all().get();
        for (long offset = 0; offset < FIRST_OFFSET; offset++) {
            producer.send(createRecord(offset)).get();
        }
        north.deleteRecords(Map.of(ORIGIN, RecordsToDelete.beforeOffset(FIRST_OFFSET)))
                .all()
                .get();
    }

    private long produceUntilStopped(KafkaProducer<Long, Long> producer) throws Exception {
        long offset = FIRST_OFFSET;
        while (!producerStop.await(20, TimeUnit.MILLISECONDS)) {
            producer.send(createRecord(offset++)).get();
        }
        return offset;
    }

    private void assertPositions(Admin north, Admin east) throws Exception {
        ConsumerRecord<Long, Long> adopted = copiedRecords.get(5);
        ConsumerRecord<Long, Long> last = getLastRecord();
        commitOffset(north, "lagging-at-north", ORIGIN, adopted.value());
        commitOffset(north, "current-at-north", ORIGIN, last.value());
        commitOffset(east, "lagging-at-east", COPY, adopted.offset());
        east.alterConsumerGroupOffsets(
                        "consumer-at-east",
                        Map.of(COPY, new OffsetAndMetadata(adopted.offset(), Optional.of(0), STREAMS_METADATA)))
                .all()
                .get();
        commitOffset(east, "current-at-east", COPY, last.offset());

        waitForOffset(east, "lagging-at-north", COPY, adopted.offset());
        waitForOffset(east, "current-at-north", COPY, last.offset());
        // Without a leader epoch, the commit may be one that MirrorMaker 2 synced.
        waitForOffset(north, "lagging-at-east", ORIGIN, FIRST_OFFSET);
        waitForOffset(north, "consumer-at-east", ORIGIN, adopted.value());
        waitForOffset(north, "current-at-east", ORIGIN, last.value());
    }

    private void assertCompatibilityTopics(Map<String, Object> properties) throws Exception {
        TopicPartition seededPartition = new TopicPartition(COPY.topic(), 1);
        waitUntil(() -> assertThat(RemoteClusterUtils.translateOffsets(
                        properties, "north", "current-at-north", Duration.ofSeconds(10)))
                .containsOnlyKeys(COPY, seededPartition)
                .containsEntry(COPY, new OffsetAndMetadata(getLastRecord().offset(), STREAMS_METADATA)));
        waitUntil(() ->
                assertThat(RemoteClusterUtils.upstreamClusters(properties)).containsExactly("north"));
        try (KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            assertThat(RemoteClusterUtils.translateOffsets(
                                    properties, "north", "current-at-north", Duration.ofMinutes(1))
                            .get(seededPartition)
                            .offset())
                    .isBetween(0L, consumer.endOffsets(List.of(seededPartition)).get(seededPartition));
            List<Heartbeat> heartbeats = new ArrayList<>();
            consumer.assign(List.of(new TopicPartition("north.heartbeats", 0)));
            consumer.seekToBeginning(consumer.assignment());
            waitUntil(() -> {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> heartbeats.add(Heartbeat.deserializeRecord(record)));
                assertThat(heartbeats).anySatisfy(heartbeat -> {
                    assertThat(heartbeat.sourceClusterAlias()).isEqualTo("north");
                    assertThat(heartbeat.targetClusterAlias()).isEqualTo("east");
                    assertThat(heartbeat.timestamp())
                            .isBetween(getLastRecord().timestamp(), System.currentTimeMillis());
                });
            });
        }
    }

    private List<ConsumerRecord<Long, Long>> pollCopy(KafkaConsumer<Long, Long> consumer) {
        consumer.poll(Duration.ofMillis(100)).forEach(copiedRecords::add);
        return copiedRecords;
    }

    private ConsumerRecord<Long, Long> getLastRecord() {
        return copiedRecords.get(copiedRecords.size() - 1);
    }

    private static ProducerRecord<Long, Long> createRecord(long offset) {
        return new ProducerRecord<>(ORIGIN.topic(), ORIGIN.partition(), null, offset);
    }

    private static boolean hasOriginHeader(ConsumerRecord<Long, Long> record) {
        return record.headers().lastHeader(OriginHeader.KEY) != null;
    }

    private static void commitOffset(Admin admin, String group, TopicPartition partition, long offset)
            throws Exception {
        admin.alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(offset, STREAMS_METADATA)))
                .all()
                .get();
    }

    private static void waitForOffset(Admin admin, String group, TopicPartition partition, long offset) {
        waitUntil(() -> assertThat(admin.listConsumerGroupOffsets(group)
                        .partitionsToOffsetAndMetadata()
                        .get())
                .as("offsets of %s", group)
                .containsEntry(partition, new OffsetAndMetadata(offset, STREAMS_METADATA)));
    }

    private static void waitUntil(ThrowingRunnable assertions) {
        await().atMost(TIMEOUT)
                .pollInSameThread()
                .dontCatchUncaughtExceptions()
                .pollInterval(Duration.ofMillis(200))
                .untilAsserted(assertions);
    }
}
