package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.failover.ConsumerGroup.expectValues;
import static io.sitemirror.testbed.failover.MirroredTopic.waitUntil;
import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sitemirror.client.ProcessedRecordInterceptor;
import io.sitemirror.testbed.testing.InjectsFaults;
import io.sitemirror.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.junit.jupiter.api.Test;

@InjectsFaults
class OutageFailoverIT extends NorthTopicFixture {
    @Test
    void failoverFromAnUnreachableSourceExitsWithOne() throws Exception {
        group.consumeAt(NORTH, 0, 20);
        group.awaitPosition(EAST, 20, LAST_VALUE);
        testbed.cutSite(NORTH);

        JsonNode report = JavaPrograms.runCommand(
                testbed, 1, "failover", "--to", EAST, "--group", group.id(), "--topics", topic.name);

        testbed.healSite(NORTH);
        assertThat(report.at("/groups/0/state").asText()).isEqualToIgnoringCase("source_unreachable");
    }

    @Test
    void resetToTheTranslatedOffsetReplacesCommitsThatHaveNotArrived() throws Exception {
        group.consumeAt(NORTH, 0, 100);
        group.awaitPosition(EAST, 100, LAST_VALUE);
        testbed.cutSite(NORTH);
        topic.produceRecords(50);
        group.consumeAt(NORTH, 100, 150);

        JavaPrograms.runCommand(
                testbed,
                "reset-offsets",
                "--site=" + EAST,
                "--group=" + group.id(),
                "--topic=" + topic.getPartition(EAST).topic(),
                "--to-datetime=" + Instant.now(),
                "--execute",
                "--allow-incomplete",
                "--allow-active");
        testbed.healSite(NORTH);

        group.awaitPosition(NORTH, 100, 149);
        group.consumeAt(EAST, 100, 150);
    }

    @Test
    void moveBeforeTheFirstTranslationSkipsNoRecord() {
        long firstUnprocessedOffset =
                List.copyOf(topic.awaitLog(EAST, LAST_VALUE).keySet()).get(20);
        testbed.cutSite(NORTH);
        group.consumeAt(NORTH, 0, 20);

        try (Consumer<String, String> consumer =
                group.withProperty("auto.offset.reset", "latest").joinAt(EAST)) {
            waitUntil(() -> {
                consumer.poll(MirroredTopic.POLL_INTERVAL);
                assertThat(consumer.assignment()).isNotEmpty();
            });
            long position = consumer.position(topic.getPartition(EAST));
            KnownBug.expectFailure(
                    "move-before-first-translation",
                    "start position",
                    () -> assertThat(position).as("start position").isLessThanOrEqualTo(firstUnprocessedOffset));
        }
    }

    @Test
    void firstCommitWithoutRunningWorkersIsTranslatedAfterTheirStart() {
        testbed.killWorker(NORTH, 0);
        testbed.killWorker(NORTH, 1);
        group.consumeAt(NORTH, 0, 20);

        testbed.startWorkers(NORTH);

        group.awaitPosition(EAST, 20, LAST_VALUE);
        group.awaitPosition(HARBOR, 20, LAST_VALUE);
    }

    /** Harbor passes the values from 100 to 199 while it cannot reach East, which holds them. */
    @Test
    void failoverRefusesToPassRecordsThatOnlyOneCopyHolds() throws Exception {
        recreateTopicWhileOnlyEastHasItsEnd(Map.of("retention.bytes", "1000000000000"));
        // Harbor would wait for the former topic while North reaches East, or if the origin had no size limit.
        testbed.cutSite(EAST);
        testbed.healSite(NORTH);
        assertThat(topic.awaitLog(HARBOR, 299)).hasSize(200);
        testbed.healSite(EAST);

        JsonNode report = JavaPrograms.runCommand(testbed, 1, "failover", "--to", HARBOR, "--group", group.id());
        assertThat(report.at("/groups/0/state").asText()).isEqualToIgnoringCase("diverged");
        assertThat(report.at("/groups/0/skipped_record_count").isNull()).isTrue();
    }

