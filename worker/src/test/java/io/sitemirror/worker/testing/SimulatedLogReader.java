package io.sitemirror.worker.testing;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.UnknownTopicIdException;

/** Reads a {@link SimulatedCluster} in chunks of random length. */
final class SimulatedLogReader implements LogReader {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);
    private static final int MAX_CHUNK_BATCH_COUNT = 32;

    private final SimulatedCluster cluster;
    private final Scheduler process;

    SimulatedLogReader(SimulatedCluster cluster, Scheduler process) {
        this.cluster = cluster;
        this.process = process;
    }

    @Override
    public LogCursor openCursor(
            TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
        Cursor cursor = new Cursor(partition, position, isolation, listener);
        cursor.fetch();
        return cursor;
    }

    @Override
    public Cancellable listOffset(
            TopicPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError) {
        return new Read<>(partition, log -> findOffset(log, timestampMs, isolation), onResult, onError).send();
    }

    @Override
    public Cancellable listOffsetByTopicId(
            TopicIdPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError) {
        Function<SimulatedLog, Long> handler = log -> {
            checkTopicId(log, partition.topic(), partition.topicId());
            return findOffset(log, timestampMs, isolation);
        };
        return new Read<>(partition.topicPartition(), handler, onResult, onError).send();
    }

    @Override
    public Cancellable findProducerStates(
            TopicPartition partition, Consumer<Map<Long, ProducerState>> onResult, Consumer<KafkaException> onError) {
        return new Read<>(partition, SimulatedLog::getProducerStates, onResult, onError).send();
    }

    @Override
    public Cancellable findProducerStatesByTopicId(
            TopicIdPartition partition, Consumer<Map<Long, ProducerState>> onResult, Consumer<KafkaException> onError) {
        Function<SimulatedLog, Map<Long, ProducerState>> handler = log -> {
            checkTopicId(log, partition.topic(), partition.topicId());
            return log.getProducerStates();
        };
        return new Read<>(partition.topicPartition(), handler, onResult, onError).send();
    }

    @Override
    public Cancellable findEpochEnd(
            TopicPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError) {
        return new Read<>(partition, log -> log.findEpochEnd(leaderEpoch), onResult, onError).send();
    }

    private static void checkTopicId(SimulatedLog log, String topic, Uuid topicId) {
        if (!topicId.equals(log.getTopicId())) {
            throw new UnknownTopicIdException("Topic " + topic + " has ID " + log.getTopicId() + ".");
        }
    }

    private static long findOffset(SimulatedLog log, long timestampMs, IsolationLevel isolation) {
        long endOffset = isolation == IsolationLevel.READ_COMMITTED ? log.getLastStableOffset() : log.getEndOffset();
        if (timestampMs < 0) {
            return timestampMs == EARLIEST_TIMESTAMP ? log.getStartOffset() : endOffset;
        }
        return log.streamOffsetsSince(timestampMs)
                .filter(offset -> offset >= log.getStartOffset() && offset < endOffset)
                .findFirst()
                .orElse(-1L);
    }

    /** One request with its retries. */
    private final class Read<T> implements Cancellable {
        private final TopicPartition partition;
        private final Function<SimulatedLog, T> handler;
        private final Consumer<T> onResult;
        private final Consumer<KafkaException> onError;
        private boolean cancelled;

        Read(
                TopicPartition partition,
                Function<SimulatedLog, T> handler,
                Consumer<T> onResult,
                Consumer<KafkaException> onError) {
            this.partition = partition;
            this.handler = handler;
            this.onResult = onResult;
            this.onError = onError;
        }

        Read<T> send() {
            if (!cancelled) {
                cluster.sendRead(
                        process,
                        partition,
                        this::handleAtBroker,
                        result -> {
                            if (!cancelled) {
                                onResult.accept(result);
                            }
                        },
                        this::retry);
            }
            return this;
        }

        @Override
        public void cancel() {
            cancelled = true;
        }

        private T handleAtBroker() {
            SimulatedLog log = cluster.getLog(partition);
            if (log == null) {
                throw new UnknownTopicIdException("Partition " + partition + " does not exist.");
            }
            if (log.getHealth() == SimulatedLog.Health.LEADERLESS) {
                throw new NotLeaderOrFollowerException();
            }
            return handler.apply(log);
        }

        private void retry(KafkaException error) {
            if (!cancelled && error instanceof UnknownTopicIdException) {
                onError.accept(error);
            }
            process.schedule(RETRY_BACKOFF, this::send);
        }
    }

    private final class Cursor implements LogCursor {
        private final TopicPartition partition;
        private final IsolationLevel isolation;
        private final LogListener listener;
        private Uuid topicId;
        private LogPosition position;
        private Read<Runnable> read;
        private List<Long> deliveredOffsets = List.of();
        private long caughtUpNanos = Long.MIN_VALUE;
        private boolean idle;
        private boolean paused;
        private boolean cancelled;

        Cursor(TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
            this.partition = partition.topicPartition();
            this.position = position;
            this.isolation = isolation;
            this.listener = listener;
            topicId = partition.topicId();
        }

        @Override
        public void pause() {
            caughtUpNanos = getCaughtUpNanos();
            idle = false;
            paused = true;
            read.cancel();
        }

        @Override
        public void resume() {
            if (paused && !cancelled) {
                paused = false;
                fetch();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
            pause();
        }

        @Override
        public long getCaughtUpNanos() {
            return idle ? process.getNanoTime() : caughtUpNanos;
        }

        void fetch() {
            caughtUpNanos = getCaughtUpNanos();
            idle = false;
            read = new Read<Runnable>(partition, this::createResponse, Runnable::run, listener::onError).send();
        }

        private Runnable createResponse(SimulatedLog log) {
            if (topicId.equals(Uuid.ZERO_UUID)) {
                topicId = log.getTopicId();
            }
            checkTopicId(log, partition.topic(), topicId);
            long offset = position.offset();
            LogPosition end = position.leaderEpoch() == UNKNOWN_EPOCH || position.leaderEpoch() > log.getLeaderEpoch()
                    ? LogPosition.ofOffset(log.getEndOffset())
                    : log.findEpochEnd(position.leaderEpoch());
            if (end.offset() < offset
                    || (end.leaderEpoch() != UNKNOWN_EPOCH && end.leaderEpoch() < position.leaderEpoch())) {
                LogPosition divergence = new LogPosition(end.leaderEpoch(), Math.min(end.offset(), offset));
                return () -> continueAt(divergence, () -> listener.onTruncation(offset, divergence));
            }
            long startOffset = log.getStartOffset();
            if (offset < startOffset) {
                return () -> continueAt(
                        LogPosition.ofOffset(startOffset), () -> listener.onRecordsDeleted(offset, startOffset));
            }
            LogChunk chunk = readChunk(log);
            int leaderEpoch = log.getLeaderEpoch();
            long readNanos = process.getNanoTime();
            return () -> deliverChunk(log, leaderEpoch, chunk, readNanos);
        }

        private LogChunk readChunk(SimulatedLog log) {
            long endOffset = findOffset(log, LATEST_TIMESTAMP, isolation);
            long offset = position.offset();
            List<LogBatch> batches = new ArrayList<>();
            LogPosition next = position;
            long firstOmittedOffset = Long.MAX_VALUE;
            for (LogBatch batch : log.getBatches(offset, 1 + cluster.getRandom().nextInt(MAX_CHUNK_BATCH_COUNT))) {
                if (batch.lastOffset() < endOffset) {
                    next = new LogPosition(batch.leaderEpoch(), batch.lastOffset() + 1);
                    if (isolation == IsolationLevel.READ_UNCOMMITTED || !log.isAborted(batch)) {
                        batches.add(
                                batch.baseOffset() >= offset
                                        ? batch
                                        : SimulatedLog.filterRecords(batch, record -> record.offset() >= offset));
                    } else {
                        firstOmittedOffset = Math.min(firstOmittedOffset, batch.baseOffset());
                    }
                }
            }
            return new LogChunk(
                    batches,
                    next,
                    log.getStartOffset(),
                    log.getLastStableOffset(),
                    log.getEndOffset(),
                    firstOmittedOffset);
        }

        private void deliverChunk(SimulatedLog log, int leaderEpoch, LogChunk chunk, long readNanos) {
            position = chunk.nextPosition();
            List<Long> offsets =
                    List.of(position.offset(), chunk.logStartOffset(), chunk.lastStableOffset(), chunk.highWatermark());
            boolean complete = position.offset()
                    >= (isolation == IsolationLevel.READ_COMMITTED ? chunk.lastStableOffset() : chunk.highWatermark());
            if (complete) {
                caughtUpNanos = readNanos;
            }
            if (complete
                    && leaderEpoch == log.getLeaderEpoch()
                    && offsets.equals(List.of(
                            position.offset(), log.getStartOffset(), log.getLastStableOffset(), log.getEndOffset()))) {
                awaitChange(log);
            } else {
                fetch();
            }
            if (!chunk.batches().isEmpty() || !offsets.equals(deliveredOffsets)) {
                deliveredOffsets = offsets;
                listener.onChunk(chunk);
            }
        }

        private void awaitChange(SimulatedLog log) {
            Read<Runnable> completedRead = read;
            idle = true;
            log.awaitChange(() -> {
                if (!completedRead.cancelled) {
                    fetch();
                }
            });
        }

        private void continueAt(LogPosition next, Runnable notification) {
            position = next;
            deliveredOffsets = List.of();
            fetch();
            notification.run();
        }
    }

    @Override
    public Cancellable findEpochEndByTopicId(
            TopicIdPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError) {
        Function<SimulatedLog, LogPosition> handler = log -> {
            checkTopicId(log, partition.topic(), partition.topicId());
            return log.findEpochEnd(leaderEpoch);
        };
        return new Read<>(partition.topicPartition(), handler, onResult, onError).send();
    }
}
