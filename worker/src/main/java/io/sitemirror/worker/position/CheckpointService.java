package io.sitemirror.worker.position;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.kafka.BrokerTransactionClient;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.fetch.BrokerLogReader;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.group.BrokerGroupWriter;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.shell.EngineWarmUp;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.ThreadPriority;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.ShardPlacement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/** Mirrors the positions of this worker's shards on threads of its own, and serves the position commands. */
public final class CheckpointService implements AutoCloseable {
    /** By name, the topics that have one partition per shard. A rewind waits for both. */
    public static final Map<String, ShardPlacement> PLACEMENTS =
            Map.of(ShardId.STATE_TOPIC, new ShardPlacement(1), ClampedPosition.TOPIC, new ShardPlacement(2));

    private static final Duration FETCH_INTERVAL = Duration.ofMillis(50);
    private static final Duration TOPIC_CHECK_INTERVAL = Duration.ofSeconds(10);
    private static final Duration RETENTION_QUERY_INTERVAL = Duration.ofMinutes(10);

    /** The active segment is never compacted, so its size bounds what a takeover or a client lookup reads in vain. */
    private static final Map<String, String> STATE_TOPIC_CONFIGS = Map.of(
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(2 << 20),
            TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
            Integer.toString(2 << 20));

    private static final Map<String, String> CLAMPED_TOPIC_CONFIGS =
            Map.of(TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(1 << 20));

    private final KafkaEventLoop eventLoop;
    private final KafkaEventLoop commitLoop;
    private final Admin admin;
    private final InternalTopics internalTopics;
    private volatile @Nullable PositionMirror mirror;
    private Cancellable assignmentSubscription = () -> {};

    private CheckpointService(
            KafkaEventLoop eventLoop, KafkaEventLoop commitLoop, Admin admin, InternalTopics internalTopics) {
        this.eventLoop = eventLoop;
        this.commitLoop = commitLoop;
        this.admin = admin;
        this.internalTopics = internalTopics;
    }

    /**
     * Starts without blocking.
     *
     * @param translatorFactory called once, on the service's thread
     * @param onRefillReleased receives the name and topic ID of a recreated copy that may be filled
     */
    public static CheckpointService start(
            String site,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            Admin admin,
            Transport transport,
            Membership membership,
            ObservableValue<TopicCatalog> catalog,
            ProblemRegistry problems,
            InternalTopics internalTopics,
            BiFunction<KafkaEventLoop, LogReader, OffsetTranslator> translatorFactory,
            BiConsumer<String, Uuid> onRefillReleased) {
        KafkaEventLoop eventLoop = clients.startShardEventLoop("checkpoints");
        KafkaEventLoop commitLoop = clients.startShardEventLoop("offset-commits");
        for (KafkaEventLoop loop : List.of(eventLoop, commitLoop)) {
            loop.execute(ThreadPriority::raiseCurrentPriority);
        }
        CheckpointService service = new CheckpointService(eventLoop, commitLoop, admin, internalTopics);
        eventLoop.execute(() -> {
            LogReader logs = new BrokerLogReader(eventLoop, FETCH_INTERVAL);
            ShardContext context = new ShardContext(
                    eventLoop,
                    logs,
                    new BrokerTransactionClient(eventLoop),
                    new BrokerGroupWriter(eventLoop),
                    commitLoop,
                    new BrokerGroupWriter(commitLoop),
                    translatorFactory.apply(eventLoop, logs),
                    problems);
            PositionMirror mirror = new PositionMirror(
                    site,
                    context,
                    transport,
                    membership,
                    config,
                    catalog,
                    Runtime.getRuntime().maxMemory());
            mirror.refillGate.setReleaseListener(onRefillReleased);
            mirror.server.setSourceInspector((target, response, listPositions) -> new ForeignRecordInspector(
                            eventLoop, logs, context.offsets()::findStoredMap, problems, catalog.get(), target)
                    .inspectGroups(response, listPositions));
            mirror.start();
            service.mirror = mirror;
            EngineWarmUp.start(eventLoop, () -> mirror.getOwners(site).isEmpty());
            service.assignmentSubscription = membership
                    .getAssignments()
                    .subscribe(
                            eventLoop,
                            unused -> service.createTopics(
                                    mirror, mirror.getOwners(site).size()));
        });
        return service;
    }

