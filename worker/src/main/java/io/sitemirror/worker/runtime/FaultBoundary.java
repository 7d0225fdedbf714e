package io.sitemirror.worker.runtime;

import java.time.Duration;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Confines an unexpected exception to the state of one partition. After the first one, no task of this boundary runs
 * any more, so that the owner can discard that state and start again from the log. Confined to one scheduler.
 */
public final class FaultBoundary implements Scheduler {
    private final Scheduler scheduler;
    private final Consumer<RuntimeException> onFault;
    private boolean running;
    private boolean failed;

    /** An exception from {@code onFault} is not confined. */
    public FaultBoundary(Scheduler scheduler, Consumer<RuntimeException> onFault) {
        this.scheduler = scheduler;
        this.onFault = onFault;
    }

    public boolean hasFailed() {
        return failed;
    }

    /** Runs {@code task} now. An exception in a nested task also ends the outer ones, whose state is discarded too. */
    public void runTask(Runnable task) {
        if (failed) {
            return;
        }
        if (running) {
            task.run();
            return;
        }
        running = true;
        try {
            task.run();
        } catch (RuntimeException fault) {
            failed = true;
            onFault.accept(fault);
        } finally {
            running = false;
        }
    }

    public Runnable guardTask(Runnable task) {
        return () -> runTask(task);
    }

    public <T> Consumer<T> guardCallback(Consumer<T> callback) {
        return value -> runTask(() -> callback.accept(value));
    }

    @Override
    public void execute(Runnable task) {
        scheduler.execute(guardTask(task));
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return scheduler.schedule(delay, guardTask(task));
    }

    @Override
    public long getNanoTime() {
        return scheduler.getNanoTime();
    }

    @Override
    public long getCurrentTimeMillis() {
        return scheduler.getCurrentTimeMillis();
    }

    @Override
    public void logPartitionFault(TopicPartition partition, RuntimeException fault) {
        scheduler.logPartitionFault(partition, fault);
    }
}
