package io.sitemirror.worker.retention;

import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetMapBuilder;
import io.sitemirror.worker.offsetsync.map.SyncProgress;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.testing.TestTopics;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.CopyInputs;
import io.sitemirror.worker.topic.CopyLimits;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogEntry;
import io.sitemirror.worker.topic.catalog.CatalogState;
import io.sitemirror.worker.topic.reconcile.CycleProblems;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;

/** One real copy with its offset map, a manual clock, and the answers of the origin {@code north} and the peer {@code east}. */
final class TrimmerFixture implements AutoCloseable, RetentionContext.Sites {
    final ProblemRegistry problems = new ProblemRegistry();
    final Admin admin;
    Uuid originTopicId = Uuid.randomUuid();
    Uuid answeredTopicId = originTopicId;
    Map<String, String> originConfigs = Map.of("retention.ms", "604800000");
    Map<String, Long> keptLimits = Map.of();
    Set<String> unreachableSites = Set.of();
    KafkaException originFailure;
    AdoptedPrefix prefix;
    boolean exported = true;
    boolean peerReachesOrigin;
    long originStartOffset;
    long clockMs = System.currentTimeMillis();

    private final ObservableValue<MirrorConfig> config = new ObservableValue<>(TestConfigs.createThreeSites(""));
    private final String originName = "orders-" + UUID.randomUUID();
    private final TopicPartition partition = new TopicPartition("north." + originName, 0);
    private final OffsetMapBuilder mapBuilder = new OffsetMapBuilder(OffsetMap.EMPTY, 0);
    private final EmbeddedKafka kafka;
    private final KafkaProducer<String, String> sink;
    private final InternalTopics internalTopics;
    private final RetentionContext context;
    private final Uuid topicId;
    private OffsetMap map = OffsetMap.EMPTY;
    private OffsetMap pausedPeerMap;
    private List<Long> sinkProducerIds = List.of();
    private CopyTrimmer trimmer;
    private CopyTrimmer.Result result = CopyTrimmer.Result.EMPTY;

    TrimmerFixture(EmbeddedKafka kafka) {
        this.kafka = kafka;
        admin = kafka.createAdmin();
        sink = createProducer();
        KafkaClients clients = new KafkaClients(kafka.getClientProperties());
        internalTopics = new InternalTopics(admin, config, problems);
        context = new RetentionContext(
                "harbor",
                config,
                clients,
                new TopicAdmin(admin, clients),
                () -> new TopicCatalog(true, Map.of(), Map.of(partition.topic(), createCopy()), Map.of()),
                this::createCatalogState,
                copy -> map,
                this,
                new CycleProblems("harbor", problems),
                () -> clockMs);
        OriginTopic origin = new OriginTopic("north", originName, originTopicId, 1, Map.of("segment.bytes", "1048576"));
        topicId = TestTopics.createTopic(
                        admin,
                        new NewTopic(partition.topic(), 1, (short) 1)
                                .configs(CopyConfigs.computeExpected(CopyInputs.forNewCopy(origin, Map.of()))))
                .topicId();
        replaceLeader();
    }

    /** Advances the clock, runs a round, and returns the copy's log start. */
    long trimAfter(Duration interval) {
        clockMs += interval.toMillis();
        result = trimmer.runRound();
        return getStartOffset();
    }

    void replaceLeader() {
        trimmer = new CopyTrimmer(context, new TrimHistoryStore(context.clients(), internalTopics));
    }

    CopyLimits getLimits() {
        return RetentionService.selectLimits(
                context, result, topicId, createCopy().origin());
    }

    FormerTopics findFormerTopics(int copyPartitionCount, int usedPartitionIndex) {
        RemoteTopic copy =
                new RemoteTopic(createCopy().origin(), partition.topic(), topicId, copyPartitionCount, 0, exported);
        return FormerTopicFinder.findFormerTopics(
                copy, keptLimits, id -> id.partition() == usedPartitionIndex ? map : OffsetMap.EMPTY);
    }

    boolean mayRetainFormerRecords() {
        return FormerTopicFinder.mayRetainFormerRecords(createCopy(), id -> map, context.admin());
    }

