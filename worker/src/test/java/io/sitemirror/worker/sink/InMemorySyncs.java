package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.StoredTail;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;

/** Offset syncs that are stored immediately, and that keep every recorded append for comparison with the log. */
final class InMemorySyncs {
    /** Whether only the archive has the ends of origin epochs. */
    boolean epochEndsEvicted;

    int archiveLeaderEpoch;

    private record Progress(long copyEndOffset, OriginPosition position, boolean afterAppend) {}

    /** Resumes after the markers that follow the last record. Valid only if the copy is never truncated. */
    boolean restoresTrailingProgress;

    private final Map<TopicIdPartition, List<Long>> segmentStarts = new ConcurrentHashMap<>();
    private final Map<TopicIdPartition, List<PartitionRecorder.SegmentEnd>> segmentEnds = new ConcurrentHashMap<>();
    private final Map<TopicIdPartition, Long> streamStarts = new ConcurrentHashMap<>();
    private final Map<TopicIdPartition, Progress> progress = new ConcurrentHashMap<>();
    private final Map<TopicIdPartition, Map<Long, Long>> appends = new ConcurrentHashMap<>();

    private final Map<TopicIdPartition, NavigableMap<Long, Integer>> leaderEpochs = new ConcurrentHashMap<>();
    private final Map<TopicIdPartition, StoredTail> tails = new ConcurrentHashMap<>();

    /** Decides whether a tail is stored. Otherwise the previous one remains, as after a crash. */
    BooleanSupplier storesTail = () -> true;

    /** Returns the recorded origin offsets by copy offset. */
    Map<Long, Long> getAppends(TopicIdPartition partition) {
        return appends.computeIfAbsent(partition, unused -> new ConcurrentHashMap<>());
    }

    private NavigableMap<Long, Integer> getLeaderEpochs(TopicIdPartition partition) {
        return leaderEpochs.computeIfAbsent(partition, unused -> new ConcurrentSkipListMap<>());
    }

    /** Makes a copy without origin headers resume at {@code position}. */
    void storeProgress(TopicIdPartition partition, OriginPosition position) {
        progress.put(partition, new Progress(0, position, false));
        streamStarts.put(partition, position.offset());
    }

    /** Returns a task that discards the progress that is stored after this call. */
    Runnable createRollback() {
        Map<TopicIdPartition, Progress> storedProgress = Map.copyOf(progress);
        Map<TopicIdPartition, StoredTail> storedTails = Map.copyOf(tails);
        return () -> {
            progress.putAll(storedProgress);
            tails.putAll(storedTails);
        };
    }

    void discardProgress() {
        leaderEpochs.clear();
        progress.clear();
        tails.clear();
    }

    SyncRecorder createRecorder(LogReader reader) {
        return new SyncRecorder() {
            @Override
            public void findStoredTail(TopicIdPartition partition, Consumer<StoredTail> onResult) {
                onResult.accept(tails.get(partition));
            }

            @Override
            public Cancellable open(
                    TopicIdPartition partition,
                    long fenceOffset,
                    int fenceLeaderEpoch,
                    long copiedEndOffset,
                    DeletedRecord deletedRecord,
                    Map<Long, ProducerState> producerStates,
                    Consumer<PartitionRecorder> onOpen) {
                Recorder recorder = new Recorder(partition, fenceOffset, onOpen);
                recorder.headerEndOffset = copiedEndOffset;
                if (deletedRecord != null) {
                    progress.put(
                            partition,
                            new Progress(
                                    deletedRecord.copyOffset() + 1,
                                    deletedRecord.header().getNextPosition(),
                                    true));
                }
                recorder.cursor = reader.openCursor(
                        partition, LogPosition.ofOffset(0), IsolationLevel.READ_UNCOMMITTED, recorder);
                return recorder.cursor;
            }
        };
    }

    private final class Recorder implements PartitionRecorder, LogListener {
        private final TopicIdPartition partition;
        private final Consumer<PartitionRecorder> onOpen;
        private LogCursor cursor;
        private long headerEndOffset;
        private IntFunction<StoredTail> createTail;
        private OriginPosition position;
        private long copyEndOffset;

        Recorder(TopicIdPartition partition, long fenceOffset, Consumer<PartitionRecorder> onOpen) {
            this.partition = partition;
            this.onOpen = onOpen;
            copyEndOffset = fenceOffset + 1;
        }

