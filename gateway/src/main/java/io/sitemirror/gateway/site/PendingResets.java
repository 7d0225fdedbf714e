package io.sitemirror.gateway.site;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The consumers that were told that their position is out of range in order to rewind them, and have not fetched at the
 * earlier position yet. An entry outlasts a switch, after which {@code latest} would pass all records. Thread-safe.
 */
public final class PendingResets {
    private static final int MAX_ENTRY_COUNT = 100_000;

    private record Key(int clientIdHash, TopicPartition virtualPartition) {}

    private final Map<Key, Long> positions = new ConcurrentHashMap<>();

    /** Returns false if there are too many, in which case the consumer must not be told. */
    public boolean addReset(String clientId, TopicPartition virtualPartition, long position) {
        if (positions.size() >= MAX_ENTRY_COUNT) {
            return false;
        }
        positions.merge(new Key(clientId.hashCode(), virtualPartition), position, Math::min);
        return true;
    }

    /** Returns the position to which a consumer with this client ID must be reset, or null. */
    public @Nullable Long findPosition(String clientId, TopicPartition virtualPartition) {
        return positions.get(new Key(clientId.hashCode(), virtualPartition));
    }

    /** Ends the reset if {@code position} passes none of its records. */
    public void recordSeek(String clientId, TopicPartition virtualPartition, long position) {
        positions.computeIfPresent(
                new Key(clientId.hashCode(), virtualPartition), (key, pending) -> position <= pending ? null : pending);
    }
}
