package io.sitemirror.worker.preflight;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.Risk;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.BrokerSettings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checks that need no broker. */
class SettingsCheckTest {
    private static final MirrorConfig ACCEPTING_CONFIG =
            TestConfigs.createThreeSites("accepted-risks: " + List.of(Risk.values()));

    private final Findings findings = new Findings();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {} | true
            {a: {site: harbor, peers: [north, east], budget: 1Mbit}} | true
            {a: {site: harbor, peers: [north], budget: 1Mbit}} | false
            {a: {site: north, peers: [harbor], budget: 1Mbit}, b: {site: east, peers: [harbor], budget: 1Mbit}} | true
            """)
    void failsForASiteOutsideEveryBudget(String links, boolean passed) {
        BudgetCoverageCheck.run(TestConfigs.createThreeSites("links: " + links), findings);

        assertThat(findings.isPassed()).isEqualTo(passed);
    }

    @ParameterizedTest
    @CsvSource({
        "orders, 3, 3, 2, false, true",
        "orders, 3, 3, 1, false, false",
        "orders, 3, 1, 1, false, false",
        "orders, 1, 1, 1, false, true",
        "orders, 3, 3, 2, true, false",
        "north.orders, 3, 3, 2, true, false",
        "__other, 3, 3, 1, true, true"
    })
    void failsIfOneOfSeveralBrokersCanLoseSavedRecords(
            String name, int brokerCount, int replicaCount, String minInSync, String unclean, boolean passed) {
        List<Node> replicas = Collections.nCopies(replicaCount, Node.noNode());
        TopicDescription topic =
                new TopicDescription(name, false, List.of(new TopicPartitionInfo(0, null, replicas, replicas)));
        Config config =
                createConfig(Map.of("min.insync.replicas", minInSync, "unclean.leader.election.enable", unclean));

        new DurabilityCheck(
                        new SiteTopics(ACCEPTING_CONFIG, "harbor", List.of(topic), Map.of(name, config)),
                        brokerCount,
                        findings)
                .run();

        assertThat(findings.isPassed()).isEqualTo(passed);
    }

    @ParameterizedTest
    @CsvSource({"compact, 9999, false", "compact, 10000, true", "delete, 0, true"})
    void failsForATombstoneRetentionThatNoRepairCovers(String policy, String retentionMs, boolean passed) {
        List<Node> replicas = List.of(Node.noNode());
        TopicDescription topic =
                new TopicDescription("orders", false, List.of(new TopicPartitionInfo(0, null, replicas, replicas)));
        Config config = createConfig(Map.of("cleanup.policy", policy, "delete.retention.ms", retentionMs));

        new DurabilityCheck(
                        new SiteTopics(ACCEPTING_CONFIG, "harbor", List.of(topic), Map.of("orders", config)),
                        1,
                        findings)
                .run();

        assertThat(findings.isPassed()).isEqualTo(passed);
    }

    @ParameterizedTest
    @CsvSource({"3000000, '', true", "900000, '', false", "900000, expiring-transactional-ids, true"})
    void failsForAnExpirationThatDelaysTakeovers(String expirationMs, String risk, boolean passed) {
        BrokerSettings settings = new BrokerSettings(
                List.of(createConfig(Map.of()), createConfig(Map.of("transactional.id.expiration.ms", expirationMs))));

        BrokerSettingsCheck.run(settings, createTopics("accepted-risks: [compacted-commits, " + risk + "]"), findings);

        assertThat(findings.isPassed()).isEqualTo(passed);
    }

    @ParameterizedTest
    @CsvSource({"86400000, 600000, true", "60000, 600000, false", "86400000, 7200000, false", "86400000, -1, false"})
    void failsForTimeoutsThatAllowDuplicates(String producerExpirationMs, String idleTimeoutMs, boolean passed) {
        BrokerSettings settings = new BrokerSettings(List.of(
                createConfig(Map.of()),
                createConfig(Map.of(
                        "producer.id.expiration.ms", producerExpirationMs, "connections.max.idle.ms", idleTimeoutMs))));

        BrokerSettingsCheck.run(settings, createTopics("accepted-risks: [compacted-commits]"), findings);

        assertThat(findings.isPassed()).isEqualTo(passed);
    }

    @ParameterizedTest
    @CsvSource({
        "3, flush.messages, 1, ''",
        "2, flush.messages, 1, few-replicas",
        "3, flush.messages, 2, power-loss",
        "3, retention.ms, 3600000, short-retention",
        "3, delete.retention.ms, 3600000, short-retention"
    })
    void unsafeTopicFailsUntilItsRiskIsAccepted(int replicaCount, String key, String value, String risk) {
        List<Node> replicas = Collections.nCopies(replicaCount, Node.noNode());
        List<TopicPartitionInfo> partitions = List.of(new TopicPartitionInfo(0, null, replicas, replicas));
        List<TopicDescription> topics = List.of(
                new TopicDescription("orders", false, partitions),
                new TopicDescription("__transaction_state", true, partitions));
        Map<String, Config> configs = Map.of(
                "orders", createConfig(Map.of("cleanup.policy", "compact,delete", key, value)),
                "__transaction_state", createConfig(Map.of("flush.messages", "1")));
        Findings accepting = new Findings();

        new DurabilityCheck(new SiteTopics(TestConfigs.createThreeSites(""), "harbor", topics, configs), 3, findings)
                .run();
        MirrorConfig config = TestConfigs.createThreeSites("accepted-risks: [" + risk + "]");
        new DurabilityCheck(new SiteTopics(config, "harbor", topics, configs), 3, accepting).run();

        assertThat(findings.isPassed()).isEqualTo(risk.isEmpty());
        assertThat(accepting.isPassed()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"29, '', true", "30, '', false", "33, power-loss, false", "33, Skipped_Markers, true", "34, '', true"})
    void failsIfABrokerMaySkipMarkers(int metadataVersion, String risk, boolean passed) {
        BrokerSettingsCheck.checkReleases(
                List.of(29, metadataVersion), TestConfigs.createThreeSites("accepted-risks: [" + risk + "]"), findings);

        assertThat(findings.isPassed()).isEqualTo(passed);
    }

    @ParameterizedTest
    @CsvSource({
        "104857600, 0, false, FAILURE",
        "104857600, 0, true, WARNING",
        "4194304, 0, true, FAILURE",
        "4194304, 3600000, false, OK"
    })
    void smallOffsetsSegmentsNeedACompactionLag(
            String segmentBytes, String lagMs, boolean accepted, Findings.Severity severity) {
        BrokerSettingsCheck.checkOffsetsCompaction(
                createConfig(Map.of()),
                createConfig(Map.of("segment.bytes", segmentBytes, "min.compaction.lag.ms", lagMs)),
                accepted ? ACCEPTING_CONFIG : TestConfigs.createThreeSites(""),
                findings);

        assertThat(findings.getFindings())
                .extracting(Findings.Finding::severity)
                .containsExactly(severity);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            topics: {include: ['payments.*', scans]} | true | ''
            topics: {include: [payments]} | true | FAILURE
            topics: {include: [payments]} | false | WARNING
            groups: {include: [billing, bill]} | true | FAILURE
            flows: [{from: harbor, to: north, include: [scans]}] | false | FAILURE
            flows: [{from: north, to: east}]\\ntopics: {include: [payments]} | true | WARNING
            """)
    void namesAPatternThatMatchesNothing(String yaml, boolean copiesCurrent, String expected) {
        new SelectionCheck(createTopics(yaml.replace("\\n", "\n"), "payments.card", "north.scans"), findings)
                .checkPatterns(List.of("billing"), copiesCurrent);

        assertThat(findings.getFindings().stream()
                        .map(finding -> finding.severity().name())
                        .collect(Collectors.joining()))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"1000, false", "1049, true"})
    void failsForACopyWithoutRoomForTheHeader(int maxMessageBytes, boolean passed) {
        OriginTopic origin = new OriginTopic("north", "orders", Uuid.ONE_UUID, 1, Map.of("max.message.bytes", "1000"));
        RemoteTopic copy = new RemoteTopic(origin, "north.orders", Uuid.ONE_UUID, 1, maxMessageBytes, true);

        ClusterCheck.checkHeadroom(new TopicCatalog(true, Map.of(), Map.of(copy.name(), copy), Map.of()), findings);

        assertThat(findings.isPassed()).isEqualTo(passed);
    }

    @ParameterizedTest
    @CsvSource({
        "certificate_expiring, true, true",
        "certificate_expiring, false, false",
        "offsets_deleted, true, false",
        "copy_retention_enforced, true, false",
        "kind_of_a_later_release, true, false"
    })
    void failsForAProblemThatIsNotAdvisoryAndForASilentWorker(String kind, boolean reachable, boolean passed) {
        StatusCheck.run(
                new SiteStatus(
                        "harbor",
                        List.of(new SiteStatus.Worker("a:1", true, reachable)),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        Map.of(kind, 1),
                        List.of(new Problem(kind, "subject", "Cause.", "Fix.")),
                        Map.of()),
                findings);

        assertThat(findings.isPassed()).isEqualTo(passed);
    }

    private static SiteTopics createTopics(String yaml, String... names) {
        return new SiteTopics(
                TestConfigs.createThreeSites(yaml),
                "harbor",
                Stream.of(names)
                        .map(name -> new TopicDescription(name, false, List.of()))
                        .toList(),
                Map.of());
    }

    private static Config createConfig(Map<String, String> values) {
        return new Config(values.entrySet().stream()
                .map(entry -> new ConfigEntry(entry.getKey(), entry.getValue()))
                .toList());
    }
}
