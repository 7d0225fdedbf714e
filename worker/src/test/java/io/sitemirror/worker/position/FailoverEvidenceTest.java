package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.group.CoordinatorRecords;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.Verdict;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code failover} against the workers' servers while topics come and go, or other sites are involved. */
class FailoverEvidenceTest extends PositionScenario {
    private static final String READER = "reader";

    private final List<FailoverReport> reports = new ArrayList<>();

    @Test
    void deletedTopicThatWasReadToItsEndBlocksNoMove() {
        runReader(east, 1_000);
        deleteOrigin(north, "orders");
        assertThat(runFailover(north, null).state()).isEqualTo(State.READY);

        removeTopic(east, "north.orders");
        removeTopic(harbor, "north.orders");
        assertThat(runFailover(harbor, null).state()).isEqualTo(State.READY);
    }

    @ParameterizedTest
    @CsvSource({
        "peer_unanswered, north.orders-0, DIVERGED",
        "records_only_at_peer, north.orders-0, DIVERGED",
        "former_topic_unfinished, north.orders-0, DIVERGED",
        "peer_unanswered, north.audit-0, READY"
    })
    void copyThatHasPassedAPeersRecordsIsNoSuccessForItsReaders(String kind, String subject, State expected) {
        runReader(east, 400);

        harbor.workers.forEach(worker -> worker.problems.reportIncident(kind, subject, "", "", 500));

        assertThat(runFailover(harbor, null).state()).isEqualTo(expected);
        assertThat(runFailover(north, null).state()).isEqualTo(State.READY);
    }

    @Test
    void namesADeletedTopicWhoseUnreadRecordsOnlyTheSourceHolds() {
        runReader(east, 400);
        deleteOrigin(north, "orders");

        FailoverReport.Group group = runFailover(north, null);
        assertThat(group.state()).isEqualTo(State.WOULD_SKIP);
        assertThat(group.skippedRecordCount()).isNull();
        assertThat(runFailover(harbor, null).state()).isEqualTo(State.READY);
    }

    @ParameterizedTest
    @CsvSource({"400, true", "1000, false"})
    void restoredSiteWouldSkipTheUnreadRecordsOfATopicThatItHasLost(long position, boolean skips) {
        long commitsEndOffset =
                north.coordinator.getLog(GroupRecord.TOPIC, READER).getEndOffset();
        SimulatedLog stateLog = north.coordinator.getLog(ShardId.STATE_TOPIC, READER);
        long stateEndOffset = stateLog.getEndOffset();
        runReader(north, position);
        north.stopSite();
        deleteOrigin(north, "orders");
        north.coordinator.truncateLog(READER, commitsEndOffset);
        stateLog.truncate(stateEndOffset);
        north.restoreWorkers();
        mesh.advanceSeconds(20);

        FailoverReport.Group group = runFailover(north, null);

        assertThat(group.state() == State.WOULD_SKIP)
                .as("state %s", group.state())
                .isEqualTo(skips);
        assertThat(group.unfinishedDeletedTopics()).isEqualTo(skips ? List.of("orders") : List.of());
    }

    @Test
    void groupRestartsWhereItsUnfinishedTopicWasDeletedUnderIt() {
        runReader(north, 400);
        deleteOrigin(north, "orders");
        assertThat(runFailover(north, null).state()).isEqualTo(State.READY);

        north.killWorkers();
        north.restoreWorkers();
        mesh.advanceSeconds(20);
        assertThat(runFailover(north, null).state()).isEqualTo(State.READY);
    }

