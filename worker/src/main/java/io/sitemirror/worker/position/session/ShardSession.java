package io.sitemirror.worker.position.session;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The I/O of one producer epoch of a shard. The first failure ends the session, and no callback runs after the end: the
 * owner discards its memory and starts again from the stored state, so recovery and takeover are the same path.
 *
 * <p>Invariant: a transaction is committed only if its state records directly follow what the session has loaded or written.
 * That excludes a concurrent session with the shard's other transactional ID.
 */
public final class ShardSession {
    static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(15);

    private static final int MAX_BATCH_SIZE = 512 << 10;

    private final Map<TopicPartition, Integer> sequences = new HashMap<>();
    private final List<Cancellable> reads = new ArrayList<>();
    private final ShardContext context;
    private final ShardId shard;
    private final TransactionalIdPair transactionalIds;
    private final String routingGroup;
    private final Consumer<KafkaException> onFailure;
    private @Nullable ProducerIdentity producer;
    private long responseNanos = Long.MIN_VALUE;

    /** The expected end of the state partition, including the marker of each ended transaction. */
    private long stateEndOffset;

    private boolean epochUnused;
    private boolean clampedPartitionAdded;
    private int pendingAppendCount;
    private volatile boolean closed;

    public ShardSession(
            ShardContext context,
            ShardId shard,
            TransactionalIdPair transactionalIds,
            Consumer<KafkaException> onFailure) {
        this.context = context;
        this.shard = shard;
        this.transactionalIds = transactionalIds;
        this.onFailure = onFailure;
        routingGroup = shard.findRoutingGroup();
    }

    /** Fences earlier owners, and commits an empty transaction whose markers delimit what they wrote. */
    public void fenceShard(Runnable onSuccess) {
        acquireEpoch(onSuccess);
        transactionalIds.onSessionStarted();
    }

    public TransactionalIdPair getTransactionalIds() {
        return transactionalIds;
    }

    public ProducerIdentity getProducer() {
        return Objects.requireNonNull(producer);
    }

    public boolean isOwnMarker(LogBatch batch) {
        return epochUnused && batch.isMarker() && batch.isWrittenBy(getProducer());
    }

    public void beginTransaction(Runnable onSuccess) {
        context.commitScheduler().execute(() -> context.commitWriter().refreshCoordinator(routingGroup));
        context.transactions().addOffsets(getProducer(), routingGroup, guardTask(onSuccess), this::fail);
    }

    /** Runs a {@link CommitPipeline} on the commit thread. */
    public void commitOffsets(
            List<CommitPipeline.Request> requests, Consumer<List<Map<TopicPartition, KafkaException>>> onResults) {
        ProducerIdentity identity = getProducer();
        Consumer<KafkaException> onRequestFailure =
                failure -> context.scheduler().execute(() -> fail(failure));
        CommitPipeline pipeline = new CommitPipeline(
                requests,
                (request, onResult) -> {
                    if (!closed) {
                        context.commitWriter()
                                .commitOffsets(
                                        identity,
                                        routingGroup,
                                        request.group(),
                                        request.offsets(),
                                        onResult,
                                        onRequestFailure);
                    }
                },
                () -> context.commitWriter().hasIdleConnection(routingGroup),
                context.commitScheduler(),
                results -> context.scheduler().execute(guardTask(() -> onResults.accept(results))));
        context.commitScheduler().execute(pipeline::sendRequests);
    }

    /** Adds the state partition and, if {@code includeClamped}, that of the clamped positions to the open transaction. */
    public void addStatePartitions(boolean includeClamped, Runnable onSuccess) {
        clampedPartitionAdded = includeClamped;
        context.transactions()
                .addPartitions(
                        getProducer(),
                        includeClamped
                                ? List.of(shard.getStatePartition(), shard.getClampedPartition())
                                : List.of(shard.getStatePartition()),
                        guardCallback(rejections -> {
                            if (rejections.isEmpty()) {
                                onSuccess.run();
                            } else {
                                fail(new KafkaException("Cannot write " + rejections));
                            }
                        }),
                        this::fail);
    }

    /** Appends to the shard's two topics, after {@link #addStatePartitions}. */
    public void storeRecords(List<KeyValue> stateRecords, List<KeyValue> clampedRecords, Runnable onSuccess) {
        pendingAppendCount = 2;
        Runnable onAppended = () -> {
            if (--pendingAppendCount == 0) {
                onSuccess.run();
            }
        };
        appendRecords(shard.getStatePartition(), stateRecords, onAppended);
        Runnable appendClamped = () -> appendRecords(shard.getClampedPartition(), clampedRecords, onAppended);
        if (clampedRecords.isEmpty() || clampedPartitionAdded) {
            appendClamped.run();
        } else {
            addStatePartitions(true, appendClamped);
        }
    }

    public void endTransaction(boolean commit, Runnable onSuccess) {
        stateEndOffset++;
        context.transactions().endTransactionOnce(getProducer(), commit, guardTask(onSuccess), this::fail);
    }

