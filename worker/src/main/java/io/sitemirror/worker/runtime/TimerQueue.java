package io.sitemirror.worker.runtime;

import java.util.Objects;
import java.util.TreeSet;

/** The pending timers of one {@link Scheduler}, ordered by deadline and then by insertion. Not thread-safe. */
public final class TimerQueue {
    private record Timer(long deadlineNanos, long sequence, Runnable task) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return deadlineNanos == other.deadlineNanos
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(deadlineNanos, other.deadlineNanos);
        }
    }

    private final TreeSet<Timer> timers = new TreeSet<>();
    private long nextSequence;

    public Cancellable add(long deadlineNanos, Runnable task) {
        Timer timer = new Timer(deadlineNanos, nextSequence++, task);
        timers.add(timer);
        return () -> timers.remove(timer);
    }

    /** Returns the earliest deadline, or {@link Long#MAX_VALUE} if no timer is pending. */
    public long getNextDeadlineNanos() {
        return timers.isEmpty() ? Long.MAX_VALUE : timers.first().deadlineNanos();
    }

    /** Removes and runs the timer with the earliest deadline. */
    public void runNext() {
        Objects.requireNonNull(timers.pollFirst()).task().run();
    }
}
