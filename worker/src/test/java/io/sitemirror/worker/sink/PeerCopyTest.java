package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.feed.CopyListener;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.OriginState;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.TargetCopy;
import io.sitemirror.worker.feed.TombstoneCoverage;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.Incident;
import io.sitemirror.worker.status.IncidentLedger;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.CopyConfigs;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Harbor copies North's records from East. {@link SurvivorSimulationTest} combines these cases with faults. */
class PeerCopyTest {
    private final ThreeSiteFixture sites = new ThreeSiteFixture(new Random(1), 1, "compact,delete", true);
    private final OriginHistoryModel partition = new OriginHistoryModel(sites, 0);

    @BeforeEach
    void copyFirstRecords() {
        partition.appendRecords(5);
        sites.advanceMillis(5_000);
        assertHarborHas(5);
    }

    @AfterEach
    void checkCopies() {
        partition.checkCopy(sites.east, false);
        partition.checkCopy(sites.harbor, false);
        sites.close();
    }

    @Test
    void startsWithinTenSecondsOfTheOriginsFailure() {
        sites.network.setRate("north", "harbor", 10);
        partition.appendRecords(20);
        sites.advanceMillis(200);
        sites.isolate(sites.north);
        sites.advanceMillis(10_000);

        assertHarborHas(25);
    }

    @Test
    void namesThePeerWhileItsCopyIsLonger() {
        sites.network.setRate("east", "harbor", 500);
        lagHarbor(() -> IntStream.range(0, 3_000).forEach(index -> partition.appendRecords(1)));
        loseNorth(0);
        for (int stepCount = 0;
                stepCount < 100 && partition.getCopiedNumbers(sites.harbor).size() == 5;
                stepCount++) {
            sites.advanceMillis(100);
        }
        sites.advanceMillis(500);
        assertThat(sites.harbor.problems.getProblems())
                .filteredOn(problem -> problem.kind().equals(LongerCopyReporter.LONGER_COPY_AT_PEER))
                .singleElement()
                .returns("north at east", Problem::subject);
        // East's question waits behind the records.
        assertThat(sites.east.problems.getProblems())
                .extracting(Problem::cause)
                .noneMatch(cause -> cause.contains("has the longer copy") && !cause.contains("has not answered"));
        sites.simulation.advanceUntil(
                () -> !sites.east.getProblemKinds().contains(LongerCopyReporter.LONGER_COPY_AT_PEER),
                Duration.ofMinutes(1));
        assertThat(partition.getCopiedNumbers(sites.harbor).size())
                .as("records at Harbor when East's problem ends")
                .isLessThan(3_005);

        sites.advanceMillis(60_000);
        assertHarborHas(3_005);
        assertThat(sites.east.getProblemKinds()).doesNotContain(LongerCopyReporter.LONGER_COPY_AT_PEER);
        assertThat(sites.harbor.getProblemKinds()).doesNotContain(LongerCopyReporter.LONGER_COPY_AT_PEER);
    }

    @Test
    void followsThePeerAroundADeadPathAndReportsItsLag() {
        sites.cut(sites.north, sites.harbor);
        sites.advanceMillis(10_000);
        partition.appendTransaction(3, true);
        sites.advanceMillis(500);
        assertHarborHas(8);
        sites.advanceMillis(5_000);
        assertThat(getHarborLagMs()).isLessThan(1_500);

        sites.cut(sites.north, sites.east);
        sites.advanceMillis(20_000);
        assertThat(getHarborLagMs()).as("lag while no site reaches the origin").isGreaterThan(19_000);
    }

    @Test
    void copiesThroughALinksRelayWhileThatIsServedByTheOrigin() {
        sites.harbor.config.set(TestConfigs.createThreeSites(
                "links: {uplink: {site: north, peers: [east, harbor], budget: 1Gbit, relay: east}}"));
        sites.advanceMillis(20_000);
        sites.network.setDelay("north", "east", Duration.ofMillis(500));
        partition.appendRecords(1);
        sites.advanceMillis(400);
        assertHarborHas(5);
        sites.advanceMillis(400);
        assertHarborHas(6);

        sites.cut(sites.north, sites.east);
        partition.appendRecords(1);
        sites.advanceMillis(10_000);

        assertHarborHas(7);
        assertThat(partition.getCopiedNumbers(sites.east)).hasSize(7);
    }

    @Test
    void returnsToTheOriginAsSoonAsItIsConnected() {
        sites.cut(sites.north, sites.harbor);
        sites.advanceMillis(10_000);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(500);
        sites.cut(sites.east, sites.harbor);
        partition.appendRecords(1);
        sites.advanceMillis(200);

        assertHarborHas(6);
    }

    @Test
    void asksThePeerWhileTheOriginsWorkersCannotReadThePartition() {
        lagHarbor(() -> partition.appendRecords(20));
        partition.getOriginLog().setHealth(SimulatedLog.Health.LEADERLESS);
        sites.network.healAll();
        sites.advanceMillis(10_000);

        assertHarborHas(25);
    }

    @Test
    void getsALostTailOfAPartitionWithoutFurtherWrites() {
        lagHarbor(() -> IntStream.range(0, 20).forEach(index -> partition.appendRecords(1)));
        partition.loseTail(10, false);
        sites.network.healAll();
        sites.advanceMillis(10_000);

        assertHarborHas(25);
    }

