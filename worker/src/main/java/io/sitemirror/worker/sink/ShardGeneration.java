package io.sitemirror.worker.sink;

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
 * writes only batches with a recent timestamp. Other batches use the backfill ID that the primary epoch selects. It
 * differs from those of the preceding epochs, so their fence markers stay the last entries of their producer IDs. See
 * {@code journal/producer-state-expiry.md}.
 */
final class ShardGeneration {
    /** A stored format. It is odd because an aborted transaction advances the epoch by two. */
    static final int BACKFILL_ID_COUNT = 7;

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

    /** Returns a new epoch of the backfill ID that was selected {@code epochDistance} primary epochs ago. */
    MarkerWriter getBackfillWriter(int epochDistance) {
        return backfillWriters.computeIfAbsent(
                Math.floorMod(primaryWriter.getIdentity().epoch() - epochDistance, BACKFILL_ID_COUNT),
                index -> new MarkerWriter(
                        context, shard.getTransactionalId() + ".backfill-" + index, this::requestSuccessor));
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

    /** Replaces an exhausted producer ID, if there is one. Every partition of the shard must have been fenced. */
    void rotateExhaustedProducerId() {
        if (!rotating) {
            streamWriters().filter(MarkerWriter::isExhausted).findFirst().ifPresent(writer -> {
                rotating = true;
                writer.rotateProducerId();
            });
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
