package io.sitemirror.gateway.site;

import io.sitemirror.gateway.numbering.VirtualOffsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;

/**
 * The groups of {@code assign()} consumers that have come to the active site. Such a consumer can pass a lost tail or a former topic
 * after its first commit here, with records that it had fetched at its former site. The partitions are local. Thread-safe.
 */
public final class MovedConsumers {
    private static final int MAX_ENTRY_COUNT = 500_000;

    private record Key(String groupId, TopicPartition partition) {}

    /** {@code queried} tells whether the consumer has asked for its offset, and so may have started here. */
    private record Move(long latestEpochStart, boolean queried) {}

    private final Map<Key, Move> moves = new ConcurrentHashMap<>();

    /** Records a first commit. {@code latestEpochStart} is the position of the latest leader epoch that any site has served. */
    public void recordMove(String groupId, TopicPartition partition, long latestEpochStart, boolean queried) {
        if (moves.size() < MAX_ENTRY_COUNT) {
            moves.merge(
                    new Key(groupId, partition),
                    new Move(latestEpochStart, queried),
                    (known, added) -> known.queried() ? added : known);
        }
    }

    /** Records a connection's first OffsetFetch. A restart must end the refusals of a consumer that fetches through another gateway. */
    public void recordQuery(String groupId, TopicPartition partition) {
        moves.computeIfPresent(new Key(groupId, partition), (key, known) -> new Move(known.latestEpochStart(), true));
    }

    /**
     * Returns whether the consumer can have advanced from {@code from} into the leader epoch of {@code to} without reading this log.
     *
     * @param fetchesHere whether this gateway knows where it began to fetch, which shows whether it has started at this site
     */
    public boolean mayHavePrefetched(
            String groupId, TopicPartition partition, long from, long to, BooleanSupplier fetchesHere) {
        Move move = to <= from || VirtualOffsets.isSameEpoch(from, to) ? null : moves.get(new Key(groupId, partition));
        return move != null && from < move.latestEpochStart() && (!move.queried() || fetchesHere.getAsBoolean());
    }
}