    /** The origin has no partition, so the copy's only one is a former topic's. */
    boolean mayRetainRecordsInSurplusPartition() {
        RemoteTopic copy = createCopy();
        OriginTopic origin =
                new OriginTopic(copy.origin().site(), copy.origin().name(), Uuid.randomUuid(), 0, Map.of());
        return FormerTopicFinder.mayRetainFormerRecords(
                new RemoteTopic(origin, copy.name(), topicId, 1, 0, true), id -> map, context.admin());
    }

    void deleteRecordsBefore(long offset) {
        getResult(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
                .all());
    }

    void applyLimits() {
        setConfigs(CopyConfigs.computeExpected(
                CopyInputs.forNewCopy(createCopy().origin(), Map.of(), Map.of(), getLimits(), Set.of())));
    }

    long getStartOffset() {
        return getResult(admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                        .partitionResult(partition))
                .offset();
    }

    /** Replaces the copy by a topic with {@code recordCount} records, of which the catalog has not learnt. */
    void replaceCopy(int recordCount) {
        getResult(admin.deleteTopics(List.of(partition.topic())).all());
        await().ignoreExceptions().until(() -> TestTopics.createTopic(admin, partition.topic(), 1) != null);
        republishRecords(0, recordCount);
    }

    void setConfigFile(String additionalYaml) {
        config.set(TestConfigs.createThreeSites(additionalYaml));
    }

    String getConfig(String name) {
        return describeConfigs().get(name);
    }

    void setConfigs(Map<String, String> configs) {
        context.admin().alterConfigs(Map.of(partition.topic(), configs), (topic, failure) -> {});
        await().untilAsserted(() -> assertThat(describeConfigs()).containsAllEntriesOf(configs));
    }

    AclBinding denyDeletion() {
        AclBinding grant = TestTopics.createAcl(
                ResourceType.TOPIC, partition.topic(), "ANONYMOUS", AclPermissionType.ALLOW, AclOperation.ALL);
        AclBinding denial = TestTopics.createAcl(
                ResourceType.TOPIC, partition.topic(), "ANONYMOUS", AclPermissionType.DENY, AclOperation.DELETE);
        getResult(admin.createAcls(List.of(grant, denial)).all());
        await().until(() ->
                !getResult(admin.describeAcls(denial.toFilter()).values()).isEmpty());
        return denial;
    }

    void copyRecords(long firstOffset, long endOffset) {
        copyOffsets(LongStream.range(firstOffset, endOffset));
    }

    void copyOffsets(LongStream originOffsets) {
        appendCopiedRecords(originOffsets.toArray(), System.currentTimeMillis(), "value");
    }

    void copyRecordsWithoutStoringTheMap(long firstOffset, long endOffset) {
        OffsetMap storedMap = map;
        copyRecords(firstOffset, endOffset);
        map = storedMap;
    }

    void copyLargeRecord(Duration age, int valueSize) {
        appendCopiedRecords(
                new long[] {map.progress().originEnd().offset()},
                System.currentTimeMillis() - age.toMillis(),
                "v".repeat(valueSize));
    }

    /** Appends records of another producer, which all have the header of {@code originOffset}. */
    void republishRecords(long originOffset, int recordCount) {
        try (KafkaProducer<String, String> application = createProducer()) {
            for (int index = 0; index < recordCount; index++) {
                Future<?> unused = application.send(createRecord(originOffset, System.currentTimeMillis(), "foreign"));
            }
        }
    }

    /** Leaves only the last range in the offset map. */
    void forgetRanges() {
        SyncProgress progress = map.progress();
        map = new OffsetMap(
                map.segments(),
                map.losses(),
                sinkProducerIds,
                new SyncProgress(
                        progress.version(),
                        progress.localLeaderEpoch(),
                        progress.copyEndOffset(),
                        progress.originEnd(),
                        false,
                        List.of(map.getLastRange()),
                        null),
                0);
    }

    void recreateOrigin() {
        originTopicId = Uuid.randomUuid();
        answeredTopicId = originTopicId;
        originStartOffset = 0;
        loseTailFrom(0);
    }

    void loseTailFrom(long originOffset) {
        mapBuilder.startSegment(new OriginPosition(originTopicId, 0, originOffset));
    }