    @Test
    void copyWaitsForTheOnlyHolderOfAFormerTopic() throws Exception {
        recreateTopicWhileOnlyEastHasItsEnd(Map.of());
        // Harbor's first list from North must have the new topic, because a copy that sees the deletion does not wait.
        topic.awaitLog(EAST, 299);
        testbed.cutSite(EAST);
        testbed.healSite(NORTH);
        waitUntil(() -> assertThat(JavaPrograms.runCommand(testbed, "status", "--site", HARBOR)
                        .get("problems"))
                .anyMatch(problem -> problem.get("kind").asText().equals("longer_copy_at_peer")
                        && problem.get("cause").asText().contains("has not answered yet")));

        testbed.healSite(EAST);

        assertThat(topic.awaitLog(HARBOR, 299)).hasSize(300);
    }

    private void recreateTopicWhileOnlyEastHasItsEnd(Map<String, String> configs) throws Exception {
        topic.awaitLog(HARBOR, LAST_VALUE);
        testbed.cutDirection(NORTH, HARBOR);
        testbed.cutDirection(EAST, HARBOR);
        topic.produceRecords(100);
        topic.awaitLog(EAST, 199);
        group.consumeAt(EAST, 0, 30);
        topic.getAdmin(NORTH).deleteTopics(List.of(topic.name)).all().get();
        waitUntil(() ->
                assertThat(topic.getAdmin(NORTH).listTopics().names().get()).doesNotContain(topic.name));
        // A connection that outlives the cut would still deliver the records.
        waitUntil(() -> assertThat(JavaPrograms.runCommand(testbed, "status", "--site", HARBOR)
                        .get("peers"))
                .allMatch(peer -> peer.get("connection_count").asInt() == 0));
        topic.createAtOrigin(configs);
        topic.produceRecords(100);
    }

    @Test
    void laggingSurvivorGetsTheRecordsAndTheClampedPositionOfADarkOrigin() throws Exception {
        topic.awaitLog(HARBOR, LAST_VALUE);
        testbed.cutSite(HARBOR);
        topic.produceRecords(100);
        group.consumeAt(EAST, 0, 160);
        topic.awaitLog(EAST, 199);

        try (MirroredTopic newTopic = new MirroredTopic(testbed, NORTH)) {
            newTopic.produceRecords(10);
            newTopic.awaitLog(EAST, 9);

            testbed.cutSite(NORTH);
            testbed.healSite(HARBOR);

            assertThat(newTopic.awaitLog(HARBOR, 9)).hasSize(10);
        }
        assertThat(topic.awaitLog(HARBOR, 199).values())
                .containsExactlyElementsOf(IntStream.range(0, 200).boxed().toList());
        group.awaitPosition(HARBOR, 160, 199);
    }

    @Test
    void returningSiteOverridesTheMoveOnlyWithAFurtherCommit() throws Exception {
        ConsumerGroup aheadAtNorth = topic.createGroup("ahead");
        for (ConsumerGroup moving : List.of(group, aheadAtNorth)) {
            moving.consumeAt(NORTH, 0, 20);
            moving.awaitPosition(EAST, 20, LAST_VALUE);
        }
        topic.awaitLog(HARBOR, LAST_VALUE);
        testbed.cutSite(NORTH);
        group.consumeAt(NORTH, 20, 30);
        aheadAtNorth.consumeAt(NORTH, 20, 90);
        testbed.stopSite(NORTH);
        for (ConsumerGroup moving : List.of(group, aheadAtNorth)) {
            moving.consumeAt(EAST, 20, 60);
            moving.awaitPosition(HARBOR, 60, LAST_VALUE);
        }

        testbed.healSite(NORTH);
        testbed.startSite(NORTH);

        awaitLaterCheckpoint(NORTH, EAST);
        for (ConsumerGroup moving : List.of(group, aheadAtNorth)) {
            int furthestValue = moving.equals(aheadAtNorth) ? 90 : 60;
            for (String site : List.of(NORTH, EAST, HARBOR)) {
                moving.awaitPosition(site, furthestValue, LAST_VALUE);
            }
            moving.consumeAt(NORTH, furthestValue, 100);
        }
    }

