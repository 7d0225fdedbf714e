package io.sitemirror.worker.offsetsync.service;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.MetadataLeaderEpochs;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.log.LogClients;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.offsetsync.log.EpochMonitor;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.search.HeaderCache;
import io.sitemirror.worker.offsetsync.search.RecentRanges;
import io.sitemirror.worker.offsetsync.store.BatchingSyncRecorder;
import io.sitemirror.worker.offsetsync.store.BrokerSyncTopic;
import io.sitemirror.worker.offsetsync.store.HistoryAssigner;
import io.sitemirror.worker.offsetsync.store.SyncStore;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.offsetsync.translation.SiteTranslator;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.runtime.ThreadPriority;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.InternalTopics;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;

/** A worker's offset syncs: one store and index, shared by its sinks and translators. Thread-safe. */
public final class OffsetSyncs implements AutoCloseable {

    /** About 13 MB per translator, and up to 36 MB for its {@link RecentRanges}. */
    private static final int MAX_CACHED_RANGE_COUNT = 250_000;

    private static final int MAX_WINDOW_RANGE_COUNT = 1_024;

    private final KafkaEventLoop eventLoop;
    private final LogClients logClients;
    private final BrokerSyncTopic topic;
    private final SyncStore store;
    private final HistoryAssigner histories;
    private final ObservableValue<MirrorConfig> config;
    private final ObservableValue<TopicCatalog> catalog;
    private final ProblemRegistry problems;

    private OffsetSyncs(
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            InternalTopics internalTopics,
            ObservableValue<TopicCatalog> catalog,
            ProblemRegistry problems) {
        this.config = config;
        this.catalog = catalog;
        this.problems = problems;
        eventLoop = clients.startShardEventLoop("offset-syncs");
        eventLoop.execute(ThreadPriority::raiseCurrentPriority);
        logClients = LogClients.create(eventLoop);
        topic = new BrokerSyncTopic(eventLoop, logClients.producer(), internalTopics);
        store = new SyncStore(eventLoop, logClients.reader(), topic, catalog, problems);
        histories = new HistoryAssigner(
                eventLoop,
                logClients.reader(),
                new MetadataLeaderEpochs(eventLoop),
                store.getHistories(),
                catalog,
                new SecureRandom());
        histories.start();
        eventLoop.execute(() -> eventLoop.getBrokerClient().getOutageDetector().setListener(histories::onOutageEnded));
    }

    /** Starts loading the stored syncs in the background. */
    public static OffsetSyncs start(
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            InternalTopics internalTopics,
            ObservableValue<TopicCatalog> catalog,
            ProblemRegistry problems) {
        return new OffsetSyncs(config, clients, internalTopics, catalog, problems);
    }

    /** Returns the clients of the store's thread, which end with {@link #close}. */
    public LogClients getLogClients() {
        return logClients;
    }

    public OriginHistories getOriginHistories() {
        return histories;
    }

    /** Returns a recorder for the thread of {@code scheduler}, to which {@code reader} belongs. */
    public SyncRecorder createRecorder(Scheduler scheduler, LogReader reader) {
        BatchingSyncRecorder recorder = new BatchingSyncRecorder(scheduler, reader, store, problems);
        recorder.setStartsAtEarliest(copy ->
                config.get().topics().getRule(copy.origin().name()).start().equals(StartPosition.EARLIEST));
        return recorder;
    }

    /** Polls for leader epochs without a history ID whenever this worker leads {@code site}. */
    public void followLeadership(String site, Membership membership) {
        histories.setLeaderCheck(() -> membership.isLeaderOf(site));
    }

    /** Returns a translator for the thread of {@code callerLoop}, to which {@code reader} belongs. */
    public OffsetTranslator createTranslator(KafkaEventLoop callerLoop, LogReader reader) {
        MetadataLeaderEpochs leaderEpochs = new MetadataLeaderEpochs(callerLoop);
        EpochMonitor epochMonitor = new EpochMonitor(callerLoop, reader, leaderEpochs);
        epochMonitor.start(catalog);
        SiteTranslator translator = new SiteTranslator(
                callerLoop,
                reader,
                leaderEpochs,
                epochMonitor,
                store,
                histories,
                catalog,
                new HeaderCache.Budget(MAX_CACHED_RANGE_COUNT, MAX_WINDOW_RANGE_COUNT),
                problems);
        translator.startPreloading();
        return translator;
    }

    /** Completes once {@link #getMap} has the stored map of every copy. */
    public CompletableFuture<Void> loadMaps() {
        CompletableFuture<?>[] shards = new CompletableFuture<?>[SyncTopic.PARTITION_COUNT];
        for (int shard = 0; shard < shards.length; shard++) {
            CompletableFuture<Boolean> loaded = new CompletableFuture<>();
            store.runWhenLoaded(shard, Runnable::run, () -> loaded.complete(true), () -> {});
            shards[shard] = loaded;
        }
        return CompletableFuture.allOf(shards);
    }

    public OffsetMap getMap(CopyId copy) {
        return store.getIndex().getMap(copy);
    }

    /** Writes the syncs of the recorders that were closed before, and stops. */
    @Override
    public void close() {
        topic.flush();
        eventLoop.close();
    }
}
