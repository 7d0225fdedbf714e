package io.sitemirror.worker.checkpoint;

import io.sitemirror.worker.checkpoint.session.ShardSession;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads a shard's stored state up to the new owner's marker, and validates it against {@code __consumer_offsets}. */
final class StateLoader {
    /** Half of Kafka's default {@code delete.retention.ms}, after which a reader may miss tombstones. */
    private static final long MAX_PROGRESS_AGE_MS = Duration.ofHours(12).toMillis();

    private final Map<ByteBuffer, ByteBuffer> records = new LinkedHashMap<>();
    private final ShardSession session;
    private final ShardState state;
    private final Scheduler clock;
    private final Consumer<StoredShardProgress> onLoaded;
    private Cancellable cursor = () -> {};

    StateLoader(ShardSession session, ShardState state, Scheduler clock, Consumer<StoredShardProgress> onLoaded) {
        this.session = session;
        this.state = state;
        this.clock = clock;
        this.onLoaded = onLoaded;
    }

    void startLoading(TopicPartition partition, Runnable onProgress) {
        cursor = session.openCursor(partition, 0, IsolationLevel.READ_COMMITTED, chunk -> {
            onProgress.run();
            for (LogBatch batch : chunk.batches()) {
                if (session.isOwnMarker(batch) && batch.kind() == LogBatch.Kind.COMMIT_MARKER) {
                    cursor.cancel();
                    session.setStateEndOffset(batch.baseOffset() + 1);
                    restoreState(partition);
                    return;
                }
                // Workers write only in transactions, so other records come from a misdirected producer.
                if (batch.kind() == LogBatch.Kind.TRANSACTIONAL) {
                    batch.readRecords().forEach(this::addRecord);
                }
            }
        });
    }

    private void addRecord(LogRecord record) {
        if (record.key() != null && record.value() != null) {
            records.put(copyBuffer(record.key()), copyBuffer(record.value()));
        } else {
            records.remove(record.key());
        }
    }

    private void restoreState(TopicPartition partition) {
        StoredShardProgress progress;
        try {
            progress = StateCodec.restoreState(records, state);
        } catch (IOException e) {
            session.fail(new KafkaException("Cannot decode " + partition + ": " + e.getMessage(), e));
            return;
        }
        records.clear();
        if (progress.getReadOffset() == 0) {
            onLoaded.accept(progress);
            return;
        }
        session.findOffsetsEpochEnd(progress.getReadLeaderEpoch(), epochEnd -> {
            boolean truncated = epochEnd.leaderEpoch() != progress.getReadLeaderEpoch()
                    || epochEnd.offset() < progress.getReadOffset();
            if (truncated || clock.getCurrentTimeMillis() - progress.getTimeMs() > MAX_PROGRESS_AGE_MS) {
                discardBrokerState();
                long knownEndOffset = Math.max(0, Math.min(epochEnd.offset(), progress.getReadOffset()));
                onLoaded.accept(progress.toBuilder()
                        .setReadOffset(knownEndOffset)
                        .setResumeOffset(0)
                        .build());
            } else {
                onLoaded.accept(progress);
            }
        });
    }

    /** Keeps the checkpoints, and discards what rereading the whole log restores. */
    private void discardBrokerState() {
        for (GroupState group : state.groups.values()) {
            List.copyOf(group.subscriptions.keySet()).forEach(key -> state.applySubscription(group, key, null));
            for (PositionState position : group.positions.values()) {
                position.recordOffset = PositionState.NO_OFFSET;
                state.setUnclamped(position, null);
                state.setCommittedOffset(position, PositionState.NO_OFFSET, "", false);
            }
        }
    }

    private static ByteBuffer copyBuffer(ByteBuffer buffer) {
        return ByteBuffer.allocate(buffer.remaining()).put(buffer.duplicate()).flip();
    }
}
