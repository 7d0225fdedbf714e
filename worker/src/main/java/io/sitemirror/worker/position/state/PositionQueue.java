package io.sitemirror.worker.position.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** A FIFO queue without duplicates. Membership is a bit in the position, so adding one needs no hashing or allocation. */
public final class PositionQueue {
    /** A shard has one queue for each purpose. */
    public enum Purpose {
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
    public PositionQueue(Purpose purpose) {
        mask = 1 << purpose.ordinal();
    }

    public void add(PositionState position) {
        if (!contains(position)) {
            position.setQueued(mask, true);
            positions.add(position);
        }
    }

    public void addAll(Collection<PositionState> addedPositions) {
        for (PositionState position : addedPositions) {
            add(position);
        }
    }

    /** Adds or moves {@code firstPositions} to the head of the queue. */
    public void prependAll(List<PositionState> firstPositions) {
        List<PositionState> otherPositions = drain();
        addAll(firstPositions);
        addAll(otherPositions);
    }

    public boolean contains(PositionState position) {
        return position.isQueued(mask);
    }

    public boolean isEmpty() {
        return positions.isEmpty();
    }

    public int size() {
        return positions.size();
    }

    public Stream<PositionState> stream() {
        return positions.stream();
    }

    public PositionState getFirst() {
        return positions.getFirst();
    }

    public PositionState removeFirst() {
        PositionState position = positions.removeFirst();
        position.setQueued(mask, false);
        return position;
    }

    /** Removes and returns all positions. */
    public List<PositionState> drain() {
        List<PositionState> drainedPositions = new ArrayList<>(size());
        while (!isEmpty()) {
            drainedPositions.add(removeFirst());
        }
        return drainedPositions;
    }
}
