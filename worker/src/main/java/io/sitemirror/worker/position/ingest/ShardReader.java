package io.sitemirror.worker.position.ingest;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardClaim;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.proto.StoredShardProgress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the shard's partition of {@code __consumer_offsets}: it replays it up to the owner's claim, and ends the
 * session at any later claim of another owner. It does not depend on any write after the claim.
 */
public final class ShardReader {
    /** The state to which the records are applied. */
    public interface Target {
        /** The commits that took effect before {@code knownEndOffset} are in the checkpoints already. */
        OffsetsListener<?> createListener(long knownEndOffset);

        /** Keeps the checkpoints, and discards what rereading the whole log restores. */
        void discardBrokerState();
    }

    public interface Listener {
        /** The owner's claim was read, in a batch of {@code leaderEpoch}. */
        void onReplayed(int leaderEpoch);

        /** After the replay, a marker of a translator was applied to the {@code positions} of its transaction. */
        void onTranslatorMarker(LogBatch marker, List<ShardPosition> positions);

        /** After the replay, a translator added positions to its open transaction. */
        void onTranslatorRecords(LogBatch batch);

        void onChunkApplied();
    }

    /** By producer ID, the first batch of each translator's open transaction. */
    private final Map<Long, LogBatch> openTranslations = new LinkedHashMap<>();

    private final ShardSession session;
    private final ShardClaim claim;
    private final Target state;
    private final Listener listener;
    private OffsetsTail<?> tail;
    private LogCursor cursor;
    private long knownEndOffset;
    private boolean readsWholeLog;
    private LogPosition readPosition;
    private boolean replayed;

    public ShardReader(
            ShardSession session, ShardClaim claim, Target state, StoredShardProgress progress, Listener listener) {
        this.session = session;
        this.claim = claim;
        this.listener = listener;
        this.state = state;
        readPosition = LogPosition.ofOffset(progress.getResumeOffset());
        knownEndOffset = progress.getReadOffset();
        readsWholeLog = progress.getResumeOffset() == 0;
        tail = createTail();
        cursor = openCursor();
    }

    public LogPosition getReadPosition() {
        return readPosition;
    }

    /** Returns where a successor must start reading. */
    public long getResumeOffset() {
        return tail.getResumeOffset(readPosition.offset());
    }

    /** Returns whether a limit has refused records, which a successor then reads again. */
    public boolean hasRefusedRecords() {
        return tail.hasRefusedRecords();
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

    public Set<? extends ShardPosition> getOpenPositions(long producerId) {
        return tail.getOpenPositions(producerId);
    }

    private OffsetsTail<?> createTail() {
        return new OffsetsTail<>(
                state.createListener(knownEndOffset),
                session.getContext().scheduler(),
                claim::isTranslator,
                this::takeControlRecord);
    }

    private LogCursor openCursor() {
        return session.openCursor(session.getShard().getOffsetsPartition(), readPosition.offset(), this::applyChunk);
    }

    /** Returns whether compaction has removed unread records before or in {@code batch}. */
    private boolean hasCompactedRecords(LogBatch batch) {
        long expectedOffset = Math.max(readPosition.offset(), knownEndOffset);
        return batch.baseOffset() > expectedOffset
                || (!replayed
                        && !batch.isMarker()
                        && batch.baseOffset() == expectedOffset
                        && batch.readRecords().size() <= batch.lastOffset() - expectedOffset);
    }

    /** A removed record may have been a tombstone, whose effect only the absence of its key in the whole log reveals. */
    private void rereadLog() {
        if (replayed) {
            session.fail(new KafkaException("Compaction removed unread records after offset " + readPosition.offset()));
            return;
        }
        cursor.cancel();
        state.discardBrokerState();
        openTranslations.clear();
        knownEndOffset = Math.max(knownEndOffset, readPosition.offset());
        readsWholeLog = true;
        readPosition = LogPosition.ofOffset(0);
        tail = createTail();
        cursor = openCursor();
    }

    private void applyChunk(LogChunk chunk) {
        for (LogBatch batch : chunk.batches()) {
            if ((replayed || !readsWholeLog) && hasCompactedRecords(batch)) {
                rereadLog();
                return;
            }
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
        List<ShardPosition> endedPositions = translator && batch.isMarker() && replayed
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

    /** Returns whether {@code record} is of no application's group in this shard. */
    private boolean takeControlRecord(GroupRecord record) {
        boolean control = record.group().equals(session.getControlGroup());
        if (control) {
            claim.applyRecord(record);
        }
        return control
                || record.group().equals(session.getStandbyGroup())
                || !session.getShard().containsGroup(record.group());
    }
}