    @ParameterizedTest
    @CsvSource({"1000, 400, WOULD_SKIP", "1000, 500, WOULD_SKIP", "500, 500, READY", "500, 1000, READY"})
    void targetNeedsAllUnreadRecordsOfTheSourcesCopyOfADeletedTopic(
            long sourceEndOffset, long targetEndOffset, State expected) {
        east.setEndOffset(ORIGIN, sourceEndOffset);
        harbor.setEndOffset(ORIGIN, targetEndOffset);
        runReader(east, 400);
        deleteOrigin(north, "orders");
        pauseCopying();

        assertThat(runFailover(harbor, null).state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"400, false", "700, false", "1000, false", "400, true", "700, true", "1000, true"})
    void waitsWhileAPeerFillsTheCopyOfATopicThatItsOriginNoLongerServes(long position, boolean originLost) {
        harbor.setEndOffset("east", 500);
        runReader(north, position);
        deleteOrigin(east, "orders");
        if (originLost) {
            declareEastLost();
        }

        FailoverReport.Group group = runFailover(harbor, null);
        assertThat(group.listStates()).containsExactly(State.COPY_BEHIND);
        assertThat(group.repeatedRecordCount()).isNull();

        mesh.simulation.schedule(Duration.ofSeconds(10), () -> harbor.setEndOffset("east", 1_000));
        assertThat(runFailover(harbor, null).state()).isEqualTo(State.READY);
        assertThat(harbor.fetchPosition(READER, "east")).isEqualTo(position);
    }

    @Test
    void waitsForTheCreationOfALostOriginsCopy() {
        runReader(north, 1_000);
        deleteOrigin(east, "orders");
        removeTopic(harbor, "east.orders");
        declareEastLost();

        assertThat(runFailover(harbor, null).listStates()).containsExactly(State.COPY_BEHIND);
    }

    @ParameterizedTest
    @CsvSource({"700, WOULD_SKIP", "1000, INEXACT"})
    void acceptedSkipEndsTheWaitForAPeer(long position, State expected) {
        harbor.setEndOffset(ORIGIN, 500);
        runReader(east, position);
        deleteOrigin(north, "orders");

        new SimulatedCommands(mesh, reports::add)
                .runFailover(
                        harbor,
                        new MoveRequest(
                                MoveRequest.Mode.MOVE,
                                READER,
                                null,
                                null,
                                Set.of(State.WOULD_SKIP, State.SUBSCRIPTION_UNKNOWN)),
                        Duration.ofSeconds(30));

        assertThat(reports.get(reports.size() - 1).groups().get(0).state()).isEqualTo(expected);
    }

    @Test
    void doesNotWaitForRecordsThatThePeerHasDeleted() {
        harbor.setEndOffset(ORIGIN, 500);
        runReader(east, 1_000);
        east.startOffset = 1_000 + east.getShift(ORIGIN);
        deleteOrigin(north, "orders");

        assertThat(runFailover(harbor, null).findings())
                .noneMatch(finding -> finding.cause() == Verdict.Cause.COPY_FILLING);
    }

    @ParameterizedTest
    @CsvSource({"east, 400, true", "east, 900, false", "north, 400, true", "north, 900, false"})
    void targetNeedsAllUnreadRecordsOfARecreatedTopic(String source, long targetEndOffset, boolean skips) {
        runReader(source.equals("east") ? east : north, 400);
        Uuid topicId = new Uuid(7, 7);
        for (SimulatedSite site : List.of(east, harbor)) {
            RemoteTopic copy = site.catalog.get().remoteTopics().get("north.orders");
            site.copyGaps = List.of(new OriginGap(
                    new OriginPosition(copy.origin().topicId(), 0, site.equals(east) ? 900 : targetEndOffset),
                    new OriginPosition(topicId, 0, 0)));
            putCopy(
                    site,
                    new RemoteTopic(
                            new OriginTopic(ORIGIN, "orders", topicId, 1, Map.of()),
                            copy.name(),
                            copy.topicId(),
                            1,
                            1 << 20,
                            true));
        }

        FailoverReport.Group group = runFailover(harbor, null);

        assertThat(group.state() == State.WOULD_SKIP)
                .as("state %s", group.state())
                .isEqualTo(skips);
        assertThat(group.unfinishedDeletedTopics()).isEqualTo(skips ? List.of("north.orders") : List.of());
    }

