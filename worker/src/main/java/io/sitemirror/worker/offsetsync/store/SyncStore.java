package io.sitemirror.worker.offsetsync.store;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.SyncProgress;
import io.sitemirror.worker.offsetsync.map.SyncVersion;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process's {@link SyncIndex} consistent with the shards of the {@link SyncTopic} that the process uses. Its
 * non-private methods are thread-safe.
 *
 * <p>Compaction keeps a key's last record, which may be a zombie's. Every worker that reads an outdated snapshot
 * therefore appends the newest one again, as it does for all copies of a partition that is truncated or recreated.
 *
 * <p>The first release's topic is read if it exists, and never written.
 */
public final class SyncStore {
    public static final Duration CLEANUP_INTERVAL = Duration.ofHours(1);

    static final String FORMAT_PROBLEM_KIND = "offset_sync_invalid";
    private static final long MIN_PROGRESS_INTERVAL_MS = 200;
    private static final long MAX_PROGRESS_INTERVAL_MS = 1_000;

    /** Bounds the work of a worker whose groups read every copy. */
    private static final long MAX_SITE_ENTRIES_PER_MS = 75;

    /** The range blocks that a site's compacted copies share. */
    private static final int MAX_SITE_BLOCK_COUNT = 12_288;

    private final Scheduler scheduler;
    private final ObservableValue<TopicCatalog> catalog;
    private final ProblemRegistry problems;
    private final SyncIndex index = new SyncIndex();
    private final RangeArchive archive = new RangeArchive();
    private final SyncTopicReaders shardReaders;
    private final SyncTopicReaders legacyReaders;
    private final GapSnapshots gapSnapshots;
    private final HistoryStore histories;
    private final SyncTopic topic;
    private final Set<Integer> loadedShards = ConcurrentHashMap.newKeySet();
    private final Map<TopicPartition, SyncWriter> writers = new HashMap<>();

    /** The partition of {@link SyncTopic#NAME} in which each copy's snapshot was read. */
    private final Map<CopyId, TopicPartition> partitionsByCopy = new HashMap<>();

    /** The version of each copy's newest snapshot in its shard. */
    private final Map<CopyId, SyncVersion> shardVersions = new ConcurrentHashMap<>();

    /** Copies whose last snapshot in their shard is not their newest. */
    private final Set<CopyId> outdatedCopies = new HashSet<>();

    private Set<CopyId> deletedCopies = Set.of();
    private volatile Duration progressInterval = Duration.ofMillis(MIN_PROGRESS_INTERVAL_MS);
    private int slotCount = RangeBlock.MAX_SLOT_COUNT;

    public SyncStore(
            Scheduler scheduler,
            LogReader reader,
            SyncTopic topic,
            ObservableValue<TopicCatalog> catalog,
            ProblemRegistry problems) {
        this.scheduler = scheduler;
        this.topic = topic;
        this.catalog = catalog;
        this.problems = problems;
        shardReaders = new SyncTopicReaders(
                SyncTopic.NAME, scheduler, reader, topic, problems, this::applyRecords, this::rewriteSnapshots);
        legacyReaders = new SyncTopicReaders(
                SyncTopic.LEGACY_NAME, scheduler, reader, topic, problems, this::applyRecords, partition -> {});
        gapSnapshots = new GapSnapshots(scheduler, reader, topic, problems, index, this::applyRecords);
        histories = new HistoryStore(scheduler, reader, topic, catalog, problems);
        scheduler.execute(() -> {
            shardReaders.checkTopic(true);
            gapSnapshots.startReading();
            legacyReaders.checkTopic(false);
            scheduler.scheduleRepeatedly(CLEANUP_INTERVAL, this::removeDeletedCopies);
        });
        catalog.subscribe(scheduler, this::applyCatalog);
    }

    public SyncIndex getIndex() {
        return index;
    }

    public HistoryStore getHistories() {
        return histories;
    }

    public RangeArchive getArchive() {
        return archive;
    }

    /** Returns the time for which a sink collects the progress of its copies. */
    public Duration getProgressInterval() {
        return progressInterval;
    }

    /** Returns the partition of the sync topic that has the syncs of {@code copy}. */
    public int getShard(TopicPartition copy) {
        RemoteTopic remoteTopic = catalog.get().remoteTopics().get(copy.topic());
        return SiteAssignment.getShard(
                remoteTopic == null ? copy.topic() : remoteTopic.origin().name(),
                copy.partition(),
                SyncTopic.PARTITION_COUNT);
    }

    /** Returns whether {@link #runWhenLoaded} has completed for {@code shard}. */
    boolean isLoaded(int shard) {
        return loadedShards.contains(shard);
    }

    /** Like {@link #runWhenCaughtUp}, but does not wait for a partition that has been read to its end once. */
    public void runWhenLoaded(int shard, Executor executor, Runnable task, Runnable onStall) {
        scheduler.execute(() -> waitForReaders(
                getReaders(shard).filter(reader -> !reader.isLoaded()).toList(),
                executor,
                () -> {
                    loadedShards.add(shard);
                    task.run();
                },
                onStall));
    }