        @Override
        public void onChunk(LogChunk chunk) {
            chunk.batches().stream()
                    .flatMap(batch -> batch.readRecords().stream())
                    .filter(record -> record.offset() < headerEndOffset && record.headers().length > 0)
                    .forEach(record ->
                            position = SinkFixture.decodeHeader(record).getNextPosition());
            if (chunk.nextPosition().offset() >= copyEndOffset) {
                Progress stored = progress.get(partition);
                if (position == null
                        && stored != null
                        && (!stored.afterAppend() || stored.copyEndOffset() <= chunk.logStartOffset())) {
                    position = stored.position();
                }
                if (restoresTrailingProgress && stored != null) {
                    position = stored.position();
                }
                cursor.cancel();
                onOpen.accept(this);
            }
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {}

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {
            cursor.cancel();
        }

        @Override
        public void onError(KafkaException error) {}

        @Override
        public OffsetMap getMap() {
            return OffsetMap.EMPTY;
        }

        @Override
        public OriginPosition getResumePosition() {
            return position;
        }

        @Override
        public OriginPosition findCopiedEpochEnd(int maxLeaderEpoch, long minCopyOffset) {
            ArchivedEnd end = findArchivedEpochEnd(maxLeaderEpoch, minCopyOffset);
            return end == null || epochEndsEvicted ? null : end.position();
        }

        @Override
        public ArchivedEnd findArchivedEpochEnd(int maxLeaderEpoch, long minCopyOffset) {
            return getLeaderEpochs(partition).tailMap(minCopyOffset, true).descendingMap().entrySet().stream()
                    .filter(entry -> entry.getValue() <= maxLeaderEpoch)
                    .findFirst()
                    .map(entry -> new ArchivedEnd(
                            new OriginPosition(
                                    progress.get(partition).position().topicId(),
                                    entry.getValue(),
                                    getAppends(partition).get(entry.getKey()) + 1),
                            new LogPosition(archiveLeaderEpoch, entry.getKey() + 1)))
                    .orElse(null);
        }

        @Override
        public long getStoredEndOffset() {
            return progress.containsKey(partition) ? progress.get(partition).copyEndOffset() : 0;
        }

        @Override
        public SegmentEnd findSegmentEnd(Uuid originTopicId, long maxCopyOffset) {
            return getSegmentEnds().stream()
                    .filter(end -> end.copyOffset() <= maxCopyOffset
                            && end.position().topicId().equals(originTopicId))
                    .reduce((earlier, later) -> later)
                    .orElse(null);
        }

        private List<SegmentEnd> getSegmentEnds() {
            return segmentEnds.computeIfAbsent(partition, unused -> new CopyOnWriteArrayList<>());
        }

        @Override
        public List<Long> getSegmentStartOffsets() {
            return segmentStarts.computeIfAbsent(partition, unused -> new CopyOnWriteArrayList<>());
        }

        @Override
        public long getStreamStartOffset() {
            return streamStarts.getOrDefault(partition, 0L);
        }

        @Override
        public void recordStart(OriginPosition start) {
            streamStarts.computeIfPresent(partition, (unused, offset) -> Math.min(offset, start.offset()));
            getSegmentStartOffsets().add(copyEndOffset);
            if (progress.containsKey(partition)) {
                getSegmentEnds()
                        .add(new SegmentEnd(
                                copyEndOffset, progress.get(partition).position()));
            }
            progress.put(partition, new Progress(copyEndOffset, start, false));
        }

        @Override
        public void recordAppend(long copyOffset, int originLeaderEpoch, long originOffset) {
            assertThat(copyOffset).isGreaterThanOrEqualTo(copyEndOffset);
            copyEndOffset = copyOffset + 1;
            getAppends(partition).put(copyOffset, originOffset);
            getLeaderEpochs(partition).put(copyOffset, originLeaderEpoch);
        }

        @Override
        public void recordLastRecord(
                long copyOffset, long producerId, short producerEpoch, int nextSequence, RecordFingerprint record) {
            createTail = leaderEpoch -> new StoredTail(
                    new LogPosition(leaderEpoch, copyOffset + 1), producerId, producerEpoch, nextSequence, record);
        }

        @Override
        public void recordCopyEnd(long endOffset, int localLeaderEpoch) {
            if (createTail != null && storesTail.getAsBoolean()) {
                tails.put(partition, createTail.apply(localLeaderEpoch));
            }
            assertThat(endOffset).isGreaterThanOrEqualTo(copyEndOffset);
            copyEndOffset = endOffset;
        }

        @Override
        public void recordProgress(OriginPosition nextPosition) {
            progress.put(partition, new Progress(copyEndOffset, nextPosition, true));
        }

        @Override
        public void recordLoss(OriginPosition nextPosition) {
            recordProgress(nextPosition);
        }

        @Override
        public void close() {}
    }
}
