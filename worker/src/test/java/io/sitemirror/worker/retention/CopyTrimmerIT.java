package io.sitemirror.worker.retention;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyLimits;
import io.sitemirror.worker.topic.FormerTopics;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site {@code harbor} trims a real copy of {@code north}, with the default delay of 1 hour and 24 hours for {@code east}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CopyTrimmerIT {
    private static final Duration DELAY = Duration.ofHours(1);
    private static final Duration PEER_RETENTION = Duration.ofHours(24);
    private static final Duration RETENTION = Duration.ofDays(7);

    private final EmbeddedKafka kafka = new EmbeddedKafka(
            1,
            Map.of(
                    "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                    "allow.everyone.if.no.acl.found", "true",
                    "log.initial.task.delay.ms", "0",
                    "log.retention.check.interval.ms", "100"));
    private TrimmerFixture harbor;

    @BeforeEach
    void createCopy() {
        harbor = new TrimmerFixture(kafka);
    }

    @AfterEach
    void closeClients() {
        harbor.close();
    }

    @AfterAll
    void stopBroker() throws Exception {
        kafka.close();
    }

    @Test
    void followsTheLogStartAfterTheDelayAndAcrossAChangeOfLeader() {
        harbor.copyRecords(0, 100);
        harbor.originStartOffset = 40;
        assertThat(harbor.trimAfter(Duration.ZERO)).isZero();
        harbor.originStartOffset = 100;
        assertThat(harbor.trimAfter(DELAY.minusMinutes(1))).isZero();

        harbor.replaceLeader();
        assertThat(harbor.trimAfter(Duration.ofMinutes(1))).isEqualTo(40);
        assertThat(harbor.trimAfter(DELAY)).isEqualTo(100);
        assertThat(harbor.problems.getProblems()).isEmpty();
    }

    @Test
    void deletesNothingWhileTheOriginIsDarkNorWhatItsRestoreBringsBack() {
        harbor.copyRecords(0, 100);
        harbor.originStartOffset = 20;
        harbor.trimAfter(Duration.ZERO);
        harbor.originStartOffset = 60;
        harbor.trimAfter(DELAY.dividedBy(2));
        harbor.unreachableSites = Set.of("north");
        assertThat(harbor.trimAfter(Duration.ofDays(365))).isZero();

        harbor.unreachableSites = Set.of();
        harbor.originStartOffset = 30;
        assertThat(harbor.trimAfter(Duration.ZERO)).isEqualTo(20);
        assertThat(harbor.trimAfter(DELAY)).isEqualTo(30);
    }

    @Test
    void followsTheLogStartThroughAPeerWhileOnlyThePathToTheOriginIsCut() {
        harbor.copyRecords(0, 100);
        harbor.originStartOffset = 40;
        harbor.unreachableSites = Set.of("north");
        for (int round = 0; round < 3; round++) {
            assertThat(harbor.trimAfter(DELAY)).isZero();
        }
        assertThat(harbor.problems.getProblems()).isEmpty();

        harbor.peerReachesOrigin = true;
        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.trimAfter(DELAY)).isEqualTo(40);
    }

    @Test
    void leaderWithAStaleCatalogDeletesNothingFromACopyThatWasCreatedAgain() {
        harbor.copyRecords(0, 100);
        harbor.originStartOffset = 40;
        harbor.trimAfter(Duration.ZERO);

        harbor.replaceCopy(100);

        assertThat(harbor.trimAfter(DELAY)).isZero();
    }

    /** Only those records show a successor where to resume. */
    @Test
    void deletesNoRecordBeyondTheStoredMap() {
        harbor.copyRecords(0, 60);
        harbor.copyRecordsWithoutStoringTheMap(60, 100);
        harbor.originStartOffset = 100;
        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.trimAfter(Duration.ofDays(365))).isEqualTo(60);
    }

    /** Every third origin offset is a marker, so the offset map has evicted most ranges. */
    @ParameterizedTest
    @CsvSource({"1, 1", "4502, 3002", "4503, 3002", "10000, 6667"})
    void findsTheLogStartOfATransactionalOriginByHeaders(long originStartOffset, long expectedOffset) {
        harbor.copyOffsets(LongStream.range(0, 30_000).filter(offset -> offset % 3 != 2));
        harbor.originStartOffset = originStartOffset;
        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.trimAfter(DELAY)).isEqualTo(expectedOffset);
    }

    @Test
    void forwardedHeadersDoNotDeleteRetainedRecords() {
        harbor.copyRecords(0, 3_000);
        harbor.republishRecords(0, 15_000);
        harbor.copyRecords(3_000, 3_010);
        harbor.copyRecords(3_020, 3_030);
        harbor.forgetRanges();
        harbor.originStartOffset = 2_500;
        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.trimAfter(DELAY)).isEqualTo(2_500);
    }

    @Test
    void keepsTheRecordsOfARebuiltOriginForTheirRetentionFromItsReturn() {
        harbor.copyRecords(0, 100);
        harbor.unreachableSites = Set.of("north");
        harbor.trimAfter(Duration.ofDays(30));
        harbor.unreachableSites = Set.of();
        harbor.recreateOrigin();
        harbor.copyRecords(0, 500);
        harbor.originStartOffset = 300;
        harbor.trimAfter(Duration.ZERO);

        harbor.originConfigs = Map.of("retention.ms", "1000");
        harbor.replaceLeader();
        assertThat(harbor.trimAfter(RETENTION)).isZero();
        assertThat(harbor.trimAfter(DELAY)).isEqualTo(400);
    }

    @Test
    void followsTheLogStartUpToALostTailAndKeepsThatForTheRetention() {
        harbor.copyRecords(0, 100);
        harbor.loseTailFrom(80);
        harbor.copyRecords(80, 200);
        harbor.originStartOffset = 150;
        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.trimAfter(DELAY)).isEqualTo(80);
        assertThat(harbor.trimAfter(RETENTION)).isEqualTo(170);
    }

    @Test
    void expiredLostTailDeletesNoEarlierRecordThatTheOriginHolds() {
        harbor.copyRecords(0, 100);
        harbor.loseTailFrom(80);
        harbor.copyRecords(80, 200);
        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.trimAfter(Duration.ofDays(365))).isZero();
    }

    @Test
    void lostTailOfASizeLimitedOriginStaysUntilAsManyLaterRecordsAreDeleted() {
        harbor.originConfigs = Map.of("retention.ms", "-1", "retention.bytes", "1000");
        harbor.copyRecords(0, 100);
        harbor.loseTailFrom(80);
        harbor.copyRecords(80, 200);
        harbor.originStartOffset = 99;
        harbor.trimAfter(Duration.ZERO);
        harbor.originStartOffset = 100;

        assertThat(harbor.trimAfter(DELAY)).isEqualTo(80);
        assertThat(harbor.trimAfter(DELAY)).isEqualTo(120);
    }

    @Test
    void reportsFormerRecordsWithoutATimeLimitThatPreventTheDeletion() {
        harbor.originConfigs = Map.of("retention.ms", "-1");
        harbor.copyRecords(0, 100);
        harbor.recreateOrigin();
        harbor.copyRecords(0, 500);
        harbor.originStartOffset = 300;
        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.trimAfter(Duration.ofDays(365))).isZero();
        assertThat(harbor.problems.getProblems())
                .singleElement()
                .returns("copy_unbounded", Problem::kind)
                .matches(problem -> problem.fix().contains("below 100"));
    }

    @Test
    void copyOfADeletedOriginExpiresUnlessAnOperatorHasSetItsRetention() {
        harbor.copyRecords(0, 100);
        harbor.exported = false;
        harbor.trimAfter(Duration.ZERO);
        assertThat(harbor.trimAfter(RETENTION)).isZero();

        String derivedValue = harbor.getConfig("retention.ms");
        harbor.setConfigs(Map.of("retention.ms", "-1"));
        assertThat(harbor.trimAfter(DELAY)).isZero();
        harbor.setConfigs(Map.of("retention.ms", derivedValue));
        assertThat(harbor.trimAfter(Duration.ZERO)).isEqualTo(100);
    }

    @Test
    void deletesAnAdoptedPrefixOnceTheOriginHasNoneOfIt() {
        harbor.republishRecords(0, 70);
        harbor.prefix = new AdoptedPrefix(70, new OriginPosition(harbor.originTopicId, -1, 50));
        harbor.copyRecords(50, 100);
        harbor.originStartOffset = 49;
        harbor.trimAfter(Duration.ZERO);
        harbor.originStartOffset = 60;

        assertThat(harbor.trimAfter(DELAY)).isZero();
        assertThat(harbor.trimAfter(DELAY)).isEqualTo(80);
    }

    @Test
    void keepsWhatAnUnreachablePeerLacksUpToTheLimit() {
        harbor.copyRecords(0, 30);
        harbor.trimAfter(Duration.ZERO);
        harbor.unreachableSites = Set.of("east");
        harbor.copyRecords(30, 100);
        harbor.originStartOffset = 80;
        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.trimAfter(DELAY)).as("the peer's last record").isEqualTo(29);
        harbor.replaceLeader();
        assertThat(harbor.trimAfter(PEER_RETENTION.minusMinutes(1))).isEqualTo(29);
        assertThat(harbor.trimAfter(Duration.ofMinutes(1))).isEqualTo(80);
    }

    /** The origin's offsets are sparse, so that 250 records span 250,000 of them. */
    @Test
    void keepsAnyNumberOfOffsetsForAPeerUntilADiskIsFull() {
        harbor.setConfigFile("replication: {min-free-disk-percent: 0}");
        harbor.unreachableSites = Set.of("east");
        harbor.copyOffsets(LongStream.range(0, 250).map(index -> index * 1_000));
        harbor.originStartOffset = 249_001;
        harbor.trimAfter(Duration.ZERO);
        assertThat(harbor.trimAfter(PEER_RETENTION)).isZero();
        assertThat(harbor.problems.getProblems()).isEmpty();

        harbor.setConfigFile("replication: {min-free-disk-percent: 100}");
        assertThat(harbor.trimAfter(Duration.ZERO)).isEqualTo(150);
        assertThat(harbor.problems.getProblems()).extracting(Problem::kind).containsExactly("peer_retention_shortened");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void followsAPurgeOfAnOriginThatIsOnlyCompactedAgain(boolean seenWithDeletePolicy) {
        harbor.copyRecords(0, 55);
        harbor.originStartOffset = 50;
        if (seenWithDeletePolicy) {
            harbor.originConfigs = Map.of("cleanup.policy", "compact,delete");
            harbor.trimAfter(Duration.ZERO);
        }
        harbor.originConfigs = Map.of("cleanup.policy", "compact");
        harbor.applyLimits();
        assertThat(harbor.trimAfter(Duration.ZERO)).isZero();
        assertThat(harbor.getLimits()).isEqualTo(CopyLimits.NONE);

        assertThat(harbor.trimAfter(DELAY)).isZero();
        harbor.applyLimits();
        assertThat(harbor.trimAfter(Duration.ZERO)).isEqualTo(50);
        assertThat(harbor.getLimits()).isEqualTo(CopyLimits.NONE);
        assertThat(harbor.problems.getProblems()).isEmpty();
    }

    @Test
    void keepsWhatALaggingPeerLacksUntilItHasCaughtUp() {
        harbor.copyRecords(0, 30);
        harbor.pausePeer();
        harbor.copyRecords(30, 100);
        harbor.originStartOffset = 100;
        harbor.trimAfter(Duration.ZERO);
        assertThat(harbor.trimAfter(DELAY)).isEqualTo(29);

        harbor.resumePeer();
        assertThat(harbor.trimAfter(Duration.ZERO)).isEqualTo(100);
    }

    @Test
    void postponesCompactionWhileAnotherSiteMayLackRecords() {
        CopyLimits postponed = new CopyLimits(PEER_RETENTION.toMillis(), false, false);
        harbor.originConfigs = Map.of("cleanup.policy", "compact");
        harbor.copyRecords(0, 30);
        harbor.pausePeer();
        harbor.copyRecords(30, 100);
        harbor.trimAfter(Duration.ZERO);
        assertThat(harbor.getLimits()).isEqualTo(CopyLimits.NONE);
        harbor.trimAfter(Duration.ZERO);
        assertThat(harbor.getLimits()).isEqualTo(postponed);

        harbor.resumePeer();
        harbor.trimAfter(Duration.ZERO);
        assertThat(harbor.getLimits()).isEqualTo(CopyLimits.NONE);
        harbor.unreachableSites = Set.of("east");
        assertThat(harbor.getLimits()).isEqualTo(postponed);
    }

    @Test
    void keepsRecordsForAKeptRetentionAndForALongerOverride() {
        harbor.copyRecords(0, 100);
        harbor.originStartOffset = 50;
        harbor.keptLimits = Map.of("retention.ms", Duration.ofDays(30).toMillis());
        harbor.trimAfter(Duration.ZERO);
        assertThat(harbor.trimAfter(Duration.ofDays(29))).isZero();

        harbor.setConfigFile("topics: {overrides: [{pattern: '.*', configs: {retention.ms: -1}}]}");
        assertThat(harbor.trimAfter(Duration.ofDays(2))).isZero();
        harbor.setConfigFile("");
        assertThat(harbor.trimAfter(Duration.ZERO)).isEqualTo(50);
    }

    @Test
    void offersPeersThePartitionsAndLimitsOfAFormerTopicButNotAnOperators() {
        harbor.keptLimits = Map.of("retention.ms", Long.MAX_VALUE);
        harbor.copyRecords(0, 10);
        assertThat(harbor.findFormerTopics(12, 0)).isEqualTo(FormerTopics.NONE);
        harbor.recreateOrigin();
        assertThat(harbor.findFormerTopics(12, 2)).isEqualTo(new FormerTopics(3, harbor.keptLimits));
    }

    @Test
    void retainsFormerRecordsUntilTheLastOneIsDeleted() {
        harbor.copyRecords(0, 10);
        harbor.recreateOrigin();
        assertThat(harbor.mayRetainFormerRecords())
                .as("before the new topic has started")
                .isTrue();
        harbor.copyRecords(0, 10);
        harbor.deleteRecordsBefore(9);
        assertThat(harbor.mayRetainFormerRecords()).isTrue();

        harbor.deleteRecordsBefore(10);

        assertThat(harbor.mayRetainFormerRecords()).isFalse();
    }

    @Test
    void entriesAfterTheLastRecordOfASurplusPartitionAreNoFormerRecords() {
        harbor.copyRecords(0, 10);
        harbor.republishRecords(0, 1);
        assertThat(harbor.mayRetainRecordsInSurplusPartition()).isTrue();

        harbor.deleteRecordsBefore(10);

        expectFailure(
                "acl-cleanup-exposes-former-records",
                "only markers remain",
                () -> assertThat(harbor.mayRetainRecordsInSurplusPartition())
                        .as("only markers remain")
                        .isFalse());
    }

    @Test
    void emptyFormerTopicLeavesNoRecords() {
        harbor.recreateOrigin();
        harbor.copyRecords(0, 10);

        assertThat(harbor.mayRetainFormerRecords()).isFalse();
    }

    @Test
    void ignoresTheLogStartOfAnotherTopicWithTheOriginsName() {
        harbor.copyRecords(0, 100);
        harbor.answeredTopicId = Uuid.randomUuid();
        harbor.originStartOffset = 50;
        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.trimAfter(Duration.ofDays(365))).isZero();
    }

    @Test
    void reportsAnOriginThatKeepsFailing() {
        harbor.copyRecords(0, 1);
        harbor.originFailure = new KafkaException("orders-0 is unreadable");
        harbor.trimAfter(Duration.ZERO);
        assertThat(harbor.problems.getProblems()).isEmpty();
        harbor.trimAfter(Duration.ZERO);
        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.problems.getProblems().toString()).contains("copy_trimming_failed", "orders-0 is unreadable");
    }

    @Test
    void withoutTheDeleteAclACopyKeepsItsRecordsAndStopsOnAFullDisk() {
        harbor.denyDeletion();
        harbor.copyRecords(0, 4);
        harbor.setConfigFile("replication: {min-free-disk-percent: 0}");
        harbor.originStartOffset = 2;
        harbor.trimAfter(Duration.ZERO);
        assertThat(harbor.problems.getProblems().toString())
                .contains("copy_deletion_denied", "Grant the workers Delete on the topic prefix 'north.'");
        assertThat(harbor.trimAfter(DELAY)).isZero();
        assertThat(harbor.getLimits()).as("limits while the disk has room").isEqualTo(CopyLimits.NONE);

        harbor.setConfigFile("replication: {min-free-disk-percent: 100}");
        assertThat(harbor.trimAfter(Duration.ZERO)).isZero();
        assertThat(harbor.getLimits()).isEqualTo(new CopyLimits(0, false, true));
        harbor.applyLimits();
        assertThat(harbor.getConfig("retention.ms")).isEqualTo("7310000000000000");
        assertThat(harbor.problems.getProblems()).extracting(Problem::kind).containsExactly("copy_deletion_denied");
    }

    /** Release 0.3.0 set such a limit without the Delete ACL, and a topic policy can enforce one. */
    @ParameterizedTest
    @CsvSource({"true, 2", "false, 2", "true, 4"})
    void reportsRecordsThatTheBrokersHaveExpiredBeforeTheOrigin(boolean lacksDeleteAcl, int expiredCount) {
        for (int index = 0; index < 4; index++) {
            harbor.copyLargeRecord(Duration.ofDays(index < expiredCount ? 30 : 1), 700_000);
        }
        String derivedValue = harbor.getConfig("retention.ms");
        harbor.setConfigs(Map.of("retention.ms", Long.toString(RETENTION.toMillis())));
        await().until(() -> harbor.getStartOffset() == expiredCount);
        if (lacksDeleteAcl) {
            harbor.denyDeletion();
            harbor.setConfigs(Map.of("retention.ms", derivedValue));
        }
        harbor.originStartOffset = 1;

        harbor.trimAfter(Duration.ZERO);

        assertThat(harbor.problems.getProblems())
                .filteredOn(problem -> !problem.kind().equals("copy_deletion_denied"))
                .singleElement()
                .returns("copy_expired_early", Problem::kind)
                .matches(problem -> problem.cause().contains("below origin offset " + expiredCount));
    }

    @Test
    void followsAgainOnceTheDeleteAclIsGranted() {
        var denial = harbor.denyDeletion();
        harbor.copyRecords(0, 100);
        harbor.originStartOffset = 50;
        harbor.trimAfter(Duration.ZERO);
        assertThat(harbor.trimAfter(DELAY)).isZero();

        getResult(harbor.admin.deleteAcls(Set.of(denial.toFilter())).all());
        await().pollInSameThread().until(() -> harbor.trimAfter(Duration.ZERO) == 50);
        assertThat(harbor.problems.getProblems()).isEmpty();
        assertThat(harbor.getLimits()).isEqualTo(CopyLimits.NONE);
    }
}