    /**
     * Runs {@code task} on {@code executor} once the index contains all that was stored for {@code shard} before this
     * call. If a partition does not answer, runs {@code onStall} before that, possibly more than once.
     */
    void runWhenCaughtUp(int shard, Executor executor, Runnable task, Runnable onStall) {
        scheduler.execute(() -> gapSnapshots.runWhenLoaded(
                () -> waitForReaders(getReaders(shard).toList(), executor, task, onStall),
                () -> executor.execute(onStall)));
    }

    /** Returns whether the shard has {@code snapshot} or a later one, and {@link SyncTopic#GAPS} has its gaps. */
    boolean isGapStored(CopyId copy, OffsetMap snapshot) {
        SyncVersion version = shardVersions.get(copy);
        return version != null && !snapshot.getVersion().isAfter(version) && gapSnapshots.hasGaps(copy, snapshot);
    }

    /** Returns whether the shard or {@link SyncTopic#GAPS} has the gaps of {@code snapshot}. */
    boolean isGapReadable(CopyId copy, OffsetMap snapshot) {
        SyncVersion version = shardVersions.get(copy);
        return (version != null && !snapshot.getVersion().isAfter(version))
                || gapSnapshots.hasGaps(copy, snapshot)
                || getProvisionalGaps(copy).containsAll(snapshot.getGapsBefore(Long.MAX_VALUE));
    }

    TopicCatalog getCatalog() {
        return catalog.get();
    }

    void writeSnapshot(int shard, CopyId copy, OffsetMap map) {
        scheduler.execute(() -> {
            getWriter(shard).writeSnapshot(copy, map);
            gapSnapshots.writeNewGaps(copy, map);
        });
    }

    /** Stores the losses of a map that must not replace the stored one, because it lacks that one's content. */
    void writeProvisionalLosses(CopyId copy, OffsetMap map) {
        scheduler.execute(() -> gapSnapshots.writeProvisionalSnapshot(copy, map));
    }

    /** Returns the gaps that sinks have met while the syncs of {@code copy} were unavailable. */
    public List<OriginGap> getProvisionalGaps(CopyId copy) {
        return gapSnapshots.getProvisionalGaps(copy);
    }

    /** Makes every worker discard the syncs of {@code copy}, whatever their version. */
    void deleteSyncs(int shard, CopyId copy) {
        scheduler.execute(() -> {
            getWriter(shard).writeTombstones(copy, archive.getSlots(copy));
            gapSnapshots.deleteSnapshot(copy);
        });
    }

    /** One task appends to all shards, so that they share one request per broker. */
    void writeProgress(Map<Integer, List<Map.Entry<CopyId, SyncProgress>>> entriesByShard) {
        scheduler.execute(() ->
                entriesByShard.forEach((shard, entries) -> getWriter(shard).writeProgress(entries)));
    }

    void writeBlock(int shard, CopyId copy, RangeBlock block) {
        scheduler.execute(() -> getWriter(shard).writeBlock(copy, (int) (block.sequence() % slotCount), block));
    }

    private Stream<SyncTopicReader> getReaders(int shard) {
        return Stream.of(
                shardReaders.getReader(shard),
                legacyReaders.getReader(SyncTopic.LEGACY_SNAPSHOTS.partition()),
                legacyReaders.getReader(SyncTopic.LEGACY_PROGRESS.partition()));
    }

    private static void waitForReaders(
            List<SyncTopicReader> readers, Executor executor, Runnable task, Runnable onStall) {
        AtomicInteger pendingCount = new AtomicInteger(readers.size() + 1);
        Runnable countDown = () -> {
            if (pendingCount.decrementAndGet() == 0) {
                executor.execute(task);
            }
        };
        readers.forEach(reader -> reader.runWhenCaughtUp(countDown, () -> executor.execute(onStall)));
        countDown.run();
    }

    private SyncWriter getWriter(int shard) {
        return getWriter(new TopicPartition(SyncTopic.NAME, shard));
    }

    private SyncWriter getWriter(TopicPartition partition) {
        return writers.computeIfAbsent(partition, unused -> new SyncWriter(scheduler, topic, partition, problems));
    }

    private void applyCatalog(TopicCatalog topics) {
        long copyCount = 0;
        long compactedCount = 0;
        for (RemoteTopic remoteTopic : topics.remoteTopics().values()) {
            copyCount += remoteTopic.partitionCount();
            compactedCount += remoteTopic.origin().isCompacted() ? remoteTopic.partitionCount() : 0;
        }
        progressInterval = Duration.ofMillis(Math.min(
                Math.max(MIN_PROGRESS_INTERVAL_MS, copyCount / MAX_SITE_ENTRIES_PER_MS), MAX_PROGRESS_INTERVAL_MS));
        slotCount = (int)
                Math.min(Math.max(2, MAX_SITE_BLOCK_COUNT / Math.max(1, compactedCount)), RangeBlock.MAX_SLOT_COUNT);
    }

