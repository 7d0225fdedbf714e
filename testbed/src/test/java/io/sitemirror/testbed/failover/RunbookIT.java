package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.failover.MirroredTopic.waitUntil;
import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sitemirror.testbed.testing.InjectsFaults;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Runs every command of the runbooks, and compares what {@code audit} predicts for the loss of North with what stock consumers
 * then receive at East. Other tests' groups and topics share the sites, so no site-wide verdict is asserted to pass.
 */
@InjectsFaults
class RunbookIT extends NorthTopicFixture {
    private static final String DARK_SITE = "A site is dark";
    private static final String PLANNED_MOVE = "A planned move";
    private static final String DIAGNOSIS = "Find what is wrong";

    /** East deletes the records of {@link #shortTopic} before this value. */
    private static final int FIRST_VALUE_AT_EAST = 25;

    private Runbooks runbooks;
    private MirroredTopic shortTopic;
    private ConsumerGroup late;
    private ConsumerGroup invoicer;

    @BeforeEach
    void createShortTopic() throws Exception {
        shortTopic = new MirroredTopic(testbed, NORTH);
        shortTopic.produceRecords(LAST_VALUE + 1);
    }

    @AfterEach
    void closeShortTopic() {
        shortTopic.close();
    }

    @Test
    void runbooksLeadThroughTheLossOfASiteAsTheAuditPredicts() throws Exception {
        late = shortTopic.createGroup("late");
        invoicer = topic.createGroup("invoicer");
        runbooks = new Runbooks(
                testbed,
                Map.of("billing", group.id(), "invoicer", invoicer.id(), "orders", topic.name, "west", HARBOR));
        runGroupsAtNorth();
        waitUntil(() -> assertThat(fetchPage(EAST, "/ready?group=" + topic.name + "-new"))
                .contains("is new at all sites"));

        moveAsPlannedAndReturn();
        inspectHealthySites();
        rehearseGroup();
        int predictedValue = predictFirstValue(group, 40, "START");
        int predictedLateValue = predictFirstValue(late, 10, "DECIDE");
        prepareStartAfterLoss();
        group.consumeAt(EAST, predictedValue, 60);
        late.consumeAt(EAST, predictedLateValue, 60);
        invoicer.consumeAt(EAST, 0, 10);
        failBack();

        runbooks.assertAllCommandsRun();
    }

    /** The main group also subscribes to an empty partition, which it never commits. */
    private void runGroupsAtNorth() throws Exception {
        topic.getAdmin(NORTH)
                .createPartitions(Map.of(topic.name, NewPartitions.increaseTo(2)))
                .all()
                .get();
        try (Consumer<String, String> consumer = group.joinAt(NORTH)) {
            ConsumerGroup.expectValues(consumer, 0, 30);
            consumer.commitSync(Map.of(topic.getPartition(NORTH), new OffsetAndMetadata(30)));
        }
        late.consumeAt(NORTH, 0, 10);
        group.awaitPosition(EAST, 30, LAST_VALUE);
        late.awaitPosition(EAST, 10, LAST_VALUE);
        long firstOffset =
                List.copyOf(shortTopic.awaitLog(EAST, LAST_VALUE).keySet()).get(FIRST_VALUE_AT_EAST);
        topic.getAdmin(EAST)
                .deleteRecords(Map.of(shortTopic.getPartition(EAST), RecordsToDelete.beforeOffset(firstOffset)))
                .all()
                .get();
    }

    private void moveAsPlannedAndReturn() throws Exception {
        runbooks.runCommand(PLANNED_MOVE, 0);
        runbooks.runCommand(PLANNED_MOVE, 0);
        assertThat(runbooks.runCommand("Actions", 0).get("positions").findValuesAsText("state"))
                .containsExactly("EXACT", "SEEDED");
        assertThat(fetchPage(EAST, "/ready?group=" + group.id() + "&topics=" + topic.name))
                .isEqualTo("ready\n");
        group.consumeAt(EAST, 30, 35);
        group.awaitPosition(NORTH, 35, LAST_VALUE);
        group.consumeAt(NORTH, 35, 40);
        group.awaitPosition(EAST, 40, LAST_VALUE);
    }

    private void inspectHealthySites() throws Exception {
        runbooks.runCommandUntil(
                DIAGNOSIS,
                0,
                report -> assertThat(report.at("/all_sites/sites"))
                        .map(site -> site.get("site").asText())
                        .containsExactlyInAnyOrder(NORTH, EAST, HARBOR));
        assertThat(runbooks.runCommand(DIAGNOSIS, 0).findValuesAsText("topic"))
                .contains(topic.getPartition(EAST).topic());
        assertThat(indexGroups(runbooks.runCommand(DIAGNOSIS, 0))).containsKeys(group.id(), late.id());
        assertThat(runbooks.runCommand("Add a site", 0, 1).findValuesAsText("check"))
                .contains("peers");
        assertThat(runbooks.runCommand("Prepare", 1).at("/audits/0/absent_topics"))
                .map(JsonNode::asText)
                .contains(topic.name);
    }

