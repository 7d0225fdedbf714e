package io.sitemirror.worker.position.store;

import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import io.sitemirror.worker.position.session.ShardClaim;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.session.WriteDelay;
import io.sitemirror.worker.proto.StoredShardProgress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Loads a shard's state, and stores its changes outside the transactions.
 *
 * <p>Invariant: every stored record reflects {@code __consumer_offsets} at least up to the stored read offset, because
 * the progress record is written last.
 */
public final class StateStore {
    /** Bounds the replay at a takeover. */
    private static final long SNAPSHOT_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    /** No committed offset represents a clamped checkpoint, so it would be lost with its source. */
    private static final long CLAMPED_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private static final long MAX_CLAMPED_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** With this ratio of interval to encoding time, the snapshots of 50 shards take a tenth of their thread. */
    private static final int CLAMPED_INTERVAL_FACTOR = 500;

    /** Bounds the replay of commits that changed no state. */
    private static final long PROGRESS_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    /** Half of Kafka's default {@code delete.retention.ms}, after which a reader may miss tombstones. */
    private static final long MAX_PROGRESS_AGE_MS = Duration.ofHours(12).toMillis();

    private record Snapshot(long stateRevision, Runnable onDurable) {}

    private final ShardSession session;
    private final ShardClaim claim;
    private final StoredState state;
    private final FencedPartition partition;
    private final ClampedStore clampedStore;
    private @Nullable Snapshot pendingSnapshot;
    private StoredShardProgress durableProgress = StoredShardProgress.getDefaultInstance();
    private long snapshotNanos;

    /** When a former owner's snapshot was loaded, or the minimum. */
    private long loadNanos = Long.MIN_VALUE;

    private long clampedIntervalNanos = CLAMPED_INTERVAL_NANOS;
    private long clampedRevision;
    private boolean legacyRecordsDeleted;
    private boolean leaderUnchanged;

    /**
     * Creates a store.
     *
     * @param onLoaded receives the progress, and the producer IDs of former owners
     * @param onStored runs when a write that others may wait for has become durable
     */
    public StateStore(
            ShardSession session,
            ShardClaim claim,
            StoredState state,
            ClampedStore clampedStore,
            BiConsumer<StoredShardProgress, Set<Long>> onLoaded,
            Runnable onStored) {
        this.session = session;
        this.claim = claim;
        this.state = state;
        this.clampedStore = clampedStore;
        // Without a first list of topics, a successor could not tell which ones are new.
        snapshotNanos = session.getNanoTime() - SNAPSHOT_INTERVAL_NANOS;
        partition = new FencedPartition(
                session,
                session.getShard().getStatePartition(),
                StateRecords.CLAIM_KEY,
                content -> restoreState(content, onLoaded),
                onStored);
    }

    public void startLoading() {
        partition.acquireClaim();
    }

    /**
     * Continues the writes, and returns whether {@link #takeSnapshot} is due. It is if {@code progressChanged}.
     *
     * @param saturated whether other shards wait for the thread, so that a snapshot which nothing awaits may be postponed
     */
    public boolean continueWrites(boolean progressChanged, boolean saturated) {
        clampedStore.storeChanges();
        if (pendingSnapshot != null) {
            if (!partition.isDurable(pendingSnapshot.stateRevision())) {
                return false;
            }
            pendingSnapshot.onDurable().run();
            pendingSnapshot = null;
        }
        if (!legacyRecordsDeleted && partition.isDurable()) {
            legacyRecordsDeleted = true;
            partition.deleteKeys(StateRecords::isLegacyKey);
            partition.sendChanges();
        }
        return partition.isDurable() && clampedStore.isLoaded() && (progressChanged || isSnapshotDue(saturated));
    }

    /** Encodes the changes for {@link #sendSnapshot}, without any I/O. Runs {@code onAwaited} once a required one is durable. */
    public void takeSnapshot(StoredShardProgress snapshotProgress, Runnable onAwaited) {

        long startNanos = session.getNanoTime();
        StateRecords.putProducerIds(partition, claim.getPublishedProducerIds());
        boolean required = state.isStoreRequired();

        Runnable completionTask = state.takeStoreCompletionTask();
        state.drainChanges(snapshotProgress).forEach(record -> StateRecords.putRecord(partition, record));
        // Before the progress, it would hide a restart from the successor of an owner that fails in between.
        StateRecords.putLeaderEpoch(partition);
        snapshotNanos = session.getNanoTime();
        clampedIntervalNanos = Math.max(
                CLAMPED_INTERVAL_NANOS,
                Math.min(CLAMPED_INTERVAL_FACTOR * (snapshotNanos - startNanos), MAX_CLAMPED_INTERVAL_NANOS));
        clampedRevision = clampedStore.getRevision();
        pendingSnapshot = new Snapshot(partition.getRevision(), () -> {
            durableProgress = snapshotProgress;
            completionTask.run();
            if (required) {
                onAwaited.run();
            }
        });
    }

