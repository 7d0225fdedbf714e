package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.session.ShardPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders the writes of a transaction, whose last requests a slow broker leaves for the next one. Those that have missed the
 * most transactions come first. A pending position has missed one already, but returns from its lookup to the end of the queue.
 */
final class WriteOrder {
    /** Bounds the entries of positions that need no write any more. */
    private static final int MAX_ABSENT_COUNT = 64;

    /** By position, the index of the first transaction that left it unsent. That outlasts a lookup, during which it has no write. */
    private final Map<ShardPosition, Long> firstUnsentIndexes = new HashMap<>();

    private Map<ShardPosition, Integer> unsentCounts = Map.of();
    private List<OffsetWrite> lastWrites = List.of();
    private long transactionIndex;

    List<OffsetWrite> sortWrites(List<OffsetWrite> writes) {
        lastWrites = writes.stream()
                .sorted(Comparator.comparingLong(write -> getRank(write.position())))
                .toList();
        return lastWrites;
    }

    /** Records the {@code positions} that the last transaction did not send. */
    void recordUnsent(List<ShardPosition> positions) {
        Map<ShardPosition, Integer> counts = new HashMap<>();
        positions.forEach(position -> counts.put(position, unsentCounts.getOrDefault(position, 0) + 1));
        unsentCounts = counts;
        if (positions.isEmpty()) {
            firstUnsentIndexes.clear();
        } else {
            lastWrites.stream()
                    .map(OffsetWrite::position)
                    .filter(position -> !counts.containsKey(position))
                    .forEach(firstUnsentIndexes::remove);
            firstUnsentIndexes.values().removeIf(index -> transactionIndex - index > MAX_ABSENT_COUNT);
            positions.forEach(position -> firstUnsentIndexes.putIfAbsent(position, transactionIndex));
        }
        lastWrites = List.of();
        transactionIndex++;
    }

    /** Returns the highest number of consecutive transactions, up to the last one, that have not sent a position. */
    int getMaxUnsentCount() {
        return unsentCounts.values().stream().reduce(0, Math::max);
    }

    private long getRank(ShardPosition position) {
        boolean pending = position.getTranslationState() == TranslationState.PENDING;
        long index = firstUnsentIndexes.getOrDefault(position, pending ? transactionIndex - 1 : transactionIndex);
        return 2 * index + (pending ? 0 : 1);
    }
}
