package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.feed.FeedListener;
import io.sitemirror.worker.feed.FeedSubscription;
import io.sitemirror.worker.feed.OriginFeed;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.TestRecords;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Delivers the records of the other sites' logs to one worker's sink while the sites are connected. */
record SimulatedFeed(CopyingMesh mesh, CopyingSite target, Scheduler process) implements OriginFeed {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
    private static final int MAX_BLOCK_BATCH_COUNT = 6;

    @Override
    public FeedSubscription resume(OriginPartition partition, OriginPosition position, FeedListener listener) {
        return new PollingSubscription(partition, position, listener, true);
    }

    @Override
    public FeedSubscription start(OriginPartition partition, Uuid topicId, StartPosition start, FeedListener listener) {
        return new PollingSubscription(
                partition, new OriginPosition(topicId, OriginPosition.UNKNOWN_EPOCH, 0), listener, false);
    }

    private final class PollingSubscription implements FeedSubscription {
        private final Cancellable timer = process.scheduleRepeatedly(POLL_INTERVAL, this::deliverBlock);
        private final OriginPartition partition;
        private final FeedListener listener;
        private OriginPosition position;
        private long caughtUpNanos = process.getNanoTime();
        private boolean started;
        private @Nullable OriginHistories watchedHistories;
        private Cancellable historyWatch = () -> {};
        private boolean awaitsHistory;
        private boolean cancelled;
        private boolean compared;
        private int maxLeaderEpoch = OriginPosition.UNKNOWN_EPOCH;
        private @Nullable OriginHistory unsentHistory;

        /** The sink may not have appended it yet. */
        private @Nullable LogRecord lastDeliveredRecord;

        PollingSubscription(
                OriginPartition partition, OriginPosition position, FeedListener listener, boolean started) {
            this.partition = partition;
            this.position = position;
            this.listener = listener;
            this.started = started;
        }

        @Override
        public void releaseCredit(int size) {}

        @Override
        public long getCaughtUpNanos() {
            return caughtUpNanos;
        }

        @Override
        public void cancel() {
            cancelled = true;
            timer.cancel();
            historyWatch.cancel();
        }

        /** Subscribes again if the origin's worker has changed, and returns whether the stream may continue. */
        private boolean deliverHistory(CopyingSite origin) {
            OriginHistories histories = origin.findHistories();
            if (!Objects.equals(histories, watchedHistories)) {
                watchedHistories = histories;
                compared = false;
                historyWatch.cancel();
                unsentHistory = null;
                maxLeaderEpoch = OriginPosition.UNKNOWN_EPOCH;
                OriginHistory known = histories == null ? null : listener.getHistory();
                awaitsHistory = known != null;
                if (known != null) {
                    historyWatch = histories.watchHistory(
                            new TopicIdPartition(position.topicId(), partition.toLocalPartition(origin.name)),
                            known.listEntries(),
                            process,
                            history -> {
                                awaitsHistory = false;
                                unsentHistory = history;
                                deliverBlock();
                            });
                }
            }
            OriginHistory history = unsentHistory;
            unsentHistory = null;
            if (history != null
                    && history.getHead() != null
                    && history.getHead().topicId().equals(position.topicId())) {
                listener.onHistory(history.listEntries(), history.getHeadId());
            }
            return !awaitsHistory && !cancelled;
        }

        /** Returns whether {@code leaderEpoch} is new to this stream. */
        private boolean requireEpoch(CopyingSite origin, int leaderEpoch) {
            if (watchedHistories == null || leaderEpoch <= maxLeaderEpoch) {
                return false;
            }
            maxLeaderEpoch = leaderEpoch;
            watchedHistories.requireEpoch(
                    new TopicIdPartition(position.topicId(), partition.toLocalPartition(origin.name)), leaderEpoch);
            return true;
        }
        /** Compares the record before the position, as a real feed does when it resumes. */
        private boolean copyHasRecordBefore(SimulatedLog origin) {
            List<LogRecord> copied = target.findLog(partition).log.getRecordHistory();
            return origin.getRecordHistory().stream()
                    .filter(record -> record.offset() == position.offset() - 1 && !NumberedLog.isAborted(record))
                    .allMatch(record -> Stream.concat(copied.stream(), Stream.ofNullable(lastDeliveredRecord))
                            .anyMatch(other -> other.value().equals(record.value())));
        }

