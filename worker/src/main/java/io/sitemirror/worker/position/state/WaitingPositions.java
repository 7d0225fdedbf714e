package io.sitemirror.worker.position.state;

import io.sitemirror.worker.kafka.PartitionMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;

/** The positions of all of a worker's shards that got a null or clamped result from the offset translator. */
public final class WaitingPositions {
    private record Waiter(ShardState state, PositionState position) {}

    private final Map<TopicPartition, List<Waiter>> waiters = PartitionMaps.createMap();

    public void addPosition(ShardState state, PositionState position) {
        if (!position.isWaiting()) {
            position.setWaiting(true);
            waiters.computeIfAbsent(position.partition, unused -> new ArrayList<>(4))
                    .add(new Waiter(state, position));
        }
    }

    /** Returns the positions in {@code partition} to their shards' queues. */
    public void resumePositions(TopicPartition partition) {
        for (Waiter waiter : Objects.requireNonNullElse(waiters.remove(partition), List.<Waiter>of())) {
            waiter.position().setWaiting(false);
            waiter.state().resumePosition(waiter.position());
        }
    }

    public void removeShard(ShardState state) {
        state.getPartitions().forEach(partition -> removeWaiters(state, partition));
    }

    public void removeWaiters(ShardState state, TopicPartition partition) {
        waiters.computeIfPresent(partition, (key, partitionWaiters) -> {
            partitionWaiters.removeIf(waiter -> waiter.state().equals(state));
            return partitionWaiters.isEmpty() ? null : partitionWaiters;
        });
    }
}
