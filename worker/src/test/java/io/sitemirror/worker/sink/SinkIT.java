package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.kafka.BrokerTransactionClient;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.TimestampSearch;
import io.sitemirror.worker.kafka.fetch.BrokerLogReader;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.produce.BrokerProduceClient;
import io.sitemirror.worker.kafka.produce.IncompleteTransactions;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.sink.fence.SinkShardId;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.source.CopyStates;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.IgnoredCopyRequirements;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.testing.TestTopics;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sink against a real broker, which expires producers by timestamp ten times per second. */
class SinkIT {
    private static final int PARTITION_COUNT = 3;
    private static final int MAX_MESSAGE_BYTES = 5_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final String copy = "sink-" + Uuid.randomUuid();
    private final InMemoryOrigin origin = new InMemoryOrigin();
    private final InMemorySyncs syncs = new InMemorySyncs();
    private final ProblemRegistry problems = new ProblemRegistry();
    private final List<WorkerInfo> owners = new CopyOnWriteArrayList<>(new WorkerInfo[2]);
    private final List<KafkaEventLoop> eventLoops = new ArrayList<>();
    private final ObservableValue<TopicCatalog> catalog = new ObservableValue<>(TopicCatalog.NOT_LOADED);

    private EmbeddedKafka kafka;
    private Admin admin;

    @BeforeEach
    void createSharedCopy() throws Exception {
        createCopy(EmbeddedKafka.getShared());
    }

    private void createCopy(EmbeddedKafka cluster) throws Exception {
        kafka = cluster;
        admin = kafka.createAdmin();
        NewTopic topic = new NewTopic(copy, PARTITION_COUNT, (short)
                        kafka.getCluster().brokers().size())
                .configs(Map.of("retention.ms", "-1", "max.message.bytes", Integer.toString(MAX_MESSAGE_BYTES)));
        catalog.set(origin.createCatalog(
                copy, admin.createTopics(List.of(topic)).topicId(copy).get(), PARTITION_COUNT, MAX_MESSAGE_BYTES));
    }

