package io.sitemirror.worker.feed;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Queues its tasks itself, and keeps at most one in the queue of {@code delegate}. The frames of a backlog then delay neither
 * other connections nor broker responses.
 */
final class SerialScheduler implements Scheduler {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinishedTaskCount = new AtomicInteger();
    private final Scheduler delegate;

    SerialScheduler(Scheduler delegate) {
        this.delegate = delegate;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (unfinishedTaskCount.getAndIncrement() == 0) {
            delegate.execute(this::runNextTask);
        }
    }

    @Override
    public long getNanoTime() {
        return delegate.getNanoTime();
    }

    @Override
    public long getCurrentTimeMillis() {
        return delegate.getCurrentTimeMillis();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return delegate.schedule(delay, task);
    }

    private void runNextTask() {
        tasks.remove().run();
        if (unfinishedTaskCount.decrementAndGet() > 0) {
            delegate.execute(this::runNextTask);
        }
    }
}
