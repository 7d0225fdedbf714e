package io.sitemirror.worker.position;

import io.sitemirror.worker.kafka.PreparedTransaction;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.position.store.StateCodec;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads a shard's stored state up to the new owner's marker, and validates it against {@code __consumer_offsets}. */
final class StateLoader {
    /** Half of Kafka's default {@code delete.retention.ms}, after which a reader may miss tombstones. */
    private static final long MAX_PROGRESS_AGE_MS = Duration.ofHours(12).toMillis();

    private static final long NO_OFFSET = -1;

    private final CommittedRecords records = new CommittedRecords();
    private final TopicPartition partition;
    private final ShardSession session;
    private final ShardState state;
    private final Scheduler clock;
    private final Consumer<StoredShardProgress> onLoaded;
    private @Nullable LogCursor cursor;
    private long endOffset = NO_OFFSET;
    private long markerNanos;

    StateLoader(
            TopicPartition partition,
            ShardSession session,
            ShardState state,
            Scheduler clock,
            Consumer<StoredShardProgress> onLoaded) {
        this.partition = partition;
        this.session = session;
        this.state = state;
        this.clock = clock;
        this.onLoaded = onLoaded;
    }

    void startLoading(Runnable onProgress) {
        cursor = session.openCursor(partition, 0, IsolationLevel.READ_UNCOMMITTED, chunk -> {
            onProgress.run();
            chunk.batches().forEach(this::applyBatch);
            finishIfComplete();
        });
    }

    /** Restores the state once the outcome of every transaction that was open at the owner's marker is known. */
    void finishIfComplete() {
        if (cursor == null || endOffset == NO_OFFSET) {
            return;
        }
        // The open records belong to this transaction: an earlier one ended before them, and a later one began after
        // their marker.
        PreparedTransaction prepared = session.getTransactionalIds()
                .getStandbyMonitor()
                .findTransaction(markerNanos, cursor.getCaughtUpNanos());
        if (prepared != null) {
            records.endTransaction(prepared.producer().producerId(), prepared.committed());
        }
        if (records.getOpenProducerIds().isEmpty()) {
            cursor.cancel();
            cursor = null;
            session.setStateEndOffset(endOffset);
            restoreState();
        }
    }

    private void applyBatch(LogBatch batch) {
        if (endOffset == NO_OFFSET) {
            records.applyBatch(batch);
            if (session.isOwnMarker(batch) && batch.kind() == LogBatch.Kind.COMMIT_MARKER) {
                endOffset = batch.baseOffset() + 1;
                markerNanos = clock.getNanoTime();
            }
        } else if (batch.isMarker() && records.getOpenProducerIds().contains(batch.producerId())) {
            records.applyBatch(batch);
            // Any other entry after the owner's marker is not counted, and fails the session's first append.
            endOffset++;
        }
    }

    private void restoreState() {
        StoredShardProgress progress;
        try {
            progress = StateCodec.restoreState(records.takeValues(), state);
        } catch (IOException e) {
            session.fail(new KafkaException("Cannot decode " + partition + ": " + e.getMessage(), e));
            return;
        }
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
}
