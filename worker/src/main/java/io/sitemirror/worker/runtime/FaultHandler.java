package io.sitemirror.worker.runtime;

import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.RejectedExecutionException;
import org.apache.kafka.common.KafkaException;

/**
 * Passes unexpected exceptions to the thread's uncaught exception handler, which ends a worker. Netty, scheduled
 * executors and futures would otherwise log or drop them, and the worker would continue with partly updated state.
 */
public final class FaultHandler {
    private FaultHandler() {}

    /** Handles {@code fault} as if it had ended the current thread. */
    public static void reportFault(Throwable fault) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, fault);
    }

    /** Wraps {@code task} for an executor that catches the exceptions of its tasks. */
    public static Runnable guardTask(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error fault) {
                reportFault(fault);
            }
        };
    }

    /** Returns {@code stage}, and reports its failure if that {@linkplain #isFault is a fault}. */
    public static <S extends CompletionStage<?>> S guardStage(S stage) {
        stage.whenComplete((result, failure) -> {
            if (failure != null && isFault(failure)) {
                reportFault(failure);
            }
        });
        return stage;
    }

    /** Returns whether {@code failure} is unchecked, and not caused by I/O, a broker or a shutdown. */
    public static boolean isFault(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return isFault(failure.getCause());
        }
        return failure instanceof Error
                || (failure instanceof RuntimeException
                        && !(failure instanceof UncheckedIOException
                                || failure instanceof KafkaException
                                || failure instanceof CancellationException
                                || failure instanceof RejectedExecutionException));
    }
}
