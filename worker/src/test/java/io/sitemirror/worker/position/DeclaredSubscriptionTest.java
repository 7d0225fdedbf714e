package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.kafka.group.CoordinatorRecords;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.GroupCommandClient;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.MoveRequest.Mode;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move succeeds only on evidence of what the group reads at its target, which a declaration supplies. */
class DeclaredSubscriptionTest extends CommitScenario {
    private static final String READER = "reader";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void subscriptionToATopicWithOneOriginNeedsADeclaration(boolean sourceDark) throws Exception {
        keepOnlyOrigins("north");
        runMembers(List.of("orders"));
        if (sourceDark) {
            stopNorth();
        }

        FailoverReport report = checkGate(READER, null);
        assertThat(report.groups().get(0).state()).isEqualTo(State.SUBSCRIPTION_UNKNOWN);
        assertThat(report.groups().get(0).skippedRecordCount()).isNull();
        assertThat(report.needsDecision(Set.of())).isTrue();
        assertThat(report.listReadinessFailures(Set.of()))
                .singleElement()
                .asString()
                .contains("north.orders", "--topics 'orders'", "topics=orders ");

        FailoverReport.Group declared = moveGroup(READER, "orders");
        assertThat(declared.state()).isEqualTo(sourceDark ? State.SOURCE_UNREACHABLE : State.READY);
        assertThat(declared.skippedRecordCount()).isZero();
    }

    @Test
    void declarationInTheFileAndAnEarlierRunAtTheTargetAreEvidence() {
        keepOnlyOrigins("north");
        configureGroups("subscriptions: [{pattern: reader, topics: orders}]");
        runMembers(List.of("orders"));
        assertThat(moveGroup(READER, null).state()).isEqualTo(State.READY);

        commitAndWait(east, 200);
        mesh.advanceSeconds(10);
        commitAndWait(north, 300);
        assertThat(moveGroup(GROUP, null).state()).isEqualTo(State.READY);
    }

    @Test
    void declarationDoesNotOverruleAKnownPlainSubscription() {
        runMembers(List.of("orders"));

        assertThat(moveGroup(READER, "orders").missedTopics()).containsExactly("north.orders");
    }

    @Test
    void misspelledDeclarationIsNoSuccess() {
        keepOnlyOrigins("north");
        runMembers(List.of("orders"));

        assertThat(moveGroup(READER, "order").state()).isEqualTo(State.NO_POSITION);
    }

    @Test
    void declaredTopicThatTheSourceDoesNotMirrorIsNoSuccess() {
        setExcludedTopics("salaries");
        runMembers(List.of("orders", "east.orders", "harbor.orders"));

        assertThat(moveGroup(READER, "orders|salaries").state()).isEqualTo(State.PARTLY_MIRRORED);
    }

    @Test
    void startGateLeavesADeletedGroupToItsResetPolicy() throws Exception {
        new GroupCommandClient(new SimulatedCommands(mesh, report -> {}).createClient(east), Duration.ofSeconds(30))
                .deleteGroup(GROUP);

        assertThat(checkGate(GROUP, "orders").listReadinessFailures(Set.of(State.NO_POSITION)))
                .isEmpty();
        assertPositions(-1, -1, -1);
    }

    @Test
    void startGateNeedsADecisionWhereKafkasToolsHaveDeletedTheGroup() throws Exception {
        runConsumer(east, ORIGIN, 200);
        deleteGroup(east);
        mesh.advanceSeconds(5);

        FailoverReport report = checkGate(GROUP, "orders");

        assertThat(report.groups().get(0).listStates()).contains(State.NO_POSITION);
        assertThat(report.needsDecision(Set.of())).isTrue();
        assertThat(report.listReadinessFailures(Set.of(State.NO_POSITION))).isEmpty();
        assertPositions(200, -1, 200);
    }

    @Test
    void startGateNeedsADecisionAfterADeletionAtAllSites() throws Exception {
        runConsumer(east, ORIGIN, 200);
        mesh.sites.forEach(this::deleteGroup);
        mesh.advanceSeconds(30);

        FailoverReport report = checkGate(GROUP, "orders");

        assertThat(report.needsDecision(Set.of())).isTrue();
        assertThat(report.listReadinessFailures(Set.of(State.NO_POSITION))).isEmpty();
    }