    /** All groups process the values below 160 at East, and move to Harbor while it has only those below 100. */
    @Test
    void interceptorDropsProcessedRecordsOfABacklogButNotRewoundOnes() throws Exception {
        ConsumerGroup continuing = createInterceptedGroup("continuing");
        ConsumerGroup restarting = createInterceptedGroup("restarting");
        ConsumerGroup seeking = createInterceptedGroup("seeking");
        ConsumerGroup resetting = createInterceptedGroup("resetting");
        ConsumerGroup inactive = topic.createGroup("inactive");
        String initialConfig = Files.readString(testbed.getConfigFile());
        clampAtHarbor(List.of(group, continuing, restarting, seeking, resetting, inactive));
        JsonNode positions = JavaPrograms.runCommand(testbed, "positions", "--site", HARBOR, "--group", group.id());
        assertThat(positions.findPath("state").asText()).isEqualToIgnoringCase("clamped");
        assertThat(positions.findPath("missing_record_count").asLong()).isEqualTo(60);

        try (Consumer<String, String> stockConsumer = joinAtHarbor(group);
                Consumer<String, String> continuingConsumer = joinAtHarbor(continuing);
                Consumer<String, String> restartingConsumer = joinAtHarbor(restarting);
                Consumer<String, String> seekingConsumer = joinAtHarbor(seeking);
                Consumer<String, String> resettingConsumer = joinAtHarbor(resetting)) {
            // The takeover appends a marker at the clamped position, and reloads all state.
            testbed.killWorker(HARBOR, 0);
            testbed.killWorker(HARBOR, 1);
            Files.writeString(testbed.getConfigFile(), initialConfig);
            testbed.startSite(HARBOR);
            List<Long> offsets = List.copyOf(topic.awaitLog(HARBOR, 199).keySet());

            expectValues(stockConsumer, 100, 200);
            expectValues(continuingConsumer, 160, 200);
            inactive.awaitPosition(HARBOR, 160, 199);

            dropRecordsUntil(restartingConsumer, offsets.get(105));
            restartingConsumer.commitSync();
            restartingConsumer.unsubscribe();
            restarting.consumeAt(HARBOR, 160, 200);

            dropRecordsUntil(seekingConsumer, offsets.get(105));
            seekingConsumer.seek(topic.getPartition(HARBOR), offsets.get(102));
            expectValues(seekingConsumer, 102, 130);
            seekingConsumer.commitSync();
            seekingConsumer.unsubscribe();
            seeking.consumeAt(HARBOR, 130, 200);

            resettingConsumer.close();
            resetting.resetOffset(HARBOR, offsets.get(120));
            resetting.awaitPosition(NORTH, 120, 199);
            resetting.consumeAt(HARBOR, 120, 200);
        }
    }

    private ConsumerGroup createInterceptedGroup(String suffix) {
        return topic.createGroup(suffix)
                .withProperty("interceptor.classes", ProcessedRecordInterceptor.class.getName());
    }

    /** Pauses the topic while only East has its last values. After a mere cut of North, East would send them to Harbor. */
    private void clampAtHarbor(List<ConsumerGroup> groups) throws IOException {
        topic.awaitLog(HARBOR, LAST_VALUE);
        testbed.cutSite(HARBOR);
        topic.produceRecords(100);
        topic.awaitLog(EAST, 199);
        Files.writeString(
                testbed.getConfigFile(),
                "topics: {rules: [{pattern: " + topic.name + ", paused: true}]}\n",
                StandardOpenOption.APPEND);
        waitUntil(() -> assertThat(JavaPrograms.runCommand(testbed, "status", "--site", HARBOR)
                        .get("flows"))
                .anyMatch(flow -> flow.get("active_partition_count").asInt()
                        < flow.get("partition_count").asInt()));
        testbed.healSite(HARBOR);
        groups.forEach(moving -> moving.consumeAt(EAST, 0, 160));
        for (ConsumerGroup moving : groups) {
            moving.awaitPosition(HARBOR, 100, LAST_VALUE);
        }
    }

    private Consumer<String, String> joinAtHarbor(ConsumerGroup moving) {
        Consumer<String, String> consumer = moving.joinAt(HARBOR);
        waitUntil(() -> {
            consumer.poll(MirroredTopic.POLL_INTERVAL);
            assertThat(consumer.assignment()).isNotEmpty();
        });
        assertThat(consumer.position(topic.getPartition(HARBOR))).isGreaterThan(LAST_VALUE);
        return consumer;
    }

    private void dropRecordsUntil(Consumer<String, String> consumer, long offset) {
        List<String> deliveredValues = new ArrayList<>();
        waitUntil(() -> {
            consumer.poll(MirroredTopic.POLL_INTERVAL).forEach(record -> deliveredValues.add(record.value()));
            assertThat(consumer.position(topic.getPartition(HARBOR))).isEqualTo(offset);
        });
        assertThat(deliveredValues).isEmpty();
    }
}
