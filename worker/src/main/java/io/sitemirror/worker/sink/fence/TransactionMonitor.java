package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.PreparedTransaction;
import io.sitemirror.worker.kafka.PreparedTransactionMonitor;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.runtime.Backoff;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects that Kafka does not complete a transaction of a shard's primary ID. A wrong result only costs time. */
public final class TransactionMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionMonitor.class);

    private final PreparedTransactionMonitor monitor;
    private @Nullable PreparedTransaction stalledTransaction;
    private final Backoff timeout = new Backoff(Duration.ofSeconds(2), Duration.ofSeconds(32));

    public TransactionMonitor(FenceContext context, String transactionalId) {
        monitor = new PreparedTransactionMonitor(context.transactions, context.scheduler, transactionalId);
    }

    /** Returns the producer of a transaction that has been prepared for longer than the timeout, or null. */
    @Nullable
    ProducerIdentity getStalledProducer() {
        return stalledTransaction == null ? null : stalledTransaction.producer();
    }

    /** Evaluates the last response, and requests the next. */
    public void pollCoordinator() {
        if (stalledTransaction != null && !stalledTransaction.equals(monitor.getTransaction())) {
            endStall();
        } else if (stalledTransaction == null
                && monitor.getPreparedNanos() >= timeout.getDelay().toNanos()) {
            stalledTransaction = monitor.getTransaction();
            LOG.warn(
                    "Kafka has not completed a transaction of {}. Copying continues, except of records with old timestamps. If this persists while all brokers are healthy, restart the transaction's coordinator.",
                    monitor.getTransactionalId());
        }
        monitor.pollCoordinator();
    }

    /** Notes that the ID has a new epoch, which proves that the observed transaction has completed. */
    void recordCompletion() {
        monitor.reset();
        if (stalledTransaction != null) {
            endStall();
        }
    }

    /** Discards the observations, because the ID has no transaction in progress. */
    public void reset() {
        monitor.reset();
        stalledTransaction = null;
        timeout.reset();
    }

    private void endStall() {
        stalledTransaction = null;
        // Otherwise a cluster whose transactions all exceed the timeout would never finish a fence.
        timeout.nextDelay();
        LOG.info("Kafka has completed the transaction of {}.", monitor.getTransactionalId());
    }
}
