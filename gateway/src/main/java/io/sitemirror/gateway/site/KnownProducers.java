package io.sitemirror.gateway.site;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.jspecify.annotations.Nullable;

/** The producers of which the active site has accepted a batch. A lost entry costs a retry. Thread-safe. */
public final class KnownProducers {
    private static final int MAX_ENTRY_COUNT = 200_000;

    /** {@code producerId} is the client's. */
    public record Key(long producerId, short epoch, TopicPartition partition) {}

    /** Reads a partition's producers with the gateway's own principal. */
    public interface StateAccess {
        CompletableFuture<List<ProducerState>> describeProducers(int brokerId, TopicPartition partition);
    }

    private final Map<Key, Integer> aliasIndexes = new ConcurrentHashMap<>();
    private final StateAccess access;

    public KnownProducers(StateAccess access) {
        this.access = access;
    }

    /** Returns whether the last batch that the leader has of the ID {@code producerId} precedes {@code sequence}. */
    public CompletableFuture<Boolean> endsBefore(
            int brokerId, TopicPartition partition, long producerId, int sequence) {
        // Sequence numbers have 31 bits, and wrap around.
        return access.describeProducers(brokerId, partition)
                .thenApply(states -> states.stream()
                        .anyMatch(state ->
                                state.producerId() == producerId && (sequence - state.lastSequence()) << 1 > 0));
    }

    /** Records which of the producer's IDs the broker has accepted through this gateway. */
    public void recordAlias(Key key, int aliasIndex) {
        if (aliasIndexes.size() >= MAX_ENTRY_COUNT) {
            aliasIndexes.clear();
        }
        aliasIndexes.merge(key, aliasIndex, Math::max);
    }

    public @Nullable Integer findAlias(Key key) {
        return aliasIndexes.get(key);
    }
}
