package io.sitemirror.worker.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.verify.VerificationReport.Difference;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    private boolean confirmed = true;
    private Map<Integer, AdoptedPrefix> adoptedPrefixes = Map.of();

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
    void acceptsIdenticalCopyWithLaterWritesAndExpiredOrigin() throws Exception {
        copyRecords("value", 0, 1, 2, 3, 4);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        OriginTopic origin = new OriginTopic("east", topic, topicId, 1, Map.of());

        VerificationReport report = verifyAgainst(clients, createCopy(origin), createOrigin(clients, origin), () -> {
            producer.send(createRecord(topic, 0, "later"));
            producer.flush();
            return true;
        });

        assertThat(report.isVerified()).isTrue();
        assertThat(List.of(report.getIdenticalRecords(), report.getUncomparableRecords(), report.getTrailingOffsets()))
                .containsExactly(4L, 1L, 1L);
    }

    @Test
    void failsIfWorkersDoNotConfirmCompleteness() throws Exception {
        copyRecords("value", 0, 1);
        confirmed = false;

        VerificationReport report = verifyCopy("delete");

        assertThat(report.isVerified()).isFalse();
        assertThat(report.getDifferences()).isEmpty();
    }

    @Test
    void namesTheRecordsOfAnEmptyCopyAndOfALostTail() throws Exception {
        assertThat(verifyCopy("delete").getDifferenceCount()).isEqualTo(5);

        copyRecords("value", 0, 1, 2, 3);
        assertThat(listCauses("delete")).containsExactly("origin offset 4 is missing from the copy");
    }

    @Test
    void acceptsALateStartWhoseRuleWasRemoved() throws Exception {
        copyRecords("value", 3, 4);
        OriginTopic origin = new OriginTopic("east", topic, topicId, 1, Map.of());
        RemoteTopic lateCopy = createCopy(origin).withHistory(CopyHistory.INITIAL.withLateStart());

        assertThat(verifyAgainst(clients, lateCopy, createOrigin(clients, origin), () -> true)
                        .isVerified())
                .isTrue();
        assertThat(verifyCopy("delete").getDifferenceCount()).isEqualTo(3);
    }

    @Test
    void acceptsRecordsWithoutHeaderOnlyInAnAdoptedPrefix() throws Exception {
        producer.send(createRecord(copy.topic(), 0, "value")).get();
        copyRecords("value", 1, 2, 3, 4);
        assertThat(listCauses("delete")).contains("the record at local offset 0 has no origin header");

        adoptedPrefixes = Map.of(0, new AdoptedPrefix(1, new OriginPosition(topicId, -1, 1)));
        assertThat(verifyCopy("delete").isVerified()).isTrue();
    }

    /** The adopted records are those of the listed origin offsets, and the progress is 4. */
    @ParameterizedTest
    @CsvSource({
        "delete, 0123,",
        "delete, 011213,",
        "delete, 13, origin offset 0 is the first that the adopted records lack",
        "delete, 013, origin offset 2 is the first that the adopted records lack",
        "compact, 123,",
        "compact, 23, origin offset 1 is missing from the copy"
    })
    void namesARecordThatTheAdoptedOnesLack(String cleanupPolicy, String adoptedOffsets, String expectedCause)
            throws Exception {
        adoptRecords(adoptedOffsets, 4);
        copyRecords("value", 4);

        assertThat(listCauses(cleanupPolicy))
                .isEqualTo(Stream.ofNullable(expectedCause).toList());
        assertThat(auditPrefix(cleanupPolicy, topicId).isPresent()).isEqualTo(expectedCause != null);
    }

    @Test
    void auditDoesNotAcceptTheAdoptedRecordsOfAnotherTopic() throws Exception {
        adoptRecords("0123", 4);

        assertThat(auditPrefix("delete", Uuid.ONE_UUID)).contains("Site east no longer exports the adopted topic");
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "compact"})
    void adoptedRecordsOfAFormerTopicNeedNotMatchOnceTheOriginIsCopiedAgain(String cleanupPolicy) throws Exception {
        adoptRecords("3", 4);
        copyRecords("value", 0, 1, 2, 3, 4);

        assertThat(listCauses(cleanupPolicy)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1", "86400000"})
    void overrideExcusesNoRecordThatItRetains(String retentionMs) throws Exception {
        copyRecords("value", 0, 1, 2, 3, 4);
        admin.deleteRecords(Map.of(copy, RecordsToDelete.beforeOffset(1))).all().get();
        OriginTopic origin = new OriginTopic("east", topic, topicId, 1, Map.of());
        MirrorConfig config = TestConfigs.createThreeSites(
                "topics: {overrides: [{pattern: '.*', configs: {retention.ms: " + retentionMs + "}}]}");

        assertThat(new CopyVerifier("harbor", "east", createOrigin(clients, origin), () -> true, progress -> {})
                        .verifyCopies(clients, config.topics(), List.of(createCopy(origin)))
                        .getDifferences())
                .singleElement()
                .matches(difference -> difference.cause().startsWith("origin offset 0 is missing from the copy"));
    }

    /** The copy's history is a list of {@code VALUE:EPOCH:OFFSETS}, and the origin has {@code value} at 0 to 4. */
    @ParameterizedTest
    @CsvSource({
        "value:0:012 lost:0:34 value:1:34, 2", // an unclean election
        "value:0:012 lost:0:34 value:0:34, 2", // a restore
        "value:0:01234 lost:0:56, 2", // no write since the loss
        "value:0:0123 lost:1:23 value:0:4, 2", // the first leader returns
        "value:0:01234 lost:1:23, 2"
    })
    void keptRecordsThatTheOriginHasLostAreNoDifference(String history, long lostCount) throws Exception {
        for (String segment : history.split(" ", -1)) {
            String[] fields = segment.split(":", -1);
            for (int offset : fields[2].chars().map(Character::getNumericValue).toArray()) {
                copyRecord(KEYS.get(offset % KEYS.size()), fields[0], Integer.parseInt(fields[1]), offset);
            }
        }

        VerificationReport report = verifyCopy("delete");

        assertThat(report.getDifferences()).isEmpty();
        assertThat(report.getDivergedTopics()).containsExactly(copy.topic());
        assertThat(List.of(report.getIdenticalRecords(), report.getUncomparableRecords()))
                .containsExactly(5L, lostCount);
    }

    @Test
    void recordThatFollowsALostTailMustNotBeMissing() throws Exception {
        copyRecords("value", 0, 1, 2);
        copyRecords("lost", 3, 4);
        copyRecord("d", "value", 1, 4);

        assertThat(listCauses("delete")).containsExactly("origin offset 3 is missing from the copy");
    }

    @Test
    void namesAKeyWhoseTombstoneTheCopyLacks() throws Exception {
        copyRecords("value", 0, 1, 2, 3, 4);
        producer.send(new ProducerRecord<>(topic, 0, timestamp, "unknown", (String) null));
        producer.send(new ProducerRecord<>(topic, 0, timestamp, "b", (String) null))
                .get();

        assertThat(listCauses("compact"))
                .containsExactly(
                        "the record at local offset 1 is the last of its key, but the origin has deleted or lost it");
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

        assertThat(listCauses("compact")).containsExactly("origin offset 1 is missing from the copy");
    }

    @Test
    void acceptsAnOriginThatAnEarlierPolicyHasCompacted() throws Exception {
        copyRecords("value", 0, 1, 2, 3, 4);
        compactTopic(topic, this::rollSegments);

        VerificationReport report = verifyCopy("delete");

        assertThat(report.getDifferences()).isEmpty();
        assertThat(report.getIdenticalRecords()).isEqualTo(5);
    }

    @Test
    void namesARecordThatOnlyTheCopyHasCompactedUnlessAnOverrideAllowsIt() throws Exception {
        copyRecords("value", 0, 1, 2, 3, 4);
        compactTopic(copy.topic(), this::rollSegments);

        assertThat(listCauses("delete")).containsExactly("origin offset 0 is missing from the copy");
        assertThat(listCauses("compact")).isEmpty();
        OriginTopic origin = new OriginTopic("east", topic, topicId, 1, Map.of());
        MirrorConfig config = TestConfigs.createThreeSites(
                "topics: {overrides: [{pattern: '.*', configs: {cleanup.policy: compact}}]}");
        assertThat(new CopyVerifier("harbor", "east", createOrigin(clients, origin), () -> true, progress -> {})
                        .verifyCopies(clients, config.topics(), List.of(createCopy(origin)))
                        .isVerified())
                .isTrue();
    }

    @Test
    void earlierCompactionOfTheOriginExcusesNoRecordThatItRetains() throws Exception {
        copyRecords("value", 1, 3, 4);
        compactTopic(topic, this::rollSegments);
        producer.send(createRecord(topic, 0, "value")).get();
        copyRecord("a", "value", 0, 6);

        assertThat(listCauses("delete")).containsExactly("origin offset 2 is missing from the copy");
    }

    @Test
    void acceptsACopyThatHasCompactedMoreRecordsThanOneResponseLists() throws Exception {
        int lastOffset = 250_000;
        for (int offset = KEYS.size(); offset <= lastOffset; offset++) {
            producer.send(createRecord(topic, 0, "value"));
        }
        producer.flush();
        copyRecords("value", 1, 3, 4);
        copyRecord("a", "value", 0, lastOffset);

        VerificationReport report = verifyCopy("compact");

        assertThat(report.getDifferences()).isEmpty();
        assertThat(report.getIdenticalRecords()).isEqualTo(4);
    }

    @Test
    void abortedRecordsAndMarkersAreNotTakenForCompaction() throws Exception {
        copyRecords("value", 1, 2, 3, 4);
        Map<String, Object> properties = new HashMap<>(kafka.getClientProperties());
        properties.put("transactional.id", topic);
        try (var aborter = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            aborter.initTransactions();
            aborter.beginTransaction();
            aborter.send(createRecord(topic, 0, "aborted")).get();
            aborter.abortTransaction();
            aborter.beginTransaction();
            aborter.send(createRecord(topic, 0, "value")).get();
            aborter.commitTransaction();
        }
        copyRecord("a", "aborted", 0, 5);
        copyRecord("a", "value", 0, 7);

        await().untilAsserted(() -> assertThat(listCauses("delete"))
                .containsExactly(
                        "origin offset 0 is missing from the copy",
                        "origin offset 5 is in the copy but not at the origin"));
    }

    @Test
    void revealsNothingAboutUnexportedTopic() throws Exception {
        copyRecords("value", 0, 1);

        VerificationReport report = verifyAgainst(request ->
                OriginDigests.answerRequest(request, Map.of(), isolation -> new BrokerRangeReader(clients, isolation)));

        assertThat(List.of(report.getIdenticalRecords(), report.getUncomparableRecords(), report.getTrailingOffsets()))
                .containsExactly(0L, 2L, 0L);
    }

    @Test
    void copyOfARecreatedOriginNeedsOnlyTheNewRecords() throws Exception {
        copyRecords("value", 0, 1);
        topicId = Uuid.randomUuid();
        assertThat(verifyCopy("delete").getDifferenceCount()).isEqualTo(5);

        copyRecords("value", 0, 1, 2, 3, 4);
        VerificationReport report = verifyCopy("delete");

        assertThat(report.isVerified()).isTrue();
        assertThat(report.getUncomparableRecords()).isEqualTo(2);
        assertThat(report.getReplacedTopics()).containsExactly(copy.topic());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void namesRecordsThatOnlyTheCopyHasDeletedUnlessAnOverrideAllowsIt(int deletedCount) throws Exception {
        copyRecords("value", 0, 1, 2, 3, 4);
        admin.deleteRecords(Map.of(copy, RecordsToDelete.beforeOffset(deletedCount)))
                .all()
                .get();
        assertThat(listCauses("delete")).hasSize(deletedCount).contains("origin offset 0 is missing from the copy");

        OriginTopic origin = new OriginTopic("east", topic, topicId, 1, Map.of());
        MirrorConfig config = TestConfigs.createThreeSites(
                "topics: {overrides: [{pattern: '.*', sites: [harbor], configs: {retention.ms: 1}}]}");
        for (String site : List.of("harbor", "north")) {
            assertThat(new CopyVerifier(site, "east", createOrigin(clients, origin), () -> true, progress -> {})
                            .verifyCopies(clients, config.topics(), List.of(createCopy(origin)))
                            .isVerified())
                    .isEqualTo(site.equals("harbor"));
        }
    }

    @Test
    void findsNoDifferenceIfARestoreUndidARecreation() throws Exception {
        Uuid restoredTopicId = topicId;
        copyRecords("value", 0, 1);
        topicId = Uuid.randomUuid();
        copyRecords("value", 0);
        topicId = restoredTopicId;
        copyRecords("value", 2, 3, 4);

        VerificationReport report = verifyCopy("delete");

        assertThat(report.getDifferenceCount()).isZero();
        assertThat(report.getIdenticalRecords()).isEqualTo(5);
    }

    @Test
    void failsIfOriginIsUnreachable() throws Exception {
        VerificationReport report = verifyAgainst(request -> {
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

        public static void main(String[] arguments) throws InterruptedException {
            KafkaClients clients = new KafkaClients(Map.of("bootstrap.servers", arguments[0]));
            OriginTopic origin = new OriginTopic("east", arguments[1], Uuid.fromString(arguments[2]), 1, Map.of());
            System.out.println(verifyAgainst(clients, createCopy(origin), createOrigin(clients, origin), () -> true)
                            .getIdenticalRecords()
                    + " identical records");
        }
    }

    private ProducerRecord<String, String> createRecord(String topicName, int originOffset, String value) {
        ProducerRecord<String, String> record =
                new ProducerRecord<>(topicName, 0, timestamp, KEYS.get(originOffset), value);
        record.headers().add("trace", "1".getBytes(UTF_8));
        return record;
    }

    private void adoptRecords(String originOffsets, long progressOffset) throws Exception {
        for (int offset : originOffsets.chars().map(Character::getNumericValue).toArray()) {
            producer.send(createRecord(copy.topic(), offset, "value")).get();
        }
        adoptedPrefixes =
                Map.of(0, new AdoptedPrefix(originOffsets.length(), new OriginPosition(topicId, -1, progressOffset)));
    }

    private Optional<String> auditPrefix(String cleanupPolicy, Uuid exportedId) throws Exception {
        OriginTopic origin = new OriginTopic("east", topic, exportedId, 1, Map.of("cleanup.policy", cleanupPolicy));
        try (DigestPrefixAuditor auditor = new DigestPrefixAuditor(clients, createOrigin(clients, origin))) {
            return auditor.findDoubt(new OriginPartition("east", topic, 0), copy, adoptedPrefixes.get(0))
                    .get();
        }
    }

    private void rollSegments() {
        producer.send(createRollingRecord(topic));
        ProducerRecord<String, String> record = createRollingRecord(copy.topic());
        record.headers().add(OriginHeader.KEY, new OriginHeader(topicId, 0, 5).encode());
        producer.send(record);
    }

    /** Returns a record that is more than {@code segment.ms} later than the others. */
    private ProducerRecord<String, String> createRollingRecord(String topicName) {
        return new ProducerRecord<>(topicName, 0, timestamp + 1_000, "e", "value");
    }

    /** Waits until the cleaner has removed offset 0, once {@code segmentRoll} has closed its segment. */
    private void compactTopic(String name, Runnable segmentRoll) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
        List<AlterConfigOp> changes = Stream.of(
                        new ConfigEntry("cleanup.policy", "compact"), new ConfigEntry("segment.ms", "100"))
                .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
                .toList();
        admin.incrementalAlterConfigs(Map.of(resource, changes)).all().get();
        await().until(() -> admin.describeConfigs(List.of(resource))
                .all()
                .get()
                .get(resource)
                .get("segment.ms")
                .value()
                .equals("100"));
        segmentRoll.run();
        producer.flush();
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            List<Long> offsets = new ArrayList<>();
            try (BrokerRangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_COMMITTED)) {
                reader.readRanges(
                        reader.getLogRanges(List.of(new TopicPartition(name, 0))),
                        (partition, record) -> offsets.add(record.offset()));
            }
            return offsets.get(0) > 0;
        });
    }

    private void copyRecords(String value, int... originOffsets) throws Exception {
        for (int originOffset : originOffsets) {
            copyRecord(KEYS.get(originOffset), value, 0, originOffset);
        }
    }

    private void copyRecord(String key, String value, int leaderEpoch, int originOffset) throws Exception {
        ProducerRecord<String, String> record = new ProducerRecord<>(copy.topic(), 0, timestamp, key, value);
        record.headers()
                .add("trace", "1".getBytes(UTF_8))
                .add(OriginHeader.KEY, new OriginHeader(topicId, leaderEpoch, originOffset).encode());
        producer.send(record).get();
    }

    private List<String> listCauses(String cleanupPolicy) throws InterruptedException {
        return verifyCopy(cleanupPolicy).getDifferences().stream()
                .map(Difference::cause)
                .toList();
    }

    private VerificationReport verifyCopy(String cleanupPolicy) throws InterruptedException {
        return verifyAgainst(createOrigin(
                clients, new OriginTopic("east", topic, topicId, 1, Map.of("cleanup.policy", cleanupPolicy))));
    }

    private static RemoteTopic createCopy(OriginTopic origin) {
        return new RemoteTopic(origin, "east." + origin.name(), Uuid.ZERO_UUID, 1, 0, true);
    }

    private static CopyVerifier.Origin createOrigin(KafkaClients clients, OriginTopic topic) {
        return request -> OriginDigests.answerRequest(
                request, Map.of(topic.name(), topic), isolation -> new BrokerRangeReader(clients, isolation));
    }

    private VerificationReport verifyAgainst(CopyVerifier.Origin origin) throws InterruptedException {
        RemoteTopic remoteTopic = createCopy(new OriginTopic("east", topic, topicId, 1, Map.of()));
        return verifyAgainst(clients, remoteTopic.withAdoptedPrefixes(adoptedPrefixes), origin, () -> confirmed);
    }

    private static VerificationReport verifyAgainst(
            KafkaClients clients, RemoteTopic copy, CopyVerifier.Origin origin, CopyVerifier.Workers workers)
            throws InterruptedException {
        return new CopyVerifier("harbor", "east", origin, workers, progress -> {})
                .verifyCopies(clients, TestConfigs.createThreeSites("").topics(), List.of(copy));
    }
}
