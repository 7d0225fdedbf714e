package io.sitemirror.worker.position.shell;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A FIFO queue without duplicates. Membership is a bit in the position, so adding one needs no hashing or allocation. */
final class TrackedQueue {
    /** A shard has one queue for each purpose. */
    enum Purpose {
        CONVERT,
        EXPORT,
        PLAN,
        STORE_UNCLAMPED,
        RETRY_DEFERRED,
        RETRY_REJECTED
    }

    private final ArrayDeque<TrackedPosition> positions = new ArrayDeque<>();
    private final int mask;

    @SuppressWarnings("EnumOrdinal") // The mask is neither stored nor sent.
    TrackedQueue(Purpose purpose) {
        mask = 1 << purpose.ordinal();
    }

    void add(TrackedPosition position) {
        if (!contains(position)) {
            position.queueBits |= mask;
            positions.add(position);
        }
    }

    void addAll(List<TrackedPosition> addedPositions) {
        addedPositions.forEach(this::add);
    }

    boolean contains(TrackedPosition position) {
        return (position.queueBits & mask) != 0;
    }

    int size() {
        return positions.size();
    }

    boolean isEmpty() {
        return positions.isEmpty();
    }

    Stream<TrackedPosition> stream() {
        return positions.stream();
    }

    TrackedPosition getFirst() {
        return positions.getFirst();
    }

    TrackedPosition removeFirst() {
        TrackedPosition position = positions.removeFirst();
        position.queueBits &= ~mask;
        return position;
    }

    /** Removes and returns all positions. */
    List<TrackedPosition> drain() {
        List<TrackedPosition> drained = new ArrayList<>(size());
        while (!isEmpty()) {
            drained.add(removeFirst());
        }
        return drained;
    }
}
