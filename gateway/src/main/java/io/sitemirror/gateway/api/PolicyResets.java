package io.sitemirror.gateway.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** What shows on one connection that a lookup of {@code latest} is the reset of a deleted position. The partitions are local. */
final class PolicyResets {
    /** What has happened in a partition since the connection's last fetch in its range. */
    private enum State {
        LISTED_END,
        /** Sarama looks up the end and then the start. It repeats that only if its position is outside the two. */
        LISTED_BOUNDS,
        OUT_OF_RANGE
    }

    private final Map<TopicPartition, State> states = new HashMap<>();

    void recordFetchInRange(TopicPartition partition) {
        if (!states.isEmpty()) {
            states.remove(partition);
        }
    }

    void recordOutOfRange(TopicPartition partition) {
        states.put(partition, State.OUT_OF_RANGE);
    }

    void recordEndLookup(TopicPartition partition) {
        if (!isOutOfRange(partition)) {
            states.put(partition, State.LISTED_END);
        }
    }

    void recordStartLookup(TopicPartition partition) {
        states.replace(partition, State.LISTED_END, State.LISTED_BOUNDS);
    }

    boolean hasListedBounds(TopicPartition partition) {
        return states.get(partition) == State.LISTED_BOUNDS;
    }

    /** Returns the partitions whose lookups no fetch or reset has followed. */
    List<TopicPartition> listCheckedPartitions() {
        return states.keySet().stream()
                .filter(partition -> !isOutOfRange(partition))
                .toList();
    }

    /** Returns whether a reset on this connection must pass no record. */
    boolean isOutOfRange(TopicPartition partition) {
        return states.get(partition) == State.OUT_OF_RANGE;
    }
}