    /** Starts answering the queries of gateways. */
    public void serveGateways(OriginHistories histories) {
        eventLoop.execute(() -> Objects.requireNonNull(mirror).serveGateways(histories));
    }

    /** Returns this worker's share of the imports, with one entry per other site. */
    public List<CheckpointStatus> getStatus() {
        PositionMirror current = mirror;
        return current == null ? List.of() : current.getStatus();
    }

    /** Returns whether the worker awaits its first assignment, or a new shard its first import. Thread-safe. */
    public boolean isImportPending() {
        PositionMirror current = mirror;
        return current == null || current.isImportPending();
    }

    /** Returns whether backlogs must yield so that imports or shard loads catch up. Thread-safe. */
    public boolean mustBacklogsYield(boolean contended) {
        PositionMirror current = mirror;
        return current != null && current.backlogGate.mustYield(contended);
    }

    /** Returns whether {@code copy} replaces a deleted one, and must stay empty for now. Thread-safe. */
    public boolean isRefillHeld(RemoteTopic copy) {
        PositionMirror current = mirror;
        return current != null && current.refillGate.isHeld(copy);
    }

    @Override
    public void close() {
        eventLoop.execute(() -> {
            assignmentSubscription.cancel();
            Objects.requireNonNull(mirror).close();
        });
        eventLoop.close();
        commitLoop.close();
    }

    private void createTopics(PositionMirror startedMirror, int shardCount) {
        if (shardCount == 0) {
            return;
        }
        assignmentSubscription.cancel();
        ensureTopics(startedMirror, shardCount);
        queryOffsetRetention(startedMirror);
        eventLoop.scheduleRepeatedly(RETENTION_QUERY_INTERVAL, () -> queryOffsetRetention(startedMirror));
    }

    /** Creates the topics, and again whenever they are deleted. The shards then rebuild their state. */
    private void ensureTopics(PositionMirror startedMirror, int shardCount) {
        FaultHandler.guardStage(CompletableFuture.allOf(
                        internalTopics.ensureTopic(
                                ShardId.STATE_TOPIC,
                                shardCount,
                                STATE_TOPIC_CONFIGS,
                                PLACEMENTS.get(ShardId.STATE_TOPIC)),
                        internalTopics.ensureTopic(
                                ClampedPosition.TOPIC,
                                shardCount,
                                CLAMPED_TOPIC_CONFIGS,
                                PLACEMENTS.get(ClampedPosition.TOPIC)))
                .thenRunAsync(
                        () -> {
                            startedMirror.enableShards();
                            eventLoop.schedule(TOPIC_CHECK_INTERVAL, () -> ensureTopics(startedMirror, shardCount));
                        },
                        eventLoop));
    }

    /** After a failure the last refresh interval applies; a translation that expires regardless is committed again. */
    private void queryOffsetRetention(PositionMirror startedMirror) {
        FaultHandler.guardStage(admin.describeCluster()
                .nodes()
                .toCompletionStage()
                .thenApply(nodes -> new ConfigResource(
                        ConfigResource.Type.BROKER, nodes.iterator().next().idString()))
                .thenCompose(
                        broker -> admin.describeConfigs(List.of(broker)).all().toCompletionStage())
                .thenAcceptAsync(
                        configs -> configs.values().forEach(brokerConfig -> {
                            ConfigEntry retention = brokerConfig.get("offsets.retention.minutes");
                            if (retention != null) {
                                startedMirror.setOffsetRetention(Duration.ofMinutes(Long.parseLong(retention.value())));
                            }
                        }),
                        eventLoop));
    }
}
