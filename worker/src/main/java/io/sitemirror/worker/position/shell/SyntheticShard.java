package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.commit.OffsetWrite;
import io.sitemirror.worker.position.exchange.ExportTarget;
import io.sitemirror.worker.position.exchange.ImportProgress;
import io.sitemirror.worker.position.exchange.ShardExport;
import io.sitemirror.worker.position.ingest.OffsetsListener;
import io.sitemirror.worker.position.ingest.OffsetsListener.LoggedCommit;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.store.ClampedStore;
import io.sitemirror.worker.position.wire.CheckpointDecoder;
import io.sitemirror.worker.position.wire.CheckpointEncoder;
import io.sitemirror.worker.proto.CheckpointUpdate;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** One site of an {@link EngineWarmUp}: a shard whose log, stored state and translator are in memory. */
final class SyntheticShard {
    static final int PARTITION_COUNT = 30;

    private static final String TOPIC = "warm-up";
    private static final Uuid TOPIC_ID = new Uuid(1, 1);
    private static final HistoryEntry ENTRY = new HistoryEntry(1, TOPIC_ID, 0, 0, HistoryEntry.NO_ID, 0);
    private static final OriginHistory HISTORY = new OriginHistory(List.of(ENTRY), List.of());

    private final Map<ByteBuffer, ByteBuffer> storedRecords = new LinkedHashMap<>();
    private final ShardEngine.Factory engines = new ShardEngine.Factory(Long.MAX_VALUE);
    private final ImportProgress importProgress = new ImportProgress();
    private final MirrorScope scope;
    private final ShardSession session;
    private ShardEngine engine;
    private OffsetsListener<?> log;
    private long recordOffset;

    @SuppressWarnings("NullAway") // The engine uses no client for these commits, and must not reach a broker.
    SyntheticShard(String site, MirrorConfig config, Scheduler clock) {
        scope = MirrorScope.of(site, config, createCatalog(site, config));
        ShardContext context =
                new ShardContext(clock, null, null, null, clock, null, new IdentityTranslator(), new ProblemRegistry());
        session = new ShardSession(context, new ShardId(0, 1), 0, failure -> {});
        engine = createEngine();
        log = engine.createListener(0);
    }

    String getSite() {
        return scope.site();
    }

    /** Replaces the engine with one that has loaded the stored state. */
    void loadState() throws IOException {
        engine.close();
        importProgress.setReceived(Map.of());
        engine = createEngine();
        Map<ByteBuffer, ByteBuffer> records = new LinkedHashMap<>();
        storedRecords.forEach((key, value) -> records.put(key.duplicate(), value.duplicate()));
        engine.restoreState(records);
        log = engine.createListener(0);
    }

    void finishReplay() {
        engine.finishReplay();
    }

    void commitOffset(String group, String origin, int partition, long offset, long timeMs, boolean replayed) {
        TopicPartition local = new OriginPartition(origin, TOPIC, partition).toLocalPartition(getSite());
        GroupRecord.OffsetCommit commit = new GroupRecord.OffsetCommit(group, local, offset, 0, "", TOPIC_ID);
        applyCommit(log, new LoggedCommit(commit, recordOffset++, timeMs, timeMs, replayed), false);
    }

    /** Converts the local commits, and stores the changes. */
    void storeState() {
        engine.updateCheckpoints();
        engine.convertCommits(session.getNanoTime());
        Runnable completionTask = engine.takeStoreCompletionTask();
        StoredShardProgress progress =
                StoredShardProgress.newBuilder().setTimeMs(1).build();
        for (KeyValue record : engine.drainChanges(progress)) {
            byte[] value = record.value();
            storedRecords.compute(
                    ByteBuffer.wrap(record.key()), (key, former) -> value == null ? null : ByteBuffer.wrap(value));
        }
        completionTask.run();
        engine.takePositionsToExport();
    }

