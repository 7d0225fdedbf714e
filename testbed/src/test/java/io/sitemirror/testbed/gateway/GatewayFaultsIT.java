package io.sitemirror.testbed.gateway;

import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.launcher.TestbedOptions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Running stock clients under faults that take too long for every build. {@code -Dgateway.faults} enables them, and {@code src/test/clients/run-matrix} runs them with further clients. */
@EnabledIfSystemProperty(named = "gateway.faults", matches = ".*")
class GatewayFaultsIT {
    private static final int BACKLOG_RECORD_COUNT = 15_000;
    /** The records of one commit interval and the promised checkpoint age. */
    private static final int MAX_REPEAT_COUNT =
            (RunningGroup.COMMIT_INTERVAL_MS + 10_000) / GatewayFixture.WRITE_INTERVAL_MS;

    /** In a planned switch, members commit before they rejoin. A write that is in flight can be stored twice. */
    private static final int MAX_HANDOVER_REPEAT_COUNT =
            RunningGroup.COMMIT_INTERVAL_MS / GatewayFixture.WRITE_INTERVAL_MS;

    private static Testbed testbed;

    @BeforeAll
    static void startTestbed() {
        testbed = Testbed.start(TestbedOptions.builder(Path.of("target", "gateway-faults"))
                .workerCount(1)
                .jvmProfile(JvmProfile.SMALL)
                .budgetBitsPerSecond(4_000_000)
                .workerYaml("routes: {elected-killed: %1$s, elected-silent: %1$s}"
                        .formatted("{sites: [north, harbor], switch: automatic, producer-topics: []}"))
                .brokerProperty("group.initial.rebalance.delay.ms", "3000")
                .build());
    }

    @AfterAll
    static void stopTestbed() {
        testbed.close();
    }

    @AfterEach
    void restoreNorth() {
        testbed.healSite(NORTH);
        testbed.startSite(NORTH);
    }