    /** After a restore, both histories can start the same leader epoch at the same offset. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void getsALostTailWhoseLeaderEpochIsReused(int abortedCount) {
        lagHarbor(() -> {
            partition.getOriginLog().electLeader();
            partition.appendRecords(20);
        });
        sites.isolate(sites.north);
        sites.north.restartWorker(0, () -> partition.loseTail(5, true));
        sites.north.assignShards(0);
        if (abortedCount == 0) {
            partition.appendRecords(1);
        } else {
            partition.appendTransaction(abortedCount, false);
        }
        sites.network.healAll();
        sites.advanceMillis(15_000);

        assertHarborHas(partition.getRecordCount());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void getsNoLostTailTwiceAfterReturningToTheDivergence(int divergenceOffset) {
        IntStream.range(0, 20).forEach(index -> partition.appendRecords(1));
        sites.advanceMillis(1_000);
        partition.loseTail(divergenceOffset, false);
        sites.advanceMillis(5_000);
        lagHarbor(() -> partition.appendRecords(3));
        loseNorth(10_000);

        assertHarborHas(28);
    }

    /** The origin gives the tail's leader epoch another ID when a second unclean election brings it back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void getsNoTailTwiceThatReturnsToTheOrigin(boolean followsPeer) {
        SimulatedLog origin = partition.getOriginLog();
        sites.east.limitOriginSize();
        sites.isolate(sites.east);
        origin.electLeader();
        partition.appendRecords(3);
        List<LogRecord> tail = origin.getRecordHistory().subList(5, 8);
        sites.advanceMillis(5_000);
        partition.loseTail(5, false);
        partition.appendRecords(1);
        sites.advanceMillis(10_000);
        sites.isolate(sites.harbor);
        sites.heal(sites.north, sites.east);
        sites.advanceMillis(10_000);

        if (followsPeer) {
            sites.heal(sites.east, sites.harbor);
            sites.advanceMillis(10_000);
        }
        sites.north.restartWorker(0, () -> {
            origin.restoreSnapshot(5, 1);
            origin.appendRecords(tail);
            origin.restoreSnapshot(8, 3);
        });
        sites.north.assignShards(0);
        sites.advanceMillis(15_000);
        assertThat(partition.getCopiedNumbers(sites.east)).endsWith(4, 8, 5, 6, 7);
        sites.heal(sites.east, sites.harbor);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(15_000);

        assertHarborHas(9);
        assertThat(sites.harbor.problems.getProblems())
                .extracting(Problem::cause)
                .anyMatch(cause -> cause.startsWith("The origin lost offsets 5 to 5."));
    }

    /** East has queued the tail, which is in the leader epoch of the common records, when Harbor asks it. */
    @Test
    void getsNoTailTwiceThatThePeerAppendsWhileItAnswers() {
        sites.isolate(sites.east);
        partition.appendRecords(3);
        sites.advanceMillis(5_000);
        partition.loseTail(5, false);
        partition.appendRecords(1);
        sites.advanceMillis(10_000);
        sites.isolate(sites.harbor);
        sites.heal(sites.north, sites.east);
        sites.advanceMillis(10_000);
        sites.isolate(sites.north);
        sites.heal(sites.east, sites.harbor);
        sites.north.restartWorker(0, partition::electFormerLeader);
        partition.appendRecords(1);
        sites.north.assignShards(0);
        sites.advanceMillis(10_000);

        sites.east.getLog(0).setHealth(SimulatedLog.Health.BELOW_MIN_ISR);
        sites.heal(sites.north, sites.east);
        sites.advanceMillis(500);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(1_000);
        sites.east.getLog(0).setHealth(SimulatedLog.Health.WRITABLE);
        sites.advanceMillis(15_000);

        assertThat(partition.getCopiedNumbers(sites.east)).endsWith(4, 8, 5, 6, 7, 9);
        assertHarborHas(10);
    }

    /** The copy has returned to the divergence, and the origin accepts that position. The tail has several blocks. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void getsNoTailTwiceThatReturnsBeforeAnyReplacement(boolean followsPeer) {
        sites.isolate(sites.east);
        IntStream.range(0, 1_000).forEach(index -> partition.appendRecords(50));
        sites.advanceMillis(30_000);
        partition.loseTail(5, false);
        sites.advanceMillis(10_000);
        sites.network.healAll();
        if (followsPeer) {
            sites.cut(sites.north, sites.harbor);
        }
        sites.isolate(sites.north);
        sites.north.restartWorker(0, partition::electFormerLeader);
        sites.north.assignShards(0);
        partition.appendRecords(1);
        sites.heal(sites.north, followsPeer ? sites.east : sites.harbor);
        sites.advanceMillis(60_000);

        assertHarborHas(50_006);
    }

    @Test
    void getsNoTailTwiceThatReturnsWithoutALaterRecord() {
        partition.appendRecords(3);
        sites.advanceMillis(1_000);
        partition.loseTail(5, false);
        partition.appendRecords(1);
        sites.advanceMillis(10_000);
        partition.electFormerLeader();
        sites.advanceMillis(20_000);

        assertHarborHas(9);
        assertThat(getHarborLagMs()).isLessThan(1_500);
    }

    /** The origin has Harbor's last record again, so only its next leader epoch makes Harbor ask. */
    @Test
    void getsTheRecordsThatReplacedATailUntilItReturned() {
        partition.appendRecords(3);
        sites.advanceMillis(1_000);
        lagHarbor(() -> {
            partition.loseTail(5, false);
            partition.appendRecords(2);
            sites.advanceMillis(10_000);
            partition.electFormerLeader();
            partition.appendRecords(1);
        });
        sites.network.healAll();
        sites.advanceMillis(15_000);

        assertHarborHas(11);
    }

    /** The two chains share only their root, and the origin has deleted what could be compared with Harbor's records. */
    @Test
    void getsTheDeletedStartOfAReplacementOfAllRecords() {
        lagHarbor(() -> {
            partition.loseTail(0, false);
            IntStream.range(0, 8).forEach(index -> partition.appendRecords(1));
        });
        partition.deleteRecordsBefore(3);
        sites.cut(sites.east, sites.harbor);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(20_000);
        sites.network.healAll();
        sites.advanceMillis(15_000);

        assertHarborHas(13);
    }

