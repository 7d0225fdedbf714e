package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.PartitionMaps;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.MappedRecords;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OffsetValidity;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.offsetsync.log.EpochMonitor;
import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.search.AdoptedPositionSearch;
import io.sitemirror.worker.offsetsync.search.HeaderCache;
import io.sitemirror.worker.offsetsync.store.SyncStore;
import io.sitemirror.worker.proto.AdoptedRecord;
import io.sitemirror.worker.proto.CopyEnd;
import io.sitemirror.worker.proto.EndedEpoch;
import io.sitemirror.worker.proto.LogDescription;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Routes each call to its partition's translator, which is created at the latest on first use and removed with its topic. It
 * belongs to its scheduler. The lock only serializes the calls within {@link Scheduler#runInParallel}, so callbacks need none.
 */
public final class SiteTranslator implements OffsetTranslator {
    static final Duration LOG_START_REFRESH_INTERVAL = Duration.ofSeconds(5);

    /** A metadata response lists every partition, and a stream of new groups would request one after another. */
    private static final long TOPIC_CHECK_GAP_NANOS = Duration.ofMillis(200).toNanos();

    private static final long TOPIC_CHECK_GAP_PER_PARTITION_NANOS = 50_000;
    private static final long MAX_TOPIC_CHECK_GAP_NANOS = Duration.ofSeconds(1).toNanos();

    /** Each costs memory and a lookup of its log start every 5 s, even if none of this worker's groups reads it. */
    private static final int MAX_PRELOADED_PARTITION_COUNT = 10_000;

    private final Scheduler scheduler;
    private final LogReader reader;
    private final LeaderEpochs leaderEpochs;
    private final EpochMonitor epochMonitor;
    private final SyncStore store;
    private final ReceivedChains receivedChains = new ReceivedChains();
    private final ReceivedChains deferredChains = new ReceivedChains();
    private final OriginHistories assigner;
    private final HeaderCache.Budget headerBudget;
    private final ProblemRegistry problems;
    private final Map<TopicPartition, PartitionTranslator> translators = PartitionMaps.createSparseMap();
    private final Map<CopyId, CopyTranslator> copyTranslators = new HashMap<>();
    private final UnvalidatedCopies unvalidatedCopies = new UnvalidatedCopies();
    private final AdoptedCopies adoptedCopies = new AdoptedCopies();
    /** Partitions whose queries wait for the catalog or a metadata update. */
    private final Set<TopicPartition> deferredPartitions = PartitionMaps.createSet();

    /** The pending notifications; a value is true if earlier results are invalid. */
    private Map<TopicPartition, Boolean> changedPartitions = PartitionMaps.createMap();

    private ChangeListener changeListener = (partition, invalidated) -> {};
    private Runnable catalogListener = () -> {};

    /** The applied catalog. Another thread may have published a later one. */
    private TopicCatalog catalog;

    /** The last result of {@link #getTranslator}, which one position needs several times in a row, and its argument. */
    private @Nullable PartitionTranslator lastTranslator;

    private @Nullable TopicPartition lastPartition;
    private boolean preloading;
    private boolean topicCheckScheduled;
    private long metadataUpdateNanos;
    /** When the metadata that the translators have applied was requested. */
    private long metadataRequestNanos;

    public SiteTranslator(
            Scheduler scheduler,
            LogReader reader,
            LeaderEpochs leaderEpochs,
            EpochMonitor epochMonitor,
            SyncStore store,
            OriginHistories assigner,
            ObservableValue<TopicCatalog> catalog,
            HeaderCache.Budget headerBudget,
            ProblemRegistry problems) {
        this.scheduler = scheduler;
        this.reader = reader;
        this.leaderEpochs = leaderEpochs;
        this.epochMonitor = epochMonitor;
        this.store = store;
        this.assigner = assigner;
        this.catalog = catalog.get();
        this.headerBudget = headerBudget;
        this.problems = problems;
        metadataUpdateNanos = scheduler.getNanoTime();
        metadataRequestNanos = metadataUpdateNanos;
        scheduler.execute(() -> {
            leaderEpochs.addUpdateListener(this::applyMetadata);
            scheduler.scheduleRepeatedly(
                    LOG_START_REFRESH_INTERVAL,
                    () -> translators.values().forEach(translator -> translator.log.refreshStartOffset()));
        });
        catalog.subscribe(scheduler, this::applyCatalog);
        store.getIndex()
                .addListener((changedCopies, extendedCopies) -> scheduler.execute(() -> {
                    forEachTranslator(changedCopies, CopyTranslator::loadStoredMap);
                    forEachTranslator(extendedCopies, CopyTranslator::onMapExtended);
                }));
        store.getHistories().addListener(partitions -> scheduler.execute(() -> applyHistories(partitions)));
    }

    /** Creates the translators in advance, because mass first commits or a takeover need thousands at once. */
    public void startPreloading() {
        scheduler.execute(() -> {
            preloading = true;
            preloadTopics();
        });
    }

    @Override
    public synchronized @Nullable OriginPosition toOrigin(TopicPartition partition, long offset, int leaderEpoch) {
        ConvertedCommit commit = convertCommit(partition, offset, leaderEpoch, 0);
        return commit == null ? null : commit.position();
    }

    @Override
    public synchronized @Nullable ConvertedCommit convertCommit(
            TopicPartition partition, long offset, int leaderEpoch, long timestampMs) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null ? null : translator.convertCommit(offset, leaderEpoch, timestampMs);
    }

    @Override
    public synchronized @Nullable ConvertedCommit convertCommit(
            TopicPartition partition,
            long offset,
            int leaderEpoch,
            long timestampMs,
            int staleEpoch,
            Supplier<List<ConvertedCommit>> previous) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null
                ? null
                : translator.convertCommit(offset, leaderEpoch, timestampMs, staleEpoch, previous);
    }

    @Override
    public synchronized OffsetValidity validateOffset(TopicPartition partition, long offset, long timestampMs) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null ? OffsetValidity.PENDING : translator.validateOffset(offset, timestampMs);
    }

    @Override
    public synchronized long findTruncationOffset(TopicPartition partition, long offset, long timestampMs) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null ? -1 : translator.findTruncationOffset(offset, timestampMs);
    }

    @Override
    public synchronized @Nullable List<ConvertedCommit> convertDeletedOffset(
            TopicPartition partition, Uuid topicId, long offset) {
        return getTranslator(partition) instanceof CopyTranslator translator
                ? translator.convertDeletedOffset(topicId, offset)
                : List.of();
    }

    @Override
    public synchronized LogDescription.@Nullable Builder describeMap(TopicPartition partition) {
        return getTranslator(partition) instanceof CopyTranslator translator ? translator.describeMap() : null;
    }

    @Override
    public synchronized @Nullable List<OriginGap> findGaps(TopicPartition partition) {
        return getTranslator(partition) instanceof CopyTranslator translator ? translator.findGaps() : List.of();
    }

    @Override
    public synchronized @Nullable LocalPosition toLocal(TopicPartition partition, OriginPosition position) {
        return toLocal(partition, position, null);
    }

    @Override
    public synchronized @Nullable LocalPosition toLocal(
            TopicPartition partition, OriginPosition position, @Nullable List<OriginGap> gaps) {
        return toLocal(partition, position, gaps, -1);
    }

    @Override
    public synchronized @Nullable LocalPosition toLocal(
            TopicPartition partition, OriginPosition position, @Nullable List<OriginGap> gaps, long groupOffset) {
        return toLocal(partition, position, gaps, groupOffset, 0);
    }

    @Override
    public synchronized @Nullable LocalPosition toLocal(
            TopicPartition partition,
            OriginPosition position,
            @Nullable List<OriginGap> gaps,
            long groupOffset,
            long readEndOffset) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null
                ? null
                : startFollowUps(translator, translator.toLocal(position, gaps, groupOffset, readEndOffset));
    }

    @Override
    public synchronized @Nullable LocalPosition translatePosition(
            TopicPartition partition,
            HistoryPosition position,
            @Nullable List<OriginGap> gaps,
            long groupOffset,
            long readEndOffset) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null
                ? null
                : startFollowUps(translator, translator.translatePosition(position, gaps, groupOffset, readEndOffset));
    }

    @Override
    public synchronized @Nullable OriginHistory findHistory(TopicPartition partition) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null ? null : translator.findHistory();
    }

    @Override
    public synchronized @Nullable HistoryPosition identifyPosition(
            TopicPartition partition, long offset, OriginPosition position) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null ? null : translator.identifyPosition(offset, position);
    }

    @Override
    public synchronized void addHistoryEntries(TopicPartition partition, List<HistoryEntry> entries) {
        receivedChains.addChain(partition, entries);
        storeHistoryEntries(partition, entries);
    }

    @Override
    public synchronized void deferHistoryEntries(TopicPartition partition, List<HistoryEntry> entries) {
        if (catalog.remoteTopics().containsKey(partition.topic())) {
            addEntriesIfAdopted(partition, entries);
        } else {
            deferredChains.addChain(partition, entries);
        }
    }

    /** Any other copy gets its history with its first records. */
    private void addEntriesIfAdopted(TopicPartition partition, List<HistoryEntry> entries) {
        RemoteTopic copy = catalog.remoteTopics().get(partition.topic());
        if (copy != null && copy.adoptedPrefixes().containsKey(partition.partition())) {
            addHistoryEntries(partition, entries);
        }
    }

    private void storeHistoryEntries(TopicPartition partition, List<HistoryEntry> entries) {
        OriginHistory known = store.getHistories().findHistory(partition);
        if (known == null || entries.stream().anyMatch(entry -> known.findEntry(entry.id()) == null)) {
            boolean isOrigin = !catalog.remoteTopics().containsKey(partition.topic());
            Runnable onStored = getTranslator(partition) instanceof CopyTranslator copy
                    ? copy.addUnstoredEntries(entries)
                    : () -> {};
            store.getHistories()
                    .updateHistory(
                            partition,
                            history -> isOrigin ? history.addChainAtOrigin(entries) : history.addEntriesAtCopy(entries),
                            () -> scheduler.execute(onStored));
        }
    }

    /** Starts the queries to other sites that can improve {@code result}, and returns it. */
    private @Nullable LocalPosition startFollowUps(PartitionTranslator translator, @Nullable LocalPosition result) {
        TopicPartition partition = translator.getPartition().topicPartition();
        if (result != null
                && result.kind() == LocalPosition.Kind.UNVALIDATED
                && translator instanceof CopyTranslator copy) {
            unvalidatedCopies.addCopy(partition, copy);
        }
        if (result != null
                && (result.kind() == LocalPosition.Kind.DIVERGED || result.kind() == LocalPosition.Kind.BEFORE_GAP)
                && translator instanceof CopyTranslator copy) {
            if (copy.isAdoptedLogStart(result.offset())) {
                // The origin offset of the log start shows which records of a gap are deleted.
                locateAdoptedCommit(partition, result.offset());
            }
            adoptedCopies.addCopy(partition, copy.getAdoptedSearch());
        }
        return result;
    }

    @Override
    public synchronized Map<String, List<CopyEnd>> listUnvalidatedEnds(
            Predicate<String> siteFilter, int maxCountPerSite) {
        return unvalidatedCopies.listEnds(catalog, siteFilter, maxCountPerSite);
    }

    @Override
    public synchronized void applyEndVerdicts(String originSite, List<CopyEnd> verdicts) {
        for (CopyEnd verdict : verdicts) {
            String topic = OriginPartition.getRemoteTopicName(originSite, verdict.getTopic());
            if (translators.get(new TopicPartition(topic, verdict.getPartition())) instanceof CopyTranslator copy) {
                copy.applyEndVerdict(verdict);
            }
        }
    }

    @Override
    public synchronized Map<String, List<AdoptedRecord>> listAdoptedPositions(
            Predicate<String> siteFilter, int maxCountPerSite) {
        return adoptedCopies.listPositions(catalog, siteFilter, maxCountPerSite);
    }

    @Override
    public synchronized void locateAdoptedRecords(String originSite, List<AdoptedRecord> records) {
        adoptedCopies.locateRecords(originSite, records);
    }

    @Override
    public synchronized void locateAdoptedCommit(TopicPartition partition, long offset) {
        AdoptedPositionSearch search =
                getTranslator(partition) instanceof CopyTranslator copy ? copy.getAdoptedSearch() : null;
        if (search != null) {
            search.locateCommit(offset, () -> adoptedCopies.addCopy(partition, search));
        }
    }

    @Override
    public synchronized long findDeletedAdoptedEnd(TopicPartition partition, OriginPosition position) {
        return getTranslator(partition) instanceof CopyTranslator copy ? copy.findDeletedAdoptedEnd(position) : 0;
    }

    @Override
    public synchronized long findContinuedRecord(TopicPartition partition, CopyEnd end) {
        return getTranslator(partition) instanceof CopyTranslator translator ? translator.findContinuedRecord(end) : -1;
    }

    @Override
    public synchronized List<EndedEpoch> listEndedEpochs() {
        return epochMonitor.listEndedEpochs();
    }

    @Override
    public synchronized void mergeEndedEpochs(List<EndedEpoch> endedEpochs) {
        epochMonitor.mergeEndedEpochs(endedEpochs);
    }

    @Override
    public synchronized boolean isTopicCurrent(TopicPartition partition, long nanoTime) {
        // Creating the translator includes its topic in the update.
        PartitionTranslator translator = getTranslator(partition);
        boolean metadataCurrent = metadataRequestNanos - nanoTime > 0;
        // The catalog lags the metadata, which has no leader epoch for a former topic ID.
        if (metadataCurrent && translator != null && translator.log.getLeaderEpoch() >= 0) {
            return true;
        }
        if (!metadataCurrent && translator != null && !topicCheckScheduled) {
            topicCheckScheduled = true;
            long gapNanos = Math.min(
                    TOPIC_CHECK_GAP_NANOS + translators.size() * TOPIC_CHECK_GAP_PER_PARTITION_NANOS,
                    MAX_TOPIC_CHECK_GAP_NANOS);
            long delayNanos = metadataUpdateNanos + gapNanos - scheduler.getNanoTime();
            scheduler.schedule(Duration.ofNanos(Math.max(0, delayNanos)), () -> {
                topicCheckScheduled = false;
                leaderEpochs.requestUpdate();
            });
        }
        deferredPartitions.add(partition);
        return false;
    }

    @Override
    public synchronized long findLogStart(TopicPartition partition) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null ? LocalLog.PENDING : translator.log.findRecentStartOffset();
    }

    @Override
    public synchronized long findLogStart(TopicPartition partition, long queryStartNanos) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null ? LocalLog.PENDING : translator.log.findRecentStartOffset(queryStartNanos);
    }

    @Override
    public synchronized long findLogStartSince(TopicPartition partition, long nanoTime) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null ? LocalLog.PENDING : translator.findLogStartSince(nanoTime);
    }

    @Override
    public synchronized boolean prefetchLogStart(TopicPartition partition, long nanoTime) {
        PartitionTranslator translator = getTranslator(partition);
        return translator != null && translator.log.isLoaded() && translator.log.prefetchStartSince(nanoTime);
    }

    @Override
    public synchronized long watchLogStart(TopicPartition partition, long offset) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null ? LocalLog.PENDING : translator.log.watchStartOffset(offset);
    }

    @Override
    public synchronized boolean hasDeletedRecords(TopicPartition partition) {
        PartitionTranslator translator = getTranslator(partition);
        return translator != null && translator.log.isLoaded() && translator.log.getStartOffset() > 0;
    }

    @Override
    public synchronized long findLogEnd(TopicPartition partition, long nanoTime) {
        PartitionTranslator translator = getTranslator(partition);
        return translator == null || !translator.log.isLoaded()
                ? LocalLog.PENDING
                : translator.log.findEndSince(nanoTime);
    }

    @Override
    public synchronized @Nullable MappedRecords findStoredMap(TopicIdPartition copy) {
        OffsetMap map = store.getIndex().getMap(CopyId.of(copy));
        return map.segments().isEmpty() ? null : map;
    }

    @Override
    public synchronized void setChangeListener(ChangeListener listener) {
        changeListener = listener;
    }

    @Override
    public synchronized void setCatalogListener(Runnable listener) {
        catalogListener = listener;
    }

    @SuppressWarnings("ReferenceEquality") // Positions share the instances of partitions.
    private @Nullable PartitionTranslator getTranslator(TopicPartition partition) {
        if (partition == lastPartition) {
            return lastTranslator;
        }
        PartitionTranslator translator = translators.get(partition);
        if (translator == null) {
            return createTranslator(partition);
        }
        translator.markUsed();
        lastPartition = partition;
        lastTranslator = translator;
        return translator;
    }

    private void preloadTopics() {
        catalog.exportedTopics().forEach((name, topic) -> preloadTopic(name, topic.partitionCount()));
        catalog.remoteTopics().forEach((name, topic) -> preloadTopic(name, topic.partitionCount()));
    }

    private void preloadTopic(String topic, int partitionCount) {
        for (int index = 0; index < partitionCount && translators.size() < MAX_PRELOADED_PARTITION_COUNT; index++) {
            TopicPartition partition = new TopicPartition(topic, index);
            PartitionTranslator translator = translators.containsKey(partition)
                    ? null
                    : createTranslator(PartitionMaps.internPartition(partition));
            if (translator != null) {
                translator.markUnused();
            }
        }
    }

    private @Nullable PartitionTranslator createTranslator(TopicPartition partition) {
        RemoteTopic remoteTopic = catalog.remoteTopics().get(partition.topic());
        Uuid topicId = findTopicId(catalog, partition.topic());
        if (topicId == null) {
            deferredPartitions.add(partition);
            return null;
        }
        PartitionReader partitionReader =
                new PartitionReader(scheduler, reader, new TopicIdPartition(topicId, partition), problems);
        ChangeListener onChange = this::scheduleNotification;
        PartitionTranslator translator;
        if (remoteTopic == null) {
            translator = new OriginTranslator(
                    partitionReader, leaderEpochs, epochMonitor, store.getHistories(), assigner, onChange);
        } else {
            CopyId copy = new CopyId(topicId, partition.partition());
            CopyTranslator copyTranslator = new CopyTranslator(
                    partitionReader, leaderEpochs, epochMonitor, headerBudget, remoteTopic, store, onChange);
            copyTranslators.put(copy, copyTranslator);
            translator = copyTranslator;
            store.runWhenLoaded(store.getShard(partition), scheduler, copyTranslator::onStoreLoaded, () -> {});
        }
        translators.put(partition, translator);
        if (!translator.log.updateLeaderEpoch()) {
            leaderEpochs.requestUpdate();
        }
        return translator;
    }

    private void applyMetadata() {
        metadataRequestNanos = leaderEpochs.getRequestNanos();
        metadataUpdateNanos = scheduler.getNanoTime();
        translators.values().forEach(PartitionTranslator::onMetadataUpdate);
        notifyDeferredPartitions();
    }

    private void applyCatalog(TopicCatalog topics) {
        receivedChains.retainTopics(topics);
        catalog = topics;
        for (PartitionTranslator translator : List.copyOf(translators.values())) {
            TopicIdPartition partition = translator.getPartition();
            RemoteTopic remoteTopic = topics.remoteTopics().get(partition.topic());
            Uuid topicId = findTopicId(topics, partition.topic());
            boolean roleChanged = (remoteTopic != null) != (translator instanceof CopyTranslator);
            if (roleChanged || !partition.topicId().equals(topicId)) {
                translator.reader.cancelOperations();
                translator.discardDerivedState();
                translators.remove(partition.topicPartition());
                lastPartition = null;
                copyTranslators.remove(CopyId.of(partition));
                unvalidatedCopies.removeCopy(partition.topicPartition());
                adoptedCopies.removeCopy(partition.topicPartition());
                scheduleNotification(partition.topicPartition(), true);
            } else if (remoteTopic != null && translator instanceof CopyTranslator copyTranslator) {
                copyTranslator.setOrigin(remoteTopic.origin());
            }
            if (topicId == null) {
                leaderEpochs.removeTopic(partition.topic());
            }
        }
        deferredChains.drainTopics(topics, this::addEntriesIfAdopted);
        notifyDeferredPartitions();
        if (preloading) {
            preloadTopics();
        }
        catalogListener.run();
    }

    /** An empty set follows a load, for which any translator may be waiting. */
    private void applyHistories(Set<TopicPartition> partitions) {
        if (partitions.isEmpty()) {
            receivedChains.forEachChain(this::storeHistoryEntries);
        }
        for (TopicPartition partition : partitions.isEmpty() ? translators.keySet() : partitions) {
            PartitionTranslator translator = translators.get(partition);
            if (translator != null) {
                translator.onHistoryChanged();
            }
        }
    }

    private void forEachTranslator(List<CopyId> copies, Consumer<CopyTranslator> action) {
        for (CopyId copy : copies) {
            CopyTranslator translator = copyTranslators.get(copy);
            if (translator != null) {
                action.accept(translator);
            }
        }
    }

    private void notifyDeferredPartitions() {
        deferredPartitions.forEach(partition -> scheduleNotification(partition, false));
        deferredPartitions.clear();
    }

    /** The listener runs in its own task, so it may call this translator. */
    private void scheduleNotification(TopicPartition partition, boolean invalidated) {
        if (changedPartitions.isEmpty()) {
            scheduler.execute(() -> {
                Map<TopicPartition, Boolean> partitions = changedPartitions;
                changedPartitions = PartitionMaps.createMap();
                partitions.forEach(changeListener::onChange);
            });
        }
        changedPartitions.merge(partition, invalidated, Boolean::logicalOr);
    }

    private static @Nullable Uuid findTopicId(TopicCatalog topics, String topic) {
        RemoteTopic remoteTopic = topics.remoteTopics().get(topic);
        if (remoteTopic != null) {
            return remoteTopic.topicId();
        }
        OriginTopic originTopic = topics.exportedTopics().get(topic);
        return originTopic == null ? null : originTopic.topicId();
    }
}