    /** Imports all checkpoints of {@code source} through the wire format. */
    void importCheckpoints(SyntheticShard source) throws IOException {
        ShardExport export = source.engine.createExport(new Target(getSite()));
        export.queueSnapshot(group -> true);
        CheckpointEncoder encoder = new CheckpointEncoder();
        export.encodePositions(encoder);
        CheckpointUpdate update =
                CheckpointUpdate.parseFrom(encoder.finishUpdate().build().toByteArray());
        update.getFactsList().forEach(facts -> engine.importFacts(source.getSite(), facts));
        new CheckpointDecoder(getSite(), source.getSite(), engines::decodeVersion)
                .decodeUpdate(update)
                .forEach(row -> engine.importRow(source.getSite(), row));
        importProgress.setReceived(scope.configuredSites().stream()
                .collect(Collectors.toMap(site -> site, site -> session.getNanoTime())));
    }

    /** Plans and confirms one transaction, and returns the number of its writes. */
    int commitTranslations() {
        ClampedStore clampedStore = new ClampedStore(session, engine, () -> {});
        List<? extends OffsetWrite> writes = engine
                .planWrites(Duration.ofHours(1), StoredShardProgress.getDefaultInstance(), clampedStore)
                .writes()
                .stream()
                .filter(engine.getPlanner()::isStillValid)
                .toList();
        long timeMs = session.getContext().scheduler().getCurrentTimeMillis();
        for (OffsetWrite write : writes) {
            ShardPosition position = write.position();
            GroupRecord.OffsetCommit commit = new GroupRecord.OffsetCommit(
                    position.getGroupName(), position.getPartition(), write.getOffset(), -1, "", null);
            applyCommit(log, new LoggedCommit(commit, recordOffset++, timeMs, timeMs, false), true);
        }
        writes.forEach(engine.getPlanner()::confirmWrite);
        return writes.size();
    }

    @SuppressWarnings("NullAway") // Only queries read the shard.
    private ShardEngine createEngine() {
        return engines.createEngine(
                new ShardEngine.Context(session, null, importProgress, session.getNanoTime()), scope);
    }

    private static <P extends ShardPosition> void applyCommit(
            OffsetsListener<P> listener, LoggedCommit logged, boolean translation) {
        P position = Objects.requireNonNull(listener.findOrCreatePosition(
                logged.commit().group(), logged.commit().partition()));
        listener.applyCommit(position, logged, translation, logged.recordOffset());
    }

    private static TopicCatalog createCatalog(String site, MirrorConfig config) {
        Map<String, RemoteTopic> copies = new HashMap<>();
        for (String origin : config.getOtherSites(site)) {
            String name = OriginPartition.getRemoteTopicName(origin, TOPIC);
            copies.put(name, new RemoteTopic(createTopic(origin), name, TOPIC_ID, PARTITION_COUNT, 0, true));
        }
        return new TopicCatalog(true, Map.of(TOPIC, createTopic(site)), copies, Map.of());
    }

    private static OriginTopic createTopic(String site) {
        return new OriginTopic(site, TOPIC, TOPIC_ID, PARTITION_COUNT, Map.of());
    }

    private record Target(String getSite) implements ExportTarget {
        @Override
        public boolean includesGroup(String group) {
            return true;
        }

        @Override
        public boolean isReturnRequested() {
            return true;
        }

        @Override
        public boolean acceptsFacts() {
            return true;
        }

        @Override
        public long getMaxSilenceMs() {
            return 0;
        }

        @Override
        public boolean isRelayDue() {
            return false;
        }
    }

    /** Every log has the offsets of its origin, and one leader epoch. */
    private static final class IdentityTranslator implements OffsetTranslator {
        @Override
        public OriginPosition toOrigin(TopicPartition partition, long offset, int leaderEpoch) {
            return new OriginPosition(TOPIC_ID, 0, offset);
        }

        @Override
        public LocalPosition toLocal(TopicPartition partition, OriginPosition position) {
            return new LocalPosition(position.offset(), LocalPosition.Kind.EXACT);
        }

        @Override
        public OriginHistory findHistory(TopicPartition partition) {
            return HISTORY;
        }

        @Override
        public HistoryPosition identifyPosition(TopicPartition partition, long offset, OriginPosition position) {
            return HISTORY.identifyPosition(ENTRY.id(), position);
        }

        @Override
        public boolean isTopicCurrent(TopicPartition partition, long nanoTime) {
            return true;
        }

        @Override
        public long findLogStart(TopicPartition partition) {
            return 0;
        }

        @Override
        public long findLogEnd(TopicPartition partition, long nanoTime) {
            return Integer.MAX_VALUE;
        }

        @Override
        public void setChangeListener(ChangeListener listener) {}
    }
}