        private void deliverBlock() {
            CopyingSite origin = mesh.getSite(partition.site());
            if (!origin.hasLiveWorker()
                    || !mesh.isConnected(origin, target)
                    || origin.cluster.getBrokers().isReadStalled(partition.toLocalPartition(origin.name))
                    || origin.findLog(partition) == null
                    || !origin.findLog(partition).log.getTopicId().equals(position.topicId())
                    || !deliverHistory(origin)
                    || target.feedStalled) {
                return;
            }
            if (!started) {
                started = true;
                if (target.feedStartsAtLogStart) {
                    position = new OriginPosition(
                            position.topicId(),
                            position.leaderEpoch(),
                            origin.findLog(partition).log.getStartOffset());
                }
                listener.onStart(position);
                return;
            }
            SimulatedLog log = origin.findLog(partition).log;
            if (position.offset() < log.getStartOffset()) {
                long firstLostOffset = position.offset();
                position = new OriginPosition(position.topicId(), OriginPosition.UNKNOWN_EPOCH, log.getStartOffset());
                listener.onRecordsLost(firstLostOffset, position);
                return;
            }
            if (target.feedValidatesEpoch && position.leaderEpoch() != OriginPosition.UNKNOWN_EPOCH) {
                long previousOffset = position.offset();
                long epochEndOffset = log.findEpochEnd(position.leaderEpoch()).offset();
                if (epochEndOffset < previousOffset || (!compared && !copyHasRecordBefore(log))) {
                    // A restore has reused the epoch, unless a later one has ended it. A real feed finds the last
                    // common record.
                    LogPosition end = position.leaderEpoch() > 0
                                    && (epochEndOffset >= previousOffset
                                            || position.leaderEpoch() == log.getLeaderEpoch())
                            ? log.findEpochEnd(position.leaderEpoch() - 1)
                            : new LogPosition(position.leaderEpoch(), epochEndOffset);
                    position = new OriginPosition(position.topicId(), end.leaderEpoch(), end.offset());
                    compared = true;
                    listener.onDivergence(previousOffset, position);
                    return;
                }
            }
            compared = true;
            List<OriginRecord> records = new ArrayList<>();
            List<LogBatch> batches = log.getBatches(position.offset(), MAX_BLOCK_BATCH_COUNT);
            if (target.feedValidatesEpoch
                    && !batches.isEmpty()
                    && requireEpoch(origin, batches.get(batches.size() - 1).leaderEpoch())) {
                // A real origin sends the history ID before the records of its epoch.
                return;
            }
            int size = 0;
            for (LogBatch batch : batches) {
                for (LogRecord record : batch.readRecords()) {
                    if (!NumberedLog.isAborted(record)) {
                        lastDeliveredRecord = record;
                        records.add(new OriginRecord(
                                record.offset(),
                                batch.leaderEpoch(),
                                record.timestamp(),
                                record.key(),
                                record.value(),
                                record.headers()));
                        size += TestRecords.getEncodedSize(record.key(), record.value(), record.headers());
                    }
                }
                position = new OriginPosition(position.topicId(), batch.leaderEpoch(), batch.lastOffset() + 1);
            }
            if (position.offset() == log.getEndOffset()) {
                caughtUpNanos = process.getNanoTime();
            }
            if (!batches.isEmpty()) {
                requireEpoch(origin, position.leaderEpoch());
                listener.onBlock(
                        new RecordBlock(TestRecords.packRecords(records), "none", position, log.getEndOffset(), size));
            }
        }
    }
}
