package io.sitemirror.gateway.site;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The producers of which the active site has accepted a batch through this gateway. A lost entry costs a retry. Thread-safe. */
public final class KnownProducers {
    private static final int MAX_ENTRY_COUNT = 500_000;

    /** {@code producerId} is the client's. */
    public record Key(long producerId, short epoch, TopicPartition partition) {}

    private final Map<Key, Integer> aliasIndexes = new ConcurrentHashMap<>();

    /** Records which of the producer's IDs the broker knows. */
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
