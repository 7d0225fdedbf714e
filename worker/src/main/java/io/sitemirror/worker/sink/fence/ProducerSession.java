package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.ProducerIdentity;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * One epoch of a shard's primary transactional ID, and the backfill and claim IDs that it has initialized.
 *
 * <p>A broker expires a producer by its last batch's timestamp, and then accepts any epoch. The primary ID therefore
 * writes only batches with a recent timestamp. Other batches use a backfill ID that no other session writes records with, and only its epoch 0. A successor's marker for that ID thus stays its last entry, with a current timestamp. See {@code journal/producer-state-expiry.md}.
 */
public final class ProducerSession {
    private final Map<String, MarkerWriter> backfillWriters = new TreeMap<>();
    private final Deque<MarkerWriter> claimWriters = new ArrayDeque<>();
    private final Set<TopicPartition> lastClaimPartitions = new HashSet<>();
    private final Set<TopicPartition> writtenPartitions = new HashSet<>();
    private final FenceContext context;
    private final SinkShardId shard;
    private final TransactionMonitor monitor;
    private final Consumer<String> onEnd;
    private final MarkerWriter primaryWriter;
    private boolean rotating;
    private boolean closed;

    public ProducerSession(
            FenceContext context, SinkShardId shard, TransactionMonitor monitor, Consumer<String> onEnd) {
        this.context = context;
        this.shard = shard;
        this.monitor = monitor;
        this.onEnd = onEnd;
        primaryWriter = new MarkerWriter(context, shard.getTransactionalId(), true, this::restartProducerSession);
    }

    FenceContext getContext() {
        return context;
    }

    public SinkShardId getShard() {
        return shard;
    }

    MarkerWriter getPrimaryWriter() {
        return primaryWriter;
    }

    /** Returns a new epoch of the backfill ID of the session with this primary identity. */
    MarkerWriter getBackfillWriter(long primaryProducerId, int primaryEpoch) {
        return backfillWriters.computeIfAbsent(
                shard.getBackfillId(primaryProducerId, primaryEpoch),
                transactionalId -> new MarkerWriter(context, transactionalId, true, this::restartProducerSession));
    }

    /** Returns a writer of claim markers that {@code partition} has not used. Partitions share it. */
    MarkerWriter getUnusedClaimWriter(TopicPartition partition) {
        if (claimWriters.isEmpty() || lastClaimPartitions.contains(partition)) {
            claimWriters.add(new MarkerWriter(context, shard.createClaimId(), false, this::restartProducerSession));
            lastClaimPartitions.clear();
        }
        lastClaimPartitions.add(partition);
        return claimWriters.getLast();
    }

    /** Returns whether an incomplete transaction keeps the primary ID from writing markers. */
    boolean isPrimaryStalled() {
        return monitor.getStalledProducer() != null;
    }

    /** Ends this session if the stalled transaction is a later one's, so that only a confirmed owner claims. */
    public void checkStalledProducer() {
        ProducerIdentity stalled = monitor.getStalledProducer();
        if (stalled != null && primaryWriter.hasOtherIdentityThan(stalled)) {
            restartProducerSession("the incomplete transaction has producer epoch " + stalled.epoch());
        }
    }

    boolean hasProducerId(long producerId) {
        return streamWriters().anyMatch(writer -> writer.hasProducerId(producerId));
    }

    /** Notes that this session has consumed sequence numbers of {@code partition}, so it cannot fence it again. */
    void markWritten(TopicPartition partition) {
        writtenPartitions.add(partition);
    }

    public boolean hasWritten(TopicPartition partition) {
        return writtenPartitions.contains(partition);
    }

    /** Replaces the primary producer ID if it is exhausted. Every partition of the shard must have been fenced. */
    public void rotateExhaustedProducerId() {
        if (!rotating && primaryWriter.isExhausted()) {
            rotating = true;
            primaryWriter.rotateProducerId();
        }
    }

    /** Ends this session in a later task, so that the shard is fenced again with a new epoch. */
    public void restartProducerSession(String reason) {
        context.scheduler().execute(() -> {
            if (!closed) {
                onEnd.accept(reason);
            }
        });
    }

    public void close() {
        closed = true;
        streamWriters().forEach(MarkerWriter::close);
    }

    private Stream<MarkerWriter> streamWriters() {
        return Stream.of(List.of(primaryWriter), backfillWriters.values(), claimWriters)
                .flatMap(Collection::stream);
    }
}
