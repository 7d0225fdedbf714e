package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.CoordinatorRecords;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions in which a group has no offset, because they are new or its offsets were deleted with a copy. */
class SeedingTest extends PositionScenario {
    private static final TopicPartition AUDIT = new TopicPartition("harbor.audit", 0);

    @Test
    void seedsPartitionsThatAreAddedWhileTheGroupsSiteIsDark() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 200);
        east.stopSite();
        mesh.sites.forEach(site -> site.setPartitionCount(40));
        mesh.advanceSeconds(3);
        assertThat(fetchPosition(harbor, GROUP, 39)).isZero();
        assertThat(fetchPosition(north, GROUP, 39)).isZero();
        mesh.restoreAll();
        mesh.advanceSeconds(6);
        assertThat(fetchPosition(east, GROUP, 39)).isZero();
    }

    @Test
    void seedsANewOriginOfATopicThatTheGroupReads() {
        TopicCatalog catalog = east.catalog.get();
        east.catalog.set(new TopicCatalog(true, Map.of(), catalog.remoteTopics(), Map.of()));
        east.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 200);
        east.catalog.set(catalog);
        mesh.advanceSeconds(3);
        assertThat(east.fetchPosition(GROUP, "east")).isZero();
    }

    @Test
    void seedsANewOriginThatAppearsWhileNoWorkerRuns() {
        TopicCatalog catalog = east.catalog.get();
        east.catalog.set(new TopicCatalog(true, Map.of(), catalog.remoteTopics(), Map.of()));
        mesh.advanceSeconds(12);

        mesh.isolateSite(east);
        east.killWorkers();
        east.catalog.set(catalog);
        east.restoreWorkers();
        mesh.advanceSeconds(6);

        assertThat(east.fetchPosition(GROUP, "east")).isZero();
    }

    @Test
    void seedsAPartitionThatIsAddedBeforeAnyWorkerHasReadTheGroupsFirstCommit() {
        east.killWorkers();
        east.commitPosition("other", ORIGIN, 5);
        mesh.sites.forEach(site -> site.setPartitionCount(2));

        east.restoreWorkers();
        mesh.advanceSeconds(6);

        assertThat(mesh.sites).map(site -> fetchPosition(site, "other", 1)).containsOnly(0L);
    }

    @Test
    void seedsATopicThatAppearsDuringATakeoverWhileTheGroupsSiteIsDark() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 200);
        east.stopSite();

        north.killWorkers();
        addCopies(north, "audit");
        north.restoreWorkers();
        mesh.advanceSeconds(10);

        assertThat(north.coordinator.fetchOffset(GROUP, AUDIT)).isNotNull();
    }

    /** A consumer discovers a topic within {@code metadata.max.age.ms}, which is 300 s by default. */
    @ParameterizedTest
    @CsvSource({"10, true", "290, true", "330, false"})
    void seedsATopicThatTheGroupMayNotHaveDiscoveredBeforeItsSiteWentDark(int topicAgeSeconds, boolean seeded) {
        east.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 200);
        addCopies(north, "audit");
        mesh.advanceSeconds(topicAgeSeconds);

        east.stopSite();
        mesh.advanceSeconds(10);

        assertThat(north.coordinator.fetchOffset(GROUP, AUDIT) != null).isEqualTo(seeded);
    }

    @Test
    void outageSeedsNoTopicThatIsOlderThanTheGroup() {
        addCopies(north, "audit");
        mesh.advanceSeconds(2);
        east.joinGroup("other", List.of(ORIGIN));
        east.commitPosition("other", ORIGIN, 5);
        mesh.advanceSeconds(2);

        east.stopSite();
        mesh.advanceSeconds(10);

        assertThat(north.coordinator.fetchOffset("other", AUDIT)).isNull();
    }

    @Test
    void seedsNoTopicWithASimilarNameForAnAssignGroup() {
        TopicCatalog catalog = east.catalog.get();
        east.catalog.set(new TopicCatalog(true, Map.of(), catalog.remoteTopics(), Map.of()));
        mesh.advanceSeconds(2);
        east.catalog.set(catalog);
        mesh.advanceSeconds(3);

        east.setPartitionCount(2);
        addCopies(east, "orders-eu");
        mesh.advanceSeconds(3);

        assertThat(east.coordinator.fetchOffset(GROUP, new TopicPartition("harbor.orders-eu", 0)))
                .isNull();
    }

    @Test
    void seedsEverySubscribedPartitionOfTwentyGroupsWithThreeThousandIdlePartitions() {
        mesh.sites.forEach(site -> site.setPartitionCount(3_001));
        mesh.advanceSeconds(1);
        // With one or two shards, these groups share one.
        List<String> groups = IntStream.range(0, 20)
                .mapToObj(index -> "reader-" + index + index)
                .toList();

        for (String group : groups) {
            north.joinGroup(group, List.of(ORIGIN));
            north.commitPosition(group, ORIGIN, 5);
        }
        mesh.advanceSeconds(8);

        assertThat(groups).map(group -> fetchPosition(east, group, 3_000)).containsOnly(0L);
        assertThat(north.getProblemKinds()).isEmpty();
    }

    @Test
    void patternThatTheBrokerHasNotResolvedSeedsNoExistingTopicWhereTheGroupRuns() {
        addCopies(north, "audit");
        addCopies(east, "audit");
        mesh.advanceSeconds(2);
        north.coordinator.members.subscribe(
                new SimulatedGroupMembers.Member(GROUP, "old", "orders"), List.of("orders"));
        commitAndWait(north, 200);

        north.coordinator
                .getLog(GroupRecord.TOPIC, GROUP)
                .appendRecords(List.of(CoordinatorRecords.createPatternMember(GROUP, "new", "orders|.*audit")));
        commitAndWait(north, 210);
        mesh.advanceSeconds(5);

        assertThat(north.coordinator.fetchOffset(GROUP, AUDIT)).isNull();
        assertThat(east.coordinator.fetchOffset(GROUP, AUDIT)).isNotNull();
    }

    @Test
    void takeoverBeforeTheFirstCommitKeepsTheSeedOfANewTopic() {
        east.joinGroup("other", List.of(ORIGIN));
        mesh.advanceSeconds(1);
        addCopies(east, "orders-eu");
        addCopies(north, "orders-eu");
        mesh.advanceSeconds(15);
        east.killWorkers();
        east.restoreWorkers();
        mesh.advanceSeconds(10);

        east.commitPosition("other", ORIGIN, 5);
        mesh.advanceSeconds(10);

        assertThat(north.coordinator.fetchOffset("other", north.getPartition(ORIGIN)))
                .isNotNull();
        assertThat(north.coordinator.fetchOffset("other", new TopicPartition("harbor.orders-eu", 0)))
                .isNotNull();
    }

    @Test
    void seedsASimilarTopicThatAppearsBetweenTheGroupsStartAndItsFirstCommit() {
        east.joinGroup("other", List.of(ORIGIN));
        mesh.advanceSeconds(1);
        addCopies(east, "orders-eu");
        addCopies(north, "orders-eu");
        mesh.advanceSeconds(3);

        east.commitPosition("other", ORIGIN, 5);
        mesh.advanceSeconds(3);

        assertThat(north.coordinator.fetchOffset("other", new TopicPartition("harbor.orders-eu", 0)))
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originThatIsOlderThanTheGroupIsSeededOnlyAtOtherSites(boolean subscribes) {
        if (subscribes) {
            north.joinGroup("other", List.of(ORIGIN, "east"));
        }
        north.commitPosition("other", ORIGIN, 5);
        north.commitPosition("other", "east", 5);
        mesh.advanceSeconds(5);

        north.killWorkers();
        north.restoreWorkers();
        mesh.advanceSeconds(10);

        assertThat(mesh.sites)
                .map(site -> site.fetchPosition("other", "harbor"))
                .containsExactly(-1L, 0L, 0L);
    }

    @Test
    void seedsANewOriginWhileTheCopyThatTheGroupReadsIsMissing() {
        TopicCatalog catalog = east.catalog.get();
        east.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of()));
        mesh.isolateSite(east);
        mesh.advanceSeconds(2);

        east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), Map.of(), Map.of()));
        mesh.advanceSeconds(3);

        assertThat(east.fetchPosition(GROUP, "east")).isZero();
    }

    /** The group started at the end of Harbor's idle topic, whose 1,000 records it would receive at East. */
    @Test
    void failoverReportsTheSeedOfAnIdleTopicThatWasInferredBeforeItsSubscription() {
        north.joinGroup("other", CommitScenario.ORIGINS);
        CommitScenario.ORIGINS.forEach(origin -> north.commitPosition("other", origin, 5));
        mesh.advanceSeconds(5);
        north.joinGroup("other", SimulatedMesh.SITE_NAMES);
        mesh.advanceSeconds(5);
        north.leaveGroup("other");
        mesh.advanceSeconds(5);

        boolean succeeded =
                new SimulatedCommands(mesh, report -> {}).runFailover(east, "other", Duration.ofSeconds(15));

        assertThat(succeeded).isFalse();
    }

    @Test
    void seedsANewTopicAfterAResetAtAnotherSite() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 200);
        east.leaveGroup(GROUP);
        harbor.coordinator.resetOffset(GROUP, harbor.getPartition(ORIGIN), harbor.getShift(ORIGIN) + 20);
        mesh.advanceSeconds(5);

        addCopies(north, "orders-eu");
        mesh.advanceSeconds(3);

        assertThat(north.coordinator.fetchOffset(GROUP, new TopicPartition("harbor.orders-eu", 0)))
                .isNotNull();
    }

    @Test
    void seedsAPartitionThatIsAddedToASeededTopic() {
        TopicCatalog catalog = east.catalog.get();
        east.catalog.set(new TopicCatalog(true, Map.of(), catalog.remoteTopics(), Map.of()));
        mesh.isolateSite(east);
        mesh.advanceSeconds(2);
        east.catalog.set(catalog);
        mesh.advanceSeconds(3);
        assertThat(east.fetchPosition(GROUP, "east")).isZero();
        mesh.restoreAll();
        mesh.advanceSeconds(10);

        east.setPartitionCount(2);
        mesh.advanceSeconds(3);

        assertThat(east.coordinator.fetchOffset(GROUP, new TopicPartition("orders", 1)))
                .isNotNull();
    }

    @Test
    void seedsOnlyThoseNewTopicsWhoseNamesResembleASubscribedOne() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 200);

        addCopies(north, "orders-eu", "audit");
        mesh.advanceSeconds(10);

        assertThat(north.coordinator.fetchOffset(GROUP, new TopicPartition("harbor.orders-eu", 0)))
                .extracting(GroupRecord.OffsetCommit::offset)
                .isEqualTo(north.getShift("harbor"));
        assertThat(north.coordinator.fetchOffset(GROUP, AUDIT)).isNull();
    }

    @Test
    void seedsEveryTopicThatAppearsWhileTheGroupsSiteIsDarkExceptAtThatSite() {
        createAuditTopicWhileEastIsDark();
        assertThat(north.coordinator.fetchOffset(GROUP, AUDIT))
                .extracting(GroupRecord.OffsetCommit::offset)
                .isEqualTo(north.getShift("harbor"));

        restartNorthAndRestoreEast();
        assertThat(east.coordinator.fetchOffset(GROUP, AUDIT)).isNull();
    }

    @Test
    void exportsAPresumedSeedOnceTheGroupSubscribesToItsTopic() {
        createAuditTopicWhileEastIsDark();
        north.coordinator.setSubscribedTopics(GROUP, List.of("orders", AUDIT.topic()));

        restartNorthAndRestoreEast();

        assertThat(east.coordinator.fetchOffset(GROUP, AUDIT)).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void presumedSeedIsLeftToExpireOnceTheDarkSiteHasReturned(boolean moves) {
        createAuditTopicWhileEastIsDark();
        if (moves) {
            commitAndWait(north, 200);
        }
        restartNorthAndRestoreEast();
        north.workers.forEach(worker -> worker.mirror.setOffsetRetention(Duration.ofMinutes(1)));
        mesh.advanceSeconds(30);

        north.coordinator.commitOffset(GROUP, AUDIT, null);
        mesh.advanceSeconds(30);

        assertThat(north.coordinator.fetchOffset(GROUP, AUDIT)).isNull();
        assertThat(east.coordinator.fetchOffset(GROUP, AUDIT)).isNull();
        assertPositions(200, 200, 200);
    }

    @Test
    void restoresTheSitesOwnPositionInARecreatedCopy() {
        commitAndWait(east, 200);
        recreateCopyAtEast();
        assertPositions(200, 200, 200);
    }

    @Test
    void startInARefillingCopyLowersNoOtherSite() {
        commitAndWait(east, 200);
        east.setEndOffset(ORIGIN, 30);
        recreateCopyAtEast();
        east.joinGroup(GROUP, List.of(ORIGIN));
        east.setEndOffset(ORIGIN, 50);
        commitAndWait(east, 40);
        assertPositions(200, 40, 200);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(2);
        east.setEndOffset(ORIGIN, 1_000);
        mesh.advanceSeconds(3);
        assertPositions(200, 200, 200);
    }

    @Test
    void seedsAGroupThatIsDeclaredLatestAtTheEndExceptInNewPartitions() {
        configureGroups("latest: [other]");
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        mesh.advanceSeconds(1);
        north.joinGroup("other", List.of(ORIGIN));
        north.commitPosition("other", ORIGIN, 1_000);
        mesh.advanceSeconds(3);
        mesh.sites.forEach(site -> site.setEndOffset(ORIGIN, 1_200));
        mesh.sites.forEach(site -> site.setPartitionCount(3));
        mesh.advanceSeconds(3);
        assertThat(fetchPosition(east, "other", 1)).isEqualTo(1_000);
        assertThat(fetchPosition(east, "other", 2)).isZero();
    }

    @Test
    void groupThatNeedsTooManySeedsIsReportedAndAffectsNoOther() {
        mesh.sites.forEach(site -> site.setPartitionCount(260_000));
        mesh.advanceSeconds(1);
        north.joinGroup("billing-1", List.of(ORIGIN));
        north.commitPosition("billing-1", ORIGIN, 5);
        commitAndWait(north, 200);
        assertPositions(200, 200, 200);
        assertThat(fetchPosition(east, "billing-1", 0)).isEqualTo(5);
        assertThat(fetchPosition(east, "billing-1", 1)).isEqualTo(-1);
        assertThat(north.getProblemKinds()).containsOnly("position_limit_exceeded");
    }

    @Test
    void storesAHugeSubscriptionBelowTheMessageLimit() {
        north.coordinator.setSubscribedTopics(
                "billing-1",
                IntStream.range(0, 40_000)
                        .mapToObj(index -> "topic-with-a-long-name-" + index)
                        .toList());
        commitAndWait(north, 20);
        assertPositions(20, 20, 20);
        assertThat(north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).getRecordHistory().stream()
                        .mapToInt(record ->
                                record.value() == null ? 0 : record.value().remaining())
                        .max()
                        .orElseThrow())
                .isBetween(100_000, 600_000);
    }

    private void createAuditTopicWhileEastIsDark() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 200);
        east.stopSite();
        mesh.advanceSeconds(1);
        addCopies(north, "audit");
        mesh.advanceSeconds(9);
    }

    private void restartNorthAndRestoreEast() {
        north.killWorkers();
        addCopies(east, "audit");
        mesh.restoreAll();
        mesh.advanceSeconds(10);
    }

    static void addCopies(SimulatedSite site, String... names) {
        TopicCatalog catalog = site.catalog.get();
        Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
        for (String name : names) {
            OriginTopic origin = new OriginTopic("harbor", name, new Uuid(3, 3), 1, Map.of());
            copies.put("harbor." + name, new RemoteTopic(origin, "harbor." + name, origin.topicId(), 1, 1 << 20, true));
        }
        site.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), copies, Map.of()));
    }

    private void recreateCopyAtEast() {
        TopicCatalog catalog = east.catalog.get();
        Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
        RemoteTopic copy = copies.remove("north.orders");
        east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), Map.copyOf(copies), Map.of()));
        east.coordinator.commitOffset(GROUP, east.getPartition(ORIGIN), null);
        mesh.advanceSeconds(2);
        east.killWorkers();
        copies.put("north.orders", new RemoteTopic(copy.origin(), "north.orders", new Uuid(2, 2), 1, 1 << 20, true));
        east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), copies, Map.of()));
        mesh.restoreAll();
        mesh.advanceSeconds(10);
    }

    static long fetchPosition(SimulatedSite site, String group, int partition) {
        GroupRecord.OffsetCommit commit = site.coordinator.fetchOffset(
                group, new TopicPartition(site.getPartition(ORIGIN).topic(), partition));
        return commit == null ? -1 : commit.offset() - site.getShift(ORIGIN);
    }
}