    private void applyRecords(TopicPartition partition, List<LogRecord> records) {
        for (LogRecord record : records) {
            try {
                applyRecord(partition, record.key(), record.value());
            } catch (InvalidProtocolBufferException e) {
                problems.report(
                        FORMAT_PROBLEM_KIND,
                        SyncTopic.NAME,
                        "A record of " + partition + " was ignored: " + e.getMessage() + ".",
                        "Run the same version on all workers of the site, and let no other client write to the topic.");
            }
        }
        index.notifyListeners();
    }

    private void applyRecord(TopicPartition partition, @Nullable ByteBuffer key, @Nullable ByteBuffer value)
            throws InvalidProtocolBufferException {
        if (key == null || key.remaining() == 1) {
            if (value != null) {
                SyncCodec.decodeBatch(value).forEach(entry -> index.applyProgress(entry.getKey(), entry.getValue()));
            }
            return;
        }
        CopyId copy = SyncCodec.decodeKey(key);
        if (partition.topic().equals(SyncTopic.LEGACY_NAME)) {
            if (value != null) {
                index.applySnapshot(copy, SyncCodec.decodeSnapshot(value));
            }
        } else if (partition.equals(SyncTopic.GAPS) && key.remaining() == SyncCodec.BLOCK_KEY_SIZE) {
            gapSnapshots.applyProvisionalRecord(
                    copy, SyncCodec.decodeSlot(key), value == null ? null : SyncCodec.decodeSnapshot(value));
        } else if (partition.equals(SyncTopic.GAPS)) {
            gapSnapshots.applyRecord(copy, value == null ? null : SyncCodec.decodeSnapshot(value));
        } else if (key.remaining() != SyncCodec.BLOCK_KEY_SIZE) {
            applySnapshot(partition, copy, value == null ? null : SyncCodec.decodeSnapshot(value));
        } else if (value == null) {
            archive.removeBlock(copy, SyncCodec.decodeSlot(key));
        } else {
            archive.putBlock(copy, SyncCodec.decodeSlot(key), value);
        }
    }

    private void applySnapshot(TopicPartition partition, CopyId copy, @Nullable OffsetMap snapshot) {
        partitionsByCopy.put(copy, partition);
        if (snapshot == null) {
            removeCopy(copy);
        } else if (index.getSnapshot(copy).isAfter(snapshot)) {
            markOutdated(partition, copy);
        } else {
            index.applySnapshot(copy, snapshot);
            shardVersions.put(copy, snapshot.getVersion());
            outdatedCopies.remove(copy);
            getWriter(partition).cancelRewrite(copy, snapshot);
        }
    }

    private void rewriteSnapshots(TopicPartition partition) {
        index.getCopies().stream()
                .filter(copy -> partition.equals(partitionsByCopy.get(copy)))
                .forEach(copy -> markOutdated(partition, copy));
    }

    /** Rewrites the snapshot of {@code copy}, unless the remainder of the partition shows that another worker has. */
    private void markOutdated(TopicPartition partition, CopyId copy) {
        if (index.getSnapshot(copy).isAfter(OffsetMap.EMPTY) && outdatedCopies.add(copy)) {
            shardReaders
                    .getReader(partition.partition())
                    .runWhenCaughtUp(
                            () -> {
                                if (outdatedCopies.remove(copy)) {
                                    getWriter(partition).scheduleRewrite(copy, index.getSnapshot(copy));
                                }
                            },
                            () -> {});
        }
    }

    private void removeCopy(CopyId copy) {
        index.removeCopy(copy);
        outdatedCopies.remove(copy);
        partitionsByCopy.remove(copy);
        shardVersions.remove(copy);
    }

    /** Removes the syncs of the copies that were missing from the catalog in this run and the previous one. */
    private void removeDeletedCopies() {
        problems.clear(FORMAT_PROBLEM_KIND, SyncTopic.NAME);
        TopicCatalog topics = catalog.get();
        if (!topics.loaded()) {
            return;
        }
        Set<Uuid> topicIds = topics.remoteTopics().values().stream()
                .map(RemoteTopic::topicId)
                .collect(Collectors.toSet());
        Set<CopyId> missingCopies = index.getCopies().stream()
                .filter(copy -> !topicIds.contains(copy.topicId()))
                .collect(Collectors.toSet());
        missingCopies.stream().filter(deletedCopies::contains).forEach(copy -> {
            gapSnapshots.deleteSnapshot(copy);
            TopicPartition partition = partitionsByCopy.get(copy);
            if (partition == null) {
                removeCopy(copy);
            } else {
                getWriter(partition).writeTombstones(copy, archive.getSlots(copy));
            }
        });
        deletedCopies = missingCopies;
    }
}
