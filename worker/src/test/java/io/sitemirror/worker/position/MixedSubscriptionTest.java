package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.CoordinatorRecords;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The members of a group read different topics at North, and stop one after the other before a move to East. */
class MixedSubscriptionTest extends CommitScenario {
    private static final String READER = "reader";
    private static final String AUDIT = "harbor.audit";
    private static final String AUDIT_PATTERN = "([a-z]+\\.)?audit";
    private static final String ORDERS_PATTERN = "((north|east|harbor)\\.)?orders";
    private static final List<String> ORDERS = List.of("orders", "east.orders", "harbor.orders");

    @BeforeEach
    void createTopics() {
        List.of(north, east).forEach(site -> SeedingTest.addCopies(site, "audit"));
        TopicCatalog catalog = north.catalog.get();
        north.catalog.set(new TopicCatalog(
                true, catalog.exportedTopics(), catalog.remoteTopics(), Map.of("excluded", "topics.exclude")));
        mesh.advanceSeconds(2);
    }

    @ParameterizedTest
    @CsvSource({
        "orders, false, WOULD_SKIP",
        "orders, true, WOULD_SKIP",
        "excluded, false, PARTLY_MIRRORED",
        "excluded, true, PARTLY_MIRRORED"
    })
    void topicOfTheMemberThatStoppedFirstIsJudged(String topic, boolean restartsWorkers, State expected) {
        runClassicMembers(List.of(topic, AUDIT));
        runClassicMembers(List.of(AUDIT));
        if (restartsWorkers) {
            mesh.advanceSeconds(12);
            restartWorkers(north);
        }
        north.leaveGroup(READER);

        assertThat(runFailover().state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void excludedTopicWithoutACommitIsJudged(boolean stopsFirst, boolean restartsWorkers) {
        north.coordinator.setSubscribedTopics(READER, List.of("excluded", AUDIT));
        commitTopics(List.of(AUDIT));
        if (stopsFirst) {
            runClassicMembers(List.of(AUDIT));
        }
        north.leaveGroup(READER);
        if (restartsWorkers) {
            mesh.advanceSeconds(12);
            restartWorkers(north);
        }

        assertThat(runFailover().state()).isEqualTo(State.PARTLY_MIRRORED);
    }

    @Test
    void clientSidePatternOfTheMemberThatStoppedFirstBlocksNoMove() {
        runClassicMembers(Stream.concat(ORDERS.stream(), Stream.of(AUDIT)).toList());
        runClassicMembers(List.of(AUDIT));
        north.leaveGroup(READER);

        assertThat(runFailover().state()).isEqualTo(State.READY);
    }

    @ParameterizedTest
    @CsvSource({
        "orders, 3500, WOULD_SKIP",
        "orders, 3700, WOULD_SKIP",
        "excluded, 3500, PARTLY_MIRRORED",
        "excluded, 3700, PARTLY_MIRRORED"
    })
    void topicThatARollingDeploymentDroppedIsStillJudged(String topic, int runSeconds, State expected) {
        runClassicMembers(List.of(topic, AUDIT));
        runClassicMembers(List.of(AUDIT));
        mesh.advanceSeconds(runSeconds);
        restartWorkers(north);
        north.leaveGroup(READER);

        assertThat(runFailover().state()).isEqualTo(expected);
    }

    @Test
    void subscribedTopicThatDoesNotExistBlocksNoMove() {
        north.coordinator.setSubscribedTopics(READER, List.of("absent", AUDIT));
        commitTopics(List.of(AUDIT));
        north.leaveGroup(READER);

        assertThat(runFailover().state()).isEqualTo(State.READY);
    }

    @Test
    void topicThatOnlyThePatternOfAnEarlierRunMatchedBlocksNoMove() {
        addPatternMember(ORDERS_PATTERN, ORDERS);
        commitTopics(ORDERS);
        removePatternMember(ORDERS_PATTERN);
        addPatternMember(AUDIT_PATTERN, List.of(AUDIT));
        commitTopics(List.of(AUDIT));
        removePatternMember(AUDIT_PATTERN);

        assertThat(runFailover().state()).isEqualTo(State.READY);
    }

    @Test
    void topicThatOnlyAnEarlierRunReadBlocksNoMove() {
        runClassicMembers(List.of("excluded", AUDIT));
        runClassicMembers(List.of(AUDIT));
        north.leaveGroup(READER);
        runClassicMembers(List.of(AUDIT));
        north.leaveGroup(READER);

        assertThat(runFailover().state()).isEqualTo(State.READY);
    }

    @ParameterizedTest
    @CsvSource({"'" + ORDERS_PATTERN + "', READY", "'orders|(east|harbor).orders', WOULD_SKIP"})
    void patternOfTheMemberThatStoppedFirstIsJudged(String pattern, State expected) {
        addPatternMember(pattern, ORDERS);
        addPatternMember(AUDIT_PATTERN, List.of(AUDIT));
        commitTopics(ORDERS);
        commitTopics(List.of(AUDIT));

        removePatternMember(pattern);
        removePatternMember(AUDIT_PATTERN);

        assertThat(runFailover().state()).isEqualTo(expected);
    }

    /** The patterns that sort first match no topic. */
    @Test
    void groupWithMorePatternsThanACheckpointHoldsIsReady() {
        List<String> patterns = new ArrayList<>(
                IntStream.range(0, 4).mapToObj(index -> "#" + index).toList());
        patterns.forEach(pattern -> addPatternMember(pattern, List.of()));
        addPatternMember(ORDERS_PATTERN, ORDERS);
        addPatternMember(AUDIT_PATTERN, List.of(AUDIT));
        commitTopics(ORDERS);
        commitTopics(List.of(AUDIT));

        removePatternMember(ORDERS_PATTERN);
        patterns.forEach(this::removePatternMember);
        removePatternMember(AUDIT_PATTERN);

        assertThat(runFailover().state()).isEqualTo(State.READY);
    }

    private void runClassicMembers(List<String> topics) {
        north.coordinator.setSubscribedTopics(READER, topics);
        commitTopics(topics);
    }

    private void addPatternMember(String pattern, List<String> topics) {
        appendRecords(
                CoordinatorRecords.createPatternMember(READER, pattern, pattern),
                CoordinatorRecords.createPatternMatches(READER, pattern, topics));
    }

    private void removePatternMember(String pattern) {
        appendRecords(
                CoordinatorRecords.createPatternMember(READER, pattern, null),
                CoordinatorRecords.createPatternMatches(READER, pattern, null));
        mesh.advanceSeconds(1);
    }

    private void appendRecords(LogRecord... records) {
        north.coordinator.getLog(GroupRecord.TOPIC, READER).appendRecords(List.of(records));
    }

    private void commitTopics(List<String> topics) {
        for (String topic : topics) {
            long shift = topic.contains(".") ? north.getShift(topic.substring(0, topic.indexOf('.'))) : 0;
            north.coordinator.commitOffset(
                    READER, new TopicPartition(topic, 0), new OffsetAndMetadata(shift + 1_000, Optional.of(0), ""));
        }
        mesh.advanceSeconds(3);
    }

    private FailoverReport.Group runFailover() {
        List<FailoverReport> reports = new ArrayList<>();
        mesh.advanceSeconds(10);
        new SimulatedCommands(mesh, reports::add).runFailover(east, READER, Duration.ofSeconds(30));
        return reports.get(reports.size() - 1).groups().get(0);
    }
}
