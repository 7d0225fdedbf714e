package io.sitemirror.worker.topic.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.metadata.TopicLister;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.RestrictiveTopicPolicy;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.testing.TestTopics;
import io.sitemirror.worker.topic.CopyLimits;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogStore;
import io.sitemirror.worker.topic.export.RelayedTopics;
import io.sitemirror.worker.topic.export.SiteExports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.serialization.StringSerializer;

/** One broker with an authorizer as the site {@code harbor}, whose reconciliation cycles the test runs itself. */
final class ReconcilerFixture implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String SITES_WITHOUT_NORTH = """
            sites:
              east: {bootstrap.servers: "127.0.0.1:2", workers: "127.0.0.1:12"}
              harbor: {bootstrap.servers: "127.0.0.1:3", workers: "127.0.0.1:13"}
            lost-sites: [north]
            tls: {enabled: false}
            """;
    private static final Map<String, String> BROKER_CONFIGS = Map.ofEntries(
            Map.entry("authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer"),
            Map.entry("create.topic.policy.class.name", RestrictiveTopicPolicy.class.getName()),
            Map.entry("principal.builder.class", WorkerPrincipalBuilder.class.getName()),
            Map.entry("log.initial.task.delay.ms", "0"),
            Map.entry("log.retention.check.interval.ms", "100"),
            Map.entry("min.insync.replicas", "2"),
            Map.entry("share.coordinator.state.topic.replication.factor", "1"),
            Map.entry("share.coordinator.state.topic.min.isr", "1"),
            Map.entry("allow.everyone.if.no.acl.found", "true"),
            Map.entry("log.message.timestamp.type", "LogAppendTime"),
            Map.entry("log.message.timestamp.before.max.ms", "60000"));

    final ObservableValue<MirrorConfig> config =
            new ObservableValue<>(TestConfigs.createThreeSites("replication: {sync-acls: true}"));
    final ProblemRegistry problems = new ProblemRegistry();
    final Map<String, SiteExports> exports = new HashMap<>();
    final List<RelayedTopics.RelayedTopic> relayedTopics = new ArrayList<>();
    final Map<String, FormerTopics> formerTopics = new HashMap<>();
    final EmbeddedKafka kafka = new EmbeddedKafka(1, BROKER_CONFIGS);
    final KafkaClients clients = new KafkaClients(kafka.getClientProperties());
    final Admin admin = kafka.createAdmin();
    final InternalTopics internalTopics = new InternalTopics(admin, config, problems);
    final CatalogStore store = startStore("harbor", config);
    private final KafkaEventLoop eventLoop = clients.startEventLoop("lister");
    Duration clockOffset = Duration.ZERO;

    /** What each reading of the clock adds to {@link #clockOffset}. */
    Duration clockStep = Duration.ZERO;

    final Map<String, CopyLimits> limitsByOriginName = new HashMap<>();
    final Set<String> namesWithoutFormerRecords = new HashSet<>();
    private final ReconcilerContext context = new ReconcilerContext(
            "harbor",
            config,
            new TopicAdmin(admin, clients),
            store,
            new CycleProblems("harbor", problems),
            (topicId, origin) -> limitsByOriginName.getOrDefault(origin.name(), CopyLimits.NONE),
            copy -> !namesWithoutFormerRecords.contains(copy.name()),
            this::readClock);
    private final TopicDiscovery discovery = new TopicDiscovery(context);
    private final ClusterSettingsCache settings = new ClusterSettingsCache(admin, context.nanoClock());
    private final CopyAdmission admission = new CopyAdmission(context, settings, () -> "User:worker");
    /** The origin topics whose brokers have stopped compacting since the last list. */
    final Set<String> uncompactedNames = new HashSet<>();

    private final CompactionPauses compactionPauses = new CompactionPauses(
            context.nanoClock(),
            (site, topics) -> CompletableFuture.completedFuture(topics.stream()
                    .filter(topic -> !uncompactedNames.contains(topic.name()))
                    .map(OriginTopic::topicId)
                    .collect(Collectors.toSet())));
    private CopyReconciler copyReconciler = createCopyReconciler();
    PeerAdopter peerAdopter = candidate -> new PeerAdopter.Unneeded();
    Set<String> unlistedTopics = Set.of();
    Set<AclBinding> exportedAcls = Set.of();

    ReconcilerFixture() {
        assertThat(store.getIdentity()).succeedsWithin(TIMEOUT);
    }

    static MirrorConfig createConfigWithLostNorth(String additionalYaml) {
        return TestConfigs.parse(SITES_WITHOUT_NORTH + additionalYaml, "harbor");
    }

    CatalogStore startStore(String site, ObservableValue<MirrorConfig> storeConfig) {
        return CatalogStore.start(site, storeConfig, clients, admin, internalTopics, problems);
    }

    /** Deletes a copy, and skips the delay before its next creation. */
    void deleteCopy(String name) {
        Uuid topicId = getCatalog().remoteTopics().get(name).topicId();
        deleteTopic(name);
        runCyclesUntil(() ->
                assertThat(store.getState().getCopy(name).topic().topicId()).isNotEqualTo(topicId));
        clockOffset = clockOffset.plusSeconds(7);
    }

    void runCyclesUntil(Runnable assertions) {
        await().atMost(TIMEOUT)
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(20))
                .untilAsserted(() -> {
                    Map<String, TopicLister.ListedTopic> listing = new HashMap<>(
                            new TopicLister(eventLoop).listTopics().join());
                    listing.keySet().removeAll(unlistedTopics);
                    AclReconciler.Result acls = reconcileAcls();
                    exportedAcls = acls.exportedAcls().orElseThrow();
                    discovery.applyListing(listing, acls);
                    compactionPauses.setListedSites(Set.copyOf(exports.keySet()));
                    copyReconciler.reconcileCopies(
                            exports, relayedTopics, formerTopics, admission.createRefusalLookup(exports, acls));
                    context.problems().finishCycle();
                    assertions.run();
                });
    }

    AclReconciler.Result reconcileAcls() {
        return new AclReconciler(context, admin, settings).reconcileAcls(exports);
    }

    /** Runs the ACL step of another leader, which has {@code otherStore}. */
    AclReconciler.Result reconcileAcls(CatalogStore otherStore) {
        ReconcilerContext otherContext = new ReconcilerContext(
                "harbor",
                config,
                context.admin(),
                otherStore,
                context.problems(),
                context.copyLimits(),
                context.mayRetainFormerRecords(),
                context.nanoClock());
        return new AclReconciler(otherContext, admin, settings).reconcileAcls(exports);
    }

    List<OriginTopic> findUnexportedTopics() {
        return discovery.findUnexportedTopics(
                new TopicLister(eventLoop).listTopics().join());
    }

    List<OriginTopic> reportHiddenTopics() {
        return new HiddenTopicMonitor(context, admin)
                .reportHiddenTopics(new TopicLister(eventLoop).listTopics().join());
    }

    TopicCatalog getCatalog() {
        return store.getCatalog().get();
    }

    List<Problem> findProblems(String subject) {
        return problems.getProblems().stream()
                .filter(problem -> problem.subject().equals(subject))
                .toList();
    }

    Uuid createTopic(String name, int partitionCount) {
        return TestTopics.createTopic(admin, name, partitionCount).topicId();
    }

    void deleteTopic(String name) {
        TopicAdmin.getResult(admin.deleteTopics(List.of(name)).all());
    }

    Map<String, String> describeConfigs(String name) {
        return context.admin()
                .describeConfigs(List.of(name), (topic, failure) -> {})
                .getOrDefault(name, Map.of());
    }

    void setConfigs(String name, Map<String, String> configs) {
        context.admin().alterConfigs(Map.of(name, configs), (topic, failure) -> {});
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(describeConfigs(name)).containsAllEntriesOf(configs));
        clockOffset = clockOffset.plusSeconds(3);
    }

    void produceRecord(String topic, String headerKey, Uuid originTopicId, int valueSize) {
        ProducerRecord<String, String> record = new ProducerRecord<>(topic, "v".repeat(valueSize));
        record.headers().add(headerKey, new OriginHeader(originTopicId, 0, 0).encode());
        sendRecord(record);
    }

    /** The record fills more than half of the smallest segment. */
    void produceOldRecord(String topic, Duration age) {
        sendRecord(new ProducerRecord<>(
                topic, 0, System.currentTimeMillis() - age.toMillis(), "key", "v".repeat(700_000)));
    }

    /** Returns a context in which only {@link #clockOffset} advances the time. */
    ReconcilerContext createContextWithManualClock() {
        return new ReconcilerContext(
                "harbor",
                config,
                context.admin(),
                store,
                context.problems(),
                context.copyLimits(),
                context.mayRetainFormerRecords(),
                () -> clockOffset.toNanos());
    }

    long getStartOffset(String topic) {
        TopicPartition partition = new TopicPartition(topic, 0);
        return TopicAdmin.getResult(admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                        .partitionResult(partition))
                .offset();
    }

    /** Waits until the broker has applied the current retention of every topic. */
    void waitForRetentionCheck() {
        String topic = "expiring-" + Uuid.randomUuid();
        createTopic(topic, 1);
        setConfigs(topic, Map.of("retention.ms", "1"));
        for (long offset : List.of(1L, 2L)) {
            produceOldRecord(topic, Duration.ZERO);
            await().atMost(TIMEOUT).until(() -> getStartOffset(topic) == offset);
        }
    }

    void commitOffset(String groupId, String topic, long offset) {
        TopicAdmin.getResult(admin.alterConsumerGroupOffsets(
                        groupId, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset)))
                .all());
    }

    /** Discards the leader's state in memory. */
    void replaceLeader() {
        compactionPauses.clear();
        copyReconciler = createCopyReconciler();
    }

    private long readClock() {
        clockOffset = clockOffset.plus(clockStep);
        return System.nanoTime() + clockOffset.toNanos();
    }

    private CopyReconciler createCopyReconciler() {
        return new CopyReconciler(
                context,
                (site, candidates) -> Map.of(),
                candidate -> peerAdopter.advanceTransfer(candidate),
                compactionPauses);
    }

    private void sendRecord(ProducerRecord<String, String> record) {
        try (KafkaProducer<String, String> producer =
                new KafkaProducer<>(kafka.getClientProperties(), new StringSerializer(), new StringSerializer())) {
            TopicAdmin.getResult(producer.send(record));
        }
    }

    @Override
    public void close() throws Exception {
        store.close();
        internalTopics.close();
        eventLoop.close();
        admin.close();
        kafka.close();
    }
}
