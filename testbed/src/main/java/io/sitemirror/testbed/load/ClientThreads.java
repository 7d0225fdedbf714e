package io.sitemirror.testbed.load;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The threads of a workload's clients, and the first exception that ended one. Thread-safe. */
final class ClientThreads {
    private static final int STOP_TIMEOUT_MS = 2_000;

    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final AtomicReference<@Nullable IllegalStateException> firstFailure = new AtomicReference<>();

    Thread startThread(String name, ClientTask task) {
        Thread thread = new Thread(
                () -> {
                    try {
                        task.run();
                    } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                    }
                },
                "load-" + name);
        recordFailureOf(thread, name);
        thread.setDaemon(true);
        thread.start();
        threads.add(thread);
        return thread;
    }

    /** Starts an event loop whose exception {@link #throwIfFailed} reports. The caller must close it. */
    KafkaEventLoop startEventLoop(String name, KafkaClients clients) {
        KafkaEventLoop eventLoop = clients.startEventLoop("load-" + name);
        eventLoop.execute(() -> recordFailureOf(Thread.currentThread(), name));
        return eventLoop;
    }

    void throwIfFailed() {
        IllegalStateException failure = firstFailure.get();
        if (failure != null) {
            throw failure;
        }
    }

    /** Interrupts the threads that do not end by themselves. */
    void stopThreads() {
        try {
            for (Thread thread : threads) {
                thread.join(STOP_TIMEOUT_MS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        threads.forEach(Thread::interrupt);
    }

    private void recordFailureOf(Thread thread, String name) {
        thread.setUncaughtExceptionHandler((failedThread, failure) -> firstFailure.compareAndSet(
                null, new IllegalStateException("Client " + name + " failed: " + failure, failure)));
    }
}