    private void rehearseGroup() throws Exception {
        runbooks.runCommand("Rehearse", 0);
        new ConsumerGroup(topic, group.id() + "-trial", Map.of()).consumeAt(EAST, 40, 90);
    }

    /** Returns the first value that {@code moving} would receive at East, once the audit has the counts and the action. */
    private int predictFirstValue(ConsumerGroup moving, int firstUnprocessedValue, String expectedAction) {
        AtomicInteger firstValue = new AtomicInteger();
        waitUntil(() -> {
            JsonNode prediction = runbooks.executeCommand(
                            Set.of(1),
                            "audit",
                            "--lose",
                            NORTH,
                            "--to",
                            EAST,
                            "--group",
                            moving.id(),
                            "--topics",
                            moving.topic().name)
                    .at("/audits/0/groups/0");
            assertThat(prediction.path("action").asText()).isEqualTo(expectedAction);
            assertThat(List.of(prediction.get("skipped_record_count"), prediction.get("repeated_record_count")))
                    .as("counts of %s", prediction)
                    .allMatch(JsonNode::isNumber);
            firstValue.set(firstUnprocessedValue
                    + prediction.get("skipped_record_count").asInt()
                    - prediction.get("repeated_record_count").asInt());
        });
        return firstValue.get();
    }

    private void prepareStartAfterLoss() throws Exception {
        commitInTransactionWhileCopyingIsPaused();
        testbed.cutSite(NORTH);
        waitUntil(() -> {
            assertThat(fetchPage(EAST, "/overview")).contains("Site north is DARK");
            assertThat(fetchPage(EAST, "/ready?group=" + invoicer.id() + "&topics=" + topic.name))
                    .contains("state OUTPUT_STRANDED");
        });

        runbooks.runCommandUntil(DARK_SITE, 0, report -> {
            assertThat(report.at("/all_sites/outages/0/dark").asBoolean()).isTrue();
            JsonNode problems = report.at("/all_sites/problems");
            assertThat(problems.findValuesAsText("kind"))
                    .containsOnlyOnce("site_unreachable")
                    .doesNotContain("origin_worker_unreachable");
            assertThat(problems)
                    .filteredOn(problem -> problem.get("subject").asText().equals(NORTH))
                    .singleElement()
                    .matches(problem -> !problem.get("cause").asText().contains("Exception"));
        });
        JsonNode stranded = indexGroups(runbooks.runCommand(DARK_SITE, 1)).get(invoicer.id());
        assertThat(stranded.get("action").asText()).isEqualTo("REWIND");
        assertThat(runbooks.runCommand(DARK_SITE, 1).at("/groups/0/action").asText())
                .isEqualTo("START");
        String gatePath = runbooks.takeWorkerPath(DARK_SITE);
        waitUntil(() -> assertThat(fetchPage(EAST, gatePath)).startsWith("ready\n"));
    }

    /** The pause ends the time until which East has all records of North, whatever the speed of the test. */
    private void commitInTransactionWhileCopyingIsPaused() throws Exception {
        Files.writeString(
                testbed.getConfigFile(),
                "topics: {rules: [{pattern: " + topic.name + ", paused: true}]}\n...\n",
                StandardOpenOption.APPEND);
        waitUntil(() -> assertThat(
                        new ObjectMapper().readTree(fetchPage(EAST, "/status")).get("flows"))
                .anyMatch(flow -> flow.get("origin").asText().equals(NORTH)
                        && flow.get("active_partition_count").asInt()
                                <= flow.get("partition_count").asInt() - 2));
        try (Producer<String, String> producer = topic.createProducer(Map.of("transactional.id", invoicer.id()));
                Consumer<String, String> consumer = invoicer.createConsumer(NORTH)) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.sendOffsetsToTransaction(
                    Map.of(topic.getPartition(NORTH), new OffsetAndMetadata(40)), consumer.groupMetadata());
            producer.commitTransaction();
        }
        waitUntil(() -> assertThat(invoicer.fetchCommit(EAST)).isNotNull());
    }

    private void failBack() throws Exception {
        testbed.healSite(NORTH);
        assertThat(runbooks.takeWorkerPath("Fail back")).isEqualTo("/ready");
        group.awaitPosition(NORTH, 60, LAST_VALUE);
        waitUntil(() -> {
            for (String site : List.of(NORTH, EAST)) {
                assertThat(fetchPage(site, "/overview")).doesNotContain("unreachable from", "no answer");
            }
        });
        runbooks.runCommand("Fail back", 0);
        group.consumeAt(NORTH, 60, 100);
    }

    /** Returns the body of a worker's page, whatever its status code. */
    private String fetchPage(String site, String path) throws IOException, InterruptedException {
        return HttpClient.newHttpClient()
                .send(
                        HttpRequest.newBuilder(testbed.getWorkerHttpUri(site, 0).resolve(path))
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private static Map<String, JsonNode> indexGroups(JsonNode report) {
        return report.findParents("group").stream()
                .collect(Collectors.toMap(
                        entry -> entry.get("group").asText(), entry -> entry, (first, second) -> first));
    }
}