    public void sendSnapshot() {
        partition.sendChanges();
    }

    /** Returns the progress of the last snapshot that this owner has completed. */
    public StoredShardProgress getDurableProgress() {
        return durableProgress;
    }

    /** Returns whether one broker process has led the state partition from the loaded snapshot until the claim. */
    public boolean isLeaderUnchanged() {
        return leaderUnchanged;
    }

    /** Returns the heap use of the records that have been read and not restored yet. */
    public long getLoadingBytes() {
        return partition.isClaimed() ? 0 : partition.getSizeBytes();
    }

    @Nullable
    public WriteDelay findDelay() {
        return partition.findDelay();
    }

    private boolean isSnapshotDue(boolean saturated) {
        if (saturated && session.getNanoTime() - Math.max(snapshotNanos, loadNanos) < MAX_CLAMPED_INTERVAL_NANOS) {
            // A takeover changes every position with its replay, its import and its first transaction.
            return state.isStoreRequired();
        }
        long elapsedNanos = session.getNanoTime() - snapshotNanos;
        return state.isStoreRequired()
                || (elapsedNanos >= clampedIntervalNanos && clampedStore.getRevision() != clampedRevision)
                || (elapsedNanos >= SNAPSHOT_INTERVAL_NANOS && state.hasUnstoredChanges())
                || elapsedNanos >= PROGRESS_INTERVAL_NANOS;
    }

    private void restoreState(FencedPartition.Content content, BiConsumer<StoredShardProgress, Set<Long>> onLoaded) {
        StoredShardProgress progress;
        List<KeyValue> tombstones;
        try {
            Map<ByteBuffer, ByteBuffer> records = StateRecords.selectRecords(content);
            tombstones = StateFormat.removeOtherGroups(records, session.getShard()::containsGroup);
            progress = state.restoreState(records);
        } catch (HeapLimitException e) {
            session.fail(e);
            return;
        } catch (IOException e) {
            session.fail(new KafkaException(
                    "Cannot decode " + session.getShard().getStatePartition() + ": " + e.getMessage(), e));
            return;
        }
        loadNanos = progress.getTimeMs() == 0 ? loadNanos : session.getNanoTime();
        leaderUnchanged = StateRecords.hasLeaderEpoch(content, partition.getLeaderEpoch());
        if (StateRecords.isLegacyState(content)) {
            StateRecords.copyLegacyRecords(content, partition);
        }
        tombstones.forEach(tombstone -> StateRecords.putRecord(partition, tombstone));
        Set<Long> producerIds = new LinkedHashSet<>(content.transactionalProducerIds());
        if (progress.hasStandbyProducerId()) {
            producerIds.add(progress.getStandbyProducerId());
        }
        if (progress.hasProducerId()) {
            producerIds.add(progress.getProducerId());
        }
        producerIds.addAll(StateRecords.readProducerIds(content));
        validateProgress(progress, validProgress -> onLoaded.accept(validProgress, producerIds));
    }

    private void validateProgress(StoredShardProgress progress, Consumer<StoredShardProgress> onValid) {
        if (progress.getReadOffset() == 0) {
            onValid.accept(progress);
            return;
        }
        session.findOffsetsEpochEnd(progress.getReadLeaderEpoch(), epochEnd -> {
            boolean truncated = epochEnd.leaderEpoch() != progress.getReadLeaderEpoch()
                    || epochEnd.offset() < progress.getReadOffset();
            long ageMs = session.getContext().scheduler().getCurrentTimeMillis() - progress.getTimeMs();
            if (truncated || ageMs > MAX_PROGRESS_AGE_MS) {
                state.discardBrokerState();
                long knownEndOffset = Math.max(0, Math.min(epochEnd.offset(), progress.getReadOffset()));
                onValid.accept(progress.toBuilder()
                        .setReadOffset(knownEndOffset)
                        .setResumeOffset(0)
                        .build());
            } else {
                onValid.accept(progress);
            }
        });
    }
}