    /** The consumer has assigned all three origins, and has committed only North's. */
    @Test
    void idleOriginsOfAnAssignGroupHaveOffsetsBeforeTheAnswer() throws Exception {
        commitAndWait(east, 200);
        mesh.advanceSeconds(10);
        commitAndWait(north, 300);
        assertThat(moveGroup(GROUP, null).unverifiedTopics()).containsExactly("harbor.orders", "orders");

        FailoverReport preview = planMove(new MoveRequest(Mode.PREVIEW, GROUP, null, "orders", Set.of()));
        assertThat(preview.groups().get(0).state()).isEqualTo(State.CHECKPOINT_PENDING);
        assertThat(east.fetchPosition(GROUP, "harbor")).isEqualTo(-1);

        assertThat(checkGate(GROUP, "orders").listReadinessFailures(Set.of())).isEmpty();
        assertThat(SimulatedMesh.SITE_NAMES)
                .map(origin -> east.fetchPosition(GROUP, origin))
                .containsExactly(300L, 0L, 0L);
    }

    @Test
    void idleTopicOfACompactedSubscriptionHasAnOffsetBeforeTheAnswer() throws Exception {
        List.of(north, east).forEach(site -> SeedingTest.addCopies(site, "audit"));
        mesh.advanceSeconds(330);
        north.killWorkers();
        north.coordinator.setSubscribedTopics(GROUP, List.of("orders", "east.orders", "harbor.orders", "harbor.audit"));
        SimulatedMesh.SITE_NAMES.forEach(origin -> north.commitPosition(GROUP, origin, 200));
        north.leaveGroup(GROUP);
        compactAndRestoreWorkers(north);

        assertThat(moveGroup(GROUP, null).state()).isEqualTo(State.SUBSCRIPTION_UNKNOWN);
        assertThat(checkGate(GROUP, "orders|audit").listReadinessFailures(Set.of()))
                .isEmpty();
        assertThat(east.coordinator.fetchOffset(GROUP, new TopicPartition("harbor.audit", 0)))
                .isNotNull();
    }

    @Test
    void startGateSeedsNoTopicThatTheGroupDoesNotRead() throws Exception {
        List.of(north, east).forEach(site -> SeedingTest.addCopies(site, "audit"));
        mesh.advanceSeconds(330);
        runMembers(List.of("orders", "east.orders", "harbor.orders"));
        TopicPartition unread = new TopicPartition("harbor.audit", 0);
        assertThat(east.coordinator.fetchOffset(READER, unread)).isNull();

        checkGate(READER, ".*");

        KnownBug.expectFailure(
                "gate-seeds-requested-topics",
                "offset in an unread topic",
                () -> assertThat(east.coordinator.fetchOffset(READER, unread))
                        .as("offset in an unread topic")
                        .isNull());
    }