    @AfterEach
    void closeClients() {
        eventLoops.forEach(KafkaEventLoop::close);
        admin.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void preservesRecordContents(String codec) {
        long timestamp = System.currentTimeMillis();
        origin.setCodec(codec);
        origin.appendRecord(0, timestamp, null, null);
        origin.appendRecord(0, -1, ByteBuffer.allocate(0), ByteBuffer.allocate(0));
        origin.appendRecord(
                2,
                timestamp - 5,
                ByteBuffer.wrap(new byte[] {1, 2, 3}, 1, 2),
                ByteBuffer.wrap(new byte[] {4}),
                new RecordHeader("b", null),
                new RecordHeader(OriginHeader.KEY, new byte[] {9}),
                new RecordHeader("b", new byte[0]));

        startOwner();

        assertCopyEqualsOrigin("read_committed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "lz4", "zstd"})
    void preservesLargeBatches(String codec) throws Exception {
        setBrokerMessageLimit(1_000_000);
        origin.setCodec(codec);
        for (int index = 0; index < 12; index++) {
            origin.appendRecord(
                    index % PARTITION_COUNT,
                    System.currentTimeMillis(),
                    null,
                    ByteBuffer.allocate(ProduceClient.MIN_BULK_BATCH_SIZE + index * 30_000)
                            .putInt(index, index));
        }

        startOwner();

        assertCopyEqualsOrigin("read_committed");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3})
    void copiesOnceWhileFormerOwnersKeepWriting(long ageDays) {
        for (int takeover = 0; takeover < 4; takeover++) {
            SinkTask task = startOwner();
            appendUntil(() -> hasCopied(task), ageDays);
        }

        assertCopyEqualsOrigin("read_committed");
        assertCopyEqualsOrigin("read_uncommitted");
        assertThat(problems.getProblems())
                .extracting(Problem::kind)
                .doesNotContain(PartitionProblems.DUPLICATE_RECORDS);
    }

    @Test
    void copiesOnceThroughTakeoversWhileTransactionsStayIncomplete() throws Exception {
        closeClients();
        // The shards' transactional IDs become unusable, so the broker cannot be the shared one.
        try (EmbeddedKafka cluster = new EmbeddedKafka(1, Map.of())) {
            createCopy(cluster);
            SinkTask firstOwner = startOwner();
            appendUntil(() -> hasCopied(firstOwner), 0);
            TopicIdPartition rejectingPartition =
                    TestTopics.createTopic(admin, new NewTopic("rejecting", 1, (short) 1));
            for (int shard = 0; shard < owners.size(); shard++) {
                IncompleteTransactions.commitWithRejectedMarker(
                        eventLoops.get(0),
                        new SinkShardId(InMemoryOrigin.SITE, shard).getTransactionalId(),
                        rejectingPartition);
            }

            for (int takeover = 0; takeover < 2; takeover++) {
                SinkTask task = startOwner();
                appendUntil(() -> hasCopied(task), 0);
            }

            admin.deleteTopics(List.of(rejectingPartition.topic())).all().get();
            assertCopyEqualsOrigin("read_committed");
            assertCopyEqualsOrigin("read_uncommitted");
            assertThat(admin.listTransactions().all().get())
                    .filteredOn(listing -> listing.state() == TransactionState.PREPARE_COMMIT)
                    .hasSize(owners.size());

            // These records need the transactions, which the coordinator completes when it loads them.
            appendUntil(() -> true, 3);
            cluster.getCluster().brokers().values().forEach(broker -> {
                broker.shutdown();
                broker.startup();
            });
            assertCopyEqualsOrigin("read_uncommitted");
            closeClients();
        }
    }

    @Test
    void findsARecordByTimeAlthoughTheBrokerFindsTheFenceMarker() {
        LongStream.of(1_000, 2_000, 4_000, 3_000).forEach(timestamp -> origin.appendRecord(0, timestamp, 10));
        origin.appendRecord(1, 1_000, 10);
        startOwner();
        assertCopyEqualsOrigin("read_committed");
        List<TopicPartition> partitions = List.of(new TopicPartition(copy, 0), new TopicPartition(copy, 1));

        try (var consumer = new KafkaClients(kafka.getClientProperties())
                .createConsumer("time", IsolationLevel.READ_COMMITTED, Map.of())) {
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
            assertThat(consumer.offsetsForTimes(Map.of(partitions.get(0), 3_000L))
                            .get(partitions.get(0))
                            .offset())
                    .isZero();
            assertThat(TimestampSearch.findOffsets(consumer, partitions, 3_000))
                    .isEqualTo(Map.of(
                            partitions.get(0),
                            ends.get(partitions.get(0)) - 2,
                            partitions.get(1),
                            ends.get(partitions.get(1))));
        }
    }

    @Test
    void resumesAfterMessageLimitIsRaised() throws Exception {
        for (int valueSize : new int[] {3_000, 3_000, MAX_MESSAGE_BYTES, 10}) {
            origin.appendRecord(0, System.currentTimeMillis(), valueSize);
        }
        startOwner();
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(problems.getProblems())
                        .extracting(Problem::cause)
                        .anySatisfy(
                                cause -> assertThat(cause).contains("origin offset 2", "max.message.bytes of 5000")));

        setBrokerMessageLimit(9_000);

        assertCopyEqualsOrigin("read_uncommitted");
        await().atMost(TIMEOUT).until(() -> problems.getProblems().isEmpty());
    }

    @Test
    void copiesOnceWhileBrokerStops() throws Exception {
        closeClients();
        try (EmbeddedKafka cluster = new EmbeddedKafka(3, Map.of("min.insync.replicas", "2"))) {
            createCopy(cluster);
            origin.appendRecord(0, -1, 10);
            SinkTask task = startOwner();
            appendUntil(() -> hasCopied(task), 0);

            CompletableFuture<Void> shutdown = CompletableFuture.runAsync(() ->
                    cluster.getCluster().brokers().values().iterator().next().shutdown());
            appendUntil(shutdown::isDone, 0);
            SinkTask successor = startOwner();
            appendUntil(() -> hasCopied(successor), 0);

            assertCopyEqualsOrigin("read_uncommitted");
            closeClients();
        }
    }

    private void setBrokerMessageLimit(int maxMessageBytes) throws Exception {
        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, copy),
                        List.of(new AlterConfigOp(
                                new ConfigEntry("max.message.bytes", Integer.toString(maxMessageBytes)),
                                AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    private static boolean hasCopied(SinkTask task) {
        return task.getStatus().stream()
                .anyMatch(flow -> flow.activePartitionCount() == PARTITION_COUNT && flow.copiedRecords() > 0);
    }

    private void appendUntil(BooleanSupplier condition, long ageDays) {
        long timestamp = System.currentTimeMillis() - Duration.ofDays(ageDays).toMillis();
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(2)).until(() -> {
            IntStream.range(0, PARTITION_COUNT).forEach(partition -> origin.appendRecord(partition, timestamp, 100));
            return condition.getAsBoolean();
        });
    }

    private SinkTask startOwner() {
        KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop("sink");
        eventLoops.add(eventLoop);
        ManualMembership membership = new ManualMembership(eventLoops.size(), owners);
        owners.replaceAll(previous -> membership.getSelf());
        membership.refreshView();
        return CompletableFuture.supplyAsync(
                        () -> {
                            LogReader reader = new BrokerLogReader(eventLoop, Duration.ofMillis(10));
                            SinkContext context = new SinkContext(
                                    eventLoop,
                                    new BrokerProduceClient(eventLoop),
                                    new BrokerTransactionClient(eventLoop),
                                    reader,
                                    origin.createFeed(eventLoop),
                                    new NoPeers(),
                                    new CopyStates(eventLoop),
                                    syncs.createRecorder(reader),
                                    new IgnoredCopyRequirements(),
                                    (originPartition, copyPartition, prefix) -> new CompletableFuture<>(),
                                    membership,
                                    problems);
                            return new SinkTask(
                                    ManualMembership.SITE,
                                    context,
                                    new ObservableValue<>(TestConfigs.createThreeSites("")),
                                    catalog);
                        },
                        eventLoop)
                .join();
    }

    private void assertCopyEqualsOrigin(String isolationLevel) {
        Map<String, Object> properties = new HashMap<>(kafka.getClientProperties());
        properties.putAll(
                Map.of("isolation.level", isolationLevel, "auto.offset.reset", "earliest", "fetch.max.wait.ms", "10"));
        try (KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            for (int index = 0; index < PARTITION_COUNT; index++) {
                TopicPartition partition = new TopicPartition(copy, index);
                List<OriginRecord> expected = origin.getRecords(index);
                List<ConsumerRecord<byte[], byte[]>> actual = new ArrayList<>();
                consumer.assign(List.of(partition));
                await().atMost(TIMEOUT)
                        .pollInSameThread()
                        .pollInterval(Duration.ofMillis(1))
                        .until(() -> {
                            actual.addAll(consumer.poll(Duration.ofMillis(20)).records(partition));
                            return actual.size() >= expected.size()
                                    && consumer.currentLag(partition).orElse(1) == 0;
                        });
                assertThat(actual).zipSatisfy(expected, this::assertSameRecord);
            }
        }
    }

    private void assertSameRecord(ConsumerRecord<byte[], byte[]> actual, OriginRecord expected) {
        List<Header> headers = new ArrayList<>(List.of(expected.headers()));
        headers.add(new RecordHeader(
                OriginHeader.KEY,
                new OriginHeader(origin.getTopicId(), expected.leaderEpoch(), expected.offset()).encode()));
        assertThat(actual.headers()).containsExactlyElementsOf(headers);
        assertThat(actual.timestamp()).isEqualTo(expected.timestamp());
        assertThat(actual.key() == null ? null : ByteBuffer.wrap(actual.key())).isEqualTo(expected.key());
        assertThat(actual.value() == null ? null : ByteBuffer.wrap(actual.value()))
                .isEqualTo(expected.value());
    }
}
