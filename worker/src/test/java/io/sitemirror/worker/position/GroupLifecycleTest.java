package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.CoordinatorRecords;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry, deletion, resets and repeated moves, in which no inference may replace an application's commit. */
class GroupLifecycleTest extends CommitScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiryAtTheFormerSiteLowersNoIdlePartition(boolean stopped) {
        runConsumer(north, ORIGIN, 200);
        east.joinGroup(GROUP, ORIGINS);
        east.commitPosition(GROUP, "east", 7);
        if (stopped) {
            east.leaveGroup(GROUP);
        }
        mesh.advanceSeconds(3);

        deleteGroup(north);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertPositions(-1, 200, 200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionAtEverySiteLeavesNoOffsetAfterARoundTrip(boolean commitsIdlePartition) {
        runConsumer(north, "east", 7);
        runConsumer(east, ORIGIN, 100);
        runConsumer(north, commitsIdlePartition ? ORIGIN : "east", 100);

        mesh.sites.forEach(this::deleteGroup);
        mesh.advanceSeconds(10);

        assertPositions(-1, -1, -1);
        assertThat(mesh.sites).map(site -> site.fetchPosition(GROUP, "east")).containsOnly(-1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reusedGroupIdKeepsNoOffsetOfTheDeletedGroup(boolean subscribes) {
        deleteGroup(north);
        if (subscribes) {
            north.joinGroup(GROUP, ORIGINS);
        }
        north.commitPosition(GROUP, "east", 7);
        mesh.advanceSeconds(10);

        assertPositions(-1, 0, 0);
    }

    @Test
    void seedOfARecreatedTopicStaysBeforeTheUnreadRecordsOfItsCopies() {
        runConsumer(north, "east", 7);
        TopicCatalog catalog = north.catalog.get();
        north.catalog.set(new TopicCatalog(true, Map.of(), catalog.remoteTopics(), Map.of()));
        north.coordinator.commitOffset(GROUP, north.getPartition(ORIGIN), null);
        mesh.advanceSeconds(3);

        OriginTopic recreated = new OriginTopic(ORIGIN, "orders", new Uuid(2, 2), 1, Map.of());
        north.catalog.set(new TopicCatalog(true, Map.of("orders", recreated), catalog.remoteTopics(), Map.of()));
        mesh.advanceSeconds(5);

        assertThat(north.fetchPosition(GROUP, ORIGIN)).isNotNegative();
        assertThat(east.listHeldPositions(GROUP, east.getPartition(ORIGIN)))
                .map(held -> held.checkpointsBySite().get(ORIGIN).position())
                .containsExactly(new OriginPosition(
                        catalog.exportedTopics().get("orders").topicId(), 0, 100));
        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void includedTopicIsNotSeededWhereTheGroupRuns(boolean restarts) {
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        TopicCatalog catalog = north.catalog.get();
        north.catalog.set(new TopicCatalog(true, Map.of(), catalog.remoteTopics(), Map.of("orders", "excluded")));
        mesh.advanceSeconds(2);
        north.joinGroup("other", List.of(ORIGIN));
        north.commitPosition("other", ORIGIN, 5);
        mesh.advanceSeconds(15);

        if (restarts) {
            north.killWorkers();
        }
        north.catalog.set(catalog);
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        assertThat(north.coordinator.fetchOffset("other", new TopicPartition("orders", 1)))
                .isNull();
        assertThat(east.coordinator.fetchOffset("other", new TopicPartition("north.orders", 1)))
                .isNotNull();
    }

    @Test
    void commitOfTheEarliestSentinelIsARewindToTheLogStart() {
        LogRecord record = CoordinatorRecords.createCommit(
                GROUP,
                north.getPartition(ORIGIN),
                new OffsetAndMetadata(0),
                4,
                north.workers.get(0).process.getCurrentTimeMillis());
        // The Java client refuses a negative offset, which follows the value's version.
        record.value().putLong(record.value().position() + Short.BYTES, -2);
        north.coordinator.getLog(GroupRecord.TOPIC, GROUP).appendRecords(List.of(record));
        mesh.advanceSeconds(3);

        assertPositions(-2, 0, 0);
    }

    @Test
    void everyResetAtTheFormerSiteIsFollowed() {
        for (long offset = 300; offset <= 900; offset += 200) {
            runConsumer(east, ORIGIN, offset);
            commitWithoutLeaderEpoch(north, offset - 50);

            assertPositions(offset - 50, offset - 50, offset - 50);
        }
    }

    @Test
    void roundTripsWithAnIdlePartitionCauseNoConflict() {
        configureGroups("max-overlap: 10s");
        for (long offset = 200; offset <= 300; offset += 100) {
            runConsumer(north, ORIGIN, offset);
            runConsumer(east, ORIGIN, offset);
        }
        runConsumer(north, ORIGIN, 900);

        assertPositions(900, 900, 900);
        assertThat(north.getProblemKinds()).isEmpty();
    }

    @Test
    void returningSitesForwardCommitWithoutALeaderEpochIsNoRewind() {
        for (long offset = 101; offset <= 104; offset++) {
            commitWithoutLeaderEpoch(north, offset);
        }
        mesh.advanceSeconds(20);
        mesh.isolateSite(north);
        commitWithoutLeaderEpoch(north, 110);
        commitWithoutLeaderEpoch(east, 900);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertPositions(900, 900, 900);
    }

    @Test
    void overriddenRewindDoesNotApplyToAnIdlePartition() {
        configureGroups("max-overlap: 10s");
        north.joinGroup(GROUP, ORIGINS);
        north.commitPosition(GROUP, "east", 50);
        mesh.advanceSeconds(3);
        east.commitPosition(GROUP, "east", 0);
        commitAndWait(east, 0);
        mesh.advanceSeconds(12);

        north.commitPosition(GROUP, "east", 60);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertThat(north.getProblemKinds()).containsExactly("position_rewind_overridden");
        assertPositions(100, 100, 100);
    }

    @Test
    void otherReplicatorsCommitThatIsReadAfterTheAdoptionCausesNoConflict() {
        east.killWorkers();
        east.coordinator.resetOffset("other", east.getPartition(ORIGIN), east.getShift(ORIGIN) + 1);
        east.coordinator.resetOffset("other", east.getPartition(ORIGIN), east.getShift(ORIGIN) + 50);
        TopicCatalog catalog = east.catalog.get();
        Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
        copies.compute(
                "north.orders",
                (name, copy) -> copy.withAdoptedPrefixes(Map.of(
                        0,
                        new AdoptedPrefix(
                                east.getShift(ORIGIN) + 60,
                                new OriginPosition(copy.origin().topicId(), 0, 60)))));
        east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), copies, Map.of()));
        north.commitPosition("other", ORIGIN, 500);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertThat(mesh.sites).map(site -> site.fetchPosition("other", ORIGIN)).containsOnly(500L);
    }

    @Test
    void commitThatChangesOnlyItsMetadataReachesASiteWhileTheFormerOneIsDark() {
        north.stopSite();

        east.coordinator.commitOffset(
                GROUP, east.getPartition(ORIGIN), new OffsetAndMetadata(100 + east.getShift(ORIGIN), "state"));
        mesh.advanceSeconds(10);

        assertThat(harbor.coordinator
                        .fetchOffset(GROUP, harbor.getPartition(ORIGIN))
                        .metadata())
                .isEqualTo("state");
    }

    @Test
    void assignGroupThatIsDeclaredLatestIsSeededAtTheLogEnd() {
        configureGroups("latest: [other]");
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        mesh.advanceSeconds(1);

        north.commitPosition("other", ORIGIN, 1_000);
        mesh.advanceSeconds(3);

        assertThat(east.coordinator
                        .fetchOffset("other", new TopicPartition("north.orders", 1))
                        .offset())
                .isEqualTo(1_000 + east.getShift(ORIGIN));
    }
}
