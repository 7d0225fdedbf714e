package io.sitemirror.worker.position.exchange;

import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.PositionState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Delays a group's changed positions until the rest of its commit is converted. Conversions end at different times, and
 * each part that is exported by itself can cost every target another TxnOffsetCommit request.
 */
public final class ExportBatcher {
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(450).toNanos();

    private record Batch(GroupState group, long deadlineNanos, List<PositionState> positions) {}

    private final Map<GroupState, Batch> batches = new LinkedHashMap<>();

    /** Adds {@code changedPositions}, then removes and returns the positions that are due. */
    public List<PositionState> takeDuePositions(List<PositionState> changedPositions, long nowNanos) {
        for (PositionState position : changedPositions) {
            batches.computeIfAbsent(
                            position.group, group -> new Batch(group, nowNanos + MAX_DELAY_NANOS, new ArrayList<>()))
                    .positions()
                    .add(position);
        }
        List<PositionState> duePositions = new ArrayList<>();
        for (Iterator<Batch> iterator = batches.values().iterator(); iterator.hasNext(); ) {
            Batch batch = iterator.next();
            if (nowNanos >= batch.deadlineNanos() || !isConverting(batch.group())) {
                duePositions.addAll(batch.positions());
                iterator.remove();
            }
        }
        return duePositions;
    }

    private static boolean isConverting(GroupState group) {
        return group.positions.values().stream()
                .anyMatch(position -> position.isWaiting() && position.getUnconvertedCommit() != null);
    }
}
