package io.sitemirror.testbed.gateway;

import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Running stock clients under faults that take too long for every build. {@code -Dgateway.faults} enables them. */
@EnabledIfSystemProperty(named = "gateway.faults", matches = ".*")
class GatewayFaultsIT {
    private static final int BACKLOG_RECORD_COUNT = 15_000;
    /** The records of one commit interval and the promised checkpoint age. */
    private static final int MAX_REPEAT_COUNT =
            (RunningGroup.COMMIT_INTERVAL_MS + 10_000) / GatewayFixture.WRITE_INTERVAL_MS;

    private static Testbed testbed;

    @BeforeAll
    static void startTestbed() {
        testbed = Testbed.start(TestbedOptions.builder(Path.of("target", "gateway-faults"))
                .workerCount(1)
                .jvmProfile(JvmProfile.SMALL)
                .budgetBitsPerSecond(4_000_000)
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
            fixture.printResults("failback");
            fixture.restartGateway();
            fixture.awaitDelivery();
            fixture.printResults("restart");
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
            fixture.awaitDelivery();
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
            Map<Path, Long> segmentSizes = new HashMap<>();
            for (int partition = 0; partition < 3; partition++) {
                Path segment = testbed.getBrokerDataDirectory(NORTH, 0)
                        .resolve("truncated-" + partition)
                        .resolve("0".repeat(20) + ".log");
                segmentSizes.put(segment, Files.size(segment));
            }
            writeTailAndKillNorth(fixture);
            for (var segment : segmentSizes.entrySet()) {
                try (RandomAccessFile file =
                        new RandomAccessFile(segment.getKey().toFile(), "rw")) {
                    file.setLength(segment.getValue());
                }
            }
            continueAtBothSites(fixture, "lost tail");
        }
    }

    @Test
    void clientsReceiveTheRecordsOfARestoredSite(@TempDir Path backupDirectory) throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "restored")) {
            fixture.startClients();
            fixture.pauseWrites();
            fixture.awaitDelivery();
            testbed.killBroker(NORTH, 0);
            copyDirectory(testbed.getBrokerDataDirectory(NORTH, 0), backupDirectory.resolve("north"));
            testbed.startBroker(NORTH, 0);
            // The restored broker will reuse the leader epoch of these records.
            writeTailAndKillNorth(fixture);
            testbed.wipeBroker(NORTH, 0);
            copyDirectory(backupDirectory.resolve("north"), testbed.getBrokerDataDirectory(NORTH, 0));
            continueAtBothSites(fixture, "restore");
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

    /** Harbor gets the first half of the tail, and the consumers get all of it. */
    private static void writeTailAndKillNorth(GatewayFixture fixture) throws Exception {
        fixture.writeDirectly(NORTH, 600);
        fixture.awaitDelivery();
        await().atMost(GatewayFixture.TIMEOUT)
                .until(() -> fixture.countRecords(HARBOR, "north." + fixture.getName()) >= 600);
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
