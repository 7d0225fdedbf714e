package io.sitemirror.gateway.site;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;

/**
 * What links the requests of one client ID across its connections to the active site. Fetch and ListOffsets name no group.
 * Thread-safe.
 */
public final class ClientPositions {
    private static final int MAX_ENTRY_COUNT = 1_000_000;
    private static final long OUT_OF_RANGE = Long.MAX_VALUE - 1;

    /** A hash keeps the entry of a long client ID small. A collision raises a position, which is the safe side. */
    private record Key(int clientIdHash, TopicPartition partition) {}

    private final Map<Key, Long> fetchStarts = new ConcurrentHashMap<>();
    private final Map<Key, Long> checkpoints = new ConcurrentHashMap<>();

    /** Records where a connection has begun to fetch. The client has received the later records from this site. */
    public void recordStart(String clientId, TopicPartition partition, long position) {
        raisePosition(fetchStarts, clientId, partition, position);
    }

    /** Returns the highest start. It exceeds every position if the client has not fetched {@code partition} here, or was out of range. */
    public long findStart(String clientId, TopicPartition partition) {
        return fetchStarts.getOrDefault(new Key(clientId.hashCode(), partition), Long.MAX_VALUE);
    }

    /** Records that the client's first position was deleted here. Its reset policy can then pass any record. */
    public void recordOutOfRange(String clientId, TopicPartition partition) {
        recordStart(clientId, partition, OUT_OF_RANGE);
    }

    public boolean wasOutOfRange(String clientId, TopicPartition partition) {
        return findStart(clientId, partition) == OUT_OF_RANGE;
    }

    /** Records that OffsetFetch has given the client a position beyond its group's committed offset. */
    public void recordCheckpoint(String clientId, TopicPartition partition, long position) {
        raisePosition(checkpoints, clientId, partition, position);
    }

    /** Returns the highest such position, or 0. */
    public long findCheckpoint(String clientId, TopicPartition partition) {
        return checkpoints.getOrDefault(new Key(clientId.hashCode(), partition), 0L);
    }

    private static void raisePosition(
            Map<Key, Long> positions, String clientId, TopicPartition partition, long position) {
        if (positions.size() >= MAX_ENTRY_COUNT) {
            positions.clear();
        }
        positions.merge(new Key(clientId.hashCode(), partition), position, Math::max);
    }
}
