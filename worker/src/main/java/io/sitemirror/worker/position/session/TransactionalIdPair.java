package io.sitemirror.worker.position.session;

import io.sitemirror.worker.kafka.PreparedTransaction;
import io.sitemirror.worker.kafka.PreparedTransactionMonitor;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.TopicPartition;

/**
 * A shard's active and standby transactional ID. They are swapped when Kafka does not complete a transaction of the active one.
 *
 * <p>This class only affects progress. Sessions with different IDs cannot fence each other by their epochs, so {@link ShardSession}
 * commits only if nobody else has written to the state partition. See {@code journal/position-transactional-ids.md}.
 */
public final class TransactionalIdPair {
    private static final String PROBLEM_KIND = "position_transaction_incomplete";
    private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final long MIN_SWAP_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
    private static final long MAX_SWAP_TIMEOUT_NANOS = Duration.ofSeconds(16).toNanos();

    /** A running shard waits this much longer, because a swap reloads its state. */
    private static final long RELOAD_PENALTY_NANOS = Duration.ofSeconds(2).toNanos();

    /** A swap this soon after the last one doubles the timeout, so that a slow cluster completes a fence. */
    private static final long BACKOFF_WINDOW_NANOS = Duration.ofMinutes(1).toNanos();

    /** Exceeds the brokers' default {@code request.timeout.ms}, after which they send a marker again. */
    private static final long PROBLEM_DELAY_NANOS = Duration.ofSeconds(40).toNanos();

    private static final long NO_PRODUCER_ID = Long.MIN_VALUE;

    private final List<Cancellable> lookups = new ArrayList<>();
    private final ShardContext context;
    private final ShardId shard;
    private PreparedTransactionMonitor active;
    private PreparedTransactionMonitor standby;
    private long standbyProducerId = NO_PRODUCER_ID;
    private long swapTimeoutNanos = MIN_SWAP_TIMEOUT_NANOS;
    private long backoffEndNanos = Long.MIN_VALUE;
    private long nextPollNanos;
    private boolean activeFenced;
    private boolean standbyMarkerMissing;
    private boolean standbyFenceDue;
    private boolean standbyFenceInFlight;

    public TransactionalIdPair(ShardContext context, ShardId shard) {
        this.context = context;
        this.shard = shard;
        active =
                new PreparedTransactionMonitor(context.transactions(), context.scheduler(), shard.getTransactionalId());
        standby = new PreparedTransactionMonitor(
                context.transactions(), context.scheduler(), shard.getAlternateTransactionalId());
    }

    public String getActiveId() {
        return active.getTransactionalId();
    }

    /** Returns the producer ID of the standby ID, if it is known. */
    public OptionalLong findStandbyProducerId() {
        PreparedTransaction transaction = standby.getTransaction();
        long producerId =
                transaction == null ? standbyProducerId : transaction.producer().producerId();
        return producerId == NO_PRODUCER_ID ? OptionalLong.empty() : OptionalLong.of(producerId);
    }

    public boolean isStandbyProducer(long producerId) {
        return producerId == findStandbyProducerId().orElse(NO_PRODUCER_ID);
    }

    public PreparedTransactionMonitor getStandbyMonitor() {
        return standby;
    }

    /** Sends the requests that are due. The active ID is polled only if its session is {@code stalled}. */
    public void runTick(boolean stalled) {
        if (!stalled) {
            active.reset();
        }
        if (context.scheduler().getNanoTime() < nextPollNanos) {
            return;
        }
        postponePolls();
        if (stalled) {
            active.pollCoordinator();
        }
        if (standbyFenceDue || standbyFenceInFlight || standby.getTransaction() != null) {
            standby.pollCoordinator();
            sendStandbyFence();
        }
        List.of(active, standby).forEach(this::updateProblem);
    }

    /** Swaps the IDs if the active one is blocked or the standby needs a fence's markers, and returns whether it did. The caller then starts a new session. */
    public boolean swapIfNeeded(boolean shardRunning) {
        long nowNanos = context.scheduler().getNanoTime();
        if (nowNanos > backoffEndNanos) {
            swapTimeoutNanos = MIN_SWAP_TIMEOUT_NANOS;
        }
        boolean activeBlocked =
                active.getPreparedNanos() >= swapTimeoutNanos + (shardRunning ? RELOAD_PENALTY_NANOS : 0);
        if (standby.getTransaction() != null || !(activeBlocked || (standbyMarkerMissing && activeFenced))) {
            return false;
        }
        PreparedTransactionMonitor previous = active;
        active = standby;
        standby = previous;
        standbyMarkerMissing = false;
        standbyProducerId = NO_PRODUCER_ID;
        swapTimeoutNanos = Math.min(2 * swapTimeoutNanos, MAX_SWAP_TIMEOUT_NANOS);
        backoffEndNanos = nowNanos + BACKOFF_WINDOW_NANOS;
        return true;
    }

    public void close() {
        cancelLookups();
        List.of(active, standby)
                .forEach(monitor -> context.problems().clear(PROBLEM_KIND, monitor.getTransactionalId()));
    }

    /** Aborts a former owner's transaction of the standby ID, which would otherwise block consumers until its timeout. */
    void onSessionStarted() {
        postponePolls();
        activeFenced = false;
        standbyFenceDue = true;
        sendStandbyFence();
    }

    void onActiveFenced() {
        activeFenced = true;
    }

    private void postponePolls() {
        nextPollNanos = context.scheduler().getNanoTime() + POLL_INTERVAL_NANOS;
    }

    private void sendStandbyFence() {
        if (!standbyFenceDue || standbyFenceInFlight || standby.getTransaction() != null) {
            return;
        }
        standbyFenceDue = false;
        standbyFenceInFlight = true;
        context.transactions()
                .initProducer(
                        standby.getTransactionalId(),
                        ShardSession.TRANSACTION_TIMEOUT,
                        producer -> {
                            standbyFenceInFlight = false;
                            if (producer.transactionalId().equals(standby.getTransactionalId())) {
                                standbyProducerId = producer.producerId();
                                checkStandbyMarkers();
                            }
                        },
                        failure -> {
                            standbyFenceInFlight = false;
                            standbyFenceDue = true;
                        });
    }

    /** Kafka skips the marker of a leaderless partition, and only another marker of the same producer ends the transaction there. */
    private void checkStandbyMarkers() {
        cancelLookups();
        for (TopicPartition partition : shard.getPartitions()) {
            lookups.add(context.logs()
                    .findProducerStates(
                            partition,
                            states -> {
                                ProducerState state = states.get(standbyProducerId);
                                standbyMarkerMissing |= state != null && state.transactionOpen();
                            },
                            retriedFailure -> {}));
        }
    }

    private void cancelLookups() {
        lookups.forEach(Cancellable::cancel);
        lookups.clear();
    }

    private void updateProblem(PreparedTransactionMonitor monitor) {
        if (monitor.getPreparedNanos() < PROBLEM_DELAY_NANOS) {
            context.problems().clear(PROBLEM_KIND, monitor.getTransactionalId());
        } else {
            context.problems()
                    .report(
                            PROBLEM_KIND,
                            monitor.getTransactionalId(),
                            "Kafka does not complete a transaction of this ID, so consumers may be unable to fetch the offsets in it.",
                            "If all brokers are healthy, restart the broker that coordinates this transactional ID.");
        }
    }
}
