package io.sitemirror.worker.checkpoint;

import io.sitemirror.worker.kafka.PartitionMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** The positions of a shard that got a null or clamped result from the offset translator. */
final class WaitingPositions {
    private final Map<TopicPartition, List<PositionState>> positions = PartitionMaps.createMap();

    void addPosition(PositionState position) {
        if (!position.waiting) {
            position.waiting = true;
            positions
                    .computeIfAbsent(position.partition, unused -> new ArrayList<>(1))
                    .add(position);
        }
    }

    /** Removes the positions in {@code partitions} and passes them to {@code action}. */
    void removePositions(Set<TopicPartition> partitions, Consumer<PositionState> action) {
        List<TopicPartition> matches = positions.size() < partitions.size()
                ? positions.keySet().stream().filter(partitions::contains).toList()
                : partitions.stream().filter(positions::containsKey).toList();
        for (TopicPartition partition : matches) {
            for (PositionState position : Objects.requireNonNull(positions.remove(partition))) {
                position.waiting = false;
                action.accept(position);
            }
        }
    }
}
