package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.StoredTail;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.offsetsync.log.MapRecovery;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.LastRecord;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetMapBuilder;
import io.sitemirror.worker.offsetsync.map.SyncProgress;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/**
 * Stores the progress of all changed partitions in one batch per progress interval, and a partition's
 * snapshot at a takeover, at a new segment, and within {@link #SNAPSHOT_INTERVAL} of any other change.
 */
public final class BatchingSyncRecorder implements SyncRecorder {
    static final Duration SNAPSHOT_INTERVAL = Duration.ofSeconds(10);
    private static final long MIN_PROGRESS_INTERVAL_MS = 200;
    private static final long MAX_PROGRESS_INTERVAL_MS = 1_000;
    /** Every worker reads all of its site's progress from one broker. */
    private static final long MAX_SITE_ENTRIES_PER_MS = 75;

    private final Scheduler scheduler;
    private final LogReader reader;
    private final SyncStore store;
    private final ProblemRegistry problems;
    private final List<OpenPartition> changedPartitions = new ArrayList<>();
    /** Final snapshots that may not be in the store yet when this worker fences their partitions again. */
    private final Map<CopyId, OffsetMap> closedMaps = new HashMap<>();

    private boolean indexLoaded;

    public BatchingSyncRecorder(Scheduler scheduler, LogReader reader, SyncStore store, ProblemRegistry problems) {
        this.scheduler = scheduler;
        this.reader = reader;
        this.store = store;
        this.problems = problems;
    }

    @Override
    public void findStoredTail(TopicIdPartition partition, Consumer<@Nullable StoredTail> onResult) {
        if (indexLoaded) {
            onResult.accept(getLatestMap(CopyId.of(partition)).getStoredTail());
        } else {
            store.runWhenCaughtUp(scheduler, () -> {
                indexLoaded = true;
                findStoredTail(partition, onResult);
            });
        }
    }

    @Override
    public Cancellable open(
            TopicIdPartition partition,
            long fenceOffset,
            int fenceLeaderEpoch,
            long copiedEndOffset,
            Consumer<PartitionRecorder> onOpen) {
        CopyId copy = CopyId.of(partition);
        MapRecovery recovery = new MapRecovery(
                new PartitionReader(scheduler, reader, partition, problems),
                store.getCatalog().findAdoptedPrefix(partition),
                fenceLeaderEpoch,
                fenceOffset + 1,
                builder -> {
                    OpenPartition opened = new OpenPartition(copy, fenceLeaderEpoch, fenceOffset, builder);
                    opened.writeSnapshot();
                    onOpen.accept(opened);
                });
        recovery.ignoreHeadersFrom(copiedEndOffset);
        store.runWhenCaughtUp(scheduler, () -> recovery.start(getLatestMap(copy)));
        return recovery;
    }

    private OffsetMap getLatestMap(CopyId copy) {
        OffsetMap storedMap = store.getIndex().getMap(copy);
        OffsetMap closedMap = closedMaps.getOrDefault(copy, OffsetMap.EMPTY);
        return closedMap.isAfter(storedMap) ? closedMap : storedMap;
    }

    private Duration getProgressInterval() {
        long intervalMs = store.getIndex().getCopyCount() / MAX_SITE_ENTRIES_PER_MS;
        return Duration.ofMillis(Math.min(Math.max(MIN_PROGRESS_INTERVAL_MS, intervalMs), MAX_PROGRESS_INTERVAL_MS));
    }

    private void writeProgress() {
        List<Map.Entry<CopyId, SyncProgress>> entries = new ArrayList<>(changedPartitions.size());
        List<OpenPartition> snapshotPartitions = new ArrayList<>();
        // A stored batch has one message per topic.
        List<OpenPartition> groupedPartitions = new ArrayList<>(changedPartitions.size());
        changedPartitions.stream()
                .collect(Collectors.groupingBy(partition -> partition.copy.topicId()))
                .values()
                .forEach(groupedPartitions::addAll);
        for (OpenPartition partition : groupedPartitions) {
            entries.add(Map.entry(partition.copy, partition.takeProgress()));
            if (!partition.snapshotScheduled) {
                partition.snapshotScheduled = true;
                snapshotPartitions.add(partition);
            }
        }
        // With one timer, the snapshots share a request.
        scheduler.schedule(
                SNAPSHOT_INTERVAL.minus(getProgressInterval()),
                () -> snapshotPartitions.forEach(OpenPartition::writeScheduledSnapshot));
        changedPartitions.clear();
        store.writeProgress(entries);
    }

    private final class OpenPartition implements PartitionRecorder {
        private final CopyId copy;
        private final int fenceLeaderEpoch;
        private final long fenceOffset;
        private final OffsetMapBuilder builder;
        private final long storedEndOffset;
        private long sequence;
        private long reportedEndOffset;
        private boolean progressPending;
        private boolean snapshotOutdated;
        private boolean snapshotScheduled;

        OpenPartition(CopyId copy, int fenceLeaderEpoch, long fenceOffset, OffsetMapBuilder builder) {
            this.copy = copy;
            this.fenceLeaderEpoch = fenceLeaderEpoch;
            this.fenceOffset = fenceOffset;
            this.builder = builder;
            this.storedEndOffset = getLatestMap(copy).progress().copyEndOffset();
            this.reportedEndOffset = fenceOffset;
        }

        @Override
        public @Nullable OriginPosition getResumePosition() {
            return builder.getOriginEnd();
        }

        @Override
        public long getStoredEndOffset() {
            return storedEndOffset;
        }

        @Override
        public long getStreamStartOffset() {
            return builder.getStreamStartOffset();
        }

        @Override
        public List<Long> getSegmentStartOffsets() {
            return builder.getSegmentStartOffsets();
        }

        @Override
        public void recordStart(OriginPosition position) {
            if (!position.equals(builder.getOriginEnd())) {
                builder.startSegment(position);
                writeSnapshot();
            }
        }

        @Override
        public void recordAppend(long copyOffset, int originLeaderEpoch, long originOffset) {
            builder.addRecord(copyOffset, originLeaderEpoch, originOffset);
        }

        @Override
        public void recordLastRecord(long copyOffset, long producerId, short producerEpoch, RecordFingerprint record) {
            builder.setLastRecord(
                    copyOffset, new LastRecord(producerId, producerEpoch, record.timestamp(), record.checksum()));
        }

        @Override
        public void recordCopyEnd(long copyEndOffset, int localLeaderEpoch) {
            builder.advanceCopyEnd(copyEndOffset, localLeaderEpoch);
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
                markChanged();
            }
        }

        @Override
        public void close() {
            if (snapshotOutdated) {
                OffsetMap map = writeSnapshot();
                closedMaps.put(copy, map);
                scheduler.schedule(SNAPSHOT_INTERVAL, () -> closedMaps.remove(copy, map));
            }
        }

        private void markChanged() {
            if (!progressPending) {
                progressPending = true;
                if (changedPartitions.isEmpty()) {
                    scheduler.schedule(getProgressInterval(), BatchingSyncRecorder.this::writeProgress);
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
            store.writeSnapshot(copy, map);
            return map;
        }

        private OffsetMap buildNextVersion() {
            return builder.build(fenceLeaderEpoch, fenceOffset, sequence++);
        }
    }
}
