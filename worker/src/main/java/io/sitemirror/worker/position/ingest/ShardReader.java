package io.sitemirror.worker.position.ingest;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardClaim;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.proto.StoredShardProgress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the shard's partition of {@code __consumer_offsets}: it replays it up to the owner's claim, and ends the
 * session at any later claim of another owner. It does not depend on any write after the claim.
 */
public final class ShardReader {
    public interface Listener {
        /** The owner's claim was read, in a batch of {@code leaderEpoch}. */
        void onReplayed(int leaderEpoch);

        /** After the replay, a marker of a translator was applied to the {@code positions} of its transaction. */
        void onTranslatorMarker(LogBatch marker, List<PositionState> positions);

        /** After the replay, a translator added positions to its open transaction. */
        void onTranslatorRecords(LogBatch batch);

        void onChunkApplied();
    }

    /** By producer ID, the first batch of each translator's open transaction. */
    private final Map<Long, LogBatch> openTranslations = new LinkedHashMap<>();

    private final ShardSession session;
    private final ShardClaim claim;
    private final OffsetsTail tail;
    private final LogCursor cursor;
    private final Listener listener;
    private LogPosition readPosition;
    private boolean replayed;

    public ShardReader(
            ShardSession session, ShardClaim claim, ShardState state, StoredShardProgress progress, Listener listener) {
        this.session = session;
        this.claim = claim;
        this.listener = listener;
        tail = new OffsetsTail(
                state,
                session.getContext().scheduler(),
                claim::isTranslator,
                this::takeControlRecord,
                progress.getReadOffset());
        readPosition = LogPosition.ofOffset(progress.getResumeOffset());
        cursor = session.openCursor(
                session.getShard().getOffsetsPartition(), progress.getResumeOffset(), this::applyChunk);
    }

    public LogPosition getReadPosition() {
        return readPosition;
    }

    /** Returns where a successor must start reading. */
    public long getResumeOffset() {
        return tail.getResumeOffset(readPosition.offset());
    }

    /** Returns the latest time at which all local commits are known to have been read. */
    public long getCaughtUpNanos() {
        return cursor.getCaughtUpNanos();
    }

    public Set<Long> getOpenTranslatorIds() {
        return openTranslations.keySet();
    }

    /** Returns the first batch of the open transaction of {@code producerId}, or null. */
    @Nullable
    public LogBatch findOpenTranslation(long producerId) {
        return openTranslations.get(producerId);
    }

    public Set<PositionState> getOpenPositions(long producerId) {
        return tail.getOpenPositions(producerId);
    }

    private void applyChunk(LogChunk chunk) {
        for (LogBatch batch : chunk.batches()) {
            readPosition = new LogPosition(batch.leaderEpoch(), batch.lastOffset() + 1);
            applyBatch(batch);
            if (session.isClosed()) {
                return;
            }
        }
        readPosition = chunk.nextPosition();
        listener.onChunkApplied();
    }

    private void applyBatch(LogBatch batch) {
        boolean translator = batch.kind() != LogBatch.Kind.NON_TRANSACTIONAL && claim.isTranslator(batch.producerId());
        List<PositionState> endedPositions = translator && batch.isMarker() && replayed
                ? List.copyOf(getOpenPositions(batch.producerId()))
                : List.of();
        tail.applyBatch(batch, !replayed);
        if (claim.isSuperseded()) {
            session.failAsFenced(session.getShard().getOffsetsPartition(), batch.baseOffset());
        } else if (!replayed && claim.isAcquired()) {
            replayed = true;
            listener.onReplayed(batch.leaderEpoch());
        } else if (translator && batch.isMarker()) {
            openTranslations.remove(batch.producerId());
            if (replayed) {
                listener.onTranslatorMarker(batch, endedPositions);
            }
        } else if (translator) {
            openTranslations.putIfAbsent(batch.producerId(), batch);
            if (replayed) {
                listener.onTranslatorRecords(batch);
            }
        }
    }

    private boolean takeControlRecord(GroupRecord record) {
        boolean control = record.group().equals(session.getControlGroup());
        if (control) {
            claim.applyRecord(record);
        }
        return control;
    }
}
