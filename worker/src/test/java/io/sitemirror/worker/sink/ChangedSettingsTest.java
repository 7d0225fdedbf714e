package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.sink.ThreeSiteFixture.Site;
import io.sitemirror.worker.source.SimulatedSettingsReader;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.Restriction;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** North changes a topic's ACLs or cleanup policy, and stores records before its leader has noticed. */
class ChangedSettingsTest {
    private static final String TOPIC = ThreeSiteFixture.TOPIC;

    private ThreeSiteFixture sites;
    private OriginHistoryModel partition;
    private SimulatedSettingsReader.Settings brokers;

    @AfterEach
    void closeSites() {
        sites.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsAfterARestrictionWaitUntilEachTargetHasAppliedIt(boolean removesGrant) {
        startWithAuthorizer(1);
        if (removesGrant) {
            brokers.acls.clear();
        } else {
            brokers.acls.add(createAcl(TOPIC, "analyst", AclPermissionType.DENY));
        }
        partition.appendRecords(10);
        assertRecordCounts(5, 5);

        runLeaderCycle("delete", 1);
        assertRecordCounts(5, 5);

        sites.east.receiveTopicList();
        assertRecordCounts(15, 5);
        sites.harbor.receiveTopicList();
        assertRecordCounts(15, 15);
    }

    @Test
    void newGrantWaitsOnlyForTheOriginsLeader() {
        startWithAuthorizer(1);
        brokers.acls.add(createAcl(TOPIC, "auditor", AclPermissionType.ALLOW));
        partition.appendRecords(10);
        sites.advanceMillis(1_000);

        runLeaderCycle("delete", 0);

        assertRecordCounts(15, 15);
    }

    @Test
    void aclOfAnotherTopicDelaysNothing() {
        startWithAuthorizer(1);
        brokers.acls.add(createAcl("payroll", "analyst", AclPermissionType.DENY));
        partition.appendRecords(10);

        assertRecordCounts(15, 15);
    }

    @Test
    void failedLookupDelaysRecordsUnlessTheTopicIsExempt() {
        startWithAuthorizer(1);
        brokers.failure = new DisconnectException();
        partition.appendRecords(5);
        assertRecordCounts(5, 5);
        brokers.failure = null;
        assertRecordCounts(10, 10);

        brokers.failure = new ClusterAuthorizationException("Describe");
        partition.appendRecords(5);
        assertRecordCounts(10, 10);
        sites.north.config.set(TestConfigs.createThreeSites("replication: {acl-exempt-topics: [orders]}"));
        assertRecordCounts(15, 15);
    }

    @Test
    void uncompactedTopicWithoutAnAuthorizerNeedsNoLookup() {
        startSites(1, "delete");

        assertThat(brokers.requestCount).isZero();
    }

    /** Lookups take up to 700 ms, so they overlap each other, the writes and the restriction. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void noRecordOutrunsARestrictionUnderContinuousWrites(int seed) {
        startWithAuthorizer(seed);
        Random random = new Random(seed);
        int permittedCount = 5 + appendContinuously(random, 100);
        assertThat(sites.east.getLog(0).getRecordHistory()).hasSizeGreaterThan(5);

        brokers.acls.clear();
        int totalCount = permittedCount + appendContinuously(random, 50);
        runLeaderCycle("delete", 1);
        totalCount += appendContinuously(random, 50);
        assertThat(sites.east.getLog(0).getRecordHistory()).hasSizeLessThanOrEqualTo(permittedCount);
        assertThat(sites.harbor.getLog(0).getRecordHistory()).hasSizeLessThanOrEqualTo(permittedCount);

        sites.east.receiveTopicList();
        sites.harbor.receiveTopicList();
        assertRecordCounts(totalCount, totalCount);
    }

    @Test
    void recordsAfterTheEndOfCompactionWaitUntilEachCopyHasStoppedCompacting() {
        startSites(1, "compact");
        brokers.uncompactedTopics.add(TOPIC);
        partition.appendRecords(10);
        assertRecordCounts(5, 5);

        runLeaderCycle("delete", 0);
        assertRecordCounts(5, 5);

        sites.east.receiveTopicList();
        assertRecordCounts(15, 5);
        sites.harbor.receiveTopicList();
        assertRecordCounts(15, 15);
    }

    @Test
    void peerSendsRecordsAfterTheEndOfCompactionOnlyToAPausedCopy() {
        startSites(1, "compact");
        sites.cut(sites.north, sites.harbor);
        brokers.uncompactedTopics.add(TOPIC);
        runLeaderCycle("delete", 0);
        sites.east.receiveTopicList();
        partition.appendRecords(10);
        assertRecordCounts(15, 5);
        sites.isolate(sites.north);
        assertRecordCounts(15, 5);

        pauseCompaction(sites.harbor);

        assertRecordCounts(15, 15);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 10);
    }

    private void startSites(int seed, String cleanupPolicy) {
        sites = new ThreeSiteFixture(new Random(seed), 1, cleanupPolicy, true);
        partition = new OriginHistoryModel(sites, 0);
        brokers = sites.north.brokerSettings;
        partition.appendRecords(5);
        assertRecordCounts(5, 5);
    }

    private void startWithAuthorizer(int seed) {
        startSites(seed, "delete");
        brokers.acls.add(createAcl(TOPIC, "analyst", AclPermissionType.ALLOW));
        runLeaderCycle("delete", 0);
        sites.advanceMillis(100);
    }

    private int appendContinuously(Random random, int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            brokers.responseTime =
                    Duration.ofMillis(random.nextInt(10) == 0 ? random.nextInt(700) : random.nextInt(20));
            partition.appendRecords(1);
            sites.advanceMillis(random.nextInt(60));
        }
        return recordCount;
    }

    private void runLeaderCycle(String cleanupPolicy, long restrictionTimeMs) {
        OriginTopic topic = sites.north.catalog.get().exportedTopics().get(TOPIC);
        AclPolicy policy = topic.isCompacted() ? AclPolicy.NO_AUTHORIZER : AclPolicy.DENY_BY_DEFAULT;
        String digest = Restriction.computeDigest(new TopicAccess(policy, Set.copyOf(brokers.acls)), TOPIC);
        Map<String, String> configs =
                new Restriction(restrictionTimeMs, digest).addToConfigs(Map.of("cleanup.policy", cleanupPolicy));
        OriginTopic changed = new OriginTopic("north", TOPIC, topic.topicId(), 1, configs);
        sites.north.catalog.set(new TopicCatalog(true, Map.of(TOPIC, changed), Map.of(), Map.of()));
    }

    private static void pauseCompaction(Site site) {
        RemoteTopic copy = site.catalog.get().remoteTopics().get(ThreeSiteFixture.COPY);
        RemoteTopic paused = copy.withHistory(copy.history().withCompactionPaused(true));
        site.catalog.set(new TopicCatalog(true, Map.of(), Map.of(copy.name(), paused), Map.of()));
    }

    private static AclBinding createAcl(String topic, String user, AclPermissionType permission) {
        return new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
                new AccessControlEntry("User:" + user, "*", AclOperation.READ, permission));
    }

    private void assertRecordCounts(int eastCount, int harborCount) {
        sites.advanceMillis(40_000);
        assertThat(sites.east.getLog(0).getRecordHistory()).hasSize(eastCount);
        assertThat(sites.harbor.getLog(0).getRecordHistory()).hasSize(harborCount);
    }
}
