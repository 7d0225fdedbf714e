package io.sitemirror.worker.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.LoggerFactory;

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

    /** Logs an unexpected exception of one of its tasks, which has stopped only {@code partition}. */
    default void logPartitionFault(TopicPartition partition, RuntimeException fault) {
        LoggerFactory.getLogger(Scheduler.class)
                .error("An unexpected exception stopped partition {}", partition, fault);
    }
}
