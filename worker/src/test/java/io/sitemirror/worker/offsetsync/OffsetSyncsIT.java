package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.testing.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.fetch.BrokerLogReader;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.offsetsync.service.OffsetSyncs;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.testing.TestTopics;
import io.sitemirror.worker.topic.admin.InternalTopics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OffsetSyncsIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int RECORD_COUNT = 20_000;

    private final KafkaClients clients =
            new KafkaClients(EmbeddedKafka.getShared().getClientProperties());
    private final Admin admin = clients.createAdmin("test");
    private final ProblemRegistry problems = new ProblemRegistry();
    private final InternalTopics internalTopics =
            new InternalTopics(admin, new ObservableValue<>(TestConfigs.createThreeSites("")), problems);
    private final KafkaEventLoop eventLoop = clients.startEventLoop("test");
    private final LogReader reader = new BrokerLogReader(eventLoop, Duration.ofMillis(20));
    private TopicIdPartition origin;
    private TopicIdPartition copy;
    private OffsetSyncs syncs;

    @BeforeEach
    void createTopics() throws Exception {
        origin = createTopic("syncs-" + Uuid.randomUuid());
        copy = createTopic("north." + origin.topic());
        startSyncs();
    }

    @AfterEach
    void close() {
        eventLoop.close();
        syncs.close();
        internalTopics.close();
        admin.close();
    }

    @Test
    void restartedWorkerTranslatesDenseGapsExactlyAtAnyLag() throws Exception {
        TopicPartition partition = copy.topicPartition();
        appendRecords(partition);
        CompletableFuture<OriginPosition> resumePosition = new CompletableFuture<>();
        eventLoop.execute(() -> syncs.createRecorder(eventLoop, reader)
                .open(
                        copy,
                        RECORD_COUNT - 1,
                        0,
                        RECORD_COUNT,
                        null,
                        Map.of(),
                        recorder -> resumePosition.complete(recorder.getResumePosition())));
        assertThat(resumePosition).succeedsWithin(TIMEOUT).isEqualTo(createPosition(2 * RECORD_COUNT - 1));
        OffsetTranslator firstTranslator = syncs.createTranslator(eventLoop, reader);
        awaitResult(() -> firstTranslator.toOrigin(partition, RECORD_COUNT, 0), resumePosition.get());

        syncs.close();
        startSyncs();
        OffsetTranslator translator = syncs.createTranslator(eventLoop, reader);

        for (long offset : List.of(1L, 777L, 9_001L, 19_500L, 19_999L)) {
            awaitResult(
                    () -> translator.toLocal(partition, createPosition(2 * offset)),
                    new LocalPosition(offset, Kind.EXACT));
            awaitResult(() -> translator.toOrigin(partition, offset, -1), createPosition(2 * offset - 1));
        }
        admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(5_000)))
                .all()
                .get();
        awaitResult(() -> translator.toLocal(partition, createPosition(8_000)), new LocalPosition(5_000, Kind.RAISED));
    }

    @Test
    void originPositionsStayWithinTheLog() {
        TopicPartition partition = origin.topicPartition();
        appendRecords(partition);
        OffsetTranslator translator = syncs.createTranslator(eventLoop, reader);

        awaitResult(() -> translator.toOrigin(partition, 70, -1), createPosition(70));
        awaitResult(() -> translator.toLocal(partition, createPosition(70)), new LocalPosition(70, Kind.EXACT));
        awaitResult(
                () -> translator.toLocal(partition, new OriginPosition(Uuid.randomUuid(), 0, 70)),
                new LocalPosition(0, Kind.DIVERGED));
        awaitResult(
                () -> translator.toLocal(partition, createPosition(RECORD_COUNT + 1)),
                new LocalPosition(0, Kind.DIVERGED));
    }

    @Test
    void recreatesAndRefillsADeletedSyncTopic() throws Exception {
        appendRecords(copy.topicPartition());
        eventLoop.execute(() -> syncs.createRecorder(eventLoop, reader)
                .open(copy, RECORD_COUNT - 1, 0, RECORD_COUNT, null, Map.of(), recorder -> {}));
        OffsetTranslator translator = syncs.createTranslator(eventLoop, reader);
        awaitResult(() -> translator.toOrigin(copy.topicPartition(), 1, 0), createPosition(1));
        Uuid deletedId = describeSyncTopic().topicId();

        admin.deleteTopics(List.of(SyncTopic.NAME)).all().get();

        TopicPartition snapshots = new TopicPartition(
                SyncTopic.NAME, SiteAssignment.getShard(origin.topic(), 0, SyncTopic.PARTITION_COUNT));
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            assertThat(describeSyncTopic().topicId()).isNotEqualTo(deletedId);
            assertThat(describeSyncTopic().partitions()).hasSize(SyncTopic.PARTITION_COUNT);
            assertThat(admin.listOffsets(Map.of(snapshots, OffsetSpec.latest()))
                            .partitionResult(snapshots)
                            .get()
                            .offset())
                    .isPositive();
        });
    }

    @Test
    void createsAGapTopicThatIsFlushedAtEachWrite() {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, SyncTopic.GAPS.topic());

        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(admin.describeConfigs(List.of(resource))
                                .all()
                                .get()
                                .get(resource)
                                .get(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG)
                                .value())
                        .isEqualTo("1"));
    }

    private TopicDescription describeSyncTopic() throws Exception {
        return admin.describeTopics(List.of(SyncTopic.NAME))
                .allTopicNames()
                .get()
                .get(SyncTopic.NAME);
    }

    private void startSyncs() {
        syncs = OffsetSyncs.start(
                new ObservableValue<>(TestConfigs.createThreeSites("")),
                clients,
                internalTopics,
                new ObservableValue<>(SimulatedSyncSite.createCatalog(origin, copy)),
                problems);
    }

    private TopicIdPartition createTopic(String name) {
        return TestTopics.createTopic(admin, name, 1);
    }

    /** Appends records whose headers show an origin with a marker after every record. */
    private void appendRecords(TopicPartition partition) {
        try (Producer<byte[], byte[]> producer = new KafkaProducer<>(
                clients.createProperties("test"), new ByteArraySerializer(), new ByteArraySerializer())) {
            for (long offset = 0; offset < RECORD_COUNT; offset++) {
                ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(partition.topic(), new byte[100]);
                record.headers().add(OriginHeader.KEY, new OriginHeader(origin.topicId(), 0, 2 * offset).encode());
                producer.send(record);
                if (offset == 0) {
                    // Pipelined batches can overtake a first batch that the new partition's leader rejects.
                    producer.flush();
                }
            }
        }
    }

    private OriginPosition createPosition(long offset) {
        return new OriginPosition(origin.topicId(), 0, offset);
    }

    private <T> void awaitResult(Supplier<T> query, T expected) {
        waitUntil(() -> assertThat(
                        CompletableFuture.supplyAsync(query, eventLoop).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .isEqualTo(expected));
    }
}
