package io.sitemirror.worker.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/** One thread with its clocks. {@link #execute} and the clocks are thread-safe; timers belong to that thread. */
public interface Scheduler extends Executor {
    /** Returns monotonic time. */
    long getNanoTime();

    /** Returns wall-clock time, which may jump and differ between hosts. */
    long getCurrentTimeMillis();

    /** Runs {@code task} once after {@code delay}. */
    Cancellable schedule(Duration delay, Runnable task);

    /** Runs {@code task} every {@code interval}, first after one interval. */
    default Cancellable scheduleRepeatedly(Duration interval, Runnable task) {
        class RepeatedTask implements Runnable {
            private Cancellable timer = schedule(interval, this);

            @Override
            public void run() {
                timer = schedule(interval, this);
                task.run();
            }
        }
        RepeatedTask repeatedTask = new RepeatedTask();
        return () -> repeatedTask.timer.cancel();
    }
}
