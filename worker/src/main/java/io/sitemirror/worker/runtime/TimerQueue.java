package io.sitemirror.worker.runtime;

import java.util.Comparator;
import java.util.TreeSet;

/** The pending timers of one {@link Scheduler}, ordered by deadline and then by insertion. Not thread-safe. */
public final class TimerQueue {
    private record Timer(long deadlineNanos, long sequence, Runnable task) {}

    private final TreeSet<Timer> timers =
            new TreeSet<>(Comparator.comparingLong(Timer::deadlineNanos).thenComparingLong(Timer::sequence));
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
        Timer timer = timers.first();
        timers.remove(timer);
        timer.task().run();
    }
}
