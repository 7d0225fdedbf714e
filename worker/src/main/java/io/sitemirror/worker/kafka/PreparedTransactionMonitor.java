package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Measures how long a transactional ID's coordinator has been writing the markers of one transaction. */
public final class PreparedTransactionMonitor {
    private final TransactionClient transactions;
    private final Scheduler clock;
    private final String transactionalId;
    private @Nullable PreparedTransaction transaction;
    private long firstSeenNanos;
    private long lastRequestNanos;
    private boolean requestInFlight;

    public PreparedTransactionMonitor(TransactionClient transactions, Scheduler clock, String transactionalId) {
        this.transactions = transactions;
        this.clock = clock;
        this.transactionalId = transactionalId;
    }

    public String getTransactionalId() {
        return transactionalId;
    }

    /** Returns the prepared transaction of the last response, or null. */
    public @Nullable PreparedTransaction getTransaction() {
        return transaction;
    }

    /** Returns for how long {@link #getTransaction} is known to have been prepared, or 0 if it is null. */
    public long getPreparedNanos() {
        return transaction == null ? 0 : Math.max(0, lastRequestNanos - firstSeenNanos);
    }

    /** Sends a request, unless one is in flight. */
    public void pollCoordinator() {
        if (!requestInFlight) {
            requestInFlight = true;
            long requestNanos = clock.getNanoTime();
            transactions.findPreparedTransaction(
                    transactionalId,
                    result -> onResult(result.orElse(null), requestNanos),
                    error -> requestInFlight = false);
        }
    }

    /** Discards the last response, because the caller knows that its transaction has completed. */
    public void reset() {
        transaction = null;
    }

    private void onResult(@Nullable PreparedTransaction current, long requestNanos) {
        requestInFlight = false;
        lastRequestNanos = requestNanos;
        if (current == null || !current.equals(transaction)) {
            transaction = current;
            firstSeenNanos = clock.getNanoTime();
        }
    }
}