    public void findOffsetsEpochEnd(int leaderEpoch, Consumer<LogPosition> onResult) {
        reads.add(context.logs().findEpochEnd(shard.getOffsetsPartition(), leaderEpoch, onResult, this::fail));
    }

    public LogCursor openCursor(
            TopicPartition partition, long offset, IsolationLevel isolation, Consumer<LogChunk> onChunk) {
        LogCursor cursor = context.logs()
                .openCursor(
                        new TopicIdPartition(Uuid.ZERO_UUID, partition),
                        LogPosition.ofOffset(offset),
                        isolation,
                        new LogListener() {
                            @Override
                            public void onChunk(LogChunk chunk) {
                                onChunk.accept(chunk);
                            }

                            @Override
                            public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
                                // The topic is compacted, so the deleted records were obsolete.
                            }

                            @Override
                            public void onTruncation(long previousOffset, LogPosition divergence) {
                                fail(new KafkaException(partition + " was truncated from offset " + previousOffset
                                        + " to " + divergence.offset()));
                            }

                            @Override
                            public void onError(KafkaException error) {
                                fail(new KafkaException("Cannot read " + partition + ": " + error, error));
                            }
                        });
        reads.add(cursor);
        return cursor;
    }

    /** Sets the offset up to which the state partition was loaded. */
    public void setStateEndOffset(long offset) {
        stateEndOffset = offset;
    }

    /** Returns when a write last succeeded. */
    public long getResponseNanos() {
        return responseNanos;
    }

    public boolean isClosed() {
        return closed;
    }

    public void fail(KafkaException failure) {
        if (!closed) {
            close();
            onFailure.accept(failure);
        }
    }

    public void close() {
        closed = true;
        reads.forEach(Cancellable::cancel);
    }

    private void acquireEpoch(Runnable onFenced) {
        context.transactions()
                .initProducer(
                        transactionalIds.getActiveId(),
                        TRANSACTION_TIMEOUT,
                        guardCallback(identity -> {
                            producer = identity;
                            checkEpoch(() -> commitMarkers(onFenced), () -> acquireEpoch(onFenced));
                        }),
                        this::fail);
    }

    private void commitMarkers(Runnable onSuccess) {
        epochUnused = true;
        beginTransaction(() -> addStatePartitions(
                true,
                () -> endTransaction(true, () -> {
                    transactionalIds.onActiveFenced();
                    onSuccess.run();
                })));
    }

    /** A coordinator that lost its log's tail issues used epochs, whose markers are rejected forever or are ambiguous. */
    private void checkEpoch(Runnable onUnused, Runnable onUsed) {
        List<TopicPartition> partitions = shard.getPartitions();
        List<Integer> usedEpochs = new ArrayList<>();
        for (TopicPartition partition : partitions) {
            reads.add(context.logs()
                    .findProducerStates(
                            partition,
                            guardCallback(states -> {
                                ProducerState state = states.get(getProducer().producerId());
                                usedEpochs.add(state == null ? -1 : (int) state.epoch());
                                if (usedEpochs.size() == partitions.size()) {
                                    (Collections.max(usedEpochs) < getProducer().epoch() ? onUnused : onUsed).run();
                                }
                            }),
                            this::fail));
        }
    }

    private void appendRecords(TopicPartition partition, List<KeyValue> records, Runnable onSuccess) {
        if (records.isEmpty()) {
            onSuccess.run();
            return;
        }
        int recordCount = 0;
        for (int size = 0; recordCount < records.size() && size < MAX_BATCH_SIZE; recordCount++) {
            KeyValue record = records.get(recordCount);
            size += record.key().length + (record.value() == null ? 0 : record.value().length);
        }
        List<KeyValue> remainingRecords = records.subList(recordCount, records.size());
        context.writer()
                .appendRecords(
                        getProducer(),
                        partition,
                        sequences.getOrDefault(partition, 0),
                        records.subList(0, recordCount),
                        guardCallback(result -> {
                            if (partition.equals(shard.getStatePartition())) {
                                if (result.baseOffset() != stateEndOffset) {
                                    // The log was truncated, has a repeated marker, or was written by another session.
                                    fail(new KafkaException(partition + " ended at offset " + result.baseOffset()
                                            + ", expected " + stateEndOffset));
                                    return;
                                }
                                stateEndOffset = result.baseOffset() + records.size() - remainingRecords.size();
                            }
                            sequences.put(partition, result.nextSequence());
                            appendRecords(partition, remainingRecords, onSuccess);
                        }),
                        this::fail);
    }

    private <T> Consumer<T> guardCallback(Consumer<T> callback) {
        return result -> guardTask(() -> callback.accept(result)).run();
    }

    private Runnable guardTask(Runnable task) {
        return () -> {
            if (!closed) {
                responseNanos = context.scheduler().getNanoTime();
                task.run();
            }
        };
    }
}
