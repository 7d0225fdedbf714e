package io.sitemirror.testbed.chaos;

import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking steps, each on its own thread. */
final class ConcurrentSteps {
    interface Step {
        void run() throws InterruptedException;
    }

    private ConcurrentSteps() {}

    /** Returns when all steps have ended. The first exception interrupts the others and is rethrown. */
    static void runAll(List<Step> steps) throws InterruptedException {
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            CompletionService<Step> results = new ExecutorCompletionService<>(executor);
            for (Step step : steps) {
                var unused = results.submit(() -> {
                    step.run();
                    return step;
                });
            }
            for (int count = 0; count < steps.size(); count++) {
                results.take().get();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        } finally {
            executor.shutdownNow();
        }
    }
}
