package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deletion where the group last ran is final, and one at a former site changes nothing. */
class GroupDeletionTest extends CommitScenario {
    /** Kafka Connect resets a sink in this way. */
    @Test
    void resetByDeletionReplaysEverythingAtEverySite() {
        runConsumer(north, ORIGIN, 500);
        runConsumer(east, ORIGIN, 900);

        deleteGroup(east);
        mesh.advanceSeconds(10);
        assertPositions(900, -1, 900);

        runConsumer(east, "east", 7);
        assertPositions(0, -1, 0);
    }

    @Test
    void seedOfAFormerSiteDoesNotUndoADeletion() {
        runConsumer(north, ORIGIN, 200);
        runConsumer(east, "east", 500);
        mesh.isolateSite(north);

        deleteGroup(east);
        mesh.advanceSeconds(5);
        assertThat(east.fetchPosition(GROUP, "east")).isEqualTo(-1);
        assertThat(harbor.fetchPosition(GROUP, "east")).isEqualTo(500);

        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertThat(east.fetchPosition(GROUP, "east")).isEqualTo(-1);
    }

    @Test
    void commitOfADarkSiteDoesNotUndoADeletion() {
        north.joinGroup(GROUP, ORIGINS);
        commitAndWait(north, 500);
        north.stopSite();
        runConsumer(east, ORIGIN, 900);

        deleteGroup(east);
        mesh.advanceSeconds(5);
        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(-1);

        mesh.restoreAll();
        mesh.advanceSeconds(15);
        assertPositions(500, -1, 900);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitOfACutOffSiteDoesNotEnterAReusedGroup(boolean cutBeforeMove) {
        runConsumer(harbor, ORIGIN, 500);
        if (cutBeforeMove) {
            mesh.isolateSite(harbor);
        }
        runConsumer(north, ORIGIN, 900);
        mesh.isolateSite(harbor);

        deleteGroup(north);
        runConsumer(north, "east", 7);
        assertPositions(-1, 0, cutBeforeMove ? 500 : 900);

        mesh.restoreAll();
        mesh.advanceSeconds(15);
        assertPositions(-1, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"900, 200", "110, 600"})
    void deletedTrialRunAtACutOffSiteMovesNoGroupThatRanMeanwhile(long trialPosition, long position) {
        mesh.isolateSite(harbor);
        runConsumer(harbor, ORIGIN, trialPosition);
        deleteGroup(harbor);
        runConsumer(north, ORIGIN, position);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertPositions(position, position, -1);
        commitAndWait(north, position + 1);
        assertPositions(position + 1, position + 1, position + 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {110, 900})
    void deletedTrialRunAtACutOffSiteMovesNoOffsetAfterATakeover(long trialPosition) {
        mesh.isolateSite(harbor);
        runConsumer(harbor, ORIGIN, trialPosition);
        deleteGroup(harbor);
        runConsumer(north, ORIGIN, 150);
        restartWorkers(north);

        mesh.restoreAll();
        mesh.advanceSeconds(15);
        assertPositions(150, 150, -1);

        runConsumer(north, ORIGIN, 200);
        assertPositions(200, 200, 200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "east"})
    void deletionDirectlyAfterTheFirstCommitAtASiteIsFinal(String origin) {
        north.commitPosition(GROUP, "east", 7);
        mesh.advanceSeconds(10);

        ORIGINS.forEach(each -> east.commitPosition(GROUP, each, 200));
        east.coordinator.commitOffset(GROUP, east.getPartition(origin), null);
        mesh.advanceSeconds(10);

        assertThat(east.fetchPosition(GROUP, origin)).isEqualTo(-1);
    }

    @Test
    void deletionOfAnAssignGroupIncludesItsIdlePartitions() {
        east.commitPosition(GROUP, "east", 7);
        mesh.advanceSeconds(10);

        deleteGroup(east);
        mesh.advanceSeconds(5);

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionAtACutOffFormerSiteLowersNothing(boolean overlaps) {
        north.joinGroup(GROUP, List.of(ORIGIN));
        if (overlaps) {
            commitAndWait(east, 110);
            commitAndWait(north, 105);
        }
        mesh.isolateSite(north);
        north.leaveGroup(GROUP);
        commitAndWait(east, 900);
        deleteGroup(north);
        mesh.advanceSeconds(10);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertPositions(-1, 900, 900);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupThatIsReusedAtOnceKeepsNoOffsetInACopy(boolean replayed) {
        commitTwoPartitions("east");
        if (replayed) {
            north.killWorkers();
        }

        removeOffsets(north, "east");
        north.coordinator.commitOffset(GROUP, north.getPartition(ORIGIN), null);
        north.setCatalogCurrent(false);
        north.commitPosition(GROUP, "east", 5);
        north.restoreWorkers();
        mesh.advanceSeconds(12);
        north.setCatalogCurrent(true);
        restartWorkers(north);
        mesh.advanceSeconds(10);

        assertThat(fetchSecondPosition(harbor, "east")).isZero();
    }

    @Test
    void assignGroupKeepsNoDeletedOffsetOfOneTopic() {
        commitTwoPartitions("east");

        removeOffsets(north, "east");
        mesh.advanceSeconds(5);
        north.commitPosition(GROUP, "east", 5);
        mesh.advanceSeconds(10);

        assertThat(fetchSecondPosition(harbor, "east")).isZero();
        assertPositions(100, 100, 100);
    }

    @Test
    void deletionOfOneTopicIncludesItsIdlePartitionsAfterAMove() {
        commitTwoPartitions("east");
        east.commitPosition(GROUP, "east", 600);
        commitAndWait(east, 200);

        removeOffsets(east, "east");
        mesh.advanceSeconds(10);

        assertThat(east.coordinator.fetchOffset(GROUP, getSecondPartition(east, "east")))
                .isNull();
    }

    @Test
    void expiryOfOneIdlePartitionOfAnAssignGroupLowersNothing() {
        north.workers.forEach(worker -> worker.mirror.setOffsetRetention(Duration.ofMinutes(3)));
        commitTwoPartitions("east");
        for (int minute = 1; minute <= 3; minute++) {
            mesh.advanceSeconds(60);
            north.commitPosition(GROUP, "east", 500 + minute);
        }
        north.coordinator.commitOffset(GROUP, getSecondPartition(north, "east"), null);
        north.commitPosition(GROUP, "east", 600);
        mesh.advanceSeconds(10);

        assertThat(fetchSecondPosition(harbor, "east")).isEqualTo(500);
    }

    @Test
    void idlePartitionOfAnAssignGroupOutlivesItsExpiryAtTheFormerSite() {
        east.commitPosition(GROUP, "east", 7);
        mesh.advanceSeconds(12);
        restartWorkers(east);

        deleteGroup(north);
        mesh.advanceSeconds(10);
        assertPositions(-1, 100, 100);

        east.commitPosition(GROUP, "east", 8);
        mesh.advanceSeconds(10);
        assertPositions(100, 100, 100);
    }

    @Test
    void topicThatIsDeletedUnderARunningGroupIsNotSeeded() {
        north.joinGroup(GROUP, ORIGINS);
        north.commitPosition(GROUP, "east", 7);
        commitAndWait(north, 900);

        north.setCatalogCurrent(false);
        north.coordinator.commitOffset(GROUP, north.getPartition(ORIGIN), null);
        north.joinGroup(GROUP, ORIGINS);
        mesh.advanceSeconds(2);
        north.catalog.set(new TopicCatalog(true, Map.of(), north.catalog.get().remoteTopics(), Map.of()));
        mesh.advanceSeconds(1);
        north.setCatalogCurrent(true);
        mesh.advanceSeconds(10);

        assertPositions(-1, 900, 900);
    }

    @Test
    void subscriptionThatGrowsWithoutAWorkerIsNotSeededWhereTheGroupRuns() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(12);
        north.killWorkers();

        north.joinGroup(GROUP, ORIGINS);
        north.restoreWorkers();
        mesh.advanceSeconds(10);

        assertThat(north.fetchPosition(GROUP, "east")).isEqualTo(-1);
        assertThat(harbor.fetchPosition(GROUP, "east")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, 1000", "false, 20", "true, 1000", "true, 20"})
    void lastPositionInADeletedTopicReachesASiteThatWasCutOff(boolean ranAtEast, long position) {
        if (ranAtEast) {
            runConsumer(east, ORIGIN, 200);
        }
        mesh.isolateSite(harbor);
        harbor.killWorkers();
        runConsumer(north, ORIGIN, position);

        deleteTopicAtNorth();
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertPositions(-1, position, position);
    }

    @ParameterizedTest
    @CsvSource({"false, 20", "true, 1000", "true, 20"})
    void lastPositionInARecreatedTopicReachesASiteThatWasCutOff(boolean ranAtEast, long position) {
        if (ranAtEast) {
            runConsumer(east, ORIGIN, 200);
        }
        mesh.isolateSite(harbor);
        harbor.killWorkers();
        runConsumer(north, ORIGIN, position);
        deleteTopicAtNorth();
        OriginTopic recreated = new OriginTopic(ORIGIN, "orders", new Uuid(2, 2), 1, Map.of());
        north.catalog.set(new TopicCatalog(
                true, Map.of("orders", recreated), north.catalog.get().remoteTopics(), Map.of()));
        north.firstEpochEndOffset = 0;
        mesh.advanceSeconds(3);
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertPositions(0, position, position);
    }

    @Test
    void lastPositionInATopicThatWasExcludedBeforeItsDeletionIsNotExported() {
        mesh.isolateSite(harbor);
        harbor.killWorkers();
        runConsumer(north, ORIGIN, 900);
        mesh.config.set(TestConfigs.createThreeSites("topics: {exclude: [orders]}"));

        deleteTopicAtNorth();
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(100);
    }

    @Test
    void groupWhoseOnlyTopicWasDeletedIsSeededInANewOrigin() {
        TopicCatalog catalog = east.catalog.get();
        east.catalog.set(new TopicCatalog(true, Map.of(), catalog.remoteTopics(), Map.of()));
        deleteTopicAtNorth();

        east.catalog.set(new TopicCatalog(
                true, catalog.exportedTopics(), east.catalog.get().remoteTopics(), Map.of()));
        mesh.advanceSeconds(10);

        assertThat(east.fetchPosition(GROUP, "east")).isZero();
    }

    @Test
    void groupWhoseOnlyTopicWasDeletedCanMoveToItsCopy() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 200);
        north.leaveGroup(GROUP);
        deleteTopicAtNorth();

        assertThat(new SimulatedCommands(mesh, report -> {}).runFailover(east, GROUP, Duration.ofSeconds(15)))
                .isTrue();
    }

    /** The deletion was either a cleanup after the move, or a reset that the move would undo. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveOfAGroupThatWasDeletedAtItsOwnSiteIsInexact(boolean subscribes) {
        if (subscribes) {
            north.joinGroup(GROUP, List.of(ORIGIN));
            commitAndWait(north, 200);
            north.leaveGroup(GROUP);
        }
        deleteGroup(north);
        List<FailoverReport> reports = new ArrayList<>();

        new SimulatedCommands(mesh, reports::add).runFailover(east, GROUP, Duration.ofSeconds(15));

        assertThat(reports.get(reports.size() - 1).groups().get(0).state()).isEqualTo(FailoverReport.State.INEXACT);
    }

    @Test
    void remainingTranslationsGetSeedsThatUndoNoDeletion() {
        deleteGroup(north);
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        mesh.advanceSeconds(5);
        assertThat(mesh.sites)
                .map(site -> SeedingTest.fetchPosition(site, GROUP, 1))
                .containsExactly(-1L, 0L, 0L);

        restartWorkers(harbor);
        removeOffsets(east, ORIGIN);
        removeOffsets(harbor, ORIGIN);
        mesh.advanceSeconds(10);

        assertPositions(-1, -1, -1);
        assertThat(mesh.sites)
                .map(site -> SeedingTest.fetchPosition(site, GROUP, 1))
                .containsOnly(-1L);
    }

    @Test
    void groupThatIsDeletedAfterARecreationKeepsNoOffsetInTheFormerIncarnation() {
        runConsumer(north, "east", 500);
        recreateTopicAtEast();

        deleteGroup(north);
        runConsumer(north, ORIGIN, 7);

        assertPositions(7, 7, 7);
        assertThat(harbor.fetchPosition(GROUP, "east")).isZero();
    }

    /** Kafka Connect resets a sink in this way before a failback. */
    @Test
    void deletionAtTheOnlyCommittingSiteIsFinalAfterAnIdleRunElsewhere() {
        runConsumer(north, ORIGIN, 500);
        east.joinGroup(GROUP, ORIGINS);
        mesh.advanceSeconds(12);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(4);

        deleteGroup(north);
        mesh.advanceSeconds(12);

        assertPositions(-1, 500, 500);
    }

    private void recreateTopicAtEast() {
        east.coordinator.commitOffset(GROUP, east.getPartition("east"), null);
        east.catalog.set(new TopicCatalog(true, Map.of(), east.catalog.get().remoteTopics(), Map.of()));
        mesh.advanceSeconds(3);
        OriginTopic recreated = new OriginTopic("east", "orders", new Uuid(2, 2), 1, Map.of());
        east.catalog.set(new TopicCatalog(
                true, Map.of("orders", recreated), east.catalog.get().remoteTopics(), Map.of()));
        for (SimulatedSite site : List.of(north, harbor)) {
            Map<String, RemoteTopic> copies = new HashMap<>(site.catalog.get().remoteTopics());
            copies.compute(
                    "east.orders", (name, copy) -> new RemoteTopic(recreated, name, copy.topicId(), 1, 1 << 20, true));
            site.catalog.set(new TopicCatalog(true, site.catalog.get().exportedTopics(), copies, Map.of()));
        }
        mesh.advanceSeconds(10);
    }

    private void deleteTopicAtNorth() {
        north.coordinator.commitOffset(GROUP, north.getPartition(ORIGIN), null);
        north.catalog.set(new TopicCatalog(true, Map.of(), north.catalog.get().remoteTopics(), Map.of()));
        for (SimulatedSite site : List.of(east, harbor)) {
            Map<String, RemoteTopic> copies = new HashMap<>(site.catalog.get().remoteTopics());
            copies.compute(
                    "north.orders",
                    (name, copy) -> new RemoteTopic(copy.origin(), name, copy.topicId(), 1, 1 << 20, false));
            site.catalog.set(new TopicCatalog(true, site.catalog.get().exportedTopics(), copies, Map.of()));
        }
        mesh.advanceSeconds(5);
    }

    private void commitTwoPartitions(String origin) {
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        mesh.advanceSeconds(1);
        north.commitPosition(GROUP, origin, 500);
        north.coordinator.commitOffset(
                GROUP, getSecondPartition(north, origin), new OffsetAndMetadata(500 + north.getShift(origin)));
        mesh.advanceSeconds(12);
        assertThat(fetchSecondPosition(harbor, origin)).isEqualTo(500);
    }

    private static void removeOffsets(SimulatedSite site, String origin) {
        site.coordinator.commitOffset(GROUP, site.getPartition(origin), null);
        site.coordinator.commitOffset(GROUP, getSecondPartition(site, origin), null);
    }

    private static TopicPartition getSecondPartition(SimulatedSite site, String origin) {
        return new TopicPartition(site.getPartition(origin).topic(), 1);
    }

    private static long fetchSecondPosition(SimulatedSite site, String origin) {
        return site.coordinator
                        .fetchOffset(GROUP, getSecondPartition(site, origin))
                        .offset()
                - site.getShift(origin);
    }
}
