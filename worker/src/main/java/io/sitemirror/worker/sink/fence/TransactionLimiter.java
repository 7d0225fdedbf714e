package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Bounds a worker's fence transactions in flight. A coordinator sends markers to a broker one request at a time, so
 * each queued fence delays the applications' transactions and those of the positions.
 */
final class TransactionLimiter {
    private static final int MAX_IN_FLIGHT_COUNT = 4;

    private final Queue<Permit> waitingPermits = new ArrayDeque<>();
    /** In the order of their start. */
    private final List<Permit> activePermits = new ArrayList<>();

    private final Backoff stallTimeout = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(2));
    private final Scheduler scheduler;

    TransactionLimiter(Scheduler scheduler) {
        this.scheduler = scheduler;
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
            permit.restartStallTimer();
            permit.transaction.run();
        }
    }

    private final class Permit implements Cancellable {
        private final Runnable transaction;
        private Cancellable stallTimer = () -> {};

        Permit(Runnable transaction) {
            this.transaction = transaction;
        }

        @Override
        public void cancel() {
            int index = activePermits.indexOf(this);
            if (index < 0) {
                waitingPermits.remove(this);
                return;
            }
            stallTimeout.reset();
            // The later transactions may have been queued behind this one, so they are slow and not stalled.
            activePermits.subList(index + 1, activePermits.size()).forEach(Permit::restartStallTimer);
            release();
        }

        /** A stalled transaction waits for a failed broker, and must not delay those that need only other brokers. */
        private void restartStallTimer() {
            stallTimer.cancel();
            stallTimer = scheduler.schedule(stallTimeout.getDelay(), () -> {
                stallTimeout.nextDelay();
                release();
            });
        }

        private void release() {
            stallTimer.cancel();
            activePermits.remove(this);
            scheduler.execute(TransactionLimiter.this::startTransactions);
        }
    }
}
