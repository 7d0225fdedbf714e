package io.sitemirror.worker.sink;

import io.sitemirror.worker.kafka.PreparedTransaction;
import io.sitemirror.worker.kafka.ProducerIdentity;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects that Kafka does not complete a transaction of a shard's primary ID. A wrong result only costs time. */
final class TransactionMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionMonitor.class);
    private static final long MIN_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(32).toNanos();

    private final SinkContext context;
    private final String transactionalId;
    private @Nullable PreparedTransaction transaction;
    private long firstSeenNanos;
    private long timeoutNanos = MIN_TIMEOUT_NANOS;
    private boolean stalled;
    private boolean requestInFlight;

    TransactionMonitor(SinkContext context, String transactionalId) {
        this.context = context;
        this.transactionalId = transactionalId;
    }

    /** Returns the producer of a transaction that has been prepared for longer than the timeout, or null. */
    @Nullable
    ProducerIdentity getStalledProducer() {
        return stalled && transaction != null ? transaction.producer() : null;
    }

    void pollCoordinator() {
        if (!requestInFlight) {
            requestInFlight = true;
            context.transactions()
                    .findPreparedTransaction(
                            transactionalId, result -> onResult(result.orElse(null)), error -> requestInFlight = false);
        }
    }

    /** Discards the observations, because every partition is fenced and polling stops. */
    void reset() {
        transaction = null;
        stalled = false;
        timeoutNanos = MIN_TIMEOUT_NANOS;
    }

    private void onResult(@Nullable PreparedTransaction current) {
        requestInFlight = false;
        long nowNanos = context.scheduler().getNanoTime();
        if (current == null || !current.equals(transaction)) {
            if (stalled) {
                // Otherwise a cluster whose transactions all exceed the timeout would never finish a fence.
                timeoutNanos = Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS);
                LOG.info("Kafka has completed the transaction of {}.", transactionalId);
            }
            transaction = current;
            firstSeenNanos = nowNanos;
            stalled = false;
        } else if (!stalled && nowNanos - firstSeenNanos >= timeoutNanos) {
            stalled = true;
            LOG.warn(
                    "Kafka has not completed a transaction of {}. Copying continues, except of records with old timestamps. If this persists while all brokers are healthy, restart the transaction's coordinator.",
                    transactionalId);
        }
    }
}
