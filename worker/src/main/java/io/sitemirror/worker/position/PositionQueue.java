package io.sitemirror.worker.position;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** A FIFO queue without duplicates. Membership is a bit in the position, so adding one needs no hashing or allocation. */
final class PositionQueue {
    /** A shard has one queue for each purpose. */
    enum Purpose {
        CONVERT,
        EXPORT,
        TRANSLATE,
        STORE_CLAMPED,
        RETRY_DEFERRED,
        RETRY_REJECTED
    }

    private final ArrayDeque<PositionState> positions = new ArrayDeque<>();
    private final int mask;

    @SuppressWarnings("EnumOrdinal") // The mask is neither stored nor sent.
    PositionQueue(Purpose purpose) {
        mask = 1 << purpose.ordinal();
    }

    void add(PositionState position) {
        if (!contains(position)) {
            position.queueMask |= mask;
            positions.add(position);
        }
    }

    void addAll(Collection<PositionState> addedPositions) {
        for (PositionState position : addedPositions) {
            add(position);
        }
    }

    /** Adds or moves {@code firstPositions} to the head of the queue. */
    void prependAll(List<PositionState> firstPositions) {
        List<PositionState> otherPositions = drain();
        addAll(firstPositions);
        addAll(otherPositions);
    }

    boolean contains(PositionState position) {
        return (position.queueMask & mask) != 0;
    }

    boolean isEmpty() {
        return positions.isEmpty();
    }

    int size() {
        return positions.size();
    }

    Stream<PositionState> stream() {
        return positions.stream();
    }

    PositionState getFirst() {
        return positions.getFirst();
    }

    PositionState removeFirst() {
        PositionState position = positions.removeFirst();
        position.queueMask &= ~mask;
        return position;
    }

    /** Removes and returns all positions. */
    List<PositionState> drain() {
        List<PositionState> drainedPositions = new ArrayList<>(size());
        while (!isEmpty()) {
            drainedPositions.add(removeFirst());
        }
        return drainedPositions;
    }
}
