package io.sitemirror.worker.link.netty;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.runtime.SystemClockScheduler;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** A Netty event loop as a {@link Scheduler}. Tasks submitted after its shutdown are dropped. */
record EventLoopScheduler(EventLoop eventLoop) implements SystemClockScheduler {
    /** Submits {@code task}, and returns false if the event loop has shut down. */
    boolean tryExecute(Runnable task) {
        try {
            eventLoop.execute(FaultHandler.guardTask(task));
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    @Override
    public void execute(Runnable task) {
        tryExecute(task);
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        Future<?> timer = eventLoop.schedule(FaultHandler.guardTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
    }
}
