package io.sitemirror.testbed.topics;

import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static io.sitemirror.testbed.topics.SiteClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.launcher.Role;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.launcher.TestbedOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** North loses acknowledged records, both of its own topic and of its copy of Harbor's. */
class LostTailIT extends ThreeSiteTestBase {
    private static final List<Integer> BROKERS = List.of(0, 1, 2);

    private static Testbed testbed;

    private int moveCount;

    LostTailIT() {
        super(testbed);
    }

    @BeforeAll
    static void startTestbed() {
        testbed = Testbed.start(TestbedOptions.builder(Path.of("target", "lost-tail"))
                .brokerCount(BROKERS.size())
                .singleBrokerSites(EAST, Testbed.HARBOR)
                .workerCount(1)
                .workerYaml("groups: {copy-metadata: [running, new]}")
                .brokerProperty("min.insync.replicas", "1")
                .brokerProperty("broker.session.timeout.ms", "5000")
                .build());
    }

    @AfterAll
    static void stopTestbed() {
        testbed.close();
    }

    @Test
    void copiesEveryRecordOnceThroughTwoUncleanElections() throws Exception {
        List<String> topics = mirrorInBothDirections("unclean");
        // A copy waits for no unreachable peer if its origin has a size limit.
        north.setConfig("unclean", "retention.bytes", "1000000000000");
        east.assertValues("north.unclean", 0, "0", "1");
        assignReplicas(topics, List.of(1, 2));
        testbed.killWorker(EAST, 0);
        testbed.killBroker(NORTH, 2);
        waitForInSyncReplicas(topics, List.of(1));
        sendInBothDirections("unclean", 2, "a2", "a3", "a4");
        // The range starts after the last surviving record, which a fence marker may follow.
        long firstLostOffset = north.readRecords("harbor.unclean", 0, 5).get(1).offset() + 1;
        long lastLostOffset = north.readRecords("harbor.unclean", 0, 5).get(4).offset();

        electUncleanly(topics, 1, 2);
        north.sendValues("unclean", 0, "b2");
        harbor.assertValues("north.unclean", 0, "0", "1", "a2", "a3", "a4", "b2");
        harbor.waitForLostOffsets("origin_diverged", "north.unclean-0", 2, 4);
        // Without Harbor, East passes the lost tail, so that the second election restores records that East lacks.
        testbed.cutSite(Testbed.HARBOR);
        testbed.startWorker(EAST, 0);
        east.assertValues("north.unclean", 0, "0", "1", "b2");
        testbed.healSite(Testbed.HARBOR);
        north.assertValues("harbor.unclean", 0, "0", "1", "a2", "a3", "a4");
        north.waitForLostOffsets("copy_truncated", "harbor.unclean-0", firstLostOffset, lastLostOffset);

        // The second election restores the first history, and the targets subscribe again from within the second.
        testbed.killWorker(NORTH, 0);
        electUncleanly(topics, 2, 1);
        north.sendValues("unclean", 0, "c5");
        harbor.sendValues("unclean", 0, "c5");
        testbed.startSite(NORTH);

        east.assertValues("north.unclean", 0, "0", "1", "b2", "a2", "a3", "a4", "c5");
        east.waitForLostOffsets("origin_diverged", "north.unclean-0", 2, 2);
        harbor.assertValues("north.unclean", 0, "0", "1", "a2", "a3", "a4", "b2", "c5");
        north.assertValues("harbor.unclean", 0, "0", "1", "a2", "a3", "a4", "c5");
    }

    @Test
    void copiesEveryRecordOnceAfterARestoreFromASnapshot(@TempDir Path snapshotDirectory) throws Exception {
        List<String> topics = mirrorInBothDirections("restored");
        assignReplicas(topics, List.of(0));
        north.createTopic("reused", 1, Map.of());
        sendInNewEpochs("0", 1);
        BROKERS.forEach(broker -> testbed.pauseBroker(NORTH, broker));
        for (int broker : BROKERS) {
            copyDirectory(testbed.getBrokerDataDirectory(NORTH, broker), snapshotDirectory.resolve("broker-" + broker));
        }
        BROKERS.forEach(broker -> testbed.resumeBroker(NORTH, broker));
        // Each move raises the leader epoch, in total by more than the restart does.
        for (int broker : List.of(1, 2, 0, 1, 2, 0)) {
            assignReplicas(topics, List.of(broker));
        }
        sendInBothDirections("restored", 2, "a2", "a3");
        sendInNewEpochs("a", 3);
        List.of(east, harbor).forEach(site -> site.readRecords("north.reused", 0, 4));
        testbed.killWorker(EAST, 0);

        BROKERS.forEach(broker -> testbed.wipeBroker(NORTH, broker));
        for (int broker : BROKERS) {
            copyDirectory(snapshotDirectory.resolve("broker-" + broker), testbed.getBrokerDataDirectory(NORTH, broker));
        }
        BROKERS.parallelStream().forEach(broker -> testbed.startBroker(NORTH, broker));
        north.sendValues("restored", 0, "b2", "b3", "b4");
        sendInNewEpochs("b", 4);
        testbed.startWorker(EAST, 0);

        waitUntil(() -> assertThat(testbed.getProcessUsage())
                .as("processes after the exit of the worker that knew the higher epochs")
                .noneMatch(process ->
                        process.role() == Role.WORKER && process.site().equals(NORTH)));
        testbed.startWorker(NORTH, 0);

        for (SiteClient site : List.of(east, harbor)) {
            site.assertValues("north.reused", 0, "00", "a0", "a1", "a2", "b0", "b1", "b2", "b3");
        }

        for (SiteClient site : List.of(east, harbor)) {
            site.assertValues("north.restored", 0, "0", "1", "a2", "a3", "b2", "b3", "b4");
        }
        harbor.waitForLostOffsets("origin_diverged", "north.restored-0", 2, 3);
        north.assertValues("harbor.restored", 0, "0", "1", "a2", "a3");
    }

