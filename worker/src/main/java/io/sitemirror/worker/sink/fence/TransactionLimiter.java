package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.TransactionProgress;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Bounds a worker's fence transactions in flight. A coordinator sends markers to a broker one request at a time, so
 * each queued fence delays the applications' transactions and those of the positions.
 */
final class TransactionLimiter {
    private static final int MAX_IN_FLIGHT_COUNT = 4;
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

    private final Queue<Permit> waitingPermits = new ArrayDeque<>();
    private final Set<Permit> activePermits = new HashSet<>();
    private final TransactionProgress progress;
    private final Scheduler scheduler;

    TransactionLimiter(Scheduler scheduler) {
        this.scheduler = scheduler;
        progress = new TransactionProgress(scheduler);
    }

    /** Runs {@code transaction} in a later task. The caller cancels the result when the transaction has ended. */
    Cancellable acquirePermit(Runnable transaction) {
        Permit permit = new Permit(transaction);
        waitingPermits.add(permit);
        scheduler.execute(this::startTransactions);
        return permit;
    }

    private void startTransactions() {
        while (activePermits.size() < MAX_IN_FLIGHT_COUNT && !waitingPermits.isEmpty()) {
            Permit permit = waitingPermits.remove();
            activePermits.add(permit);
            permit.startNanos = scheduler.getNanoTime();
            permit.releaseIfStalled();
            permit.transaction.run();
        }
    }

    private final class Permit implements Cancellable {
        private final Runnable transaction;
        private Cancellable stallTimer = () -> {};
        private long startNanos;

        Permit(Runnable transaction) {
            this.transaction = transaction;
        }

        @Override
        public void cancel() {
            if (activePermits.contains(this)) {
                progress.recordCompletion(startNanos);
                releaseSlot();
            } else {
                waitingPermits.remove(this);
            }
        }

        /** A stalled transaction waits for a failed broker, and must not delay those that need only other brokers. */
        private void releaseIfStalled() {
            Duration remaining = STALL_TIMEOUT.minusNanos(progress.getStalledNanos(startNanos));
            if (remaining.toNanos() > 0) {
                stallTimer = scheduler.schedule(remaining, this::releaseIfStalled);
            } else {
                releaseSlot();
            }
        }

        private void releaseSlot() {
            stallTimer.cancel();
            activePermits.remove(this);
            scheduler.execute(TransactionLimiter.this::startTransactions);
        }
    }
}
