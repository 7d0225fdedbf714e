package io.sitemirror.worker.source;

import java.util.Collections;
import java.util.Comparator;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A queue without duplicates, ordered by descending priority. The oldest element of the lower priorities gets up to one in {@value
 * #AGING_PERIOD} turns and bytes, so no priority starves.
 *
 * <p>Within a priority, elements take turns, but the largest backlog gets up to half of the bytes ahead of its turn. With equal
 * turns, a recovery would end with a few hot partitions that cannot fill the link.
 */
final class FairQueue<T> {
    static final int AGING_PERIOD = 16;

    /** The node of one element in one queue. The element keeps it, so that no operation needs a lookup. */
    static final class Entry<T> {
        private final T element;
        private Entry<T> previous = this;
        private Entry<T> next = this;
        private boolean queued;
        private long priority;
        private long backlog;
        private long sequence;

        Entry(T element) {
            this.element = element;
        }
    }

    /** By priority, the newest entry of a circular list in arrival order. */
    private final TreeMap<Long, Entry<T>> newestEntries = new TreeMap<>();

    private final TreeSet<Entry<T>> backlogs = new TreeSet<>(Comparator.<Entry<T>>comparingLong(entry -> entry.priority)
            .thenComparingLong(entry -> entry.backlog)
            .thenComparingLong(entry -> -entry.sequence));
    private long addCount;
    private int takeCount;
    private boolean outOfTurn;
    private boolean aged;

    /** Bytes that regular turns must serve before the next turn of a lower priority. */
    private long agingDebtBytes;

    /** Bytes served out of turn that regular turns have not matched yet. */
    private long debtBytes;

    boolean isEmpty() {
        return newestEntries.isEmpty();
    }

    /** Returns the highest priority in a queue that is not empty. */
    long getTopPriority() {
        return newestEntries.lastKey();
    }

    /** Appends {@code entry} unless it is already queued. {@code backlog} is 0 if there is none or it is unknown. */
    void add(Entry<T> entry, long priority, long backlog) {
        if (entry.queued) {
            return;
        }
        entry.queued = true;
        entry.priority = priority;
        entry.backlog = backlog;
        entry.sequence = addCount++;
        Entry<T> newest = newestEntries.put(priority, entry);
        if (newest != null) {
            entry.previous = newest;
            entry.next = newest.next;
            entry.next.previous = entry;
            newest.next = entry;
        }
        if (backlog > 0) {
            backlogs.add(entry);
        }
    }

    /** Replaces the backlog of {@code entry} if it is queued. It keeps its regular turn. */
    void updateBacklog(Entry<T> entry, long backlog) {
        if (!entry.queued) {
            return;
        }
        backlogs.remove(entry);
        entry.backlog = backlog;
        if (backlog > 0) {
            backlogs.add(entry);
        }
    }

    void remove(Entry<T> entry) {
        if (!entry.queued) {
            return;
        }
        entry.queued = false;
        if (entry.backlog > 0) {
            backlogs.remove(entry);
        }
        if (entry.next.sequence == entry.sequence) {
            newestEntries.remove(entry.priority);
        } else if (entry.next.sequence < entry.sequence) {
            newestEntries.put(entry.priority, entry.previous);
        }
        entry.previous.next = entry.next;
        entry.next.previous = entry.previous;
        entry.previous = entry;
        entry.next = entry;
    }

    /** Removes and returns the next element of a queue that is not empty. */
    T takeNext() {
        takeCount = (takeCount + 1) % AGING_PERIOD;
        Entry<T> entry = selectNext();
        remove(entry);
        return entry.element;
    }

    /** Accounts for the bytes that the element of the last {@link #takeNext} was served. */
    void chargeTurn(long byteCount) {
        debtBytes = Math.max(0, debtBytes + (outOfTurn ? byteCount : -byteCount));
        agingDebtBytes = Math.max(0, agingDebtBytes + (aged ? (AGING_PERIOD - 1) * byteCount : -byteCount));
    }

    private Entry<T> selectNext() {
        Entry<T> newest = newestEntries.lastEntry().getValue();
        aged = takeCount == 0 && agingDebtBytes == 0 && newestEntries.size() > 1;
        if (aged) {
            outOfTurn = false;
            return Collections.min(
                            newestEntries.headMap(newest.priority).values(),
                            Comparator.comparingLong(entry -> entry.next.sequence))
                    .next;
        }
        outOfTurn = debtBytes == 0 && !backlogs.isEmpty() && backlogs.last().priority == newest.priority;
        return outOfTurn ? backlogs.last() : newest.next;
    }
}
