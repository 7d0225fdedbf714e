package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.runtime.DaemonThreads;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;

/** Repeats a task that makes blocking Kafka calls until its thread is interrupted. */
public final class BackgroundThread implements AutoCloseable {
    private static final long FAILURE_BACKOFF_MS = 500;
    private static final long CLOSE_TIMEOUT_MS = 1_000;

    private final ExecutorService executor;

    public BackgroundThread(String name) {
        executor = Executors.newSingleThreadExecutor(task -> DaemonThreads.createThread(name, task));
    }

    /** Starts the thread. An exception other than a {@link KafkaException} reaches the uncaught exception handler. */
    public void start(Runnable task, Consumer<KafkaException> onFailure) {
        executor.execute(() -> {
            while (isRunning()) {
                try {
                    task.run();
                } catch (KafkaException e) {
                    if (isRunning()) {
                        onFailure.accept(e);
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(FAILURE_BACKOFF_MS));
                    }
                }
            }
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
        try {
            executor.awaitTermination(CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean isRunning() {
        return !executor.isShutdown() && !Thread.currentThread().isInterrupted();
    }
}
