package io.sitemirror.worker.sink;

import io.sitemirror.worker.kafka.ProducerIdentity;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * One epoch of a shard's primary transactional ID, and the backfill IDs that it has initialized.
 *
 * <p>A broker expires a producer by its last batch's timestamp, and then accepts any epoch. The primary ID therefore
 * writes only batches with a recent timestamp. Other batches use a backfill ID that no other generation writes records with, and only its epoch 0. A successor's marker for that ID thus stays its last entry, with a current timestamp. See {@code journal/producer-state-expiry.md}.
 */
final class ShardGeneration {
    private final Map<Integer, MarkerWriter> backfillWriters = new TreeMap<>();
    private final Set<TopicPartition> writtenPartitions = new HashSet<>();
    private final SinkContext context;
    private final ShardId shard;
    private final Consumer<String> onEnd;
    private final MarkerWriter primaryWriter;
    private boolean rotating;
    private boolean closed;

    ShardGeneration(SinkContext context, ShardId shard, Consumer<String> onEnd) {
        this.context = context;
        this.shard = shard;
        this.onEnd = onEnd;
        primaryWriter = new MarkerWriter(context, shard.getTransactionalId(), this::requestSuccessor);
    }

    MarkerWriter getPrimaryWriter() {
        return primaryWriter;
    }

    /** Returns a new epoch of the backfill ID of the generation {@code epochDistance} primary epochs before this one. */
    MarkerWriter getBackfillWriter(int epochDistance) {
        ProducerIdentity primary = primaryWriter.getIdentity();
        return backfillWriters.computeIfAbsent(
                primary.epoch() - epochDistance,
                epoch -> new MarkerWriter(
                        context, shard.getBackfillId(primary.producerId(), epoch), this::requestSuccessor));
    }

    boolean hasProducerId(long producerId) {
        return streamWriters().anyMatch(writer -> writer.hasProducerId(producerId));
    }

    /** Notes that this generation has consumed sequence numbers of {@code partition}, so it cannot fence it again. */
    void markWritten(TopicPartition partition) {
        writtenPartitions.add(partition);
    }

    boolean hasWritten(TopicPartition partition) {
        return writtenPartitions.contains(partition);
    }

    /** Replaces the primary producer ID if it is exhausted. Every partition of the shard must have been fenced. */
    void rotateExhaustedProducerId() {
        if (!rotating && primaryWriter.isExhausted()) {
            rotating = true;
            primaryWriter.rotateProducerId();
        }
    }

    /** Ends this generation in a later task, so that the shard is fenced again with a new epoch. */
    void requestSuccessor(String reason) {
        context.scheduler().execute(() -> {
            if (!closed) {
                onEnd.accept(reason);
            }
        });
    }

    void close() {
        closed = true;
        streamWriters().forEach(MarkerWriter::close);
    }

    private Stream<MarkerWriter> streamWriters() {
        return Stream.concat(Stream.of(primaryWriter), backfillWriters.values().stream());
    }
}
