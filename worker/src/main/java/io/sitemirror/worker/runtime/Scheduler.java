package io.sitemirror.worker.runtime;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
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

    /** Returns how many threads {@link #runInParallel} uses at most. */
    default int getParallelism() {
        return 1;
    }

    /**
     * Runs {@code action} for all {@code elements}, in any order and possibly on several threads, and returns when all have
     * finished. No task or timer runs meanwhile. The actions may use what belongs to this scheduler, including its timers,
     * but two that share an object must hold one lock while they use it.
     */
    default <T> void runInParallel(List<T> elements, Consumer<? super T> action) {
        elements.forEach(action);
    }

    /** Logs an unexpected exception of one of its tasks, which has stopped only {@code partition}. */
    default void logPartitionFault(TopicPartition partition, RuntimeException fault) {
        LoggerFactory.getLogger(Scheduler.class)
                .error("An unexpected exception stopped partition {}", partition, fault);
    }
}