    void pausePeer() {
        pausedPeerMap = map;
    }

    void resumePeer() {
        pausedPeerMap = null;
    }

    @Override
    public boolean isReachable(String site) {
        return !unreachableSites.contains(site);
    }

    @Override
    public DigestResponse sendRequest(String site, DigestRequest request) {
        assertThat(request.getRangesList()).hasSize(1);
        boolean relayed = !request.getCopyEnds() && unreachableSites.contains("north");
        assertThat(site)
                .isEqualTo(request.getCopyEnds() || relayed ? "east" : "north")
                .isNotIn(unreachableSites);
        if (relayed && !peerReachesOrigin) {
            throw new KafkaException("Site east has no route to site north");
        }
        DigestResult.Builder answer = DigestResult.newBuilder();
        if (request.getCopyEnds()) {
            answer.mergeFrom(PeerProgress.describeCopyEnd(pausedPeerMap == null ? map : pausedPeerMap));
        } else if (originFailure != null) {
            throw originFailure;
        } else if (exported) {
            answer.setTopicId(answeredTopicId.toString())
                    .setLogStartOffset(originStartOffset)
                    .setLastStableOffset(map.progress().originEnd().offset());
            LongStream.range(
                            Math.max(originStartOffset, request.getRanges(0).getFirstOffset()),
                            request.getRanges(0).getEndOffset())
                    .forEach(offset -> answer.addRecordsBuilder().setOffset(offset));
        }
        return DigestResponse.newBuilder().addResults(answer).build();
    }

    @Override
    public void close() {
        sink.close();
        internalTopics.close();
        admin.close();
    }

    private void appendCopiedRecords(long[] originOffsets, long timestamp, String value) {
        List<Future<RecordMetadata>> appends = new ArrayList<>();
        for (long originOffset : originOffsets) {
            appends.add(sink.send(createRecord(originOffset, timestamp, value)));
        }
        sink.flush();
        if (map.segments().isEmpty()) {
            mapBuilder.advanceCopyEnd(getResult(appends.get(0)).offset(), 0);
            mapBuilder.startSegment(new OriginPosition(originTopicId, 0, originOffsets[0]));
        }
        long copyOffset = 0;
        for (int index = 0; index < originOffsets.length; index++) {
            copyOffset = getResult(appends.get(index)).offset();
            mapBuilder.addRecord(copyOffset, 0, originOffsets[index]);
        }
        mapBuilder.advanceCopyEnd(copyOffset + 1, 0);
        if (sinkProducerIds.isEmpty() && prefix == null) {
            sinkProducerIds = List.of(
                    getResult(admin.describeProducers(List.of(partition)).partitionResult(partition))
                            .activeProducers()
                            .get(0)
                            .producerId());
        }
        OffsetMap built = mapBuilder.build(0, 0, copyOffset);
        map = new OffsetMap(built.segments(), built.losses(), sinkProducerIds, built.progress(), 0);
    }

    private ProducerRecord<String, String> createRecord(long originOffset, long timestamp, String value) {
        ProducerRecord<String, String> record = new ProducerRecord<>(partition.topic(), 0, timestamp, "key", value);
        record.headers().add(OriginHeader.KEY, new OriginHeader(originTopicId, 0, originOffset).encode());
        return record;
    }

    private KafkaProducer<String, String> createProducer() {
        return new KafkaProducer<>(kafka.getClientProperties(), new StringSerializer(), new StringSerializer());
    }

    private Map<String, String> describeConfigs() {
        return context.admin()
                .describeConfigs(List.of(partition.topic()), (topic, failure) -> {})
                .getOrDefault(partition.topic(), Map.of());
    }

    private RemoteTopic createCopy() {
        OriginTopic origin = new OriginTopic("north", originName, originTopicId, 1, originConfigs);
        return new RemoteTopic(origin, partition.topic(), topicId, 1, 0, exported)
                .withAdoptedPrefixes(prefix == null ? Map.of() : Map.of(0, prefix));
    }

    private CatalogState createCatalogState() {
        CatalogEntry entry = new CatalogEntry.KeptLimits(partition.topic(), topicId, keptLimits);
        return new CatalogState(Map.of(entry.getKey(), entry));
    }
}
