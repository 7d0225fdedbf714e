package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.kafka.PartitionMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;

/** The positions of all of a worker's shards that got a pending or clamped result from the offset translator. */
final class LookupWaiters {
    private final Map<TopicPartition, List<TrackedPosition>> waiters = PartitionMaps.createMap();

    synchronized void addPosition(TrackedPosition position) {
        if (!position.waiting) {
            position.waiting = true;
            waiters.computeIfAbsent(position.partition, unused -> new ArrayList<>(4))
                    .add(position);
        }
    }

    /** Returns the positions in {@code partition} to their shards' queues. */
    synchronized void resumePositions(TopicPartition partition) {
        for (TrackedPosition position :
                Objects.requireNonNullElse(waiters.remove(partition), List.<TrackedPosition>of())) {
            position.waiting = false;
            position.group.owner.resumePosition(position);
        }
    }

    synchronized void removeWaiters(GroupTable table, TopicPartition partition) {
        waiters.computeIfPresent(partition, (key, positions) -> {
            positions.removeIf(position -> position.group.owner.equals(table));
            return positions.isEmpty() ? null : positions;
        });
    }
}
