package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.ProducerIdentity;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
 * writes only batches with a recent timestamp. Other batches use epoch 0 of a backfill ID that no other session writes
 * records with. A successor's marker for that ID thus stays its last entry, with a current timestamp.
 */
public final class ProducerSession {

    private final Map<String, MarkerWriter> backfillWriters = new TreeMap<>();
    private final Set<MarkerWriter> claimWriters = new LinkedHashSet<>();
    private final Set<TopicPartition> writtenPartitions = new HashSet<>();
    private final Set<TopicPartition> markedPartitions = new HashSet<>();
    private final Set<TopicPartition> obsoleteTakeovers = new HashSet<>();
    private final FenceContext context;
    private final SinkShardId shard;
    private final TransactionMonitor monitor;
    private final Consumer<String> onEnd;
    private final MarkerWriter primaryWriter;
    private final boolean claimsFirst;
    private long idRenewalNanos;
    private boolean rotating;
    private boolean closed;

    /**
     * Starts a session. With {@code claimsFirst}, its takeovers share claim transactions with those of other shards.
     */
    public ProducerSession(
            FenceContext context,
            SinkShardId shard,
            TransactionMonitor monitor,
            boolean claimsFirst,
            Consumer<String> onEnd) {
        this.context = context;
        this.shard = shard;
        this.monitor = monitor;
        this.claimsFirst = claimsFirst;
        this.onEnd = onEnd;
        idRenewalNanos = context.scheduler.getNanoTime();
        primaryWriter = new MarkerWriter(
                context, shard.getTransactionalId(), MarkerWriter.Role.PRIMARY, this::restartProducerSession);
        primaryWriter.awaitIdentity(() -> closed, monitor::recordCompletion, error -> {});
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
                transactionalId -> new MarkerWriter(
                        context, transactionalId, MarkerWriter.Role.BACKFILL, this::restartProducerSession));
    }

    MarkerWriter getUnusedClaimWriter(TopicPartition partition) {
        MarkerWriter writer = context.getUnusedClaimWriter(this, partition);
        claimWriters.add(writer);
        return writer;
    }

    boolean prefersClaims() {
        return claimsFirst && !primaryWriter.isExhausted();
    }

    /** Returns whether the primary ID waits for its epoch or for a transaction. */
    public boolean isPrimaryWaiting() {
        return primaryWriter.isWaiting();
    }

    /** Returns whether the primary ID has an epoch with which it can write markers. */
    boolean isPrimaryAvailable() {
        return primaryWriter.hasIdentity() && !isPrimaryStalled();
    }

    /** Returns whether the coordinator has an incomplete transaction of the primary ID with {@code producerId}. */
    boolean isStalledProducer(long producerId) {
        ProducerIdentity stalled = monitor.getStalledProducer();
        return stalled != null && stalled.producerId() == producerId;
    }

    /** Keeps the IDs that write records from expiring, because a successor cannot fence an expired one. */
    public void renewTransactionalIdsIfDue(long nowNanos) {
        if (nowNanos - idRenewalNanos >= context.getIdRenewalIntervalNanos()) {
            idRenewalNanos = nowNanos;
            primaryWriter.renewTransactionalId();
            backfillWriters.values().stream()
                    .filter(writer ->
                            writer.hasIdentity() && writer.getIdentity().epoch() == 0)
                    .forEach(MarkerWriter::renewTransactionalId);
        }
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

    /** Returns whether this session's own epoch has superseded {@code producer}, whose sequences it then cannot consume. */
    boolean hasLaterEpochThan(ProducerIdentity producer) {
        return primaryWriter.hasProducerId(producer.producerId())
                && primaryWriter.getIdentity().epoch() > producer.epoch();
    }

    /** Returns the mutable set of the partitions for which an {@link EpochFence} has requested a marker. */
    Set<TopicPartition> getMarkedPartitions() {
        return markedPartitions;
    }

    /** Returns the mutable set of the partitions whose claim this session's own marker has fenced. */
    Set<TopicPartition> getObsoleteTakeovers() {
        return obsoleteTakeovers;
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
        context.scheduler.execute(() -> {
            if (!closed) {
                onEnd.accept(reason);
            }
        });
    }

    public void close() {
        closed = true;
        primaryWriter.close();
        backfillWriters.values().forEach(MarkerWriter::close);
    }

    private Stream<MarkerWriter> streamWriters() {
        return Stream.of(List.of(primaryWriter), backfillWriters.values(), claimWriters)
                .flatMap(Collection::stream);
    }
}
