package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.position.session.ShardClaim;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.runtime.Backoff;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * One transactional ID of a shard.
 *
 * <pre>
 * Initializing -> Checking -> Ready
 * Checking -> Initializing   the epoch was used before, or the log has an open transaction of the producer ID
 * Ready -> Checking -> Initializing   a request failed or stalled, and may still take effect in this epoch
 * </pre>
 */
final class ShardProducer {
    private sealed interface State {}

    /** Waits for the transaction coordinator, which first ends the ID's last transaction. */
    private record Initializing(long startNanos) implements State {}

    /** Waits for the offsets partition: for its producer states, or until it is writable. */
    private record Checking() implements State {}

    private record Ready(ProducerIdentity identity, Duration timeout) implements State {}

    private final Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));
    private final ShardSession session;
    private final ShardClaim claim;
    private final TransactionScheduler scheduler;
    private final Supplier<Duration> timeout;
    private final TransactionClient transactions;
    private final int idIndex;
    private State state = new Checking();
    private long useNanos = Long.MIN_VALUE;
    private long grantNanos = Long.MIN_VALUE;
    private @Nullable KafkaException failure;

    ShardProducer(
            ShardSession session,
            ShardClaim claim,
            TransactionScheduler scheduler,
            Supplier<Duration> timeout,
            int idIndex) {
        this.session = session;
        this.claim = claim;
        this.scheduler = scheduler;
        this.timeout = timeout;
        this.idIndex = idIndex;
        transactions = session.getContext().transactions();
        startInitialization();
    }

    int getIdIndex() {
        return idIndex;
    }

    String getTransactionalId() {
        return session.getShard().getTransactionalId(idIndex);
    }

    /** Returns the identity for the next transaction, or null if there is none yet. */
    @Nullable
    ProducerIdentity findIdentity() {
        return state instanceof Ready ready
                        && claim.isPublished(ready.identity().producerId())
                ? ready.identity()
                : null;
    }

    /** Returns the transaction timeout of {@link #findIdentity}, which must not be null. */
    Duration getTimeout() {
        return ((Ready) state).timeout();
    }

    /** Returns when the coordinator last granted an epoch. It has then completed all earlier transactions of this ID. */
    long getGrantNanos() {
        return grantNanos;
    }

    void recordUse() {
        useNanos = session.getNanoTime();
    }

    long getUseNanos() {
        return useNanos;
    }

    /** Returns since when the coordinator has not granted an epoch, or null if none is requested. */
    @Nullable
    Long findInitializationStartNanos() {
        return state instanceof Initializing initializing ? initializing.startNanos() : null;
    }

    @Nullable
    KafkaException getFailure() {
        return failure;
    }

    /** Obtains a new epoch, which aborts an open transaction. Does nothing if that is in progress. */
    void renewEpoch() {
        if (state instanceof Ready) {
            // A marker that cannot be written delays its coordinator's other markers for the same broker.
            state = new Checking();
            claim.renewClaim(this::startInitialization);
        }
    }

    /** Like {@link #renewEpoch()}, unless {@code identity} has been replaced already. */
    void renewEpoch(ProducerIdentity identity) {
        if (state instanceof Ready ready && ready.identity().equals(identity)) {
            renewEpoch();
        }
    }

    /** Like {@link #renewEpoch()}, after a claim has just shown that the offsets partition is writable. */
    void renewEpochWithoutClaim() {
        if (state instanceof Ready) {
            startInitialization();
        }
    }

    /** The coordinator takes a transaction timeout only with a new epoch. */
    void applyTimeout() {
        if (state instanceof Ready ready && !ready.timeout().equals(timeout.get())) {
            startInitialization();
        }
    }

    private void startInitialization() {
        long startNanos = session.getNanoTime();
        state = new Initializing(startNanos);
        requestEpoch(startNanos);
    }

    private void requestEpoch(long startNanos) {
        Duration requestedTimeout = timeout.get();
        transactions.initProducer(
                getTransactionalId(),
                requestedTimeout,
                session.guardCallback(identity -> {
                    scheduler.recordCompletion(startNanos);
                    grantNanos = session.getNanoTime();
                    failure = null;
                    state = new Checking();
                    claim.addProducer(identity.producerId(), idIndex);
                    session.findProducerStates(
                            session.getShard().getOffsetsPartition(),
                            states -> checkEpoch(new Ready(identity, requestedTimeout), states));
                }),
                session.guardCallback(error -> retryInitialization(startNanos, error)));
    }

    private void checkEpoch(Ready ready, Map<Long, ProducerState> states) {
        ProducerState logged = states.get(ready.identity().producerId());
        if (ProducerState.isEpochUsed(states, ready.identity())) {
            startInitialization();
        } else if (logged != null && logged.transactionOpen()) {
            writeAbortMarker(ready.identity());
        } else {
            backoff.reset();
            state = ready;
        }
    }

    /** Kafka skips the marker of a leaderless partition. The producer's next marker ends those records too. */
    private void writeAbortMarker(ProducerIdentity identity) {
        long startNanos = session.getNanoTime();
        state = new Initializing(startNanos);
        Consumer<KafkaException> onFailure = session.guardCallback(error -> retryInitialization(startNanos, error));
        Runnable onEnded = session.guardTask(() -> retryInitialization(startNanos, null));
        transactions.addOffsets(
                identity,
                session.getControlGroup(),
                session.guardTask(() -> transactions.endTransactionOnce(identity, false, onEnded, onFailure)),
                onFailure);
    }

    private void retryInitialization(long startNanos, @Nullable KafkaException error) {
        failure = error;
        session.scheduleTask(backoff.nextDelay(), () -> requestEpoch(startNanos));
    }
}
