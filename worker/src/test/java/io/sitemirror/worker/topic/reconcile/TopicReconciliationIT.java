package io.sitemirror.worker.topic.reconcile;

import static io.sitemirror.worker.testing.TestTopics.createAcl;
import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;
import static io.sitemirror.worker.topic.reconcile.ReconcilerFixture.TIMEOUT;
import static org.apache.kafka.common.acl.AclPermissionType.ALLOW;
import static org.apache.kafka.common.acl.AclPermissionType.DENY;
import static org.apache.kafka.common.resource.ResourceType.GROUP;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.preflight.ClusterCheck;
import io.sitemirror.worker.preflight.Findings;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.CopyInputs;
import io.sitemirror.worker.topic.CopyLimits;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TrimPolicy;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogEntry;
import io.sitemirror.worker.topic.catalog.CatalogLog;
import io.sitemirror.worker.topic.catalog.CatalogStore;
import io.sitemirror.worker.topic.export.RelayedTopics;
import io.sitemirror.worker.topic.export.SiteExports;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TopicReconciliationIT {
    private static final String TRIMMED = "7310000000000000";

    private final ReconcilerFixture harbor = new ReconcilerFixture();

    @AfterAll
    void stopBroker() throws Exception {
        harbor.close();
    }

    @Test
    void exportsALocalTopicWithBrokerDefaultsAndFollowsItsRecreation() {
        harbor.createTopic("scans", 2);
        harbor.runCyclesUntil(() -> assertThat(harbor.getCatalog().exportedTopics())
                .hasEntrySatisfying(
                        "scans",
                        topic -> assertThat(topic.configs())
                                .containsEntry("message.timestamp.type", "LogAppendTime")
                                .doesNotContainKey("min.insync.replicas")));

        harbor.deleteTopic("scans");
        Uuid topicId = harbor.createTopic("scans", 1);
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics().get("scans"))
                        .isNotNull()
                        .returns(topicId, OriginTopic::topicId)
                        .returns(1, OriginTopic::partitionCount));
    }

    @Test
    void listOfAPeerOnlyAddsUnrestrictedTopicsAndPartitions() {
        exportTopic("relayed-deleted", 1, Map.of());
        waitForCopy("north.relayed-deleted", 1);
        exportTopic("relayed-known", 2, Map.of());
        harbor.runCyclesUntil(
                () -> assertThat(getCopy("north.relayed-deleted").exported()).isFalse());

        relayTopic("relayed-known", 3, false);
        relayTopic("relayed-deleted", 2, true);
        relayTopic("relayed-new", 1, true);
        relayTopic("relayed-restricted", 1, false);
        try {
            waitForCopy("north.relayed-known", 3);
            waitForCopy("north.relayed-new", 1);
            waitForProblem("north.relayed-restricted", "the ACLs of site north are unknown");
            assertThat(getCopy("north.relayed-new").exported()).isTrue();
            assertThat(getCopy("north.relayed-deleted"))
                    .returns(false, RemoteTopic::exported)
                    .returns(1, RemoteTopic::partitionCount);
            assertThat(harbor.getCatalog().remoteTopics()).doesNotContainKey("north.relayed-restricted");

            for (String name : List.of("relayed-known", "relayed-deleted")) {
                OriginTopic recreated = new OriginTopic("north", name, Uuid.randomUuid(), 4, Map.of());
                harbor.relayedTopics.add(new RelayedTopics.RelayedTopic(recreated, "east", true));
                waitForCopy("north." + name, 4);
            }
        } finally {
            harbor.relayedTopics.clear();
        }
    }

    @Test
    void createsTheCopiesOfALostOriginFromThePeersList() {
        MirrorConfig previous = harbor.config.get();
        harbor.config.set(TestConfigs.createThreeSites("lost-sites: [west]\nreplication: {sync-acls: true}"));
        try {
            for (int partitionCount = 2; partitionCount <= 3; partitionCount++) {
                harbor.relayedTopics.add(new RelayedTopics.RelayedTopic(
                        new OriginTopic(
                                "west",
                                "stock",
                                getOriginId("stock"),
                                partitionCount,
                                Map.of("cleanup.policy", "compact")),
                        "east",
                        true));
                waitForCopy("west.stock", partitionCount);
                harbor.runCyclesUntil(
                        () -> assertThat(getCopy("west.stock").exported()).isFalse());
            }
            assertThat(harbor.describeConfigs("west.stock").get("cleanup.policy"))
                    .contains("compact");

            harbor.relayedTopics.clear();
            harbor.deleteCopy("west.stock");
            harbor.relayedTopics.add(new RelayedTopics.RelayedTopic(
                    new OriginTopic("west", "stock", Uuid.randomUuid(), 3, Map.of()), "east", true));
            waitForCopy("west.stock", 3);

            harbor.relayedTopics.add(new RelayedTopics.RelayedTopic(
                    new OriginTopic("west", "restricted", getOriginId("restricted"), 1, Map.of()), "east", false));
            waitForProblem("topics at east", "has copies of the lost site west that this site lacks");
        } finally {
            harbor.relayedTopics.clear();
            harbor.config.set(previous);
        }
    }

    @Test
    void createsTheCopyOfADeletedTopicThatOnlyAPeerKnewUnlessAnOperatorHasDeletedIt() {
        exportTopic("remaining", 1, Map.of());
        OriginTopic deleted = new OriginTopic("north", "unseen", getOriginId("unseen"), 2, Map.of());
        harbor.relayedTopics.add(new RelayedTopics.RelayedTopic(deleted, "east", true, true));
        try {
            waitForCopy("north.unseen", 2);
            harbor.runCyclesUntil(
                    () -> assertThat(getCopy("north.unseen").exported()).isFalse());

            harbor.deleteCopy("north.unseen");
            for (int cycleIndex = 0; cycleIndex < 3; cycleIndex++) {
                harbor.runCyclesUntil(() -> {});
            }
            assertThat(harbor.store.getState().getLocal("north.unseen")).isNull();
        } finally {
            harbor.relayedTopics.clear();
        }
    }

    @Test
    void createsACopyThatFollowsPartitionsAndConfigs() {
        exportTopic("orders", 3, Map.of("cleanup.policy", "compact", "max.message.bytes", "8000000"));
        assertThat(waitForCopy("north.orders", 3).maxMessageBytes()).isEqualTo(9_001_024);

        exportTopic("orders", 5, Map.of("retention.ms", "1234", "max.message.bytes", "1000"));
        assertThat(waitForCopy("north.orders", 5).maxMessageBytes()).isEqualTo(9_001_024);
        harbor.runCyclesUntil(() -> assertThat(harbor.describeConfigs("north.orders"))
                .containsAllEntriesOf(Map.of(
                        "cleanup.policy",
                        "compact",
                        "retention.ms",
                        "1234",
                        "message.timestamp.type",
                        "CreateTime",
                        "message.timestamp.after.max.ms",
                        Long.toString(Long.MAX_VALUE - 1),
                        "message.timestamp.before.max.ms",
                        Long.toString(Long.MAX_VALUE - 1))));
    }

    @Test
    void adoptsATopicThatIsEmptyOrHoldsCopiedRecords() {
        Uuid topicId = harbor.createTopic("north.adopted", 2);
        harbor.produceRecord("north.adopted", OriginHeader.KEY, getOriginId("adopted"), 1);
        exportTopic("adopted", 4, Map.of());

        assertThat(waitForCopy("north.adopted", 4).topicId()).isEqualTo(topicId);
        harbor.runCyclesUntil(() -> assertThat(harbor.describeConfigs("north.adopted"))
                .containsEntry("message.timestamp.type", "CreateTime"));
    }

    @Test
    void restoresAnAdoptionThatTheCatalogHasLost() {
        String copy = "north.migrated";
        Uuid topicId = harbor.createTopic(copy, 1);
        harbor.produceRecord(copy, "application", getOriginId("migrated"), 1);
        CatalogEntry.Adoption adoption = new CatalogEntry.Adoption(
                copy,
                topicId,
                Map.of(0, new AdoptedPrefix(1, new OriginPosition(getOriginId("migrated"), -1, 7), 5_000)));
        harbor.store.updateEntries(List.of(adoption), List.of());
        harbor.runCyclesUntil(() -> assertThat(harbor.store.getState().getLocal("__sitemirror.adoptions"))
                .isNotNull());
        harbor.store.updateEntries(List.of(), List.of(adoption));

        try (CatalogStore restarted = harbor.startStore("harbor", harbor.config)) {
            assertThat(restarted.getIdentity()).succeedsWithin(TIMEOUT);
            restarted.synchronizeAdoptions();
            assertThat(restarted.getState().findAdoption(copy, topicId)).isEqualTo(adoption);
        }
        harbor.store.updateEntries(List.of(), List.of(adoption));
        exportTopic("migrated", 1, Map.of());
        assertThat(waitForCopy(copy, 1).adoptedPrefixes()).isEqualTo(adoption.prefixes());
    }

    @Test
    void storedRefillReleaseAppliesOnlyToItsIncarnation() {
        String copy = "north.refilled";
        exportTopic("refilled", 1, Map.of());
        for (int deletionCount = 0; deletionCount < 2; deletionCount++) {
            Uuid formerId = waitForCopy(copy, 1).topicId();
            harbor.deleteCopy(copy);
            harbor.runCyclesUntil(() -> assertThat(getCopy(copy).topicId()).isNotEqualTo(formerId));
            assertThat(getCopy(copy).history().replacedMs()).isPositive();
            harbor.store.storeRefillRelease(copy, getCopy(copy).topicId());
            harbor.runCyclesUntil(
                    () -> assertThat(getCopy(copy).history().replacedMs()).isZero());
        }
    }

    @Test
    void adoptionNeitherShortensRetentionNorEnablesCompaction() {
        harbor.createTopic("north.archive", 1);
        harbor.setConfigs("north.archive", Map.of("retention.ms", "-1"));
        harbor.produceRecord("north.archive", OriginHeader.KEY, getOriginId("archive"), 1);
        exportTopic(
                "archive",
                1,
                Map.of("retention.ms", "1000", "retention.bytes", "1", "cleanup.policy", "compact,delete"));

        Map<String, String> expected = Map.of(
                "message.timestamp.type",
                "CreateTime",
                "retention.ms",
                "-1",
                "retention.bytes",
                "-1",
                "cleanup.policy",
                "delete");
        waitForConfigs("north.archive", expected);
        waitForProblem("north.archive", "copy_retention_differs");
        assertThat(harbor.describeConfigs("north.archive")).containsAllEntriesOf(expected);

        exportTopic("archive", 2, Map.of("cleanup.policy", "compact"));
        waitForCopy("north.archive", 2);
        exportTopic("archive", 2, Map.of("cleanup.policy", "delete", "retention.ms", "1000", "segment.ms", "500000"));
        waitForConfigs("north.archive", Map.of("retention.ms", "-1", "segment.ms", "500000"));
    }

    @Test
    void refusesATopicWhoseHeadersNameAnotherOrigin() {
        harbor.createTopic("north.audit", 1);
        harbor.produceRecord("north.audit", OriginHeader.KEY, getOriginId("orders"), 1);
        exportTopic("audit", 1, Map.of("retention.ms", "1"));

        waitForProblem("north.audit", "topic_name_collision");
        assertThat(harbor.describeConfigs("north.audit")).containsEntry("retention.ms", "604800000");
    }

    @Test
    void keepsTheRetentionOfARecreatedOriginAndOfAnOperator() {
        exportTopic("ledger", 1, Map.of("retention.ms", "9000000"));
        waitForCopy("north.ledger", 1);
        exportTopic("ledger", 1, Map.of("retention.ms", "8000000"));
        harbor.runCyclesUntil(() ->
                assertThat(getCopy("north.ledger").origin().getRetentionMs()).isEqualTo(8_000_000));
        assertThat(harbor.findProblems("north.ledger")).isEmpty();

        exportTopic(new OriginTopic("north", "ledger", Uuid.randomUuid(), 1, Map.of("retention.ms", "1000")));
        waitForProblem("north.ledger", "keeps {retention.ms=8000000}");
        harbor.setConfigs("north.ledger", Map.of("retention.ms", "-1"));
        waitForProblem("north.ledger", "keeps {retention.ms=-1}");
        assertThat(harbor.describeConfigs("north.ledger")).containsEntry("retention.ms", "-1");
    }

    @Test
    void brokersExpireNoRecordOfACopyThatAnEarlierReleaseLimited() {
        String copy = "north.upgraded";
        exportTopic("upgraded", 1, Map.of("retention.ms", "86400000", "retention.bytes", "1", "segment.bytes", "1"));
        waitForCopy(copy, 1);
        harbor.setConfigs(copy, Map.of("retention.ms", "86400000", "retention.bytes", "1"));
        harbor.exports.remove("north");
        harbor.replaceLeader();
        waitForConfigs(copy, Map.of("retention.ms", TRIMMED, "retention.bytes", TRIMMED));

        for (int index = 0; index < 3; index++) {
            harbor.produceOldRecord(copy, Duration.ofDays(10));
        }
        harbor.waitForRetentionCheck();

        assertThat(harbor.getStartOffset(copy)).isZero();
        assertThat(harbor.findProblems(copy)).isEmpty();
    }

    /** The log start of a tiered log is below its local segments, which the proxy simulates with offset 0. */
    @Test
    void recordSizeOmitsTheOffsetsInTieredStorage() {
        TopicPartition partition = new TopicPartition("tiered-origin", 0);
        Uuid topicId = harbor.createTopic(partition.topic(), 1);
        for (int valueSize : List.of(1, 1, 1, 500_000)) {
            harbor.produceRecord(partition.topic(), "application", topicId, valueSize);
        }
        getResult(harbor.admin
                .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(3)))
                .all());
        Admin tieredAdmin = (Admin) Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (proxy, method, arguments) -> method.getName().equals("listOffsets")
                                && ((Map<?, ?>) arguments[0]).get(partition) instanceof OffsetSpec.EarliestSpec
                        ? new ListOffsetsResult(Map.of(
                                partition,
                                KafkaFuture.completedFuture(
                                        new ListOffsetsResult.ListOffsetsResultInfo(0, -1, Optional.empty()))))
                        : method.invoke(harbor.admin, arguments));

        assertThat(new TopicAdmin(tieredAdmin, harbor.clients)
                        .measureRecordSizes(Set.of(partition.topic()))
                        .get(partition.topic()))
                .singleElement()
                .matches(size -> size >= 500_000);
    }

    @Test
    void copyOnAFullDiskWaitsForTheDeleteAclAndGetsNoLimit() {
        exportTopic("undeletable", 1, Map.of("retention.ms", "1000"));
        waitForCopy("north.undeletable", 1);
        harbor.limitsByOriginName.put("undeletable", new CopyLimits(0, false, true));
        waitForProblem("north.undeletable", "Grant the workers Delete");
        assertThat(getCopy("north.undeletable").aclsMissing()).isTrue();
        waitForConfigs("north.undeletable", Map.of("retention.ms", TRIMMED));
        harbor.limitsByOriginName.clear();
        harbor.runCyclesUntil(
                () -> assertThat(getCopy("north.undeletable").aclsMissing()).isFalse());
    }

    @Test
    void copyThatIsDeletedShortlyBeforeItsOriginIsNotCreatedAgain() {
        exportTopic("retired", 1, Map.of());
        Uuid topicId = waitForCopy("north.retired", 1).topicId();
        harbor.deleteTopic("north.retired");
        harbor.runCyclesUntil(() -> assertThat(
                        harbor.store.getState().getCopy("north.retired").topic().topicId())
                .isNotEqualTo(topicId));

        exportTopic("after-retired", 1, Map.of());
        harbor.clockOffset = harbor.clockOffset.plusSeconds(7);
        waitForCopy("north.after-retired", 1);

        assertThat(harbor.getCatalog().remoteTopics()).doesNotContainKey("north.retired");
    }

    @Test
    void createsACopyWithoutHeadroomIfAPolicyLimitsTheBatchSize() {
        exportTopic("policy-capped", 1, Map.of("max.message.bytes", "8388608", "segment.bytes", "20000000"));
        assertThat(waitForCopy("north.policy-capped", 1).maxMessageBytes()).isEqualTo(8 << 20);

        exportTopic("policy-exceeded", 1, Map.of("max.message.bytes", "8388609"));
        waitForProblem("north.policy-exceeded", "required config {max.message.bytes=8388609}");
    }

    @Test
    void copiesOfTieredAndRepartitionTopicsKeepOldRecordsUnlessOverridden() {
        exportTopic("app-repartition", 1, Map.of("retention.ms", "-1"));
        waitForConfigs("north.app-repartition", Map.of("retention.ms", "-1"));
        assertThat(harbor.findProblems("north.app-repartition")).isEmpty();
        exportTopic("tiered", 1, Map.of("retention.ms", "-1", "remote.storage.enable", "true"));
        waitForConfigs("north.tiered", Map.of("retention.ms", "-1"));
        waitForProblem("north.tiered", "Only the origin has tiered storage");
        for (String copy : List.of("north.app-repartition", "north.tiered")) {
            harbor.produceOldRecord(copy, Duration.ofDays(10));
        }
        harbor.waitForRetentionCheck();
        assertThat(Stream.of("north.app-repartition", "north.tiered").map(harbor::getStartOffset))
                .containsOnly(0L);

        harbor.config.set(TestConfigs.createThreeSites("""
                replication: {sync-acls: true}
                topics:
                  overrides:
                    - {pattern: tiered, sites: [east], configs: {retention.ms: 1}}
                    - {pattern: tier.*, sites: [harbor], configs: {retention.ms: 86400000}}
                    - {pattern: tiered, configs: {retention.ms: 2, flush.messages: 5}}
                """));
        waitForConfigs(
                "north.tiered", Map.of("retention.ms", "86400000", "flush.messages", "5", "segment.ms", "21600000"));
        assertThat(harbor.findProblems("north.tiered")).isEmpty();
    }

    @Test
    void keepsAnOperatorsRecordsAfterTheOriginHasHadTheSameRetention() {
        exportTopic("history", 1, Map.of("retention.ms", "86400000"));
        waitForConfigs("north.history", Map.of("retention.ms", TRIMMED));
        harbor.setConfigs("north.history", Map.of("retention.ms", "-1"));
        harbor.produceOldRecord("north.history", Duration.ofDays(3));
        waitForProblem("north.history", "keeps {retention.ms=-1}");

        exportTopic("history", 2, Map.of("retention.ms", "-1"));
        waitForCopy("north.history", 2);
        harbor.replaceLeader();
        exportTopic("history", 3, Map.of("retention.ms", "86400000"));
        waitForCopy("north.history", 3);

        harbor.waitForRetentionCheck();
        assertThat(harbor.getStartOffset("north.history")).isZero();
        RemoteTopic copy = getCopy("north.history");
        assertThat(TrimPolicy.derivePolicy(
                        copy.origin(), Map.of(), harbor.store.getState().getKeptLimits(copy.name(), copy.topicId())))
                .isNull();
    }

    @Test
    void exportsNoCopyThatTheCatalogHasForgotten() {
        OriginTopic origin = new OriginTopic("west", "orders", getOriginId("orders"), 1, Map.of());
        getResult(harbor.admin
                .createTopics(List.of(new NewTopic("west.orders", 1, (short) 1)
                        .configs(CopyConfigs.computeExpected(CopyInputs.forNewCopy(origin, Map.of())))))
                .all());
        harbor.createTopic("west.local", 1);

        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics()).containsKey("west.local"));

        assertThat(harbor.getCatalog().exportedTopics()).doesNotContainKey("west.orders");
        waitForProblem("west.orders", "topic_not_mirrored");
    }

    @Test
    void marksTheFirstTopicOfASiteWithAnEmptyListAsNew() {
        harbor.exports.put("east", SiteExports.EMPTY);
        exportTopic("before-east", 1, Map.of());
        waitForCopy("north.before-east", 1);
        harbor.replaceLeader();
        long startMs = System.currentTimeMillis();

        OriginTopic origin = new OriginTopic("east", "first", getOriginId("first"), 1, Map.of());
        harbor.exports.put("east", new SiteExports(Map.of("first", origin), Set.of(), false));
        waitForCopy("east.first", 1);
        harbor.exports.put("east", SiteExports.EMPTY);
        harbor.runCyclesUntil(() -> assertThat(getCopy("east.first").exported()).isFalse());
        harbor.exports.remove("east");

        assertThat(getCopy("east.first").history().newTopic()).isTrue();
        assertThat(getCopy("east.first").history().createdMs()).isGreaterThanOrEqualTo(startMs);
    }

    @Test
    void copyThatAPolicyWouldExpireNeedsAnOverride() {
        exportTopic("policy-limited", 1, Map.of("retention.ms", "86400000"));

        waitForProblem("north.policy-limited", "reject an unlimited retention.ms");
        waitForProblem("north.policy-limited", "copy_retention_enforced");
        assertThat(harbor.store.getState().getLocal("north.policy-limited")).isNull();

        MirrorConfig original = harbor.config.get();
        harbor.config.set(TestConfigs.createThreeSites(
                "topics: {overrides: [{pattern: policy-limited, configs: {retention.ms: 90000000}}]}"));
        try {
            waitForConfigs("north.policy-limited", Map.of("retention.ms", "90000000"));
        } finally {
            harbor.config.set(original);
        }
    }

    @Test
    void compactionPausesWhileTheOriginsPolicyIsUnknown() {
        String copy = "north.changelog";
        exportTopic(
                "changelog",
                1,
                Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "0", "max.compaction.lag.ms", "100"));
        waitForCopy(copy, 1);
        SiteExports lastList = harbor.exports.remove("north");
        harbor.runCyclesUntil(() -> {});
        harbor.clockOffset = harbor.clockOffset.plusSeconds(5);
        waitForConfigs(copy, Map.of("min.compaction.lag.ms", TRIMMED, "max.compaction.lag.ms", TRIMMED));
        harbor.runCyclesUntil(
                () -> assertThat(getCopy(copy).history().compactionPaused()).isTrue());

        harbor.replaceLeader();
        harbor.exports.put("north", lastList);
        harbor.runCyclesUntil(() -> {});
        harbor.setConfigs(copy, Map.of("compression.type", "gzip"));
        waitForConfigs(copy, Map.of("compression.type", "producer"));
        assertThat(harbor.describeConfigs(copy)).containsEntry("min.compaction.lag.ms", TRIMMED);

        harbor.clockOffset = harbor.clockOffset.plusSeconds(30);
        waitForConfigs(copy, Map.of("min.compaction.lag.ms", "27317", "max.compaction.lag.ms", "27317"));
        assertThat(getCopy(copy).history().compactionPaused()).isFalse();
        assertThat(harbor.findProblems(copy)).isEmpty();
    }

    @Test
    void startsNoCompactionFromAListThatIsOlderThanTheOriginsStop() {
        String copy = "north.toggled";
        exportTopic("toggled", 1, Map.of("cleanup.policy", "delete"));
        waitForCopy(copy, 1);
        harbor.uncompactedNames.add("toggled");

        exportTopic("toggled", 1, Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "0"));
        waitForConfigs(copy, Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", TRIMMED));
        harbor.runCyclesUntil(
                () -> assertThat(getCopy(copy).compactsForOrigin()).isTrue());
        for (int cycleIndex = 0; cycleIndex < 3; cycleIndex++) {
            harbor.runCyclesUntil(() -> {});
            harbor.clockOffset = harbor.clockOffset.plusSeconds(30);
        }
        assertThat(harbor.describeConfigs(copy)).containsEntry("min.compaction.lag.ms", TRIMMED);

        harbor.uncompactedNames.clear();
        harbor.clockOffset = harbor.clockOffset.plusSeconds(30);
        waitForConfigs(copy, Map.of("min.compaction.lag.ms", "27317"));
    }

    @Test
    void withholdsACopyWhoseCompactionCannotBeDisabled() {
        String copy = "north.formerly-compacted";
        exportTopic("formerly-compacted", 1, Map.of("cleanup.policy", "compact"));
        waitForCopy(copy, 1);
        AclBinding grant = createAcl(TOPIC, copy, "worker", ALLOW, AclOperation.ALL);
        AclBinding denial = createAcl(TOPIC, copy, "worker", DENY, AclOperation.ALTER_CONFIGS);
        storeAcl(grant);
        storeAcl(denial);

        exportTopic("formerly-compacted", 1, Map.of("cleanup.policy", "delete"));
        waitForProblem(copy, "compaction could not be disabled");
        harbor.replaceLeader();
        waitForProblem(copy, "compaction could not be disabled");
        assertThat(getCopy(copy).aclsMissing()).isTrue();

        getResult(harbor.admin
                .deleteAcls(List.of(grant.toFilter(), denial.toFilter()))
                .all());
        harbor.runCyclesUntil(() -> assertThat(getCopy(copy).aclsMissing()).isFalse());
        waitForConfigs(copy, Map.of("cleanup.policy", "delete"));
    }

    @Test
    void autoCreatedReplacementOfACopyReceivesNoRecordAtOnce() {
        exportTopic("auto-replaced", 1, Map.of());
        Uuid topicId = waitForCopy("north.auto-replaced", 1).topicId();
        harbor.deleteTopic("north.auto-replaced");
        await().ignoreExceptions().until(() -> harbor.createTopic("north.auto-replaced", 1) != null);

        harbor.runCyclesUntil(() -> assertThat(harbor.store
                        .getState()
                        .getCopy("north.auto-replaced")
                        .topic()
                        .topicId())
                .isNotEqualTo(topicId));

        assertThat(harbor.getCatalog().remoteTopics()).doesNotContainKey("north.auto-replaced");
        harbor.clockOffset = harbor.clockOffset.plusSeconds(7);
        waitForCopy("north.auto-replaced", 1);
    }

    @Test
    void reportsCopiesThatAreLessDurableThanTheBrokersDefault() {
        exportTopic("single-replica", 1, Map.of());
        waitForProblem("harbor", "min.insync.replicas is below the brokers' 2");
    }

    @Test
    void namesTheOffsetsTopicIfItMayNotBeDescribed() {
        AclBinding denial = createAcl(TOPIC, "__consumer_offsets", "worker", DENY, AclOperation.DESCRIBE);
        getResult(harbor.admin.createAcls(List.of(denial)).all());
        await().atMost(TIMEOUT)
                .until(() -> !getResult(
                                harbor.admin.describeAcls(denial.toFilter()).values())
                        .isEmpty());
        ProblemRegistry problems = new ProblemRegistry();
        try (CatalogStore store = CatalogStore.start(
                "harbor", harbor.config, harbor.clients, harbor.admin, harbor.internalTopics, problems)) {
            try {
                await().atMost(TIMEOUT)
                        .untilAsserted(() -> assertThat(problems.getProblems().toString())
                                .contains("Grant the workers Read on topic __consumer_offsets")
                                .doesNotContain("__sitemirror"));
            } finally {
                getResult(harbor.admin.deleteAcls(List.of(denial.toFilter())).all());
            }
            assertThat(store.getIdentity()).succeedsWithin(TIMEOUT);
            await().atMost(TIMEOUT).until(() -> problems.getProblems().isEmpty());
        }
    }

    @Test
    void omitsARejectedOptionalConfigAndNamesARequiredOne() {
        exportTopic("policy-optional", 1, Map.of("segment.bytes", "2000000", "segment.ms", "700000"));
        waitForConfigs("north.policy-optional", Map.of("segment.bytes", "1073741824", "segment.ms", "700000"));
        assertThat(harbor.internalTopics.ensureTopic("__sitemirror.policy", 1, Map.of()))
                .succeedsWithin(TIMEOUT);

        exportTopic("policy-required", 1, Map.of("segment.bytes", "2000000", "retention.ms", "-1"));
        waitForProblem("north.policy-required", "required config {retention.ms=-1}");
    }

    @Test
    void internalTopicsDoNotInheritASmallIndex() {
        waitForConfigs(CatalogLog.TOPIC, Map.of("segment.index.bytes", "10485760"));
    }

    @Test
    void acceptsLargeBatchesAndKeylessRecordsOnRequest() {
        exportTopic(
                "keyless", 1, Map.of("cleanup.policy", "compact", "retention.ms", "1000", "compression.type", "gzip"));
        waitForConfigs("north.keyless", Map.of("cleanup.policy", "compact", "compression.type", "producer"));

        harbor.store.requireBatchSize("north.keyless", 8_000_000);
        harbor.store.requireKeylessRecords("north.keyless");
        waitForConfigs(
                "north.keyless",
                Map.of("cleanup.policy", "delete", "retention.ms", "-1", "max.message.bytes", "9001024"));

        harbor.clockOffset = harbor.clockOffset.plusMinutes(1);
        waitForConfigs("north.keyless", Map.of("cleanup.policy", "compact", "max.message.bytes", "9001024"));
        assertThat(harbor.store.getState().findSuspension("north.keyless")).isNull();
    }

    @Test
    void refusesATopicWithForeignRecordsUntilItIsDeleted() {
        harbor.produceRecord("north.taken", "application", getOriginId("taken"), 1);
        exportTopic("taken", 2, Map.of("retention.ms", "1"));
        harbor.runCyclesUntil(() -> assertThat(harbor.findProblems("north.taken"))
                .extracting(Problem::kind)
                .contains("topic_name_collision"));
        assertThat(harbor.getCatalog().excludedTopics()).containsKey("north.taken");
        assertThat(harbor.describeConfigs("north.taken")).containsEntry("retention.ms", "604800000");

        harbor.deleteTopic("north.taken");
        waitForCopy("north.taken", 2);
        harbor.runCyclesUntil(
                () -> assertThat(harbor.findProblems("north.taken")).isEmpty());
    }

    @Test
    void recreatesADeletedCopyWhileItsOriginIsUnreachableAndKeepsItAfterTheOriginIsDeleted() {
        exportTopic("billing", 1, Map.of());
        Uuid firstTopicId = waitForCopy("north.billing", 1).topicId();
        harbor.exports.clear();
        harbor.deleteCopy("north.billing");
        harbor.runCyclesUntil(
                () -> assertThat(getCopy("north.billing").topicId()).isNotEqualTo(firstTopicId));

        harbor.exports.put("north", SiteExports.EMPTY);
        harbor.runCyclesUntil(() -> {
            assertThat(getCopy("north.billing").exported()).isFalse();
            assertThat(harbor.describeConfigs("north.billing")).isNotEmpty();
        });
    }

    @Test
    void keepsACopyThatALaggingBrokerDoesNotList() {
        exportTopic("lagging", 1, Map.of());
        RemoteTopic copy = waitForCopy("north.lagging", 1);
        harbor.createTopic("reference", 1);
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics()).containsKey("reference"));

        harbor.unlistedTopics = Set.of("north.lagging", "reference");
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics()).doesNotContainKey("reference"));
        assertThat(getCopy("north.lagging")).isEqualTo(copy);
    }

    @Test
    void reservesTheNameBeforeCreationAndRetriesADeniedCreation() {
        AclBinding denial = createAcl(TOPIC, "north.denied", "worker", DENY, AclOperation.ALL);
        storeAcl(denial);
        exportTopic("denied", 1, Map.of());
        harbor.runCyclesUntil(() -> assertThat(harbor.findProblems("north.denied"))
                .anyMatch(problem -> problem.fix().contains("Grant the workers Create")));
        assertThat(harbor.store.getState().getCopy("north.denied")).isNotNull();
        assertThat(harbor.getCatalog().remoteTopics()).doesNotContainKey("north.denied");

        getResult(harbor.admin.deleteAcls(List.of(denial.toFilter())).all());
        waitForCopy("north.denied", 1);
    }

    @Test
    void reportsARevokedPermissionInsteadOfADeletion() {
        harbor.createTopic("secret", 1);
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics()).containsKey("secret"));
        storeAcl(createAcl(TOPIC, "secret", "worker", DENY, AclOperation.ALL));

        harbor.runCyclesUntil(() -> assertThat(harbor.findProblems("secret"))
                .anyMatch(problem -> problem.fix().contains("Grant the workers")));
        assertThat(harbor.getCatalog().exportedTopics()).containsKey("secret");
    }

    @Test
    void importsReadAclsAndRevokesOnlyThoseThatItCreated() {
        AclBinding localAcl = createAcl(GROUP, "invoicing", "app", ALLOW, AclOperation.DESCRIBE);
        storeAcl(localAcl);
        Map<String, OriginTopic> topics = exportTopic("invoices", 1, Map.of());
        waitForCopy("north.invoices", 1);
        harbor.exports.put(
                "north",
                new SiteExports(
                        topics,
                        Set.of(
                                createAcl(TOPIC, "invoices", "app", ALLOW, AclOperation.READ),
                                createAcl(TOPIC, "invoices", "app", ALLOW, AclOperation.WRITE),
                                createAcl(TOPIC, "unexported", "app", ALLOW, AclOperation.READ),
                                createAcl(GROUP, "invoicing", "app", ALLOW, AclOperation.ALL)),
                        true));
        Runnable assertImported = () -> assertThat(describeAcls("User:app"))
                .containsExactlyInAnyOrder(
                        localAcl,
                        createAcl(GROUP, "invoicing", "app", ALLOW, AclOperation.READ),
                        createAcl(TOPIC, "north.invoices", "app", ALLOW, AclOperation.READ));
        harbor.runCyclesUntil(assertImported);

        harbor.exports.clear();
        harbor.runCyclesUntil(assertImported);
        assertThat(harbor.exportedAcls)
                .filteredOn(acl -> acl.entry().principal().equals("User:app"))
                .containsExactly(localAcl);

        harbor.exports.put("north", new SiteExports(topics, Set.of(), true));
        harbor.runCyclesUntil(() -> assertThat(harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class))
                .isEmpty());
        assertThat(describeAcls("User:app")).containsExactly(localAcl);
    }

    @Test
    void keepsTheAclsOfACopyWhoseOriginIsNoLongerExported() {
        AclBinding denial = createAcl(TOPIC, "payroll", "analyst", DENY, AclOperation.READ);
        AclBinding grant = createAcl(TOPIC, "payroll", "analyst", ALLOW, AclOperation.DESCRIBE);
        AclBinding importedDenial = createAcl(TOPIC, "north.payroll", "analyst", DENY, AclOperation.READ);
        AclBinding importedGrant = createAcl(TOPIC, "north.payroll", "analyst", ALLOW, AclOperation.DESCRIBE);
        Map<String, OriginTopic> topics = exportTopic("payroll", 1, Map.of());
        waitForCopy("north.payroll", 1);
        harbor.exports.put("north", new SiteExports(topics, Set.of(denial, grant), true));
        waitForAcls("User:analyst", importedDenial, importedGrant);

        // Each group ACL shows that the list with it has been applied.
        AclBinding firstMarker = createAcl(GROUP, "first", "analyst", ALLOW, AclOperation.READ);
        harbor.exports.put("north", new SiteExports(Map.of(), Set.of(denial, grant, firstMarker), true));
        waitForAcls("User:analyst", importedDenial, importedGrant, firstMarker);

        AclBinding secondMarker = createAcl(GROUP, "second", "analyst", ALLOW, AclOperation.READ);
        harbor.exports.put("north", new SiteExports(Map.of(), Set.of(), true, false, Map.of()));
        waitForAcls("User:analyst", importedDenial);
        harbor.exports.put("north", new SiteExports(Map.of(), Set.of(secondMarker), true, false, Map.of()));
        waitForAcls("User:analyst", importedDenial, secondMarker);

        harbor.exports.put("north", new SiteExports(Map.of(), Set.of(), true));
        waitForAcls("User:analyst", importedDenial);
        harbor.runCyclesUntil(() -> {});
        assertThat(describeAcls("User:analyst")).containsExactly(importedDenial);

        MirrorConfig previous = harbor.config.get();
        harbor.config.set(TestConfigs.createThreeSites("replication: {sync-acls: true, acl-exempt-topics: [payroll]}"));
        harbor.runCyclesUntil(() -> assertThat(harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class))
                .noneMatch(entry -> entry.binding().pattern().name().equals("north.payroll")));
        harbor.config.set(previous);
        waitForAcls("User:analyst");
    }

    @Test
    void keepsTheAclsOfARebuiltOriginUntilItHasListedAndDeletedThem() {
        AclBinding denial = createAcl(GROUP, "rebuilt-denied", "rebuilt", DENY, AclOperation.READ);
        AclBinding grant = createAcl(GROUP, "rebuilt-allowed", "rebuilt", ALLOW, AclOperation.READ);
        AclBinding marker = createAcl(GROUP, "rebuilt-marker", "rebuilt", ALLOW, AclOperation.READ);
        exportAcls("former", denial, grant);
        waitForAcls("User:rebuilt", denial, grant);

        exportAcls("current", marker);
        waitForAcls("User:rebuilt", denial, grant, marker);

        exportAcls("current", denial, grant);
        waitForAcls("User:rebuilt", denial, grant);
        exportAcls("current");
        waitForAcls("User:rebuilt");
        harbor.runCyclesUntil(() -> assertThat(harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class))
                .noneMatch(entry -> entry.binding().pattern().name().startsWith("rebuilt-")));
    }

    @Test
    void importedAclsStayImportedAfterTheLossOfTheCatalog() {
        AclBinding grant = createAcl(GROUP, "backup-imported", "backup", ALLOW, AclOperation.READ);
        AclBinding localGrant = createAcl(GROUP, "backup-local", "backup", ALLOW, AclOperation.READ);
        exportAcls("backup", grant, localGrant);
        waitForAcls("User:backup", grant, localGrant);
        waitForListing(CatalogStore.IMPORTED_ACLS_TOPIC);
        exportAcls("backup", grant);
        waitForAcls("User:backup", grant);
        harbor.runCyclesUntil(() -> assertThat(harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class))
                .noneMatch(entry -> entry.binding().equals(localGrant)));
        storeAcl(localGrant);

        deleteAclEntries();
        try (CatalogStore restarted = harbor.startStore("harbor", harbor.config)) {
            assertThat(restarted.getIdentity()).succeedsWithin(TIMEOUT);
            assertThat(harbor.reconcileAcls(restarted).exportedAcls().orElseThrow())
                    .contains(localGrant)
                    .doesNotContain(grant);
        }
        await().atMost(TIMEOUT)
                .until(() -> harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class).stream()
                        .anyMatch(entry -> entry.binding().equals(grant)));

        exportAcls("backup");
        waitForAcls("User:backup", localGrant);
    }

    @Test
    void backsUpAnImportedAclInTheCycleThatCreatesTheBackupTopic() {
        AclBinding grant = createAcl(GROUP, "first-backup", "first-backup", ALLOW, AclOperation.READ);
        deleteBackupListing();
        exportAcls("first-backup", grant);
        harbor.reconcileAcls();

        deleteAclEntries();
        harbor.store.restoreImportedAcls();

        assertThat(harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class))
                .anyMatch(entry -> entry.binding().equals(grant));
        exportAcls("first-backup");
        waitForAcls("User:first-backup");
    }

    /** Removes what a new catalog lacks for the ACL step. */
    private void deleteAclEntries() {
        List<CatalogEntry> entries =
                new ArrayList<>(harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class));
        entries.addAll(harbor.store.getState().getEntries(CatalogEntry.DenialVersions.class));
        harbor.store.updateEntries(List.of(), entries);
        deleteBackupListing();
    }

    private void deleteBackupListing() {
        CatalogEntry listed = harbor.store.getState().getLocal(CatalogStore.IMPORTED_ACLS_TOPIC);
        harbor.store.updateEntries(List.of(), listed == null ? List.of() : List.of(listed));
    }

    private void waitForListing(String topic) {
        harbor.runCyclesUntil(
                () -> assertThat(harbor.store.getState().getLocal(topic)).isNotNull());
    }

    private void exportAcls(String catalogId, AclBinding... acls) {
        harbor.exports.put(
                "north",
                new SiteExports(
                        Map.of(),
                        Set.of(acls),
                        true,
                        true,
                        Map.of(),
                        catalogId,
                        false,
                        Set.of(),
                        List.of(),
                        List.of(),
                        AclPolicy.UNKNOWN));
    }

    @Test
    void keepsADenialThatARestoreOfItsOriginHasLost() {
        AclBinding older = createAcl(GROUP, "restored-older", "restored", DENY, AclOperation.READ);
        AclBinding newer = createAcl(GROUP, "restored-newer", "restored", DENY, AclOperation.READ);
        AclBinding grant = createAcl(GROUP, "restored-allowed", "restored", ALLOW, AclOperation.READ);
        exportVersionedAcls(List.of(1L, 2L), older, newer, grant);
        waitForAcls("User:restored", older, newer, grant);

        exportVersionedAcls(List.of(1L), older);
        waitForAcls("User:restored", older, newer);
        exportVersionedAcls(List.of(1L, 3L));
        waitForAcls("User:restored", newer);

        exportVersionedAcls(List.of(1L, 3L, 4L), newer, grant);
        waitForAcls("User:restored", newer, grant);
        exportVersionedAcls(List.of(1L, 3L, 4L, 5L));
        waitForAcls("User:restored");
        harbor.runCyclesUntil(() -> assertThat(harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class))
                .noneMatch(entry -> entry.binding().pattern().name().startsWith("restored-")));
    }

    private void exportVersionedAcls(List<Long> versions, AclBinding... acls) {
        harbor.exports.put(
                "north",
                new SiteExports(
                        Map.of(),
                        Set.of(acls),
                        true,
                        true,
                        Map.of(),
                        "restored",
                        false,
                        Set.of(),
                        versions,
                        List.of(),
                        AclPolicy.UNKNOWN));
    }

    @Test
    void storesAVersionForEachChangeOfTheDenials() {
        AclBinding denial = createAcl(GROUP, "versioned", "versioned", DENY, AclOperation.READ);
        AclBinding grant = createAcl(GROUP, "versioned", "versioned", ALLOW, AclOperation.READ);
        List<Long> first = DenialHistory.updateVersions(harbor.store, Set.of(denial));

        assertThat(DenialHistory.updateVersions(harbor.store, Set.of(denial, grant)))
                .isEqualTo(first);
        assertThat(DenialHistory.updateVersions(harbor.store, Set.of(grant)))
                .hasSize(2)
                .startsWith(first.get(0));
    }

    @Test
    void importedAclLeavesTheWorkersAccessInAClusterThatAllowsEveryone() {
        String copy = "north.open";
        AclBinding groupDenial = createAcl(GROUP, "open-readers", "reader", DENY, AclOperation.READ);
        Map<String, OriginTopic> topics = exportTopic("open", 1, Map.of());
        waitForCopy(copy, 1);
        ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, "0");
        assertThat(getResult(harbor.admin.describeConfigs(List.of(broker)).all())
                        .get(broker)
                        .get("allow.everyone.if.no.acl.found")
                        .value())
                .as("the setting as a client can read it")
                .isNull();

        harbor.exports.put(
                "north",
                new SiteExports(
                        topics,
                        Set.of(createAcl(TOPIC, "open", "reader", ALLOW, AclOperation.READ), groupDenial),
                        true));
        waitForAcls("User:reader", createAcl(TOPIC, copy, "reader", ALLOW, AclOperation.READ), groupDenial);
        try {
            assertThat(harbor.admin.describeTopics(List.of(copy)).allTopicNames())
                    .succeedsWithin(TIMEOUT);
            harbor.produceRecord(copy, OriginHeader.KEY, getOriginId("open"), 1);
            harbor.commitOffset("open-readers", copy, 1);
            assertThat(harbor.exportedAcls)
                    .noneMatch(acl -> acl.pattern().name().contains("open"));
        } finally {
            harbor.exports.put("north", new SiteExports(topics, Set.of(), true));
            waitForAcls("User:reader");
        }
        harbor.runCyclesUntil(() -> assertThat(describeAcls("User:worker"))
                .noneMatch(acl -> acl.pattern().name().contains("open")));
    }

    @Test
    void copiesNoTopicWhoseDenialTheClusterRejects() {
        AclBinding rejectedDenial = new AclBinding(
                new ResourcePattern(TOPIC, "unprotected", PatternType.LITERAL),
                new AccessControlEntry("principal-without-type", "*", AclOperation.READ, DENY));
        Map<String, OriginTopic> topics = new HashMap<>(exportTopic("unrestricted", 1, Map.of()));
        topics.put("unprotected", new OriginTopic("north", "unprotected", getOriginId("unprotected"), 1, Map.of()));
        try {
            // Topics that are exported later complete all steps of their creation after the unprotected one.
            for (String name : List.of("unrestricted-first", "unrestricted-second")) {
                topics.put(name, new OriginTopic("north", name, getOriginId(name), 1, Map.of()));
                harbor.exports.put("north", new SiteExports(Map.copyOf(topics), Set.of(rejectedDenial), true));
                waitForCopy("north." + name, 1);
            }

            assertThat(harbor.getCatalog().remoteTopics()).doesNotContainKey("north.unprotected");
            waitForProblem("north.unprotected", "copy_awaits_acls");
        } finally {
            harbor.exports.put("north", new SiteExports(topics, Set.of(), true));
        }
        harbor.runCyclesUntil(() -> assertThat(harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class))
                .noneMatch(entry -> entry.binding().pattern().name().contains("unprotected")));
        assertThat(waitForCopy("north.unprotected", 1).aclsMissing()).isFalse();
    }

    @Test
    void pausesACopyWhoseNewDenialTheClusterRejects() {
        Map<String, OriginTopic> topics = exportTopic("restricted-later", 1, Map.of());
        waitForCopy("north.restricted-later", 1);
        AclBinding rejectedDenial = new AclBinding(
                new ResourcePattern(TOPIC, "restricted-", PatternType.PREFIXED),
                new AccessControlEntry("principal-without-type", "*", AclOperation.READ, DENY));
        harbor.exports.put("north", new SiteExports(topics, Set.of(rejectedDenial), true));
        harbor.runCyclesUntil(() -> {});
        assertThat(getCopy("north.restricted-later").aclsMissing()).isTrue();

        harbor.exports.remove("north");
        harbor.replaceLeader();
        harbor.runCyclesUntil(() -> {});
        assertThat(getCopy("north.restricted-later").aclsMissing()).isTrue();

        harbor.exports.put("north", new SiteExports(topics, Set.of(), true));
        harbor.runCyclesUntil(() ->
                assertThat(getCopy("north.restricted-later").aclsMissing()).isFalse());
    }

    @Test
    void copyLacksItsAclsWithoutAnAuthorizerButContinuesIfTheyAreUnreadable() {
        Map<String, OriginTopic> topics = new HashMap<>(exportTopic("granted", 1, Map.of()));
        waitForCopy("north.granted", 1);
        topics.put("granted-new", new OriginTopic("north", "granted-new", getOriginId("granted-new"), 1, Map.of()));
        Map<String, SiteExports> exports = Map.of(
                "north",
                new SiteExports(topics, Set.of(createAcl(TOPIC, "*", "reader", ALLOW, AclOperation.READ)), true));

        for (ApiException failure : List.of(new SecurityDisabledException(""), new ClusterAuthorizationException(""))) {
            Admin failingAdmin = (Admin) Proxy.newProxyInstance(
                    Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, (proxy, method, arguments) -> {
                        throw failure;
                    });
            AclReconciler.Result result = new AclReconciler(
                            harbor.createContextWithManualClock(),
                            failingAdmin,
                            new ClusterSettingsCache(failingAdmin, System::nanoTime))
                    .reconcileAcls(exports);

            assertThat(result.lacksAcls().test(topics.get("granted")))
                    .isEqualTo(failure instanceof SecurityDisabledException);
            assertThat(result.lacksAcls()).accepts(topics.get("granted-new"));
            assertThat(result.unreadable()).isEqualTo(failure instanceof ClusterAuthorizationException);
        }
    }

    @Test
    void copiesNothingWhileItsOriginCannotReadItsAcls() {
        Map<String, OriginTopic> topics = new HashMap<>(exportTopic("before-failure", 1, Map.of()));
        waitForCopy("north.before-failure", 1);
        topics.put(
                "after-failure", new OriginTopic("north", "after-failure", getOriginId("after-failure"), 1, Map.of()));
        harbor.exports.put(
                "north",
                new SiteExports(
                        topics,
                        Set.of(),
                        false,
                        false,
                        Map.of(),
                        "",
                        true,
                        Set.of(),
                        List.of(),
                        List.of(),
                        AclPolicy.UNKNOWN));
        harbor.runCyclesUntil(() -> {});
        assertThat(harbor.getCatalog().remoteTopics()).doesNotContainKey("north.after-failure");
        assertThat(getCopy("north.before-failure").aclsMissing()).isTrue();

        harbor.exports.put("north", new SiteExports(topics, Set.of(), true));
        waitForCopy("north.after-failure", 1);
        assertThat(getCopy("north.before-failure").aclsMissing()).isFalse();
    }

    @Test
    void reportsATopicThatTheWorkersMayNotDescribe() {
        harbor.createTopic("hidden", 1);
        storeAcl(createAcl(TOPIC, "hidden", "worker", DENY, AclOperation.ALL));
        harbor.createTopic("visible", 1);

        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics()).containsKey("visible"));

        assertThat(harbor.reportHiddenTopics())
                .extracting(OriginTopic::name)
                .contains("hidden")
                .doesNotContain("visible");
        assertThat(harbor.findProblems("hidden")).extracting(Problem::kind).containsExactly("topic_hidden");
    }

    @Test
    void topicWhoseConfigsAreUnreadableCountsAsUnexported() {
        AclBinding readGrant = createAcl(TOPIC, "unreadable-configs", "worker", ALLOW, AclOperation.READ);
        Uuid topicId = harbor.createTopic("unreadable-configs", 2);
        storeAcl(readGrant);
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().excludedTopics()).containsKey("unreadable-configs"));
        assertThat(harbor.findUnexportedTopics())
                .containsExactly(new OriginTopic("harbor", "unreadable-configs", topicId, 2, Map.of()));

        getResult(harbor.admin.deleteAcls(List.of(readGrant.toFilter())).all());
        harbor.runCyclesUntil(() -> assertThat(harbor.findUnexportedTopics()).isEmpty());
    }

    @Test
    void groupDenialWaitsOnlyForTheDarkSitesThatHadIt() {
        AclBinding shared = createAcl(GROUP, "shared-denial", "clerk", DENY, AclOperation.READ);
        AclBinding single = createAcl(GROUP, "single-denial", "clerk", DENY, AclOperation.READ);
        harbor.exports.put("north", new SiteExports(Map.of(), Set.of(shared, single), true));
        harbor.exports.put("east", new SiteExports(Map.of(), Set.of(shared), true));
        waitForAcls("User:clerk", shared, single);
        harbor.exports.remove("east");
        waitForAcls("User:clerk", shared, single);

        harbor.exports.put("north", new SiteExports(Map.of(), Set.of(), true));
        waitForAcls("User:clerk", shared);

        harbor.exports.put("east", new SiteExports(Map.of(), Set.of(), true));
        waitForAcls("User:clerk");
        harbor.runCyclesUntil(() -> assertThat(harbor.store.getState().getEntries(CatalogEntry.ImportedAcl.class))
                .noneMatch(entry -> entry.binding().equals(shared)));
        harbor.exports.remove("east");
    }

    @Test
    void exportsTheDenialOfATopicThatDoesNotExist() {
        AclBinding denial = createAcl(TOPIC, "deleted", "auditor", DENY, AclOperation.READ);
        storeAcl(denial);
        harbor.runCyclesUntil(() -> assertThat(harbor.exportedAcls).contains(denial));
    }

    @Test
    void neverExportsTheConfigsOfARecreatedTopicUnderItsFormerId() {
        Uuid formerId = harbor.createTopic("replaced", 1);
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().exportedTopics()).containsKey("replaced"));
        harbor.deleteTopic("replaced");
        Uuid topicId = harbor.createTopic("replaced", 1);
        harbor.setConfigs("replaced", Map.of("retention.ms", "10000"));

        Map<Uuid, String> retentionByTopicId = new HashMap<>();
        harbor.runCyclesUntil(() -> {
            OriginTopic topic = harbor.getCatalog().exportedTopics().get("replaced");
            retentionByTopicId.put(topic.topicId(), topic.configs().get("retention.ms"));
            assertThat(topic.topicId()).isEqualTo(topicId);
        });
        assertThat(retentionByTopicId).isEqualTo(Map.of(formerId, "604800000", topicId, "10000"));
    }

    private void waitForAcls(String principal, AclBinding... expectedAcls) {
        harbor.runCyclesUntil(() -> assertThat(describeAcls(principal)).containsExactlyInAnyOrder(expectedAcls));
    }

    @Test
    void keepsTheAliasAndShardCountOfTheFirstStart() {
        try (CatalogStore restarted = harbor.startStore(
                        "harbor", new ObservableValue<>(TestConfigs.createThreeSites("replication: {shards: 7}")));
                CatalogStore misnamed = harbor.startStore("east", harbor.config)) {
            assertThat(restarted.getIdentity())
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(harbor.store.getIdentity().join());
            assertThat(misnamed.getFatalError())
                    .succeedsWithin(TIMEOUT)
                    .asString()
                    .contains("is site harbor, not east");
            assertThat(misnamed.getIdentity()).isNotDone();
        }
    }

    @Test
    void checkFailsForAnotherSitesClusterAndForSettingsThatTheBrokersContradict() throws InterruptedException {
        assertThat(runCheck("east", "")).contains("FAILURE, message=Kafka cluster", "is site harbor, not east");
        assertThat(runCheck("harbor", "topics: {overrides: [{pattern: a, configs: {retenton.ms: 1}}]}"))
                .contains(
                        "FAILURE, message=With 1 replica(s)",
                        "required config {retenton.ms=1}",
                        "The brokers accept copies from east",
                        "broker.session.timeout.ms=3000",
                        "full time index",
                        "min.compaction.lag.ms")
                .doesNotContain("before 3.9");
    }

    @Test
    void checkFailsIfTransactionalIdsMayOnlyBeDescribed() throws InterruptedException {
        AclBinding grant = createAcl(
                ResourceType.TRANSACTIONAL_ID, "__sitemirror.permission-check", "worker", ALLOW, AclOperation.DESCRIBE);
        storeAcl(grant);
        try {
            assertThat(runCheck("harbor", "")).contains("lacks WRITE on transactional ID prefix");
        } finally {
            getResult(harbor.admin.deleteAcls(List.of(grant.toFilter())).all());
        }
    }

    private String runCheck(String site, String additionalYaml) throws InterruptedException {
        String yaml = """
                sites:
                  north: &site {bootstrap.servers: "%s", workers: "127.0.0.1:1"}
                  east: *site
                  harbor: *site
                tls: {enabled: false}
                """.formatted(harbor.kafka.getCluster().bootstrapServers());
        Findings findings = new Findings();
        ClusterCheck.run(TestConfigs.parse(yaml + additionalYaml), site, null, findings);
        return findings.getFindings().toString();
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void stopsWhenTheCatalogIsLost() {
        harbor.deleteTopic(CatalogLog.TOPIC);

        assertThat(harbor.store.getFatalError())
                .succeedsWithin(TIMEOUT)
                .asString()
                .contains("was rebuilt");
        assertThat(harbor.reconcileAcls().exportedAcls())
                .as("ACLs of a cluster without the catalog")
                .isEmpty();
        harbor.createTopic(CatalogLog.TOPIC, 1);
        assertThat(harbor.reconcileAcls().exportedAcls())
                .as("ACLs of a cluster with another catalog")
                .isEmpty();
    }

    private Map<String, OriginTopic> exportTopic(String name, int partitionCount, Map<String, String> configs) {
        return exportTopic(new OriginTopic("north", name, getOriginId(name), partitionCount, configs));
    }

    private void relayTopic(String name, int partitionCount, boolean unrestricted) {
        harbor.relayedTopics.add(new RelayedTopics.RelayedTopic(
                new OriginTopic("north", name, getOriginId(name), partitionCount, Map.of()), "east", unrestricted));
    }

    private static Uuid getOriginId(String name) {
        return new Uuid(1, name.hashCode());
    }

    private void waitForConfigs(String name, Map<String, String> expected) {
        harbor.runCyclesUntil(() -> assertThat(harbor.describeConfigs(name)).containsAllEntriesOf(expected));
    }

    private void waitForProblem(String name, String text) {
        harbor.runCyclesUntil(
                () -> assertThat(harbor.findProblems(name).toString()).contains(text));
    }

    private Map<String, OriginTopic> exportTopic(OriginTopic origin) {
        Map<String, OriginTopic> topics = Map.of(origin.name(), origin);
        harbor.exports.put("north", new SiteExports(topics, Set.of(), false));
        return topics;
    }

    private RemoteTopic waitForCopy(String name, int partitionCount) {
        harbor.runCyclesUntil(() -> assertThat(getCopy(name).partitionCount()).isEqualTo(partitionCount));
        return getCopy(name);
    }

    private RemoteTopic getCopy(String name) {
        assertThat(harbor.getCatalog().remoteTopics()).containsKey(name);
        return Objects.requireNonNull(harbor.getCatalog().remoteTopics().get(name));
    }

    private void storeAcl(AclBinding acl) {
        getResult(harbor.admin.createAcls(List.of(acl)).all());
        await().atMost(TIMEOUT)
                .until(() -> describeAcls(acl.entry().principal()).contains(acl));
    }

    private List<AclBinding> describeAcls(String principal) {
        return getResult(harbor.admin.describeAcls(AclBindingFilter.ANY).values()).stream()
                .filter(acl -> acl.entry().principal().equals(principal))
                .toList();
    }
}