    @Test
    void groupAtTheOriginPassesNoLostRecordThatItHasNotRead() throws Exception {
        List<String> topics = List.of("positions");
        north.createTopic("positions", 1, Map.of());
        north.sendValues("positions", 0, "0", "1");
        assignReplicas(topics, List.of(1, 2));
        testbed.killBroker(NORTH, 2);
        waitForInSyncReplicas(topics, List.of(1));
        north.sendValues("positions", 0, "a2", "a3", "a4");
        commitAndAwaitNextValue("running", 2, harbor.readRecords("north.positions", 0, 5), "a3");

        electUncleanly(topics, 1, 2);
        testbed.startBroker(NORTH, 1);
        north.sendValues("positions", 0, "b2", "b3", "b4", "b5", "b6");
        List<ConsumerRecord<String, String>> copiedRecords = harbor.readRecords("north.positions", 0, 10);

        commitAndAwaitNextValue("running", 5, copiedRecords, "a3");
        commitAndAwaitNextValue("new", 5, copiedRecords, "a2");
    }

    /** Commits after the record at {@code recordIndex} at North, and checks the translation of that commit at Harbor. */
    private void commitAndAwaitNextValue(
            String group, int recordIndex, List<ConsumerRecord<String, String>> copiedRecords, String expectedValue) {
        ConsumerRecord<String, String> record =
                north.readRecords("positions", 0, recordIndex + 1).get(recordIndex);
        OffsetAndMetadata commit = new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), record.value());
        waitUntil(() -> north.admin
                .alterConsumerGroupOffsets(group, Map.of(new TopicPartition("positions", 0), commit))
                .all()
                .get());
        AtomicLong offset = new AtomicLong();
        waitUntil(() -> {
            OffsetAndMetadata translation = harbor.admin
                    .listConsumerGroupOffsets(group)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .get(new TopicPartition("north.positions", 0));
            assertThat(translation).isNotNull().returns(record.value(), OffsetAndMetadata::metadata);
            offset.set(translation.offset());
        });
        assertThat(copiedRecords)
                .filteredOn(copied -> copied.offset() >= offset.get())
                .first()
                .returns(expectedValue, ConsumerRecord::value);
    }

    /** Returns the names at North of its topic and of its copy of Harbor's, which both have two records. */
    private List<String> mirrorInBothDirections(String topic) throws Exception {
        for (SiteClient site : List.of(north, harbor)) {
            site.createTopic(topic, 1, Map.of());
        }
        sendInBothDirections(topic, 0, "0", "1");
        north.setConfig("harbor." + topic, "min.insync.replicas", "1");
        return List.of(topic, "harbor." + topic);
    }

    private void sendInBothDirections(String topic, int previousCount, String... values) throws Exception {
        north.sendValues(topic, 0, values);
        harbor.sendValues(topic, 0, values);
        harbor.readRecords("north." + topic, 0, previousCount + values.length);
        north.readRecords("harbor." + topic, 0, previousCount + values.length);
    }

    /** Moves North's topic {@code reused} to the next broker before each record. */
    private void sendInNewEpochs(String valuePrefix, int recordCount) throws Exception {
        for (int index = 0; index < recordCount; index++) {
            assignReplicas(List.of("reused"), List.of(moveCount++ % BROKERS.size()));
            north.sendValues("reused", 0, valuePrefix + index);
        }
    }

    private void assignReplicas(List<String> topics, List<Integer> brokers) {
        for (String topic : topics) {
            waitUntil(() -> north.admin
                    .alterPartitionReassignments(
                            Map.of(new TopicPartition(topic, 0), Optional.of(new NewPartitionReassignment(brokers))))
                    .all()
                    .get());
        }
        waitForInSyncReplicas(topics, brokers);
    }

    private void waitForInSyncReplicas(List<String> topics, List<Integer> brokers) {
        for (String topic : topics) {
            waitUntil(() -> assertThat(describePartition(topic).isr())
                    .extracting(Node::id)
                    .hasSameElementsAs(brokers));
        }
    }

    private void electUncleanly(List<String> topics, int leader, int outdatedReplica) {
        testbed.killBroker(NORTH, leader);
        testbed.startBroker(NORTH, outdatedReplica);
        for (String topic : topics) {
            waitUntil(() -> {
                north.admin
                        .electLeaders(ElectionType.UNCLEAN, Set.of(new TopicPartition(topic, 0)))
                        .partitions()
                        .get();
                assertThat(describePartition(topic).isr()).extracting(Node::id).containsExactly(outdatedReplica);
            });
        }
    }

    private TopicPartitionInfo describePartition(String topic) throws Exception {
        return north.admin
                .describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .partitions()
                .get(0);
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
