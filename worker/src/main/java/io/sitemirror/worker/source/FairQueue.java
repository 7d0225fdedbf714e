package io.sitemirror.worker.source;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A queue without duplicates, ordered by descending priority. Every {@value #AGING_PERIOD}th removal takes the oldest
 * element instead, so no priority starves.
 *
 * <p>Within a priority, elements take turns, but the largest backlog gets up to half of the bytes ahead of its turn. With equal
 * turns, a recovery would end with a few hot partitions that cannot fill the link; see {@code journal/backlog-order.md}.
 */
final class FairQueue<T> {
    static final int AGING_PERIOD = 16;

    private record Entry<T>(T element, Level<T> level, long backlog, long sequence) {}

    /** The elements of one priority. */
    private static final class Level<T> {
        private final Set<T> elements = new LinkedHashSet<>();
        private final TreeSet<Entry<T>> backlogs = new TreeSet<>(
                Comparator.<Entry<T>>comparingLong(entry -> -entry.backlog()).thenComparingLong(Entry::sequence));
        private final int priority;

        Level(int priority) {
            this.priority = priority;
        }
    }

    private final Map<T, Entry<T>> entriesInArrivalOrder = new LinkedHashMap<>();
    private final TreeMap<Integer, Level<T>> levels = new TreeMap<>();
    private long addCount;
    private int takeCount;
    private boolean outOfTurn;

    /** Bytes served out of turn that regular turns have not matched yet. */
    private long debtBytes;

    boolean isEmpty() {
        return entriesInArrivalOrder.isEmpty();
    }

    /** Appends {@code element} unless it is already queued. {@code backlog} is 0 if there is none or it is unknown. */
    void add(T element, int priority, long backlog) {
        if (entriesInArrivalOrder.containsKey(element)) {
            return;
        }
        Level<T> level = levels.computeIfAbsent(priority, Level::new);
        Entry<T> entry = new Entry<>(element, level, backlog, addCount++);
        entriesInArrivalOrder.put(element, entry);
        level.elements.add(element);
        if (backlog > 0) {
            level.backlogs.add(entry);
        }
    }

    void remove(T element) {
        Entry<T> entry = entriesInArrivalOrder.remove(element);
        if (entry == null) {
            return;
        }
        Level<T> level = entry.level();
        level.elements.remove(element);
        if (entry.backlog() > 0) {
            level.backlogs.remove(entry);
        }
        if (level.elements.isEmpty()) {
            levels.remove(level.priority);
        }
    }

    /** Removes and returns the next element of a queue that is not empty. */
    T takeNext() {
        takeCount = (takeCount + 1) % AGING_PERIOD;
        T element = selectNext();
        remove(element);
        return element;
    }

    /** Accounts for the bytes that the element of the last {@link #takeNext} was served. */
    void chargeTurn(long byteCount) {
        debtBytes = Math.max(0, debtBytes + (outOfTurn ? byteCount : -byteCount));
    }

    private T selectNext() {
        outOfTurn = false;
        if (takeCount == 0) {
            return entriesInArrivalOrder.keySet().iterator().next();
        }
        Level<T> level = levels.lastEntry().getValue();
        outOfTurn = debtBytes == 0 && !level.backlogs.isEmpty();
        return outOfTurn
                ? level.backlogs.first().element()
                : level.elements.iterator().next();
    }
}