    @Test
    void clientsSurviveASiteKillAFailbackAndAGatewayRestart() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "killed")) {
            fixture.startClients();
            testbed.stopSite(NORTH);
            fixture.switchRoute(HARBOR);
            fixture.awaitValues(fixture.writeDirectly(HARBOR, 10));
            fixture.printResults("kill");
            testbed.startSite(NORTH);
            fixture.awaitDelivery();
            fixture.printResults("return");
            fixture.switchRoute(NORTH, GatewayFixture.TIMEOUT);
            fixture.awaitDelivery();
            assertThat(fixture.printResults("failback"))
                    .allSatisfy((group, count) ->
                            assertThat(count).as("%s", group).isLessThanOrEqualTo(MAX_HANDOVER_REPEAT_COUNT));
            fixture.stopGateway(0);
            fixture.startGateway(0);
            fixture.awaitDelivery();
            fixture.printResults("restart");
            assertFewRepeats(fixture);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void majorityMovesTheClientsOfAFailedSite(boolean silent) throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, silent ? "elected-silent" : "elected-killed")) {
            fixture.startClients();
            if (silent) {
                testbed.cutSite(NORTH);
                testbed.pauseBroker(NORTH, 0);
            } else {
                testbed.stopSite(NORTH);
            }
            try {
                fixture.awaitRejoin(HARBOR);
                fixture.awaitValues(fixture.writeDirectly(HARBOR, 10));
                fixture.printResults("automatic");
            } finally {
                if (silent) {
                    testbed.resumeBroker(NORTH, 0);
                }
            }
            restoreNorth();
            fixture.awaitDelivery();
            assertFewRepeats(fixture);
        }
    }

    @Test
    void groupsThatRunOnBothSidesOfACutSkipNothing() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "split")) {
            fixture.startClients();
            testbed.cutSite(NORTH);
            fixture.switchRoute(HARBOR);
            String minority = fixture.startMinorityGateway(NORTH);
            for (RunningGroup group : fixture.getGroups()) {
                group.startMembers(minority);
            }
            fixture.awaitValues(fixture.writeDirectly(NORTH, 300));
            fixture.awaitValues(fixture.writeDirectly(HARBOR, 300));

            // Both sides commit while connected. The records after them reach only the majority's members.
            testbed.healSite(NORTH);
            fixture.awaitDelivery();
            fixture.getGroups().parallelStream().forEach(RunningGroup::close);
            fixture.writeDirectly(NORTH, 30);
            for (RunningGroup group : fixture.getGroups()) {
                group.restartMembers();
            }
            fixture.awaitDelivery();
            fixture.switchRoute(NORTH, GatewayFixture.TIMEOUT);
            fixture.awaitDelivery();
            fixture.printResults("split");
        }
    }

    @Test
    void clientsSurviveTheEndOfEitherGateway() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "redundant", 2)) {
            fixture.startClients();
            for (int index = 0; index < 2; index++) {
                fixture.stopGateway(index);
                fixture.awaitDelivery();
                // A member that cannot reach its coordinator reads on, and repeats those records at this rebalance.
                Thread.sleep(15_000);
                fixture.startGateway(index);
                fixture.switchRoute(index == 0 ? HARBOR : NORTH, GatewayFixture.TIMEOUT);
                fixture.awaitDelivery();
                fixture.printResults("gateway " + index);
            }
            assertFewRepeats(fixture);
        }
    }

    @Test
    void clientsSurviveASilentSite() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "silent")) {
            fixture.startClients();
            testbed.cutSite(NORTH);
            testbed.pauseBroker(NORTH, 0);
            try {
                fixture.switchRoute(HARBOR);
                fixture.awaitValues(fixture.writeDirectly(HARBOR, 10));
                fixture.printResults("silent");
            } finally {
                testbed.resumeBroker(NORTH, 0);
            }
            restoreNorth();
            fixture.awaitDelivery();
            assertFewRepeats(fixture);
        }
    }

    @Test
    void groupWithoutACheckpointAtTheTargetSkipsNothing() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "unmirrored")) {
            testbed.cutSite(NORTH);
            fixture.startGroups(false);
            fixture.startWrites();
            fixture.writeDirectly(HARBOR, 10);
            // The writes continue at Harbor while the groups rebalance there.
            fixture.switchRoute(HARBOR);
            fixture.awaitDeliveryFrom(HARBOR);

            // The groups have started at both sites.
            testbed.healSite(NORTH);
            fixture.switchRoute(NORTH, GatewayFixture.TIMEOUT);
            fixture.awaitDelivery();
        }
    }

    @Test
    void groupThatRestartsWithItsGatewayBeforeItsFirstCheckpointSkipsNothing() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "forgotten")) {
            testbed.cutSite(NORTH);
            fixture.startGroups(false);
            fixture.getGroups().parallelStream().forEach(RunningGroup::close);
            fixture.stopGateway(0);
            fixture.writeDirectly(HARBOR, 10);
            fixture.storeRoute(HARBOR, null);
            fixture.startGateway(0);
            for (RunningGroup group : fixture.getGroups()) {
                group.restartMembers();
            }
            fixture.awaitDelivery();

            testbed.healSite(NORTH);
            fixture.switchRoute(NORTH, GatewayFixture.TIMEOUT);
            fixture.writeDirectly(NORTH, 30);
            fixture.awaitDelivery();
        }
    }

    @Test
    void groupsReceiveARestoredTopicThatWasRecreatedWhileTheirSiteWasCutOff(@TempDir Path backupDirectory)
            throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "replaced");
                Admin admin = fixture.createAdmin(NORTH)) {
            backUpNorth(fixture, backupDirectory);
            writeTailAndKillNorth(fixture);
            restoreBackup(backupDirectory);
            testbed.startSite(NORTH);
            fixture.writeDirectly(NORTH, 90);
            fixture.awaitDelivery();

            testbed.cutSite(HARBOR);
            List<String> formerValues;
            try {
                formerValues = fixture.writeDirectly(NORTH, 16);
                fixture.getAcknowledgedValues().removeAll(Set.copyOf(formerValues));
                fixture.awaitCopy(Testbed.EAST, "north.replaced", formerValues);
                admin.deleteTopics(List.of("replaced")).all().get();
                fixture.createTopic(NORTH, 3);
                fixture.switchRoute(NORTH);
                fixture.awaitValues(fixture.writeDirectly(NORTH, 30));
            } finally {
                testbed.healSite(HARBOR);
            }
            fixture.awaitCopy(HARBOR, "north.replaced", formerValues);
            fixture.switchRoute(HARBOR, GatewayFixture.TIMEOUT);
            fixture.awaitValues(formerValues);
            fixture.writeDirectly(NORTH, 30);
            fixture.awaitDelivery();
            fixture.printResults("replaced topic");
        }
    }

    @Test
    void plannedSwitchRefusesASiteThatIsNotReady() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "unready")) {
            testbed.killWorker(HARBOR, 0);
            try {
                assertThatThrownBy(() -> fixture.switchRoute(HARBOR, Duration.ZERO))
                        .hasMessageContaining("not ready");
            } finally {
                testbed.startWorkers(HARBOR);
            }
        }
    }

    @Test
    void plannedSwitchIsRefusedOnlyForAConflictOfItsOwnGroups() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "conflict")) {
            fixture.awaitCopy(HARBOR, "north.conflict", fixture.writeDirectly(NORTH, 30));
            testbed.cutSite(NORTH);
            for (String site : List.of(NORTH, HARBOR)) {
                try (var consumer = createConsumer(testbed.getBootstrapServers(site), "conflict")) {
                    consumer.subscribe(List.of(site.equals(NORTH) ? "conflict" : "north.conflict"));
                    await().atMost(GatewayFixture.TIMEOUT)
                            .pollInSameThread()
                            .until(() -> !consumer.poll(Duration.ofMillis(100)).isEmpty());
                    consumer.commitSync();
                }
            }
            testbed.healSite(NORTH);
            await().atMost(GatewayFixture.TIMEOUT)
                    .until(() -> testbed.fetchWorkerPage(HARBOR, 0, "/status")
                            .filter(page -> new String(page, UTF_8).contains("position_conflict"))
                            .isPresent());
            try (var member = createConsumer(fixture.getConsumerAddress(), "conflict")) {
                member.subscribe(List.of("conflict"));
                await().atMost(GatewayFixture.TIMEOUT).pollInSameThread().until(() -> {
                    member.poll(Duration.ofMillis(100));
                    return !member.assignment().isEmpty();
                });
                assertThatThrownBy(() -> fixture.storeRoute(HARBOR, GatewayFixture.TIMEOUT))
                        .hasMessageContaining("groups conflict have positions that conflict");
            }
            assertThat(fixture.storeRoute(HARBOR, GatewayFixture.TIMEOUT).activeSite())
                    .isEqualTo(HARBOR);
        }
    }

    @Test
    void runningGroupsReadANewOriginFromItsStart() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "extended")) {
            fixture.startClients();
            fixture.createTopic(Testbed.EAST, 2);
            fixture.writeDirectly(Testbed.EAST, 30);
            fixture.awaitDelivery();
            fixture.printResults("new origin");
        }
    }

    @Test
    void groupsReadAddedPartitionsFromTheirStartAndPassForeignRecords() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "grown");
                Admin admin = fixture.createAdmin(NORTH);
                var producer = new KafkaProducer<>(
                        Map.of("bootstrap.servers", testbed.getBootstrapServers(NORTH)),
                        new StringSerializer(),
                        new StringSerializer())) {
            fixture.startClients();
            for (int partition = 0; partition < 2; partition++) {
                ProducerRecord<String, String> record =
                        new ProducerRecord<>("harbor.grown", partition, null, "foreign");
                if (partition == 1) {
                    record.headers().add(OriginHeader.KEY, new OriginHeader(Uuid.randomUuid(), 0, 5_000).encode());
                }
                producer.send(record).get();
            }
            fixture.awaitValues(fixture.writeDirectly(HARBOR, 10));
            assertThat(fixture.getGroups()).noneMatch(group -> group.getValues().contains("foreign"));

            fixture.stopGateway(0);
            admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(5)))
                    .all()
                    .get();
            fixture.writeDirectly(NORTH, 50);
            fixture.startGateway(0);
            for (RunningGroup group : fixture.getGroups()) {
                group.restartMembers();
            }
            fixture.awaitDelivery();
        }
    }

    @Test
    void clientsSurviveARecreatedTopic() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "recreated");
                Admin admin = fixture.createAdmin(NORTH)) {
            fixture.startClients();
            fixture.pauseWrites();
            fixture.awaitDelivery();
            admin.deleteTopics(List.of("recreated")).all().get();
            fixture.createTopic(NORTH, 3);
            fixture.writeDirectly(NORTH, 900);
            fixture.awaitDelivery();
            fixture.switchRoute(HARBOR, GatewayFixture.TIMEOUT);
            fixture.writeDirectly(NORTH, 30);
            fixture.awaitDelivery();
            fixture.printResults("recreated");
        }
    }

    @Test
    void moveIntoABacklogRepeatsNoneOfIt() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "backlog")) {
            fixture.startClients();
            fixture.writeBacklog(NORTH, BACKLOG_RECORD_COUNT);
            fixture.awaitDelivery();
            Thread.sleep(5_000);
            testbed.stopSite(NORTH);
            assertThat(fixture.countRecords(HARBOR, "north.backlog")).isLessThan(BACKLOG_RECORD_COUNT / 2);
            fixture.switchRoute(HARBOR);
            fixture.awaitValues(fixture.writeDirectly(HARBOR, 10));
            fixture.printResults("move");
            testbed.startSite(NORTH);
            // A rebalance during the backlog must not lose the position beyond the copy.
            fixture.switchRoute(HARBOR);
            fixture.writeDirectly(NORTH, 30);
            fixture.awaitDelivery();
            fixture.printResults("backlog");
            assertFewRepeats(fixture);
        }
    }

    @Test
    void clientsReceiveTheRecordsThatReplaceALostTail() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "truncated")) {
            fixture.startClients();
            fixture.pauseWrites();
            Map<Path, Long> segmentSizes = readSegmentSizes(fixture);
            writeTailAndKillNorth(fixture);
            truncateSegments(segmentSizes);
            continueAtBothSites(fixture, "lost tail");
        }
    }

    @Test
    void groupsReceiveALostTailThatOnlyTheirNewSiteHolds() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "stranded")) {
            fixture.startClients();
            fixture.pauseWrites();
            fixture.awaitDelivery();
            Map<Path, Long> segmentSizes = readSegmentSizes(fixture);
            fixture.stopGateway(0);
            List<String> tail = writeMirroredRecords(fixture);
            testbed.stopSite(NORTH);
            truncateSegments(segmentSizes);
            testbed.startSite(NORTH);
            fixture.startGateway(0);
            fixture.awaitValues(fixture.writeDirectly(NORTH, 90));
            fixture.awaitRejoin(NORTH);

            fixture.switchRoute(HARBOR, GatewayFixture.TIMEOUT);
            fixture.awaitValues(tail);
            fixture.awaitDelivery();
            fixture.printResults("stranded tail");
        }
    }

    @Test
    void clientsReceiveTheRecordsOfARestoredSite(@TempDir Path backupDirectory) throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "restored")) {
            backUpNorth(fixture, backupDirectory);
            writeTailAndKillNorth(fixture);
            restoreBackup(backupDirectory);
            continueAtBothSites(fixture, "restore");
        }
    }

    /** Without the restart, only the gateway has seen the lost epoch. With it, only the other sites have. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredSiteThatNoPeerHasReachedSkipsNothing(boolean restartsGateway, @TempDir Path backupDirectory)
            throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "isolated-" + restartsGateway)) {
            backUpNorth(fixture, backupDirectory);
            if (restartsGateway) {
                writeMirroredRecords(fixture);
            }
            testbed.cutSite(NORTH);
            fixture.writeDirectly(NORTH, 300);
            fixture.awaitDelivery();
            testbed.stopSite(NORTH);
            if (restartsGateway) {
                fixture.stopGateway(0);
            }
            restoreBackup(backupDirectory);
            testbed.startSite(NORTH);
            // The replacement is longer than the tail, so the consumers' positions are within it.
            fixture.writeDirectly(NORTH, 1_500);
            if (restartsGateway) {
                fixture.startGateway(0);
            }
            fixture.awaitDelivery();
            fixture.printResults("isolated restore");
        }
    }

    @Test
    void groupAdoptsTheGatewayAndLeavesItAtAnotherSite() throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "adopted")) {
            fixture.writeTransactions(HARBOR, 4);
            fixture.writeDirectly(NORTH, 30);
            readExactlyOnce(fixture, testbed.getBootstrapServers(NORTH), "earliest");
            fixture.writeTransactions(HARBOR, 4);
            fixture.writeDirectly(NORTH, 30);
            readExactlyOnce(fixture, fixture.getConsumerAddress(), "none");
            fixture.writeDirectly(HARBOR, 30);
            fixture.writeDirectly(NORTH, 30);
            await().atMost(GatewayFixture.TIMEOUT)
                    .until(() -> testbed.fetchWorkerPage(HARBOR, 0, "/ready?group=adopted")
                            .isPresent());
            readExactlyOnce(fixture, testbed.getBootstrapServers(HARBOR), "none");
        }
    }

    private static KafkaConsumer<String, String> createConsumer(String bootstrapServers, String groupId) {
        return new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        bootstrapServers,
                        "group.id",
                        groupId,
                        "auto.offset.reset",
                        "earliest",
                        "enable.auto.commit",
                        false,
                        "max.poll.records",
                        2),
                new StringDeserializer(),
                new StringDeserializer());
    }

    /** Runs the group until it has received as many values as were written since the previous call. */
    private static void readExactlyOnce(GatewayFixture fixture, String bootstrapServers, String resetPolicy) {
        List<String> values = new ArrayList<>();
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "group.id",
                "adopted",
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                resetPolicy);
        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(Pattern.compile("^((north|east|harbor)\\.)?adopted$"));
            await().atMost(GatewayFixture.TIMEOUT).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return values.size() >= fixture.getAcknowledgedValues().size();
            });
        }
        assertThat(values).containsExactlyInAnyOrderElementsOf(fixture.getAcknowledgedValues());
        fixture.getAcknowledgedValues().clear();
    }

    /** Returns once Harbor has the records. */
    private static List<String> writeMirroredRecords(GatewayFixture fixture) throws Exception {
        List<String> values = fixture.writeDirectly(NORTH, 600);
        long count = fixture.countRecords(NORTH, fixture.getName());
        await().atMost(GatewayFixture.TIMEOUT)
                .until(() -> fixture.countRecords(HARBOR, "north." + fixture.getName()) >= count);
        // The count includes markers.
        Thread.sleep(1_000);
        return values;
    }

    private static Map<Path, Long> readSegmentSizes(GatewayFixture fixture) throws IOException {
        Map<Path, Long> sizes = new HashMap<>();
        for (int partition = 0; partition < 3; partition++) {
            Path segment = testbed.getBrokerDataDirectory(NORTH, 0)
                    .resolve(fixture.getName() + "-" + partition)
                    .resolve("0".repeat(20) + ".log");
            sizes.put(segment, Files.size(segment));
        }
        return sizes;
    }

    private static void truncateSegments(Map<Path, Long> sizes) throws IOException {
        for (var segment : sizes.entrySet()) {
            try (RandomAccessFile file = new RandomAccessFile(segment.getKey().toFile(), "rw")) {
                file.setLength(segment.getValue());
            }
        }
    }

    /** Starts the clients first. A broker that is restored from the backup reuses the leader epoch of the next records. */
    private static void backUpNorth(GatewayFixture fixture, Path directory) throws Exception {
        fixture.startClients();
        fixture.pauseWrites();
        fixture.awaitDelivery();
        testbed.killBroker(NORTH, 0);
        copyDirectory(testbed.getBrokerDataDirectory(NORTH, 0), directory.resolve("north"));
        testbed.startBroker(NORTH, 0);
    }

    private static void restoreBackup(Path directory) throws IOException {
        testbed.wipeBroker(NORTH, 0);
        copyDirectory(directory.resolve("north"), testbed.getBrokerDataDirectory(NORTH, 0));
    }

    /** Harbor gets the first half of the tail, and the consumers get all of it. */
    private static void writeTailAndKillNorth(GatewayFixture fixture) throws Exception {
        writeMirroredRecords(fixture);
        fixture.awaitDelivery();
        testbed.cutSite(NORTH);
        fixture.writeDirectly(NORTH, 600);
        fixture.awaitDelivery();
        testbed.stopSite(NORTH);
        testbed.healSite(NORTH);
        fixture.switchRoute(HARBOR);
        fixture.awaitValues(fixture.writeDirectly(HARBOR, 10));
    }

    /** The replacement is shorter than the tail, so all its origin offsets are below the consumers'. */
    private static void continueAtBothSites(GatewayFixture fixture, String step) throws Exception {
        testbed.startSite(NORTH);
        fixture.writeDirectly(NORTH, 90);
        fixture.awaitDelivery();
        fixture.printResults(step + " at the copy");
        fixture.switchRoute(NORTH);
        fixture.writeDirectly(NORTH, 90);
        fixture.awaitDelivery();
        fixture.printResults(step + " at the origin");
    }

    private static void assertFewRepeats(GatewayFixture fixture) {
        assertThat(fixture.getGroups())
                .allSatisfy(group -> assertThat(group.getRepeatCount()).isLessThan(MAX_REPEAT_COUNT));
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