    @Test
    void topicBeyondTheSeedLimitOfAnOutageHasAnOffsetBeforeTheAnswer() throws Exception {
        runMembers(List.of("orders", "east.orders", "harbor.orders"));
        stopNorth();
        SeedingTest.addCopies(
                east,
                IntStream.rangeClosed(1_000, 5_500)
                        .mapToObj(index -> "audit-" + index)
                        .toArray(String[]::new));
        mesh.advanceSeconds(10);

        assertThat(checkGate(READER, null).groups().get(0).state()).isEqualTo(State.SUBSCRIPTION_UNKNOWN);
        assertThat(checkGate(READER, "orders|audit-5500").listReadinessFailures(Set.of()))
                .isEmpty();
        assertThat(east.coordinator.fetchOffset(READER, new TopicPartition("harbor.audit-5500", 0)))
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupWhoseSiteFailsBeforeItsFirstCheckpointStartsAtTheLogStart(boolean declaredInFile) throws Exception {
        assertThat(checkGate(READER, "orders").groups()).isEmpty();
        mesh.isolateSite(north);
        runMembers(List.of("orders", "east.orders", "harbor.orders"));
        stopNorth();
        assertThat(checkGate(READER, null).listReadinessFailures(Set.of())).isNotEmpty();

        if (declaredInFile) {
            configureGroups("subscriptions: [{pattern: 'read.*', topics: orders}]");
            mesh.advanceSeconds(1);
        }

        String topics = declaredInFile ? null : "orders";
        FailoverReport refusal = checkGate(READER, topics);
        assertThat(refusal.listReadinessFailures(Set.of()))
                .singleElement()
                .asString()
                .contains("failover --topics");
        assertThat(refusal.needsDecision(Set.of())).isTrue();
        assertThat(east.fetchPosition(READER, ORIGIN))
                .as("offset of a group that may be new")
                .isEqualTo(-1);

        moveGroup(READER, topics);
        assertThat(checkGate(READER, topics).listReadinessFailures(Set.of())).isEmpty();
        assertThat(SimulatedMesh.SITE_NAMES)
                .map(origin -> east.fetchPosition(READER, origin))
                .containsOnly(0L);
    }

    @ParameterizedTest
    @CsvSource({"north east, READY", "north, SUBSCRIPTION_UNKNOWN"})
    void originThatTheMembersHaveNotDiscoveredShowsNoPlainSubscription(String origins, State expected) {
        List<TopicCatalog> catalogs =
                mesh.sites.stream().map(site -> site.catalog.get()).toList();
        keepOnlyOrigins(origins.split(" "));
        runMembers(List.of(origins.split(" ")).stream()
                .map(origin -> north.getPartition(origin).topic())
                .toList());
        IntStream.range(0, catalogs.size())
                .forEach(index -> mesh.sites.get(index).catalog.set(catalogs.get(index)));

        FailoverReport.Group group = moveGroup(READER, null);

        assertThat(group.missedTopics()).isEmpty();
        assertThat(group.state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"orders, READY", ", PARTLY_MIRRORED", "orders|salaries, PARTLY_MIRRORED"})
    void declarationOmitsATopicThatARollingDeploymentHasDropped(@Nullable String topics, State expected) {
        setExcludedTopics("salaries");
        north.coordinator.setSubscribedTopics(READER, List.of("orders", "east.orders", "harbor.orders", "salaries"));
        north.coordinator.commitOffset(READER, new TopicPartition("salaries", 0), new OffsetAndMetadata(5));
        runMembers(List.of("orders", "east.orders", "harbor.orders"));

        assertThat(moveGroup(READER, topics).state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, READY", "5, PARTLY_MIRRORED"})
    void emptyTopicsThatBrokersCreateForAListOfAllNamesBlockNoMove(long offset, State expected) {
        keepOnlyOrigins("north");
        setExcludedTopics("east.orders", "harbor.orders");
        north.coordinator.setSubscribedTopics(
                READER, List.of("orders", "north.orders", "east.orders", "harbor.orders"));
        north.commitPosition(READER, ORIGIN, 400);
        north.coordinator.commitOffset(READER, new TopicPartition("east.orders", 0), new OffsetAndMetadata(offset));
        north.leaveGroup(READER);

        assertThat(moveGroup(READER, null).state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"false, STATEFUL_STREAMS", "true, READY"})
    void statelessApplicationIsNotRefusedForTheStoreOfAnotherOne(boolean stateless, State expected) {
        configureGroups("subscriptions: [{pattern: reader, topics: orders, stateless: " + stateless + "}]");
        keepOnlyOrigins("north");
        setExcludedTopics(READER + "-totals-counts-changelog");
        north.coordinator.commitOffset(
                READER, north.getPartition(ORIGIN), new OffsetAndMetadata(120, Optional.of(0), "AgAAAYvP5WgA"));

        assertThat(moveGroup(READER, null).state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({", SUBSCRIPTION_UNKNOWN", "orders, WOULD_SKIP"})
    void storedStreamsTopologyThatLacksAnOriginIsRefusedWhileTheSourceIsDark(@Nullable String topics, State expected) {
        east.coordinator
                .getLog(GroupRecord.TOPIC, READER)
                .appendRecords(List.of(CoordinatorRecords.createTopology(READER, List.of("north.orders", "orders"))));
        east.commitPosition(READER, ORIGIN, 200);
        east.commitPosition(READER, "east", 200);
        mesh.advanceSeconds(10);
        north.commitPosition(READER, ORIGIN, 400);
        mesh.advanceSeconds(10);
        stopNorth();

        assertThat(moveGroup(READER, topics).state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"reader-counts-repartition, STATEFUL_STREAMS", "other-counts-repartition, PARTLY_MIRRORED"})
    void excludedRepartitionTopicIsPartOfTheApplicationsState(String topic, State lastState) throws Exception {
        keepOnlyOrigins("north");
        setExcludedTopics(READER + "-counts-changelog", topic);
        for (TopicPartition partition : List.of(north.getPartition(ORIGIN), new TopicPartition(topic, 0))) {
            north.coordinator.commitOffset(
                    READER, partition, new OffsetAndMetadata(120, Optional.of(0), "AgAAAYvP5WgA"));
        }
        mesh.advanceSeconds(15);

        assertThat(checkGate(READER, "orders").groups().get(0).listStates())
                .startsWith(State.STATEFUL_STREAMS)
                .endsWith(lastState);
    }

    @Test
    void acceptedStateHidesNoOtherRefusal() throws Exception {
        setExcludedTopics(READER + "-counts-changelog");
        east.startOffset = 300;
        north.coordinator.commitOffset(
                READER, north.getPartition(ORIGIN), new OffsetAndMetadata(120, Optional.of(0), "AgAAAYvP5WgA"));
        mesh.advanceSeconds(10);

        assertThat(checkGate(READER, "orders").listReadinessFailures(Set.of(State.STATEFUL_STREAMS)))
                .singleElement()
                .asString()
                .contains("accept=would_skip");
        assertThat(checkGate(READER, "orders").needsDecision(Set.of())).isTrue();
    }

    private void runMembers(List<String> topics) {
        north.coordinator.setSubscribedTopics(READER, topics);
        topics.forEach(topic -> north.commitPosition(READER, north.getOrigin(new TopicPartition(topic, 0)), 400));
        mesh.advanceSeconds(3);
        north.leaveGroup(READER);
        mesh.advanceSeconds(10);
    }

    private void stopNorth() {
        north.stopSite();
        mesh.advanceSeconds(15);
    }

    private void keepOnlyOrigins(String... origins) {
        for (SimulatedSite site : mesh.sites) {
            TopicCatalog catalog = site.catalog.get();
            Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
            copies.values()
                    .removeIf(copy -> !List.of(origins).contains(copy.origin().site()));
            site.catalog.set(new TopicCatalog(
                    true,
                    List.of(origins).contains(site.name) ? catalog.exportedTopics() : Map.of(),
                    copies,
                    Map.of()));
        }
        mesh.advanceSeconds(2);
    }

    private void setExcludedTopics(String... names) {
        TopicCatalog catalog = north.catalog.get();
        Map<String, String> reasons = new HashMap<>();
        List.of(names).forEach(name -> reasons.put(name, "excluded"));
        north.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), catalog.remoteTopics(), reasons));
        mesh.advanceSeconds(2);
    }

    private FailoverReport checkGate(String group, @Nullable String topics) throws IOException, InterruptedException {
        return planMove(new MoveRequest(Mode.START_GATE, group, null, topics, Set.of()));
    }

    private FailoverReport planMove(MoveRequest request) throws IOException, InterruptedException {
        return new SimulatedCommands(mesh, report -> {}).createClient(east).planFailover(request);
    }

    private FailoverReport.Group moveGroup(String group, @Nullable String topics) {
        List<FailoverReport> reports = new ArrayList<>();
        mesh.advanceSeconds(10);
        new SimulatedCommands(mesh, reports::add)
                .runFailover(east, new MoveRequest(Mode.MOVE, group, null, topics, Set.of()), Duration.ofSeconds(30));
        return reports.get(reports.size() - 1).groups().get(0);
    }
}
