package io.sitemirror.gateway.site;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;

/**
 * The highest position from which a connection with each client ID has begun to fetch a partition at the active site. The client
 * has received the later records from this site. A fetch names no group, so nothing else links it to a commit. Thread-safe.
 */
public final class FetchStarts {
    private static final int MAX_ENTRY_COUNT = 1_000_000;
    private static final long OUT_OF_RANGE = Long.MAX_VALUE - 1;

    /** A hash keeps the entry of a long client ID small. A collision raises a position, which is the safe side. */
    private record Key(int clientIdHash, TopicPartition partition) {}

    private final Map<Key, Long> positions = new ConcurrentHashMap<>();

    public void recordStart(String clientId, TopicPartition partition, long position) {
        if (positions.size() >= MAX_ENTRY_COUNT) {
            positions.clear();
        }
        positions.merge(new Key(clientId.hashCode(), partition), position, Math::max);
    }

    /** The result exceeds every position if the client has not fetched {@code partition} here, or was out of range. */
    public long findStart(String clientId, TopicPartition partition) {
        return positions.getOrDefault(new Key(clientId.hashCode(), partition), Long.MAX_VALUE);
    }

    /** Records that the client's first position was deleted here. Its reset policy can then pass any record. */
    public void recordOutOfRange(String clientId, TopicPartition partition) {
        recordStart(clientId, partition, OUT_OF_RANGE);
    }

    public boolean wasOutOfRange(String clientId, TopicPartition partition) {
        return findStart(clientId, partition) == OUT_OF_RANGE;
    }
}
