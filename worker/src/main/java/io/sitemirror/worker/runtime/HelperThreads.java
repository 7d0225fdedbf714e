package io.sitemirror.worker.runtime;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Implements {@link Scheduler#runInParallel}. The threads start on first use, and are idle between two calls. */
public final class HelperThreads implements AutoCloseable {
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private final ExecutorService executor;
    private final int parallelism;

    /** {@code parallelism} includes the calling thread. Each other thread first runs {@code initializer}. */
    public HelperThreads(String name, int parallelism, Runnable initializer) {
        this.parallelism = parallelism;
        executor = Executors.newFixedThreadPool(Math.max(1, parallelism - 1), task -> {
            Thread thread = DaemonThreads.createThread(name, () -> {
                initializer.run();
                task.run();
            });
            threads.add(thread);
            return thread;
        });
    }

    public int getParallelism() {
        return parallelism;
    }

    public boolean includesCurrentThread() {
        return threads.contains(Thread.currentThread());
    }

    /**
     * Returns once {@code action} has run for all {@code elements}. It waits for no thread that has yet to take an element.
     *
     * @throws java.util.concurrent.CompletionException with an exception of {@code action}
     */
    public <T> void runInParallel(List<T> elements, Consumer<? super T> action) {
        if (elements.size() < 2 || parallelism < 2) {
            elements.forEach(action);
            return;
        }
        CompletableFuture<?>[] results =
                elements.stream().map(unused -> new CompletableFuture<Void>()).toArray(CompletableFuture[]::new);
        AtomicInteger nextIndex = new AtomicInteger();
        Runnable runElements = () -> {
            for (int index = nextIndex.getAndIncrement(); index < results.length; index = nextIndex.getAndIncrement()) {
                try {
                    action.accept(elements.get(index));
                    results[index].complete(null);
                } catch (RuntimeException | Error e) {
                    results[index].completeExceptionally(e);
                }
            }
        };
        for (int count = Math.min(parallelism, results.length); count > 1; count--) {
            executor.execute(runElements);
        }
        runElements.run();
        CompletableFuture.allOf(results).join();
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
