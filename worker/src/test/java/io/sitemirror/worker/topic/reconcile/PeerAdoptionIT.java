package io.sitemirror.worker.topic.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.migration.AdoptedRecordService;
import io.sitemirror.worker.migration.PeerRecordAdopter;
import io.sitemirror.worker.proto.AdoptedRecordsRequest;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.export.RelayedTopics.RelayedTopic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Harbor replaces the lost North. One broker has both its copies and East's, whose names start with {@code peer-}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PeerAdoptionIT {
    private static final OriginPosition ORIGIN_END =
            new OriginPosition(new Uuid(1, 1), OriginPosition.UNKNOWN_EPOCH, 700);
    private static final Map<String, String> CONFIGS =
            Map.of("max.message.bytes", "10000000", "retention.ms", "-1", "message.timestamp.type", "CreateTime");

    private final ReconcilerFixture harbor = new ReconcilerFixture();
    private final ObservableValue<TopicCatalog> eastCatalog = new ObservableValue<>(TopicCatalog.NOT_LOADED);
    private final AdoptedRecordService east = new AdoptedRecordService(harbor.config, eastCatalog, harbor.clients);
    private final ObservableValue<TopicCatalog> southCatalog = new ObservableValue<>(TopicCatalog.NOT_LOADED);
    private final AdoptedRecordService south = new AdoptedRecordService(harbor.config, southCatalog, harbor.clients);
    private final Random random = new Random(1);
    private volatile Predicate<AdoptedRecordsRequest> isFailing;
    private PeerRecordAdopter adopter;

    @BeforeEach
    void declareNorthLost() {
        harbor.config.set(ReconcilerFixture.createConfigWithLostNorth(""));
        isFailing = request -> false;
        startLeader();
    }

    @AfterEach
    void stopLeader() {
        harbor.relayedTopics.clear();
        adopter.close();
    }

    @AfterAll
    void stopBroker() throws Exception {
        east.close();
        south.close();
        harbor.close();
    }

    @Test
    void copyBecomesWritableAfterAllAdoptedRecordsAlthoughItsLeaderChanges() {
        offerCopy("orders", 10, 2_000_000, 2_000_000, 5_000_000, 10);
        List<List<Object>> expected = readRecords("peer-orders");
        appendRecords("peer-orders", 10);
        isFailing = request -> request.getOffset() >= 3;
        harbor.runCyclesUntil(() -> assertThat(harbor.findProblems("north.orders"))
                .map(Problem::cause)
                .anyMatch(cause -> cause.contains("link is cut")));
        assertThat(harbor.getCatalog().remoteTopics()).doesNotContainKey("north.orders");
        assertThat(readRecords("north.orders")).isEqualTo(expected.subList(0, 3));

        adopter.close();
        harbor.replaceLeader();
        isFailing = request -> false;
        startLeader();
        RemoteTopic copy = waitForCopy("north.orders");

        assertThat(readRecords("north.orders")).isEqualTo(expected);
        assertThat(copy.adoptedPrefixes())
                .isEqualTo(Map.of(1, new AdoptedPrefix(getEndOffset("north.orders"), ORIGIN_END, 9)));
        harbor.runCyclesUntil(
                () -> assertThat(harbor.findProblems("north.orders")).isEmpty());
    }

    @Test
    void copyAcceptsAdoptedRecordsFromBeforeItsOriginLoweredTheSizeLimit() {
        int[] valueSizes = new int[40];
        Arrays.fill(valueSizes, 5_000);
        valueSizes[30] = 200_000;
        offerCopy("lowered", Map.of("max.message.bytes", "50000"), valueSizes);

        waitForCopy("north.lowered");

        assertThat(readRecords("north.lowered")).isEqualTo(readRecords("peer-lowered"));
    }

    @Test
    void copyAcceptsAdoptedRecordsFromBeforeItsOriginWasCompacted() {
        offerCopy("keyless", Map.of("cleanup.policy", "compact", "retention.ms", "1000"), 20, 10);

        waitForCopy("north.keyless");

        assertThat(readRecords("north.keyless")).isEqualTo(readRecords("peer-keyless"));
        waitForConfigs("north.keyless", Map.of("cleanup.policy", "delete", "retention.ms", "-1"));
        harbor.clockOffset = harbor.clockOffset.plusMinutes(2);
        waitForConfigs("north.keyless", Map.of("cleanup.policy", "compact"));
        assertThat(CopyRetention.isCompactionPaused(harbor.describeConfigs("north.keyless")))
                .isTrue();
    }

    @Test
    void writableCopyOfALostOriginFollowsTheRequirementsOfItsSink() {
        Map<String, String> configs = Map.of("max.message.bytes", "50000", "cleanup.policy", "compact");
        harbor.relayedTopics.add(
                new RelayedTopic(new OriginTopic("north", "plain", new Uuid(1, 2), 1, configs), "east", true));
        waitForCopy("north.plain");
        harbor.runCyclesUntil(
                () -> assertThat(waitForCopy("north.plain").exported()).isFalse());

        harbor.store.requireBatchSize("north.plain", 8_000_000);
        waitForConfigs("north.plain", Map.of("max.message.bytes", "9001024"));
        harbor.store.requireKeylessRecords("north.plain");
        waitForConfigs("north.plain", Map.of("cleanup.policy", "delete", "retention.ms", "-1"));
    }

    @ParameterizedTest
    @CsvSource({
        "later, 2000, 10, 1",
        "simultaneous, 1000, 10, 1",
        "further, 2000, 12, 1",
        "earlier, 500, 10, 1",
        "earlier-further, 500, 12, 1",
        "earlier-distant, 500, 10, 5000000"
    })
    void copyTakesThePeerThatRetainsOlderRecords(
            String name, long secondTimestamp, int eastEndOffset, int olderValueSize) {
        offerTrimmedAndCompleteCopies(name, secondTimestamp, eastEndOffset, olderValueSize);

        waitForCopy("north." + name);

        assertThat(readRecords("north." + name)).hasSize(10).isEqualTo(readRecords("south-" + name));
    }

    @Test
    void copyIsCreatedAsUsualIfThePeerHasDeletedItsAdoptedRecords() {
        offerCopy("expired", 10);
        TopicAdmin.getResult(harbor.admin
                .deleteRecords(Map.of(new TopicPartition("peer-expired", 1), RecordsToDelete.beforeOffset(2)))
                .all());

        RemoteTopic copy = waitForCopy("north.expired");

        assertThat(copy.adoptedPrefixes()).isEmpty();
        assertThat(copy.history().createdMs()).isPositive();
    }

    @Test
    void copyTakesNoAdoptionWhileAPeerHasTheRecordsWithOriginHeaders() {
        OriginTopic origin = offerCopy("mixed", 10);
        harbor.relayedTopics.add(new RelayedTopic(origin, "south", true));

        assertThat(waitForCopy("north.mixed").adoptedPrefixes()).isEmpty();
    }

    @Test
    void copyThatTheBrokersRecreateWithDefaultConfigsGetsAllAdoptedRecords() {
        offerCopy("recreated", 20, 10);
        isFailing = request -> request.getProbe();
        harbor.runCyclesUntil(() -> assertThat(harbor.findProblems("north.recreated"))
                .map(Problem::cause)
                .anyMatch(cause -> cause.contains("link is cut")));
        // A running transfer would wait for the deleted second partition until its request times out.
        adopter.close();
        harbor.peerAdopter = candidate -> new PeerAdopter.Pending("The transfer is stopped");
        harbor.deleteTopic("north.recreated");
        Uuid topicId = harbor.createTopic("north.recreated", 1);
        harbor.runCyclesUntil(() -> assertThat(harbor.store.getState().getLocal("north.recreated"))
                .isNotNull()
                .matches(local -> local.topicId().equals(topicId)));
        isFailing = request -> false;
        startLeader();

        assertThat(waitForCopy("north.recreated").adoptedPrefixes()).containsOnlyKeys(1);
        assertThat(readRecords("north.recreated")).isEqualTo(readRecords("peer-recreated"));
    }

    @Test
    void topicOfAnApplicationGetsNoRecord() {
        harbor.createTopic("north.taken", 2);
        harbor.setConfigs("north.taken", CONFIGS);
        appendRecords("north.taken", 10);
        offerCopy("taken", 10);

        harbor.runCyclesUntil(() -> assertThat(harbor.findProblems("north.taken"))
                .map(Problem::kind)
                .contains("topic_name_collision"));

        assertThat(getEndOffset("north.taken")).isEqualTo(1);
    }

    @Test
    void peerServesNeitherTheOriginNorASiteOutsideTheFlows() {
        offerCopy("private", 10);
        AdoptedRecordsRequest request = AdoptedRecordsRequest.newBuilder()
                .setVersion(1)
                .setCopyName("north.private")
                .setPartition(1)
                .build();
        assertThat(east.answerRequest("harbor", request).getHasRecords()).isTrue();

        assertThat(east.answerRequest("north", request).getError()).contains("does not offer");
        harbor.config.set(ReconcilerFixture.createConfigWithLostNorth("topics: {exclude: [private]}"));
        assertThat(east.answerRequest("harbor", request).getError()).contains("does not offer");
    }

    private void startLeader() {
        adopter = new PeerRecordAdopter(harbor.admin, harbor.clients, harbor.store, (peer, request) -> {
            if (isFailing.test(request)) {
                throw new IOException("The link is cut");
            }
            return (peer.equals("east") ? east : south).answerRequest("harbor", request);
        });
        harbor.peerAdopter = adopter;
    }

    /** South has adopted 10 records, and East has deleted the first 5. The others have {@code secondTimestamp}. */
    private void offerTrimmedAndCompleteCopies(
            String name, long secondTimestamp, int eastEndOffset, int olderValueSize) {
        OriginTopic origin = new OriginTopic("north", name, ORIGIN_END.topicId(), 2, CONFIGS);
        for (String peer : List.of("east", "south")) {
            String peerName = peer + "-" + name;
            int endOffset = peer.equals("east") ? eastEndOffset : 10;
            Uuid topicId = harbor.createTopic(peerName, 2);
            harbor.setConfigs(
                    peerName,
                    Map.of(
                            "max.message.bytes",
                            "10000000",
                            "retention.ms",
                            "-1",
                            "message.timestamp.type",
                            "CreateTime",
                            "message.timestamp.before.max.ms",
                            Long.toString(Long.MAX_VALUE - 1)));
            try (KafkaProducer<byte[], byte[]> producer = createProducer()) {
                for (byte index = 0; index < endOffset; index++) {
                    TopicAdmin.getResult(producer.send(new ProducerRecord<>(
                            peerName,
                            1,
                            index < 5 ? 1_000 : secondTimestamp,
                            null,
                            Arrays.copyOf(new byte[] {index}, index < 5 ? olderValueSize : 1))));
                }
            }
            OriginPosition originEnd = new OriginPosition(origin.topicId(), OriginPosition.UNKNOWN_EPOCH, endOffset);
            RemoteTopic copy = new RemoteTopic(origin, peerName, topicId, 2, 10_000_000, false)
                    .withAdoptedPrefixes(Map.of(1, new AdoptedPrefix(endOffset, originEnd, 9)));
            (peer.equals("east") ? eastCatalog : southCatalog)
                    .set(new TopicCatalog(true, Map.of(), Map.of("north." + name, copy), Map.of()));
            harbor.relayedTopics.add(new RelayedTopic(origin, peer, true, false, true));
        }
        TopicAdmin.getResult(harbor.admin
                .deleteRecords(Map.of(new TopicPartition("east-" + name, 1), RecordsToDelete.beforeOffset(5)))
                .all());
    }

    private OriginTopic offerCopy(String name, int... valueSizes) {
        return offerCopy(name, CONFIGS, valueSizes);
    }

    /** East has adopted a tombstone and values of {@code valueSizes} bytes in the second of two partitions. */
    private OriginTopic offerCopy(String name, Map<String, String> originConfigs, int... valueSizes) {
        String peerName = "peer-" + name;
        Uuid topicId = harbor.createTopic(peerName, 2);
        harbor.setConfigs(peerName, CONFIGS);
        appendRecords(peerName, -1);
        appendRecords(peerName, valueSizes);
        OriginTopic origin = new OriginTopic("north", name, ORIGIN_END.topicId(), 2, originConfigs);
        RemoteTopic copy = new RemoteTopic(origin, peerName, topicId, 2, 10_000_000, false)
                .withAdoptedPrefixes(Map.of(1, new AdoptedPrefix(1 + valueSizes.length, ORIGIN_END, 9)));
        eastCatalog.set(new TopicCatalog(true, Map.of(), Map.of("north." + name, copy), Map.of()));
        harbor.relayedTopics.add(new RelayedTopic(origin, "east", true, false, true));
        return origin;
    }

    private KafkaProducer<byte[], byte[]> createProducer() {
        Map<String, Object> properties = new HashMap<>(harbor.kafka.getClientProperties());
        properties.put("max.request.size", 10_000_000);
        return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    }

    private void appendRecords(String topic, int... valueSizes) {
        try (KafkaProducer<byte[], byte[]> producer = createProducer()) {
            for (int size : valueSizes) {
                ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(
                        topic,
                        1,
                        System.currentTimeMillis() - 10_000,
                        size == 10 ? null : createBytes(4),
                        size < 0 ? null : createBytes(size));
                record.headers().add("trace", size < 0 ? null : createBytes(2));
                TopicAdmin.getResult(producer.send(record));
            }
        }
    }

    private byte[] createBytes(int size) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        return bytes;
    }

    private RemoteTopic waitForCopy(String name) {
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().remoteTopics()).containsKey(name));
        return harbor.getCatalog().remoteTopics().get(name);
    }

    private void waitForConfigs(String name, Map<String, String> expected) {
        harbor.runCyclesUntil(() -> assertThat(harbor.describeConfigs(name)).containsAllEntriesOf(expected));
    }

    private long getEndOffset(String topic) {
        TopicPartition partition = new TopicPartition(topic, 1);
        try (RangeReader reader = new BrokerRangeReader(harbor.clients, IsolationLevel.READ_UNCOMMITTED)) {
            return reader.getLogRanges(List.of(partition)).get(partition).endOffset();
        }
    }

    /** Includes aborted records, which would be duplicates. */
    private List<List<Object>> readRecords(String topic) {
        List<List<Object>> records = new ArrayList<>();
        try (RangeReader reader = new BrokerRangeReader(harbor.clients, IsolationLevel.READ_UNCOMMITTED)) {
            reader.readRanges(
                    reader.getLogRanges(List.of(new TopicPartition(topic, 1))),
                    (partition, record) -> records.add(describeRecord(record)));
        }
        return records;
    }

    private static List<Object> describeRecord(LogRecord record) {
        return Arrays.asList(
                record.timestamp(), hashBytes(record.key()), hashBytes(record.value()), List.of(record.headers()));
    }

    private static String hashBytes(ByteBuffer bytes) {
        return bytes == null ? "null" : bytes.remaining() + ":" + bytes.hashCode();
    }
}
