package io.sitemirror.worker.source;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A queue without duplicates, ordered by descending priority and then by arrival. Every {@value #AGING_PERIOD}th removal
 * takes the oldest element instead, so no priority starves.
 */
final class FairQueue<T> {
    static final int AGING_PERIOD = 16;

    private final Map<T, Integer> prioritiesInArrivalOrder = new LinkedHashMap<>();
    private final TreeMap<Integer, Set<T>> elementsByPriority = new TreeMap<>();
    private int takeCount;

    boolean isEmpty() {
        return prioritiesInArrivalOrder.isEmpty();
    }

    /** Appends {@code element} unless it is already queued. */
    void add(T element, int priority) {
        if (prioritiesInArrivalOrder.putIfAbsent(element, priority) == null) {
            elementsByPriority
                    .computeIfAbsent(priority, key -> new LinkedHashSet<>())
                    .add(element);
        }
    }

    void remove(T element) {
        Integer priority = prioritiesInArrivalOrder.remove(element);
        Set<T> elements = priority == null ? null : elementsByPriority.get(priority);
        if (elements != null && elements.remove(element) && elements.isEmpty()) {
            elementsByPriority.remove(priority);
        }
    }

    /** Removes and returns the next element of a queue that is not empty. */
    T takeNext() {
        takeCount = (takeCount + 1) % AGING_PERIOD;
        Set<T> candidates = takeCount == 0
                ? prioritiesInArrivalOrder.keySet()
                : elementsByPriority.lastEntry().getValue();
        T element = candidates.iterator().next();
        remove(element);
        return element;
    }
}
