package io.sitemirror.worker.testing;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** The scheduler of one simulated worker, which has its own clock offset and can be paused and killed. */
public final class SimulatedProcess implements Scheduler {
    private final Queue<Runnable> dueTasks = new ArrayDeque<>();
    private final ManualScheduler simulation;
    private final Duration clockOffset;
    private boolean paused;
    private boolean killed;
    private int maxParallelCount;

    public SimulatedProcess(ManualScheduler simulation, Duration clockOffset) {
        this.simulation = simulation;
        this.clockOffset = clockOffset;
    }

    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        simulation.execute(this::runDueTasks);
    }

    public void kill() {
        killed = true;
    }

    public boolean isPaused() {
        return paused;
    }

    public boolean isKilled() {
        return killed;
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public long getNanoTime() {
        return simulation.getNanoTime() + clockOffset.toNanos();
    }

    @Override
    public long getCurrentTimeMillis() {
        return simulation.getCurrentTimeMillis() + clockOffset.toMillis();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        Cancellable timer = simulation.schedule(delay, () -> {
            dueTasks.add(() -> {
                if (!cancelled.get()) {
                    task.run();
                }
            });
            runDueTasks();
        });
        return () -> {
            cancelled.set(true);
            timer.cancel();
        };
    }

    @Override
    public int getParallelism() {
        return 3;
    }

    /** Reverses the order, on which no caller may depend. */
    @Override
    public <T> void runInParallel(List<T> elements, Consumer<? super T> action) {
        maxParallelCount = Math.max(maxParallelCount, elements.size());
        for (int index = elements.size() - 1; index >= 0; index--) {
            action.accept(elements.get(index));
        }
    }

    /** Returns the largest number of elements in a call of {@link #runInParallel}. */
    public int getMaxParallelCount() {
        return maxParallelCount;
    }

    private void runDueTasks() {
        while (!paused && !killed && !dueTasks.isEmpty()) {
            dueTasks.remove().run();
        }
    }

    @Override
    public void logPartitionFault(TopicPartition partition, RuntimeException fault) {
        simulation.logPartitionFault(partition, fault);
    }
}
