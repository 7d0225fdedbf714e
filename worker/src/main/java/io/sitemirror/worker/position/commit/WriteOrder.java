package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.session.ShardPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders the writes of a transaction, whose last requests a slow broker leaves for the next one. A pending position has
 * missed a transaction already, but returns from its lookup to the end of the queue.
 */
final class WriteOrder {
    /** A position that was unsent this often precedes the pending ones, so that they cannot starve it. */
    private static final int MAX_UNSENT_COUNT = 2;

    private Map<ShardPosition, Integer> unsentCounts = Map.of();

    List<OffsetWrite> sortWrites(List<OffsetWrite> writes) {
        return writes.stream()
                .sorted(Comparator.comparingInt(write -> getRank(write.position())))
                .toList();
    }

    /** Records the {@code positions} that the last transaction did not send. */
    void recordUnsent(List<ShardPosition> positions) {
        Map<ShardPosition, Integer> counts = new HashMap<>();
        positions.forEach(position -> counts.put(position, unsentCounts.getOrDefault(position, 0) + 1));
        unsentCounts = counts;
    }

    /** Returns the highest number of consecutive transactions, up to the last one, that have not sent a position. */
    int getMaxUnsentCount() {
        return unsentCounts.values().stream().reduce(0, Math::max);
    }

    private int getRank(ShardPosition position) {
        if (unsentCounts.getOrDefault(position, 0) >= MAX_UNSENT_COUNT) {
            return 0;
        }
        return position.getTranslationState() == TranslationState.PENDING ? 1 : 2;
    }
}
