package io.sitemirror.worker.offsetsync.store;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.DeletedEpochEnd;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.StoredTail;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.offsetsync.SyncRecorder.DeletedRecord;
import io.sitemirror.worker.offsetsync.log.MapRecovery;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.log.TrailingMarkerCheck;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import io.sitemirror.worker.offsetsync.map.LastRecord;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetMapBuilder;
import io.sitemirror.worker.offsetsync.map.SyncProgress;
import io.sitemirror.worker.offsetsync.map.SyncVersion;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.RemoteTopic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Stores the progress of all changed partitions in one batch per shard and progress interval, and a partition's
 * snapshot at a takeover, at a new segment, and within {@link #SNAPSHOT_INTERVAL} of any other change.
 */
public final class BatchingSyncRecorder implements SyncRecorder {
    static final Duration SNAPSHOT_INTERVAL = Duration.ofSeconds(10);

    /** Covers a broker's failover. A longer wait at the origin's log start could lose more records. */
    private static final Duration GAP_STORE_TIMEOUT = Duration.ofSeconds(15);

    private final Scheduler scheduler;
    private final LogReader reader;
    private final SyncStore store;
    private final ProblemRegistry problems;
    private final List<OpenPartition> changedPartitions = new ArrayList<>();
    /** Final snapshots that may not be in the store yet when this worker fences their partitions again. */
    private final Map<CopyId, OffsetMap> closedMaps = new HashMap<>();

    private final Map<CopyId, RestoredCopyCheck> restoreChecks = new HashMap<>();
    private final BitSet loadedShards = new BitSet();
    private Predicate<RemoteTopic> startsAtEarliest = topic -> false;

    public BatchingSyncRecorder(Scheduler scheduler, LogReader reader, SyncStore store, ProblemRegistry problems) {
        this.scheduler = scheduler;
        this.reader = reader;
        this.store = store;
        this.problems = problems;
        store.getIndex().addListener((changedCopies, extendedCopies) -> {
            if (!changedCopies.isEmpty()) {
                scheduler.execute(() -> changedCopies.stream()
                        .map(restoreChecks::get)
                        .filter(Objects::nonNull)
                        .forEach(RestoredCopyCheck::checkStoredMap));
            }
        });
    }

    /** Sets the topics whose start position need not be stored, because it is the origin's log start. */
    public void setStartsAtEarliest(Predicate<RemoteTopic> predicate) {
        startsAtEarliest = predicate;
    }

    @Override
    public void findStoredTail(TopicIdPartition partition, Consumer<@Nullable StoredTail> onResult) {
        int shard = store.getShard(partition.topicPartition());
        AtomicBoolean answered = new AtomicBoolean();
        Runnable answer = () -> {
            loadedShards.set(shard);
            if (!answered.getAndSet(true)) {
                onResult.accept(getLatestMap(CopyId.of(partition)).getStoredTail());
            }
        };
        if (loadedShards.get(shard)) {
            answer.run();
        } else {
            store.runWhenLoaded(shard, scheduler, answer, answer);
        }
    }

    @Override
    public Cancellable storeTruncation(
            TopicIdPartition partition, int leaderEpoch, Consumer<@Nullable DeletedEpochEnd> onResult) {
        TruncationCheck check = new TruncationCheck(
                new PartitionReader(scheduler, reader, partition, problems), store, leaderEpoch, onResult);
        if (leaderEpoch == 0 || store.isLoaded(store.getShard(partition.topicPartition()))) {
            check.start(getLatestMap(CopyId.of(partition)));
        } else {
            findStoredTail(partition, tail -> check.start(getLatestMap(CopyId.of(partition))));
        }
        return check;
    }

    @Override
    public OriginHistory getHistory(TopicPartition copy) {
        return Objects.requireNonNullElse(store.getHistories().findHistory(copy), OriginHistory.EMPTY);
    }

    @Override
    public void storeHistory(TopicPartition copy, OriginHistory history) {
        store.getHistories()
                .updateHistory(copy, stored -> stored.addEntries(history.listEntries(), history.getHeadId()), () -> {});
    }

    @Override
    public Cancellable open(
            TopicIdPartition partition,
            long fenceOffset,
            int fenceLeaderEpoch,
            long copiedEndOffset,
            @Nullable DeletedRecord deletedRecord,
            Map<Long, ProducerState> producerStates,
            Consumer<PartitionRecorder> onOpen) {
        Takeover takeover =
                new Takeover(partition, new LogPosition(fenceLeaderEpoch, fenceOffset), copiedEndOffset, onOpen);
        takeover.deletedRecord = deletedRecord;
        takeover.producerStates = producerStates;
        store.runWhenCaughtUp(takeover.shard, scheduler, takeover::recoverStoredMap, takeover::recoverFromLog);
        return takeover;
    }

    private OffsetMap getLatestMap(CopyId copy) {
        OffsetMap storedMap = store.getIndex().getMap(copy);
        OffsetMap closedMap = closedMaps.getOrDefault(copy, OffsetMap.EMPTY);
        return closedMap.isAfter(storedMap) ? closedMap : storedMap;
    }

    private void writeProgress() {
        Map<Integer, List<Map.Entry<CopyId, SyncProgress>>> entries = new HashMap<>();
        List<OpenPartition> snapshotPartitions = new ArrayList<>();
        // A stored batch has one message per topic.
        List<OpenPartition> groupedPartitions = new ArrayList<>(changedPartitions.size());
        changedPartitions.stream()
                .collect(Collectors.groupingBy(partition -> partition.copy.topicId()))
                .values()
                .forEach(groupedPartitions::addAll);
        for (OpenPartition partition : groupedPartitions) {
            entries.computeIfAbsent(partition.shard, unused -> new ArrayList<>())
                    .add(Map.entry(partition.copy, partition.takeProgress()));
            if (!partition.snapshotScheduled) {
                partition.snapshotScheduled = true;
                snapshotPartitions.add(partition);
            }
        }
        // With one timer, the snapshots share a request.
        scheduler.schedule(
                SNAPSHOT_INTERVAL.minus(store.getProgressInterval()),
                () -> snapshotPartitions.forEach(OpenPartition::writeScheduledSnapshot));
        changedPartitions.clear();
        store.writeProgress(entries);
    }

    /**
     * Opens one copy. If its syncs are unavailable and the log alone proves the resume position, it opens a provisional
     * recorder, which stores only its losses until the stored map has been merged into it.
     */
    private final class Takeover implements Cancellable {
        private final TopicIdPartition partition;
        private final CopyId copy;
        private final int shard;
        private final LogPosition fence;
        private final long copiedEndOffset;
        private final Consumer<PartitionRecorder> onOpen;
        private final PartitionReader storedMapReader;
        private final PartitionReader logOnlyReader;
        private @Nullable DeletedRecord deletedRecord;
        private Map<Long, ProducerState> producerStates = Map.of();
        private @Nullable MapRecovery lastRecovery;
        private @Nullable OpenPartition opened;
        private boolean recovering;
        private boolean stopped;

        Takeover(
                TopicIdPartition partition,
                LogPosition fence,
                long copiedEndOffset,
                Consumer<PartitionRecorder> onOpen) {
            this.partition = partition;
            this.copy = CopyId.of(partition);
            this.shard = store.getShard(partition.topicPartition());
            this.fence = fence;
            this.copiedEndOffset = copiedEndOffset;
            this.onOpen = onOpen;
            this.storedMapReader = new PartitionReader(scheduler, reader, partition, problems);
            this.logOnlyReader = new PartitionReader(scheduler, reader, partition, problems);
        }

        @Override
        public void cancel() {
            if (opened == null) {
                stopRecovery();
            }
        }

        void stopRecovery() {
            stopped = true;
            storedMapReader.cancelOperations();
            logOnlyReader.cancelOperations();
        }

        void recoverStoredMap() {
            if (stopped) {
                return;
            }
            recovering = true;
            logOnlyReader.cancelOperations();
            createRecovery(storedMapReader, builder -> {
                        if (opened == null) {
                            OpenPartition recorder = new OpenPartition(this, builder);
                            opened = recorder;
                            recorder.startStoring();
                            onOpen.accept(recorder);
                        } else {
                            opened.builder.replacePrefix(builder, opened.recoveredRecordsEndOffset);
                            opened.startStoring();
                        }
                    })
                    .start(getLatestMap(copy));
        }

        void recoverFromLog() {
            if (stopped || recovering) {
                return;
            }
            recovering = true;
            MapRecovery recovery = createRecovery(logOnlyReader, builder -> {
                OffsetMap map = builder.build(fence.leaderEpoch(), fence.offset(), 0);
                RemoteTopic topic = store.getCatalog().remoteTopics().get(partition.topic());
                if (!map.segments().isEmpty() || (topic != null && startsAtEarliest.test(topic))) {
                    TrailingMarkerCheck.start(logOnlyReader, map.getRecordsEndOffset(), fence, () -> {
                        OpenPartition recorder = new OpenPartition(this, builder);
                        opened = recorder;
                        recorder.continueGapHeaders(requireNonNull(lastRecovery).getFirstMarkedOffset());
                        onOpen.accept(recorder);
                    });
                }
            });
            recovery.skipLongInterval();
            // This map is only provisional, so the sink does not wait for a second topic.
            recovery.setHistorySource(() -> getHistory(partition.topicPartition()));
            recovery.start(getLatestMap(copy));
        }

        private MapRecovery createRecovery(PartitionReader partitionReader, Consumer<OffsetMapBuilder> onRecovered) {
            MapRecovery recovery = new MapRecovery(
                    partitionReader,
                    store.getCatalog().findAdoptedPrefix(partition),
                    fence.leaderEpoch(),
                    fence.offset() + 1,
                    onRecovered);
            recovery.ignoreHeadersFrom(copiedEndOffset);
            recovery.expectFinalMarker();
            recovery.setDeletedRecord(deletedRecord);
            recovery.setProducerStates(producerStates);
            recovery.setHistorySource(() -> store.getHistories().findHistory(partition.topicPartition()));
            lastRecovery = recovery;
            return recovery;
        }
    }

    private final class OpenPartition implements PartitionRecorder, RestoredCopyCheck.Owner {
        private final RestoredCopyCheck restoreCheck;
        private final Takeover takeover;
        private final int shard;
        private final long recoveredRecordsEndOffset;
        private final CopyId copy;
        private final int fenceLeaderEpoch;
        private final long fenceOffset;
        private final OffsetMapBuilder builder;
        private final long storedEndOffset;
        private final @Nullable DeletedEpochEnd deletedEpochEnd;
        private long sequence;
        private long reportedEndOffset;
        private boolean progressPending;
        private boolean snapshotOutdated;
        private boolean snapshotScheduled;

        private boolean provisional = true;
        private @Nullable RangeArchiver archiver;

        /** The snapshot with the last gap, until it is stored. */
        private @Nullable OffsetMap gapSnapshot;

        private long gapDeadlineNanos;
        private long firstGapOffset;

        OpenPartition(Takeover takeover, OffsetMapBuilder builder) {
            this.takeover = takeover;
            this.shard = takeover.shard;
            this.copy = takeover.copy;
            this.fenceLeaderEpoch = takeover.fence.leaderEpoch();
            this.fenceOffset = takeover.fence.offset();
            this.recoveredRecordsEndOffset =
                    builder.build(fenceLeaderEpoch, fenceOffset, 0).getRecordsEndOffset();
            this.builder = builder;
            this.storedEndOffset = getLatestMap(copy).progress().copyEndOffset();
            this.deletedEpochEnd = requireNonNull(takeover.lastRecovery).getDeletedEpochEnd();
            this.reportedEndOffset = fenceOffset;
            this.restoreCheck = new RestoredCopyCheck(
                    new PartitionReader(scheduler, reader, takeover.partition, problems), store, this);
        }

        @Override
        public SyncVersion getNextVersion() {
            return new SyncVersion(fenceLeaderEpoch, fenceOffset, 0, sequence);
        }

        @Override
        public long getRecordsEndOffset() {
            return builder.build(fenceLeaderEpoch, fenceOffset, sequence).getRecordsEndOffset();
        }

        @Override
        public void rewriteSnapshot() {
            closedMaps.remove(copy);
            writeSnapshot();
        }

        @Override
        public @Nullable OriginPosition getResumePosition() {
            return builder.getOriginEnd();
        }

        @Override
        public OffsetMap getMap() {
            return builder.build(fenceLeaderEpoch, fenceOffset, sequence);
        }

        @Override
        public long getHistoryId() {
            return builder.getHistoryId();
        }

        @Override
        public void recordHistoryId(long historyId) {
            if (builder.setHistoryId(historyId)) {
                writeSnapshot();
            }
        }

        @Override
        public @Nullable OriginPosition findCopiedEpochEnd(int maxLeaderEpoch, long minCopyOffset) {
            OffsetMap map = getMap();
            OriginPosition mappedEnd = map.findCopiedEpochEnd(maxLeaderEpoch, minCopyOffset);
            OriginPosition chainEnd =
                    map.findEpochEndInChain(getHistory(takeover.partition.topicPartition()), maxLeaderEpoch);
            return chainEnd != null
                            && (mappedEnd == null
                                    || !mappedEnd.topicId().equals(chainEnd.topicId())
                                    || mappedEnd.offset() < chainEnd.offset())
                    ? chainEnd
                    : mappedEnd;
        }

        @Override
        public @Nullable ArchivedEnd findArchivedEpochEnd(int maxLeaderEpoch, long minCopyOffset) {
            OriginPosition originEnd = builder.getOriginEnd();
            long startOffset = builder.getSegmentStartOffsets().stream().reduce(minCopyOffset, Math::max);
            RangeArchive.Match match =
                    store.getArchive().findEpochEnd(copy, maxLeaderEpoch, startOffset, builder.getCopyEndOffset());
            return match == null || originEnd == null || match.localLeaderEpoch() < 0
                    ? null
                    : new ArchivedEnd(
                            new OriginPosition(
                                    originEnd.topicId(),
                                    match.range().originLeaderEpoch(),
                                    match.range().getOriginEndOffset()),
                            new LogPosition(
                                    match.localLeaderEpoch(), match.range().getCopyEndOffset()));
        }

        @Override
        public long getStoredEndOffset() {
            return storedEndOffset;
        }

        @Override
        public @Nullable DeletedEpochEnd getDeletedEpochEnd() {
            return deletedEpochEnd;
        }

        @Override
        public long getStreamStartOffset() {
            return builder.getStreamStartOffset();
        }

        @Override
        public @Nullable SegmentEnd findSegmentEnd(Uuid originTopicId, long maxCopyOffset) {
            OffsetMap map = getMap();
            for (int index = map.findSegmentIndex(maxCopyOffset); index > 0; index--) {
                OriginPosition end = map.getSegmentEnd(index - 1);
                if (end.topicId().equals(originTopicId)) {
                    return new SegmentEnd(map.segments().get(index).copyOffset(), end);
                }
            }
            return null;
        }

        @Override
        public List<Long> getSegmentStartOffsets() {
            return builder.getSegmentStartOffsets();
        }

        @Override
        public void recordStart(OriginPosition position) {
            OriginPosition end = builder.getOriginEnd();
            if (!position.equals(end)) {
                builder.startSegment(position);
                OffsetMap map = writeSnapshot();
                if (end != null && end.topicId().equals(position.topicId())) {
                    awaitGap(map, builder.getCopyEndOffset());
                }
            }
        }

        @Override
        public void recordAppend(long copyOffset, int originLeaderEpoch, long originOffset) {
            builder.addRecord(copyOffset, originLeaderEpoch, originOffset);
            if (archiver != null) {
                archiver.addRecord(copyOffset, originLeaderEpoch, originOffset);
            }
        }

        @Override
        public void recordLastRecord(
                long copyOffset, long producerId, short producerEpoch, int nextSequence, RecordFingerprint record) {
            builder.setLastRecord(
                    copyOffset,
                    new LastRecord(producerId, producerEpoch, nextSequence, record.timestamp(), record.checksum()));
        }

        @Override
        public void recordCopyEnd(long copyEndOffset, int localLeaderEpoch) {
            builder.advanceCopyEnd(copyEndOffset, localLeaderEpoch);
            if (archiver != null) {
                archiver.storeFullBlocks(localLeaderEpoch);
            }

            markChanged();
        }

        @Override
        public void recordProgress(OriginPosition nextPosition) {
            if (builder.advanceOriginEnd(nextPosition, false)) {
                markChanged();
            }
        }

        @Override
        public void recordLoss(OriginPosition nextPosition) {
            if (builder.advanceOriginEnd(nextPosition, true)) {
                OffsetMap map = writeSnapshot();
                awaitGap(
                        map,
                        map.losses().isEmpty()
                                ? 0
                                : map.losses().get(map.losses().size() - 1).copyOffset());
            }
        }

        @Override
        public boolean isGapUnstored() {
            if (gapSnapshot != null && store.isGapStored(copy, gapSnapshot)) {
                gapSnapshot = null;
            }
            return gapSnapshot != null && scheduler.getNanoTime() - gapDeadlineNanos < 0;
        }

        @Override
        public byte @Nullable [] findUnstoredGaps() {
            if (gapSnapshot != null && store.isGapReadable(copy, gapSnapshot)) {
                gapSnapshot = null;
            }
            return gapSnapshot == null
                    ? null
                    : GapHeader.of(gapSnapshot, firstGapOffset).encodeGaps();
        }

        /** A former owner has already waited for the gaps from {@code copyOffset} on, if there are any. */
        private void continueGapHeaders(long copyOffset) {
            if (copyOffset != Long.MAX_VALUE) {
                awaitGap(writeSnapshot(), copyOffset);
                gapDeadlineNanos = scheduler.getNanoTime();
            }
        }

        private void awaitGap(OffsetMap snapshot, long copyOffset) {
            if (gapSnapshot == null) {
                gapDeadlineNanos = scheduler.getNanoTime() + GAP_STORE_TIMEOUT.toNanos();
                firstGapOffset = copyOffset;
            }
            firstGapOffset = Math.min(firstGapOffset, copyOffset);
            gapSnapshot = snapshot;
        }

        @Override
        public void close() {
            takeover.stopRecovery();
            restoreCheck.cancel();
            restoreChecks.remove(copy, restoreCheck);
            if (snapshotOutdated) {
                OffsetMap map = writeSnapshot();
                closedMaps.put(copy, map);
                scheduler.schedule(SNAPSHOT_INTERVAL, () -> closedMaps.remove(copy, map));
            }
        }

        private void startStoring() {
            provisional = false;
            restoreChecks.put(copy, restoreCheck);
            restoreCheck.checkStoredMap();
            OffsetMap map = writeSnapshot();
            RemoteTopic topic = store.getCatalog().remoteTopics().get(takeover.partition.topic());
            if (topic != null && topic.origin().isCompacted()) {
                archiver = new RangeArchiver(
                        map, store.getArchive().findLastBlock(copy), block -> store.writeBlock(shard, copy, block));
            }
        }

        private void markChanged() {
            if (provisional) {
                return;
            }
            if (!progressPending) {
                progressPending = true;
                if (changedPartitions.isEmpty()) {
                    scheduler.schedule(store.getProgressInterval(), BatchingSyncRecorder.this::writeProgress);
                }
                changedPartitions.add(this);
            }
            snapshotOutdated = true;
        }

        private SyncProgress takeProgress() {
            progressPending = false;
            SyncProgress progress = buildNextVersion().getProgressSince(reportedEndOffset);
            reportedEndOffset = progress.copyEndOffset();
            return progress;
        }

        private void writeScheduledSnapshot() {
            snapshotScheduled = false;
            if (snapshotOutdated) {
                writeSnapshot();
            }
        }

        private OffsetMap writeSnapshot() {
            snapshotOutdated = false;
            OffsetMap map = buildNextVersion();
            if (archiver != null) {
                archiver.storeOpenBlock();
            }
            if (!provisional) {
                store.writeSnapshot(shard, copy, map);
            } else if (!map.losses().isEmpty()) {
                store.writeProvisionalLosses(copy, map);
            }
            return map;
        }

        private OffsetMap buildNextVersion() {
            return builder.build(fenceLeaderEpoch, fenceOffset, sequence++);
        }
    }
}
