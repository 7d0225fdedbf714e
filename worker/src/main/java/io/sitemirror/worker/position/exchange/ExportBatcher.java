package io.sitemirror.worker.position.exchange;

import io.sitemirror.worker.position.session.ShardPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Delays a group's changed positions until the rest of its commit is converted. Conversions end at different times, and
 * each part that is exported by itself can cost every target another TxnOffsetCommit request.
 */
public final class ExportBatcher<P extends ShardPosition> {
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(450).toNanos();

    private record Batch<P>(long deadlineNanos, List<P> positions) {}

    private final Map<String, Batch<P>> batches = new LinkedHashMap<>();
    private final Predicate<P> isGroupConverting;

    /** {@code isGroupConverting} tells whether any commit of a position's group waits for a lookup. */
    public ExportBatcher(Predicate<P> isGroupConverting) {
        this.isGroupConverting = isGroupConverting;
    }

    /** Adds {@code changedPositions}, then removes and returns the positions that are due. */
    public List<P> takeDuePositions(List<P> changedPositions, long nowNanos) {
        for (P position : changedPositions) {
            batches.computeIfAbsent(
                            position.getGroupName(),
                            group -> new Batch<>(nowNanos + MAX_DELAY_NANOS, new ArrayList<>()))
                    .positions()
                    .add(position);
        }
        List<P> duePositions = new ArrayList<>();
        for (Iterator<Batch<P>> iterator = batches.values().iterator(); iterator.hasNext(); ) {
            Batch<P> batch = iterator.next();
            if (nowNanos >= batch.deadlineNanos()
                    || !isGroupConverting.test(batch.positions().get(0))) {
                duePositions.addAll(batch.positions());
                iterator.remove();
            }
        }
        return duePositions;
    }
}