    @ParameterizedTest
    @CsvSource({"400, WOULD_SKIP", "900, READY"})
    void sitesWithoutALostTailWouldSkipItsUnreadRecords(long position, State expected) {
        runReader(east, position);
        Uuid topicId =
                east.catalog.get().remoteTopics().get("north.orders").origin().topicId();
        east.copyGaps =
                List.of(new OriginGap(new OriginPosition(topicId, 0, 900), new OriginPosition(topicId, 0, 500)));

        assertThat(runFailover(north, null).state()).isEqualTo(expected);
        assertThat(runFailover(harbor, null).state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"400, WOULD_SKIP", "900, READY"})
    void lostTailAtAThirdSiteCountsAlthoughTheGroupNeverRanThere(long position, State expected) {
        runReader(north, position);
        Uuid topicId =
                east.catalog.get().remoteTopics().get("north.orders").origin().topicId();
        east.copyGaps =
                List.of(new OriginGap(new OriginPosition(topicId, 0, 900), new OriginPosition(topicId, 0, 500)));

        assertThat(runFailover(harbor, null).state()).isEqualTo(expected);
        assertThat(runFailover(harbor, "north").state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"700, WOULD_SKIP", "1000, READY"})
    void onlyPositionOfAGroupCanBeAtTheEndOfAShorterCopyOfADeletedTopic(long position, State expected) {
        east.setEndOffset(ORIGIN, 1_000);
        harbor.setEndOffset(ORIGIN, 500);
        east.commitPosition(READER, ORIGIN, position);
        mesh.advanceSeconds(10);
        deleteOrigin(north, "orders");
        pauseCopying();

        FailoverReport.Group group = runFailover(harbor, null);

        assertThat(group.state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 700})
    void targetNeedsTheUnreadRecordsThatAThirdSiteHoldsOfARemovedSource(long position) {
        north.setEndOffset("east", 1_000);
        harbor.setEndOffset("east", 500);
        east.commitPosition(READER, "east", position);
        mesh.advanceSeconds(10);
        east.stopSite();
        deleteOrigin(east, "orders");
        mesh.config.set(TestConfigs.parse("""
                sites:
                  north: {bootstrap.servers: "127.0.0.1:3", workers: ["127.0.0.1:13"]}
                  harbor: {bootstrap.servers: "127.0.0.1:1", workers: ["127.0.0.1:11"]}
                tls: {enabled: false}
                """));

        FailoverReport.Group group = runFailover(harbor, null);

        assertThat(group.state()).isEqualTo(State.WOULD_SKIP);
        assertThat(group.skippedRecordCount()).isNull();
    }

    @Test
    void waitsUntilTheTargetKnowsThatAnUnfinishedTopicIsDeleted() {
        runReader(east, 400);
        TopicCatalog catalog = harbor.catalog.get();
        deleteOrigin(north, "orders");
        harbor.catalog.set(catalog);
        assertThat(runFailover(harbor, "east").state()).isEqualTo(State.CHECKPOINT_PENDING);

        mesh.isolateSite(north);
        mesh.advanceSeconds(20);
        assertThat(runFailover(harbor, "east").state()).isEqualTo(State.READY);
    }

    @Test
    void doesNotWaitForRecordsThatWereDeletedBeforeTheyWereCopied() {
        harbor.setEndOffset(ORIGIN, 500);
        runReader(east, 1_000);
        deleteOrigin(north, "orders");
        pauseCopying();

        assertThat(runFailover(harbor, null).state()).isEqualTo(State.READY);
    }

    @Test
    void doesNotWaitForPartitionsThatTheOriginNoLongerHas() {
        runReader(east, 1_000);
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        mesh.advanceSeconds(5);
        mesh.sites.forEach(site -> site.setPartitionCount(1));

        assertThat(runFailover(north, null).state()).isEqualTo(State.READY);
    }

