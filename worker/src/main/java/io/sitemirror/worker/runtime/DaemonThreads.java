package io.sitemirror.worker.runtime;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** Threads that do not keep the JVM running. */
public final class DaemonThreads {
    private DaemonThreads() {}

    /** Returns an unstarted daemon thread that runs {@code task}. */
    public static Thread createThread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }

    /** Returns an executor with one thread. The exceptions of its tasks reach the {@link FaultHandler}. */
    public static ScheduledExecutorService createScheduledExecutor(String name) {
        return new ScheduledThreadPoolExecutor(1, task -> createThread(name, task)) {
            @Override
            protected void afterExecute(Runnable task, Throwable unused) {
                try {
                    if (task instanceof Future<?> future && future.isDone() && !future.isCancelled()) {
                        future.get();
                    }
                } catch (ExecutionException e) {
                    FaultHandler.reportFault(e);
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                }
            }
        };
    }
}