    @Test
    void reportsALongerCopyOfALostOriginUntilThePeerHasAnswered() {
        try (ThreeSiteFixture newSite = new ThreeSiteFixture(new Random(1), 1, "delete", true)) {
            OriginHistoryModel model = new OriginHistoryModel(newSite, 0);
            newSite.isolate(newSite.harbor);
            model.appendRecords(5);
            newSite.advanceMillis(10_000);
            newSite.isolate(newSite.north);
            newSite.east.getLog(0).setHealth(SimulatedLog.Health.LEADERLESS);
            newSite.harbor.config.set(TestConfigs.parse("""
                    sites:
                      east: {bootstrap.servers: "127.0.0.1:2", workers: ["127.0.0.1:12"]}
                      harbor: {bootstrap.servers: "127.0.0.1:3", workers: ["127.0.0.1:13"]}
                    lost-sites: [north]
                    tls: {enabled: false}
                    """, "harbor"));
            newSite.harbor.declareOriginLost();
            newSite.heal(newSite.east, newSite.harbor);
            newSite.advanceMillis(10_000);
            assertThat(newSite.harbor.getProblemKinds()).contains(LongerCopyReporter.LONGER_COPY_AT_PEER);
            assertThat(newSite.harbor.problems.getProblems())
                    .anyMatch(problem -> problem.fix().contains("If site east will never return"));

            newSite.east.getLog(0).setHealth(SimulatedLog.Health.WRITABLE);
            newSite.advanceMillis(20_000);
            assertThat(model.getCopiedNumbers(newSite.harbor)).hasSize(5);
            assertThat(newSite.harbor.getProblemKinds()).doesNotContain(LongerCopyReporter.LONGER_COPY_AT_PEER);
        }
    }

    @Test
    void validatesAPositionThatOnlyMarkersHaveReached() {
        try (ThreeSiteFixture earlierRelease = new ThreeSiteFixture(new Random(1), 1, "delete", false)) {
            OriginHistoryModel model = new OriginHistoryModel(earlierRelease, 0);
            model.appendTransaction(3, false);
            earlierRelease.advanceMillis(5_000);
            earlierRelease.isolate(earlierRelease.north);
            earlierRelease.north.restartWorker(0, () -> model.loseTailWithoutNewEpoch(0));
            earlierRelease.north.assignShards(0);
            model.appendRecords(6);
            earlierRelease.network.healAll();
            earlierRelease.advanceMillis(10_000);

            assertThat(model.getCopiedNumbers(earlierRelease.harbor)).containsExactly(0, 1, 2, 3, 4, 5);
        }
    }

    /** East appends its queued records while it answers, and Harbor has passed markers at their offsets. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void skipsNoRecordAtTheOffsetsOfLostMarkers(int delayMs) {
        sites.isolate(sites.east);
        sites.advanceMillis(4_000);
        partition.appendTransaction(3, false);
        sites.advanceMillis(1_000);
        sites.isolate(sites.north);
        sites.heal(sites.east, sites.harbor);
        sites.north.restartWorker(0, () -> partition.loseTail(5, false));
        sites.north.assignShards(0);
        partition.appendRecords(10);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(delayMs);
        sites.heal(sites.north, sites.east);
        sites.advanceMillis(10_000);

        assertHarborHas(15);
    }

    /** The backup has the leader epoch's records without its ID, so the peer's copy of them looks like a lost tail. */
    @Test
    void passesNoDeletedRecordsOfThePeerThatTheOriginHasUnderAnotherId() {
        SimulatedLog histories = sites.north.cluster.getLog(SyncTopic.HISTORIES);
        long historiesEndOffset = histories.getEndOffset();
        lagHarbor(() -> {
            partition.getOriginLog().electLeader();
            IntStream.range(0, 20).forEach(index -> partition.appendRecords(1));
        });
        partition.trimCopy(sites.east, sites.east.getLog(0).getEndOffset() - 2);
        sites.isolate(sites.north);
        sites.north.restartWorker(0, () -> histories.truncate(historiesEndOffset));
        sites.north.assignShards(0);

        sites.heal(sites.east, sites.harbor);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(15_000);

        assertHarborHas(25);
    }

    @Test
    void reportsNoLossThatAPeerHasFilled() {
        lagHarbor(() -> partition.appendRecords(20));
        partition.deleteRecordsBefore(25);
        sites.network.healAll();
        sites.advanceMillis(2_000);

        assertHarborHas(25);
        assertThat(sites.harbor.getProblemKinds()).doesNotContain("offsets_deleted");
    }

    @Test
    void passesTheRecordsThatThePeersCleanerHasRemoved() {
        lagHarbor(this::appendCompactableRecords);
        partition.compactCopy(sites.east);

        loseNorth(10_000);

        assertThat(partition.getCopiedNumbers(sites.harbor))
                .containsExactly(0, 1, 2, 3, 4, 15, 18, 19, 20, 21, 22, 23, 24);
        assertThat(sites.harbor.getProblemKinds()).containsOnly("origin_worker_unreachable");
    }

    @Test
    void waitsForTheOriginIfThePeersCleanerMayHaveRemovedATombstone() {
        lagHarbor(this::appendCompactableRecords);

        sites.harbor.setTombstoneRetention(Duration.ofSeconds(30));
        sites.advanceMillis(40_000);
        partition.compactCopy(sites.east);

        loseNorth(10_000);
        assertHarborHas(5);
        assertThat(sites.harbor.getProblemKinds()).contains(LongerCopyReporter.LONGER_COPY_AT_PEER);

        sites.harbor.declareOriginLost();
        sites.advanceMillis(15_000);
        assertThat(partition.getCopiedNumbers(sites.harbor)).endsWith(4, 15, 18, 19, 20, 21, 22, 23, 24);
    }