    @Test
    void waitsForTheMissingCopyOfALiveOriginAlsoWhileAnotherSiteIsDark() {
        runReader(north, 400);
        removeTopic(east, "north.orders");
        assertThat(runFailover(east, null).state()).isEqualTo(State.COPY_BEHIND);

        mesh.isolateSite(harbor);
        mesh.advanceSeconds(20);
        assertThat(runFailover(east, null).state()).isEqualTo(State.COPY_BEHIND);
    }

    @Test
    void unreadTopicWithRecordsBlocksNoMove() {
        runReader(north, 400);
        createDeadLetterTopic(List.of(north, east));

        FailoverReport.Group group = runFailover(east, null);
        assertThat(group.state()).isEqualTo(State.READY);
        assertThat(group.repeatedRecordCount()).isZero();
    }

    @Test
    void unreadTopicWithoutACopyBlocksNoMove() {
        runReader(north, 400);
        createDeadLetterTopic(List.of(north));

        assertThat(runFailover(east, null).state()).isEqualTo(State.READY);
    }

    @Test
    void groupThatItsSourceNoLongerExportsIsNotReady() {
        runReader(north, 400);
        mesh.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: harbor}]"));
        removeTopic(north, "east.orders");

        FailoverReport.Group group = runFailover(east, "north");
        assertThat(group.state()).isEqualTo(State.PARTLY_MIRRORED);
        assertThat(group.repeatedRecordCount()).isNull();
    }

    @Test
    void groupWhoseLastMirroredCommitIsTheTargetsOwnIsNotReady() {
        runReader(east, 200);
        mesh.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: harbor}, {from: harbor, to: north}]"));
        removeTopic(north, "east.orders");
        removeTopic(harbor, "east.orders");
        removeTopic(east, "orders");
        mesh.advanceSeconds(3);
        north.joinGroup(READER, List.of(ORIGIN));
        north.commitPosition(READER, ORIGIN, 900);

        assertThat(runFailover(east, null).state()).isEqualTo(State.PARTLY_MIRRORED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedGroupHasNoPosition(boolean deletedAtAllSites) throws Exception {
        runReader(east, 600);
        for (SimulatedSite site : deletedAtAllSites ? List.of(east, north, harbor) : List.of(east)) {
            SimulatedMesh.SITE_NAMES.forEach(
                    origin -> site.coordinator.commitOffset(READER, site.getPartition(origin), null));
            mesh.advanceSeconds(5);
        }

        FailoverReport preview = new SimulatedCommands(mesh, reports::add)
                .createClient(east)
                .planFailover(MoveRequest.createPreview(READER));
        assertThat(preview.groups().get(0).state()).isEqualTo(State.NO_POSITION);
        assertThat(runFailover(east, null).state()).isEqualTo(State.DIVERGED);
        assertThat(east.fetchPosition(READER, ORIGIN)).isZero();
    }

    @Test
    void streamsApplicationWithAnExcludedChangelogIsStatefulWhileItsSiteIsDark() {
        TopicCatalog catalog = north.catalog.get();
        north.catalog.set(new TopicCatalog(
                true,
                catalog.exportedTopics(),
                catalog.remoteTopics(),
                Map.of(READER + "-counts-changelog", "excluded")));
        mesh.advanceSeconds(1);
        north.joinGroup(READER, List.of(ORIGIN));
        north.coordinator.commitOffset(
                READER, north.getPartition(ORIGIN), new OffsetAndMetadata(120, Optional.of(0), "AgAAAYvP5WgA"));
        mesh.advanceSeconds(5);
        mesh.isolateSite(north);
        mesh.advanceSeconds(20);

        assertThat(runFailover(east, null).state()).isEqualTo(State.STATEFUL_STREAMS);
    }

    @ParameterizedTest
    @CsvSource({".*orders.*, WOULD_SKIP", ".*orders, READY"})
    void raisedSeedOfAnUnreadTopicIsASkipIfTheBrokerSidePatternMatches(String pattern, State expected) {
        SimulatedGroupMembers.Member member = new SimulatedGroupMembers.Member(READER, "member", pattern);
        north.coordinator.members.subscribe(member, List.of("orders", "east.orders", "harbor.orders"));
        SimulatedMesh.SITE_NAMES.forEach(origin -> north.commitPosition(READER, origin, 400));
        mesh.advanceSeconds(3);
        north.coordinator.members.removeMember(member);
        mesh.advanceSeconds(10);
        east.startOffset = 25;
        createDeadLetterTopic(List.of(north, east));

        assertThat(runFailover(east, null).state()).isEqualTo(expected);
    }

    /** The reader's pattern, which the brokers do not see, is {@code .*orders.*}. */
    @Test
    void raisedSeedOfAClientSidePatternIsASkip() {
        runReader(north, 400);
        east.startOffset = 25;
        createDeadLetterTopic(List.of(north, east));
        FailoverReport.Group group = runFailover(east, null);

        assertThat(group.state()).isEqualTo(State.WOULD_SKIP);
        assertThat(group.skippedRecordCount()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"60, WOULD_SKIP", "400, READY"})
    void raisedSeedIsNoSkipAfterAMetadataRefreshOfTheMembers(int runSeconds, State expected) {
        runReader(north, 400);
        north.joinGroup(READER, SimulatedMesh.SITE_NAMES);
        east.startOffset = 25;
        createDeadLetterTopic(List.of(north, east));
        mesh.advanceSeconds(runSeconds);
        north.leaveGroup(READER);

        assertThat(runFailover(east, null).state()).isEqualTo(expected);
    }

    @Test
    void raisedSeedIsNoSkipAfterARestartOfTheMembersAlsoAfterATakeover() {
        runReader(north, 400);
        east.startOffset = 25;
        createDeadLetterTopic(List.of(north, east));
        mesh.advanceSeconds(10);
        runReader(north, 500);
        mesh.advanceSeconds(20);
        north.killWorkers();
        north.restoreWorkers();
        mesh.advanceSeconds(10);

        assertThat(runFailover(east, null).state()).isEqualTo(State.READY);
    }

    /** East's copy has no record from origin offset 998, because markers follow. */
    @ParameterizedTest
    @CsvSource({"998, READY", "997, REWOUND"})
    void markersAfterAReplayAreNoRepeatsAtTheOrigin(long replayedOffset, State expected) {
        east.originMarkerCount = 2;
        runReader(north, 1_000);
        east.commitPosition(READER, ORIGIN, 10);
        mesh.advanceSeconds(3);
        east.commitPosition(READER, ORIGIN, replayedOffset);

        assertThat(runFailover(north, null).state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"998, READY", "997, REWOUND"})
    void markersAfterAReplayAtTheOriginAreNoRepeatsThere(long replayedOffset, State expected) {
        east.originMarkerCount = 2;
        runReader(harbor, 1_000);
        north.commitPosition(READER, ORIGIN, 10);
        mesh.advanceSeconds(3);
        north.commitPosition(READER, ORIGIN, replayedOffset);

        assertThat(runFailover(north, null).state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"orders, WOULD_SKIP", "orders east.orders harbor.orders, READY"})
    void storedStreamsTopologyAtTheTargetMustCoverAllOrigins(String inputTopics, State expected) {
        north.coordinator
                .getLog(GroupRecord.TOPIC, READER)
                .appendRecords(List.of(CoordinatorRecords.createTopology(READER, List.of(inputTopics.split(" ")))));
        runReader(east, 400);
        assertThat(runFailover(north, null).state()).isEqualTo(expected);

        north.killWorkers();
        north.restoreWorkers();
        mesh.advanceSeconds(10);

        assertThat(runFailover(north, null).state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "north.orders orders harbor.orders, false, WOULD_SKIP",
        "north.orders harbor.orders, false, SEEDED",
        "north.orders harbor.orders, true, SOURCE_UNREACHABLE"
    })
    void storedStreamsTopologyAtTheTargetMustCoverAnInputWithoutACommit(
            String sourceTopics, boolean sourceDark, State expected) {
        north.coordinator
                .getLog(GroupRecord.TOPIC, READER)
                .appendRecords(List.of(CoordinatorRecords.createTopology(READER, List.of("orders", "harbor.orders"))));
        east.coordinator
                .getLog(GroupRecord.TOPIC, READER)
                .appendRecords(List.of(CoordinatorRecords.createTopology(READER, List.of(sourceTopics.split(" ")))));
        east.commitPosition(READER, "north", 400);
        east.commitPosition(READER, "harbor", 400);
        mesh.advanceSeconds(10);
        if (sourceDark) {
            east.stopSite();
            mesh.advanceSeconds(15);
        }

        assertThat(runFailover(north, null).state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"reader-counts-changelog, STATEFUL_STREAMS", "other-counts-changelog, READY"})
    void resetKeepsAStreamsApplicationStatefulWhileItsChangelogExists(String remainingChangelog, State expected) {
        setExcludedTopic(north, READER + "-counts-changelog");
        north.coordinator.commitOffset(
                READER, north.getPartition(ORIGIN), new OffsetAndMetadata(120, Optional.of(0), "AgAAAYvP5WgA"));
        mesh.advanceSeconds(10);
        setExcludedTopic(north, remainingChangelog);

        for (long offset : List.of(121L, 122L)) {
            north.coordinator.resetOffset(READER, north.getPartition(ORIGIN), offset);
            mesh.advanceSeconds(3);
        }

        assertThat(runFailover(east, null).state()).isEqualTo(expected);
    }

    @Test
    void streamsApplicationStaysStatefulAfterItsSiteIsRemoved() {
        runStatefulApplication(harbor, 120);
        harbor.stopSite();
        mesh.config.set(TestConfigs.parse("""
                sites:
                  east: {bootstrap.servers: "127.0.0.1:2", workers: ["127.0.0.1:12"]}
                  north: {bootstrap.servers: "127.0.0.1:3", workers: ["127.0.0.1:13"]}
                lost-sites: [harbor]
                tls: {enabled: false}
                """));
        mesh.advanceSeconds(20);

        assertThat(runFailover(east, null).listStates()).contains(State.STATEFUL_STREAMS);
    }

    @Test
    void resetAtTheTargetIsNoRunOfAStreamsApplicationThere() {
        runStatefulApplication(north, 120);
        east.coordinator.resetOffset(READER, east.getPartition(ORIGIN), east.getShift(ORIGIN) + 76);
        mesh.advanceSeconds(10);
        assertThat(runFailover(east, null).listStates()).contains(State.STATEFUL_STREAMS);

        runStatefulApplication(east, 200);
        assertThat(runFailover(east, null).state()).isEqualTo(State.READY);
    }

    private void runStatefulApplication(SimulatedSite site, long position) {
        setExcludedTopic(site, READER + "-counts-changelog");
        site.coordinator.commitOffset(
                READER,
                site.getPartition(ORIGIN),
                new OffsetAndMetadata(site.getShift(ORIGIN) + position, Optional.of(0), "AgAAAYvP5WgA"));
        mesh.advanceSeconds(10);
    }

    @Test
    void waitsForACommitInAPartitionThatTheSourcesCatalogLacks() {
        north.commitPosition(READER, ORIGIN, 200);
        north.coordinator.commitOffset(READER, new TopicPartition("orders", 1), new OffsetAndMetadata(100));
        assertThat(runFailover(east, null).state()).isEqualTo(State.CHECKPOINT_PENDING);

        List.of(north, east, harbor).forEach(site -> site.setPartitionCount(2));
        assertThat(runFailover(east, null).state()).isEqualTo(State.READY);
    }

    @Test
    void groupOfAnExcludedTopicIsActiveAtItsSource() {
        north.joinGroup(READER, List.of(ORIGIN));
        north.commitPosition(READER, ORIGIN, 200);
        mesh.advanceSeconds(5);
        north.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of("orders", "excluded")));
        assertThat(runFailover(east, null).state()).isEqualTo(State.ACTIVE_AT_SOURCE);

        north.commitPosition(READER, ORIGIN, 900);
        north.leaveGroup(READER);
        assertThat(runFailover(east, null).state()).isEqualTo(State.PARTLY_MIRRORED);
    }

    @Test
    void groupOfAnExcludedTopicIsPartlyMirroredAtItsOrigin() {
        north.commitPosition(READER, ORIGIN, 200);
        mesh.advanceSeconds(15);
        north.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of("orders", "excluded")));
        mesh.isolateSite(east);
        east.commitPosition(READER, ORIGIN, 100);
        mesh.advanceSeconds(15);

        assertThat(runFailover(north, "east").state()).isEqualTo(State.PARTLY_MIRRORED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupThatHasNotLeftTheOriginOfAnExcludedTopicIsReadyThere(boolean hasRunAtEastBefore) {
        if (hasRunAtEastBefore) {
            east.commitPosition(READER, ORIGIN, 150);
            mesh.advanceSeconds(15);
        }
        excludeTopicAfterACommit(/* atAllSites= */ true);
        north.commitPosition(READER, ORIGIN, 300);

        assertThat(runFailover(north, null).state()).isEqualTo(State.READY);
        assertThat(runFailover(east, null).state()).isIn(State.ACTIVE_AT_SOURCE, State.PARTLY_MIRRORED);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void groupThatContinuedInTheCopyOfAnExcludedTopicIsNotReadyAtItsOrigin(boolean atAllSites, boolean deleted) {
        excludeTopicAfterACommit(atAllSites);
        east.commitPosition(READER, ORIGIN, 100);
        mesh.advanceSeconds(15);
        if (deleted) {
            east.coordinator.commitOffset(READER, east.getPartition(ORIGIN), null);
        }

        State state = runFailover(north, null).state();
        assertThat(state)
                .isIn(atAllSites ? List.of(State.PARTLY_MIRRORED) : List.of(State.PARTLY_MIRRORED, State.COPY_BEHIND));
    }

    @Test
    void leavesAConflictOfASiteOtherThanTheSourceAndDoesNotWaitForIt() {
        createConflictWithReaderAtNorth();

        assertThat(runFailover(east, "harbor").state()).isEqualTo(State.CONFLICT);
        assertThat(reports).hasSize(1);
        north.leaveGroup(READER);
        mesh.advanceSeconds(15);
        assertThat(north.fetchPosition(READER, ORIGIN)).isEqualTo(200);
        assertThat(runFailover(east, "north").conflictSites()).isEmpty();
    }

    @Test
    void leavesAConflictWhoseRunningSiteStopsAnswering() {
        createConflictWithReaderAtNorth();
        mesh.simulation.schedule(Duration.ofSeconds(5), () -> mesh.isolateSite(north));

        assertThat(runFailover(east, null).state()).isEqualTo(State.CONFLICT);
    }

    private void createConflictWithReaderAtNorth() {
        north.joinGroup(READER, List.of(ORIGIN));
        east.joinGroup(READER, List.of(ORIGIN));
        north.commitPosition(READER, ORIGIN, 200);
        east.commitPosition(READER, ORIGIN, 100);
        east.leaveGroup(READER);
        mesh.advanceSeconds(15);
        assertThat(east.hasConflict(READER, ORIGIN)).isTrue();
    }

    private void setExcludedTopic(SimulatedSite site, String topic) {
        TopicCatalog catalog = site.catalog.get();
        site.catalog.set(
                new TopicCatalog(true, catalog.exportedTopics(), catalog.remoteTopics(), Map.of(topic, "excluded")));
        mesh.advanceSeconds(1);
    }

    private void excludeTopicAfterACommit(boolean atAllSites) {
        north.commitPosition(READER, ORIGIN, 200);
        mesh.advanceSeconds(15);
        north.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of("orders", "excluded")));
        if (atAllSites) {
            mesh.config.set(TestConfigs.createThreeSites("topics: {exclude: [orders]}"));
        }
        mesh.advanceSeconds(3);
    }

    /** No peer fills a shorter copy then. */
    private void pauseCopying() {
        mesh.config.set(TestConfigs.createThreeSites("topics: {rules: [{pattern: orders, paused: true}]}"));
    }

    private void declareEastLost() {
        east.stopSite();
        mesh.config.set(TestConfigs.parse("""
                sites:
                  north: {bootstrap.servers: "127.0.0.1:3", workers: ["127.0.0.1:13"]}
                  harbor: {bootstrap.servers: "127.0.0.1:1", workers: ["127.0.0.1:11"]}
                lost-sites: [east]
                tls: {enabled: false}
                """));
        mesh.advanceSeconds(20);
    }

    private void runReader(SimulatedSite site, long position) {
        site.joinGroup(READER, SimulatedMesh.SITE_NAMES);
        SimulatedMesh.SITE_NAMES.forEach(origin -> site.commitPosition(READER, origin, position));
        mesh.advanceSeconds(3);
        site.leaveGroup(READER);
        mesh.advanceSeconds(10);
    }

    /** Creates the copies of a new topic of Harbor at {@code sites}. */
    private void createDeadLetterTopic(List<SimulatedSite> sites) {
        OriginTopic origin = new OriginTopic("harbor", "orders-dlt", new Uuid(1, 1), 1, Map.of());
        RemoteTopic copy = new RemoteTopic(origin, "harbor.orders-dlt", origin.topicId(), 1, 1 << 20, true);
        sites.forEach(site -> putCopy(site, copy));
        mesh.advanceSeconds(5);
    }

    private void deleteOrigin(SimulatedSite origin, String topic) {
        removeTopic(origin, topic);
        for (SimulatedSite site : mesh.sites) {
            RemoteTopic copy = site.catalog.get().remoteTopics().get(origin.name + "." + topic);
            if (copy != null) {
                putCopy(site, new RemoteTopic(copy.origin(), copy.name(), copy.topicId(), 1, 1 << 20, false));
            }
        }
    }

    private static void putCopy(SimulatedSite site, RemoteTopic copy) {
        Map<String, RemoteTopic> copies = new HashMap<>(site.catalog.get().remoteTopics());
        copies.put(copy.name(), copy);
        site.catalog.set(new TopicCatalog(true, site.catalog.get().exportedTopics(), copies, Map.of()));
    }

    private static void removeTopic(SimulatedSite site, String name) {
        Map<String, OriginTopic> origins = new HashMap<>(site.catalog.get().exportedTopics());
        Map<String, RemoteTopic> copies = new HashMap<>(site.catalog.get().remoteTopics());
        site.coordinator.commitOffset(READER, new TopicPartition(name, 0), null);
        origins.remove(name);
        copies.remove(name);
        site.catalog.set(new TopicCatalog(true, origins, copies, Map.of()));
    }

    private FailoverReport.Group runFailover(SimulatedSite target, @Nullable String source) {
        mesh.advanceSeconds(3);
        new SimulatedCommands(mesh, reports::add)
                .runFailover(
                        target,
                        SimulatedCommands.createRequest(MoveRequest.Mode.MOVE, READER, source),
                        Duration.ofSeconds(30));
        return reports.get(reports.size() - 1).groups().get(0);
    }
}