    @Test
    void passesWhatThePeerHasDeletedOnceTheOriginIsDeclaredLost() {
        lagHarbor(() -> IntStream.range(0, 20).forEach(index -> partition.appendRecords(1)));
        partition.trimCopy(sites.east, sites.east.getLog(0).getEndOffset() - 2);
        loseNorth(10_000);
        assertHarborHas(5);

        partition.startNewTopic();
        sites.harbor.declareOriginLost();
        sites.advanceMillis(15_000);

        assertThat(partition.getCopiedNumbers(sites.harbor)).containsExactly(0, 1, 2, 3, 4, 23, 24);
        assertThat(sites.harbor.getProblemKinds())
                .contains("offsets_deleted")
                .doesNotContain(LongerCopyReporter.LONGER_COPY_AT_PEER);
    }

    @Test
    void learnsOfADivergenceAndARecreationFromThePeer() {
        lagHarbor(() -> {
            IntStream.range(0, 10).forEach(index -> partition.appendRecords(1));
            sites.advanceMillis(1_000);
            partition.loseTail(8, false);
            partition.appendRecords(5);
            sites.advanceMillis(5_000);
            sites.createOriginTopic();
            partition.startNewTopic();
            partition.appendRecords(5);
            sites.east.receiveTopicList();
        });

        loseNorth(10_000);

        assertHarborHas(25);
        assertThat(sites.harbor.getProblemKinds())
                .contains(PartitionProblems.ORIGIN_DIVERGED, PartitionProblems.ORIGIN_RECREATED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForAPeerWhoseBrokersFailDuringItsStream(boolean workersFail) {
        sites.network.setRate("east", "harbor", 20_000);
        lagHarbor(() -> IntStream.range(0, 1_500).forEach(index -> partition.appendRecords(50)));
        sites.advanceMillis(30_000);
        partition.loseTail(5, false);
        partition.appendRecords(1);
        sites.heal(sites.east, sites.harbor);
        sites.heal(sites.north, sites.harbor);
        for (int stepCount = 0;
                stepCount < 1_000 && partition.getCopiedNumbers(sites.harbor).size() == 5;
                stepCount++) {
            sites.advanceMillis(10);
        }

        sites.east.getLog(0).setHealth(SimulatedLog.Health.LEADERLESS);
        sites.advanceMillis(120_000);
        assertThat(partition.getCopiedNumbers(sites.harbor)).doesNotContain(75_005);
        assertThat(sites.harbor.getProblemKinds()).contains(LongerCopyReporter.LONGER_COPY_AT_PEER);

        if (workersFail) {
            sites.harbor.limitOriginSize();
            sites.isolate(sites.east);
            sites.advanceMillis(20_000);
            assertThat(partition.getCopiedNumbers(sites.harbor))
                    .hasSizeBetween(7, 75_000)
                    .endsWith(75_005);
            assertThat(sites.harbor.getProblemKinds()).contains(PartitionProblems.PEER_UNANSWERED);
        } else {
            sites.east.getLog(0).setHealth(SimulatedLog.Health.WRITABLE);
            sites.advanceMillis(120_000);
            assertHarborHas(75_006);
        }
    }

    /** Harbor's copy ends at offset 5, so the tail starts before, at or after that. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 10})
    void waitsAtALostTailWhileItsHolderHasNoBrokers(int lostOffset) {
        lagHarbor(() -> IntStream.range(0, 20).forEach(index -> partition.appendRecords(1)));
        sites.east.getLog(0).setHealth(SimulatedLog.Health.LEADERLESS);
        partition.loseTail(lostOffset, false);
        partition.appendRecords(1);
        sites.network.healAll();
        sites.advanceMillis(60_000);
        assertThat(sites.harbor.getProblemKinds()).contains(LongerCopyReporter.LONGER_COPY_AT_PEER);

        sites.east.getLog(0).setHealth(SimulatedLog.Health.WRITABLE);
        sites.advanceMillis(20_000);
        assertHarborHas(26);
        assertThat(sites.harbor.getProblemKinds()).isSubsetOf(PartitionProblems.ORIGIN_DIVERGED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAGapThatItPassesUnansweredUntilThePeerReturns(boolean losesTail) {
        lagHarbor(() -> IntStream.range(0, 20).forEach(index -> partition.appendRecords(1)));
        sites.isolate(sites.east);
        partition.loseTail(losesTail ? 10 : 25, false);
        partition.appendRecords(1);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(20_000);
        assertThat(partition.getCopiedNumbers(sites.harbor)).endsWith(losesTail ? 9 : 24, 25);
        assertThat(sites.harbor.getProblemKinds()).contains(PartitionProblems.PEER_UNANSWERED);

        IntStream.range(0, 2).forEach(index -> sites.harbor.restartWorker(index, () -> {}));
        sites.harbor.assignShards(0, 1);
        sites.network.healAll();
        sites.advanceMillis(20_000);

        assertThat(sites.harbor.getProblemKinds())
                .filteredOn(kind -> kind.contains("peer"))
                .isEqualTo(losesTail ? List.of(PartitionProblems.RECORDS_ONLY_AT_PEER) : List.of());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void reportsNoUnansweredGapAtAnElectionThatCannotHaveLostRecords(int electionCount) {
        sites.harbor.setOriginConfig(CopyConfigs.CLEAN_ELECTIONS_ANNOTATION, "true");
        sites.isolate(sites.east);
        restartHarbor();
        IntStream.range(0, electionCount)
                .forEach(index -> partition.getOriginLog().electLeader());
        partition.appendRecords(1);
        sites.advanceMillis(10_000);

        assertHarborHas(6);
        assertThat(sites.harbor.getProblemKinds().contains(PartitionProblems.PEER_UNANSWERED))
                .isEqualTo(electionCount == 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsNoUnansweredGapForAPeerThatWentDarkWhileTheCopyWasCurrent(boolean originReachesThePeerLonger) {
        sites.advanceMillis(10_000);
        sites.cut(sites.east, sites.harbor);
        if (originReachesThePeerLonger) {
            sites.advanceMillis(10_000);
            sites.cut(sites.north, sites.harbor);
            sites.advanceMillis(10_000);
        }
        sites.isolate(sites.east);
        sites.advanceMillis(20_000);
        for (int restartIndex = 0; restartIndex < 2; restartIndex++) {
            sites.cut(sites.north, sites.harbor);
            sites.advanceMillis(10_000);
            partition.getOriginLog().electLeader();
            partition.appendRecords(1);
            sites.heal(sites.north, sites.harbor);
            sites.advanceMillis(20_000);
        }

        assertHarborHas(7);
        assertThat(sites.harbor.getProblemKinds().contains(PartitionProblems.PEER_UNANSWERED))
                .isEqualTo(originReachesThePeerLonger);
    }

    @Test
    void reportsNoUnansweredGapInATopicThatIsNewerThanThePeersOutage() {
        try (ThreeSiteFixture newSites = new ThreeSiteFixture(new Random(1), 1, "delete", true)) {
            OriginHistoryModel model = new OriginHistoryModel(newSites, 0);
            newSites.isolate(newSites.east);
            model.appendRecords(1);
            newSites.advanceMillis(20_000);
            model.getOriginLog().electLeader();
            model.appendRecords(1);
            newSites.advanceMillis(10_000);

            assertThat(model.getCopiedNumbers(newSites.harbor)).hasSize(2);
            assertThat(newSites.harbor.getProblemKinds()).doesNotContain(PartitionProblems.PEER_UNANSWERED);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void settlesAFormerTopicOnceThePeerAnswers(int missedCount) {
        lagHarbor(() -> IntStream.range(0, missedCount).forEach(index -> partition.appendRecords(1)));
        sites.isolate(sites.east);
        sites.createOriginTopic();
        partition.startNewTopic();
        partition.appendRecords(1);
        sites.harbor.receiveTopicList();
        sites.harbor.limitOriginSize();
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(20_000);
        assertThat(sites.harbor.getProblemKinds()).contains(PartitionProblems.FORMER_TOPIC_UNFINISHED);

        sites.east.receiveTopicList();
        sites.network.healAll();
        sites.advanceMillis(30_000);

        assertThat(sites.harbor.getProblemKinds())
                .filteredOn(Incident.PASSED_RECORDS_KINDS::contains)
                .isEqualTo(missedCount == 0 ? List.of() : List.of(PartitionProblems.RECORDS_ONLY_AT_PEER));
    }

    @Test
    void waitsForTheOriginAtRecordsThatThePeerHasDeleted() {
        lagHarbor(() -> IntStream.range(0, 20).forEach(index -> partition.appendRecords(1)));
        partition.trimCopy(sites.east, sites.east.getLog(0).getEndOffset() - 2);

        loseNorth(10_000);
        assertHarborHas(5);
        assertThat(sites.harbor.getProblemKinds()).contains(LongerCopyReporter.LONGER_COPY_AT_PEER);

        sites.network.healAll();
        sites.advanceMillis(3_000);
        assertHarborHas(25);
        assertThat(sites.harbor.getProblemKinds()).doesNotContain(LongerCopyReporter.LONGER_COPY_AT_PEER);
    }

    /** Without its stored map, East has only its headers, which show the same for a loss and for an aborted transaction. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passesALossOfThePeerOnlyIfItsMapHasIt(boolean mapIsRebuilt) {
        lagHarbor(() -> partition.appendRecords(5));
        sites.isolate(sites.east);
        sites.advanceMillis(4_000);
        partition.appendRecords(5);
        partition.appendRecords(5);
        partition.deleteRecordsBefore(15);
        sites.heal(sites.north, sites.east);
        sites.advanceMillis(6_000);
        assertThat(partition.getCopiedNumbers(sites.east)).hasSize(15);
        if (mapIsRebuilt) {
            sites.east.restartWithoutOffsetSyncs();
        }
        loseNorth(20_000);
        assertThat(partition.getCopiedNumbers(sites.harbor)).hasSize(mapIsRebuilt ? 10 : 15);

        sites.network.healAll();
        sites.advanceMillis(3_000);
        assertThat(partition.getCopiedNumbers(sites.harbor)).hasSize(15);
        assertThat(sites.harbor.getProblemKinds()).contains("offsets_deleted");
    }

    /** A tombstone for such a record may be gone at both sites, so that its key would return for good. */
    @Test
    void getsNoRecordsThatTheOriginHasMerelyCompacted() {
        lagHarbor(() -> {
            partition.appendRecords(20);
            partition.getOriginLog().electLeader();
            partition.appendRecords(12);
        });
        partition.compactOrigin();
        sites.network.healAll();
        sites.advanceMillis(5_000);

        assertThat(partition.getCopiedNumbers(sites.harbor))
                .filteredOn(number -> number >= 5)
                .isEqualTo(partition.getOriginNumbers());
    }

    @Test
    void skipsRecordsThatAnotherApplicationWroteToThePeersCopy() {
        lagHarbor(() -> {
            partition.appendRecords(5);
            sites.advanceMillis(1_000);
            // The application has forwarded a header with the next origin offset.
            byte[] header = new OriginHeader(partition.getOriginLog().getTopicId(), 0, 10).encode();
            Header[] headers = {ProduceBatch.createHeader(OriginHeader.KEY, header)};
            sites.east.getLog(0).appendRecords(List.of(new LogRecord(0, 1, null, ByteBuffer.allocate(4), headers)));
            partition.appendTransaction(2, false);
            partition.appendRecords(5);
        });
        loseNorth(10_000);

        assertHarborHas(15);
    }

    @Test
    void refusesACopyOfAnotherHistoryWithTheSameCoordinates() {
        sites.isolate(sites.east);
        partition.appendRecords(5);
        sites.advanceMillis(4_000);
        sites.isolate(sites.harbor);
        sites.advanceMillis(4_000);
        partition.loseTailWithoutNewEpoch(5);
        partition.appendRecords(20);
        sites.heal(sites.north, sites.east);
        sites.advanceMillis(6_000);
        loseNorth(10_000);

        assertHarborHas(10);
    }

    @Test
    void servesNoSiteOutsideTheFlows() {
        lagHarbor(() -> partition.appendRecords(20));
        sites.east.config.set(
                TestConfigs.createThreeSites("flows: [{from: north, to: east}, {from: east, to: harbor}]"));
        loseNorth(10_000);

        assertHarborHas(5);
    }

    @Test
    void servesNoSiteThatOnlyTheOriginsFileExcludes() {
        lagHarbor(() -> partition.appendRecords(20));
        sites.east.setOriginConfig("sitemirror.targets", "east,!harbor");
        loseNorth(10_000);

        assertHarborHas(5);
    }

    @Test
    void waitsForTheOriginIfThePeerMayHaveMissedATombstoneToo() {
        sites.isolate(sites.harbor);
        sites.isolate(sites.east);
        sites.advanceMillis(4_000);
        appendCompactableRecords();
        partition.compactOrigin();
        sites.harbor.setTombstoneRetention(Duration.ofSeconds(30));
        sites.advanceMillis(40_000);
        sites.heal(sites.north, sites.east);
        sites.advanceMillis(10_000);
        assertThat(partition.getCopiedNumbers(sites.east)).endsWith(24);

        loseNorth(10_000);

        assertHarborHas(5);
        assertThat(sites.harbor.getProblemKinds()).contains(LongerCopyReporter.LONGER_COPY_AT_PEER);
    }

    @Test
    void continuesAfterAMarkerAtWhichTheOriginLostItsTail() {
        lagHarbor(() -> {
            partition.appendTransaction(3, true);
            partition.appendTransaction(2, false);
            sites.advanceMillis(1_000);
            partition.loseTail(9, false);
            partition.appendRecords(5);
        });

        loseNorth(10_000);

        assertHarborHas(13);
    }

    /** East's append is held back, so the tail is still in its queue when Harbor asks. */
    @Test
    void getsATailThatThePeerHadOnlyQueuedWhenARestoredOriginReusedItsLeaderEpoch() {
        sites.isolate(sites.harbor);
        sites.advanceMillis(4_000);
        sites.east.getLog(0).setAppendError(new NotEnoughReplicasException("The append is held back"));
        partition.getOriginLog().electLeader();
        partition.appendRecords(10);
        sites.advanceMillis(5_000);
        sites.isolate(sites.north);
        sites.north.restartWorker(0, () -> partition.loseTail(5, true));
        sites.north.assignShards(0);
        partition.appendRecords(3);
        sites.heal(sites.east, sites.harbor);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(4_000);

        sites.east.getLog(0).setAppendError(null);
        sites.advanceMillis(5_000);
        sites.network.healAll();
        sites.advanceMillis(20_000);

        assertHarborHas(18);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void agreesWithItsPeerOnAKilledWorkersDelayedBatch(boolean arrivesBeforeTheQuestion) {
        try (ThreeSiteFixture shardedSites = new ThreeSiteFixture(new Random(1), 2, "delete", true)) {
            OriginHistoryModel model = new OriginHistoryModel(shardedSites, 0);
            shardedSites.east.assignShards(0, 0);
            model.appendRecords(5);
            shardedSites.advanceMillis(5_000);
            shardedSites.isolate(shardedSites.harbor);
            shardedSites.advanceMillis(4_000);
            Runnable sendDelayedBatch = shardedSites.east.cluster.delayNextProduceRequest();
            model.appendRecords(3);
            shardedSites.advanceMillis(300);
            shardedSites.isolate(shardedSites.north);
            shardedSites.east.restartWorker(0, () -> {});
            shardedSites.east.assignShards(1, 1);
            shardedSites.advanceMillis(1_000);
            shardedSites.north.restartWorker(0, () -> model.loseTail(5, false));
            shardedSites.north.assignShards(0);
            model.appendRecords(1);
            shardedSites.heal(shardedSites.east, shardedSites.harbor);
            shardedSites.heal(shardedSites.north, shardedSites.harbor);

            shardedSites.advanceMillis(arrivesBeforeTheQuestion ? 0 : 5_000);
            sendDelayedBatch.run();
            shardedSites.advanceMillis(5_000);
            shardedSites.network.healAll();
            shardedSites.advanceMillis(30_000);

            assertThat(model.getCopiedNumbers(shardedSites.harbor))
                    .isEqualTo(model.getCopiedNumbers(shardedSites.east))
                    .hasSize(arrivesBeforeTheQuestion ? 9 : 6);
        }
    }

    @Test
    void skipsNoRecordOfARestoredOriginThatHasInheritedAHistoryId() {
        for (int recordCount : new int[] {10, 5}) {
            partition.getOriginLog().electLeader();
            partition.appendRecords(recordCount);
            sites.advanceMillis(2_000);
            partition.appendRecords(1);
            sites.advanceMillis(2_000);
        }
        lagHarbor(() -> {
            sites.north.restartWorker(0, () -> {
                partition.loseTail(16, true);
                partition.restoreOnlyLog(5, 1);
                partition.appendRecords(20);
            });
            sites.north.assignShards(0);
            sites.advanceMillis(15_000);
        });

        loseNorth(20_000);

        assertHarborHas(42);
    }

    /** Harbor has no peer at the gap, so it has no incident from which an audit could start. */
    @Test
    void reportsALostTailThatItHasPassedOnceUntilAnAcknowledgement() {
        lagHarbor(() -> partition.appendRecords(20));
        MirrorConfig config = sites.harbor.config.get();
        sites.harbor.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: harbor}]"));
        partition.loseTail(0, false);
        partition.appendRecords(1);
        sites.network.healAll();
        sites.advanceMillis(20_000);
        sites.harbor.config.set(config);

        restartHarbor();
        IncidentLedger incidents = sites.harbor.problems.getIncidents();
        Incident incident = incidents.findOpenIncident(
                Incident.toKey(PartitionProblems.RECORDS_ONLY_AT_PEER, ThreeSiteFixture.COPY + "-0"));
        assertThat(incident).extracting(Incident::cause).asString().contains("Site east", "offset 24");

        incidents.withdrawIncident(incident);
        restartHarbor();
        assertThat(sites.harbor.getProblemKinds()).doesNotContain(PartitionProblems.RECORDS_ONLY_AT_PEER);
    }

    @ParameterizedTest
    @CsvSource({"delete, 0, true", "delete, 2, true", "delete, 2, false", "compact, 2, true"})
    void fillsANewSiteFromTwoPeers(String cleanupPolicy, int electionCount, boolean originLost) {
        try (ThreeSiteFixture fourSites = new ThreeSiteFixture(new Random(1), 1, cleanupPolicy, true)) {
            OriginHistoryModel model = new OriginHistoryModel(fourSites, 0);
            for (int index = 0; index <= electionCount; index++) {
                model.appendRecords(5);
                model.appendTransaction(2, index > 0);
                fourSites.advanceMillis(5_000);
                model.getOriginLog().electLeader();
            }
            fourSites.isolate(fourSites.north);
            fourSites.network.cut("north", "south");
            ThreeSiteFixture.Site south = fourSites.addSouth();
            if (originLost) {
                List.of(fourSites.east, fourSites.harbor, south).forEach(ThreeSiteFixture.Site::declareOriginLost);
            }

            fourSites.advanceMillis(30_000);

            assertThat(model.getCopiedNumbers(south)).hasSize(model.getRecordCount());
            model.checkCopy(south, false);
            assertThat(south.getProblemKinds()).noneMatch(kind -> kind.contains("peer"));
        }
    }

    @Test
    void namesThePeerUntilItsRecordsAreAppended() {
        lagHarbor(() -> partition.appendRecords(20));
        sites.harbor.getLog(0).setAppendError(new NotEnoughReplicasException("The append is held back"));
        sites.harbor.declareOriginLost();
        loseNorth(20_000);

        assertHarborHas(5);
        assertThat(sites.harbor.getProblemKinds()).contains(LongerCopyReporter.LONGER_COPY_AT_PEER);
    }

    /** South has passed the lost tail while East was unreachable, and answers Harbor first. */
    @Test
    void asksTheOtherPeersAtANewLeaderEpochOfAPeersStream() {
        ThreeSiteFixture.Site south = sites.addSouth();
        sites.advanceMillis(5_000);
        sites.isolate(sites.harbor);
        sites.isolate(south);
        sites.advanceMillis(4_000);
        partition.appendRecords(5);
        partition.appendRecords(5);
        sites.advanceMillis(1_000);
        sites.isolate(sites.east);
        partition.loseTail(10, false);
        partition.appendRecords(5);
        sites.heal(sites.north, south);
        sites.advanceMillis(20_000);
        assertThat(partition.getCopiedNumbers(south)).hasSize(15);

        sites.harbor.config.set(TestConfigs.createSites("north", "south", "harbor", "east"));
        sites.heal(south, sites.harbor);
        sites.heal(sites.east, sites.harbor);
        sites.advanceMillis(30_000);

        assertHarborHas(20);
    }

    @Test
    void servesNoCopyToItsOrigin() {
        List<CopyListener.End> ends = new ArrayList<>();
        OriginPosition start = new OriginPosition(partition.getOriginLog().getTopicId(), -1, 0);
        sites.north
                .workers[0]
                .feed()
                .createPeerFeed(sites.north.config::get)
                .subscribe(
                        "east",
                        new OriginPartition("north", ThreeSiteFixture.TOPIC, 0),
                        new CopyRequest(
                                        start,
                                        TargetCopy.createEmpty(true),
                                        new OriginState(
                                                OriginState.Verdict.NONE,
                                                null,
                                                null,
                                                null,
                                                false,
                                                0,
                                                TombstoneCoverage.NONE),
                                        true)
                                .withFollow(),
                        new CopyListener() {
                            @Override
                            public void onHistory(OriginHistory history, long segmentHistoryId) {}

                            @Override
                            public void onFound(CopyStart copyStart) {
                                throw new AssertionError("East has accepted a subscription of the origin");
                            }

                            @Override
                            public void onBlock(RecordBlock block) {
                                throw new AssertionError("East has sent records to their origin");
                            }

                            @Override
                            public void onEnd(End end) {
                                ends.add(end);
                            }
                        });
        sites.advanceMillis(1_000);

        assertThat(ends).containsExactly(CopyListener.End.COMPLETE);
    }

    @Test
    void reportsAFormerTopicThatAnUnreachablePeerMayHoldMoreOf() {
        lagHarbor(() -> partition.appendRecords(20));
        sites.createOriginTopic();
        partition.startNewTopic();
        partition.appendRecords(1);
        sites.harbor.receiveTopicList();
        sites.harbor.limitOriginSize();
        sites.isolate(sites.east);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(10_000);

        assertThat(partition.getCopiedNumbers(sites.harbor)).containsExactly(0, 1, 2, 3, 4, 25);
        assertThat(sites.harbor.getProblemKinds()).contains(PartitionProblems.FORMER_TOPIC_UNFINISHED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsAtALostTailWhileOnlyTheOriginReachesItsHolder(boolean operatorEndsWait) {
        lagHarbor(() -> IntStream.range(0, 20).forEach(index -> partition.appendRecords(1)));
        partition.loseTail(10, false);
        partition.appendRecords(1);

        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(60_000);
        assertHarborHas(10);
        assertThat(sites.harbor.getProblemKinds()).contains(LongerCopyReporter.LONGER_COPY_AT_PEER);

        if (operatorEndsWait) {
            sites.harbor.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: harbor}]"));
        } else {
            sites.heal(sites.east, sites.harbor);
        }
        sites.advanceMillis(10_000);
        assertThat(partition.getCopiedNumbers(sites.harbor))
                .hasSize(operatorEndsWait ? 11 : 26)
                .endsWith(25);
        assertThat(sites.harbor.getProblemKinds()).doesNotContain(LongerCopyReporter.LONGER_COPY_AT_PEER);
    }

    @Test
    void passesAnElectionAndACommonLostTailWhileOnlyTheOriginReachesThePeer() {
        sites.cut(sites.east, sites.harbor);
        sites.advanceMillis(10_000);
        partition.getOriginLog().electLeader();
        partition.appendRecords(5);
        sites.advanceMillis(1_000);
        assertHarborHas(10);

        partition.loseTail(5, false);
        partition.appendRecords(5);
        sites.advanceMillis(2_000);
        assertHarborHas(15);
    }

    @Test
    void passesANewLeaderEpochAfterATimeoutIfAConnectedPeerDoesNotAnswer() {
        IntStream.range(0, 2).forEach(index -> sites.east.workers[index].sink().close());
        partition.getOriginLog().electLeader();
        partition.appendRecords(1);
        sites.advanceMillis(14_000);
        assertHarborHas(5);

        sites.advanceMillis(3_000);
        assertHarborHas(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForAnAnswerThatIsQueuedBehindTheRecordsOfOtherPartitions(boolean recreatesTopic) {
        try (ThreeSiteFixture slowSites = new ThreeSiteFixture(new Random(1), 40, "delete", true)) {
            List<OriginHistoryModel> partitions = IntStream.range(0, 40)
                    .mapToObj(index -> new OriginHistoryModel(slowSites, index))
                    .toList();
            partitions.forEach(model -> model.appendRecords(5));
            slowSites.advanceMillis(5_000);
            slowSites.isolate(slowSites.harbor);
            slowSites.advanceMillis(4_000);
            partitions.forEach(model -> IntStream.range(0, 60).forEach(index -> model.appendRecords(50)));
            slowSites.advanceMillis(5_000);
            if (recreatesTopic) {
                slowSites.createOriginTopic();
                partitions.forEach(OriginHistoryModel::startNewTopic);
                slowSites.harbor.receiveTopicList();
            } else {
                partitions.forEach(model -> model.loseTail(5, false));
            }
            partitions.forEach(model -> model.appendRecords(1));
            slowSites.network.setRate("east", "harbor", 1_000);
            slowSites.heal(slowSites.east, slowSites.harbor);
            slowSites.heal(slowSites.north, slowSites.harbor);
            slowSites.advanceMillis(60_000);
            slowSites.network.setRate("east", "harbor", 1_000_000);
            slowSites.advanceMillis(30_000);

            assertThat(partitions)
                    .extracting(
                            model -> model.getCopiedNumbers(slowSites.harbor).size())
                    .containsOnly(3_006);
            partitions.forEach(model -> model.checkCopy(slowSites.harbor, false));
        }
    }

    @Test
    void isNotDelayedByAPeerThatIgnoresSubscriptionsToCopies() {
        sites.east.workers[0].server().close();
        sites.east.workers[1].server().close();
        sites.advanceMillis(0);
        sites.east.serveAsEarlierRelease();
        sites.advanceMillis(1_000);
        partition.getOriginLog().electLeader();
        partition.appendRecords(1);
        sites.advanceMillis(700);

        assertHarborHas(6);
    }

    /** Runs {@code writes} at North while only East receives them. */
    /** The last four records have their own batch in a copy, which its cleaner leaves alone. */
    private void appendCompactableRecords() {
        IntStream.range(0, 16).forEach(index -> partition.appendRecords(1));
        sites.advanceMillis(1_000);
        partition.appendRecords(4);
    }

    private void lagHarbor(Runnable writes) {
        sites.isolate(sites.harbor);
        sites.advanceMillis(4_000);
        writes.run();
        sites.advanceMillis(5_000);
    }

    private void restartHarbor() {
        IntStream.range(0, 2).forEach(index -> sites.harbor.restartWorker(index, () -> {}));
        sites.harbor.assignShards(0, 1);
        sites.advanceMillis(30_000);
    }

    private void loseNorth(long durationMs) {
        sites.isolate(sites.north);
        sites.heal(sites.east, sites.harbor);
        sites.advanceMillis(durationMs);
    }

    private long getHarborLagMs() {
        return Arrays.stream(sites.harbor.workers)
                .flatMap(worker -> worker.sink().getStatus().stream())
                .mapToLong(FlowStatus::lagMs)
                .max()
                .orElseThrow();
    }

    private void assertHarborHas(int recordCount) {
        assertThat(partition.getCopiedNumbers(sites.harbor))
                .isEqualTo(IntStream.range(0, recordCount).boxed().toList());
    }
}
