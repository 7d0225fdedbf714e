package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.position.session.ShardClaim;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the transactional ID of a shard, or several in rotation while transactions are slow, and replaces one whose coordinator has stalled. This affects only progress:
 * the IDs do not fence each other.
 */
public final class ProducerPool {
    private static final Logger LOG = LoggerFactory.getLogger(ProducerPool.class);
    private static final String PROBLEM_KIND = "position_transaction_incomplete";

    /** While transactions are slow, one ID runs, one opens the next transaction, and one completes the previous one. */
    private static final int ROTATION_ID_COUNT = 3;

    /** Transactions that take this long are opened in advance. */
    private static final long SLOW_TRANSACTION_NANOS = Duration.ofSeconds(1).toNanos();

    /** For how long after a slow transaction or a stall that continues. */
    private static final long ROTATION_NANOS = Duration.ofSeconds(10).toNanos();

    /** The IDs for a rotation are initialized before it, but not while a takeover is catching up. */
    private static final long SPARE_ID_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

    /** Exceeds the brokers' default {@code request.timeout.ms}, after which they send a marker again. */
    private static final long PROBLEM_DELAY_NANOS = Duration.ofSeconds(40).toNanos();

    /** The longest step, from EndTxn to its marker, takes as long as this many claims. */
    private static final int PROBE_FACTOR = 3;

    /** A longer stall waits for a failover, after which the transaction's offsets may be those of a lost tail. */
    private static final long MAX_STALL_NANOS = Duration.ofMillis(1_500).toNanos();

    /** A step that began at {@code stepNanos}, and was found stalled at {@code startNanos}. */
    private static final class Stall {
        final ShardProducer producer;
        final long stepNanos;
        final long startNanos;

        /** How long the claim took, or -1 until it is read. */
        long probeNanos = -1;

        Stall(ShardProducer producer, long stepNanos, long startNanos) {
            this.producer = producer;
            this.stepNanos = stepNanos;
            this.startNanos = startNanos;
        }
    }

    private final Map<Integer, ShardProducer> producers = new TreeMap<>();

    /** The stalls whose transactions were abandoned, until their coordinators have completed those. */
    private final List<Stall> abandonedStalls = new ArrayList<>();

    private final Set<String> reportedIds = new HashSet<>();
    private final StallTimeout stallTimeout;
    private final TransactionTimeout transactionTimeout;
    private final IdRanking ranking;
    private final ShardSession session;
    private final ShardClaim claim;
    private final TransactionScheduler scheduler;

    /** The best ID's index, followed by those that take turns with it in a rotation. */
    private List<Integer> selectedIndexes = List.of();

    /** The producer of the last transaction. It remains in use while a better placed ID is initialized. */
    private @Nullable ShardProducer current;

    /** When the shard was last seen loading. All shards of a takeover queue for their epochs until then. */
    private long loadingNanos;

    private long rotationEndNanos = Long.MIN_VALUE;
    private long selectionNanos;
    private boolean selectedForRotation;
    private boolean transactionCompleted;
    private @Nullable Stall stall;

    public ProducerPool(ShardSession session, ShardClaim claim, TransactionScheduler scheduler) {
        this.session = session;
        this.claim = claim;
        this.scheduler = scheduler;
        transactionTimeout = new TransactionTimeout(session.getContext().scheduler());
        stallTimeout = new StallTimeout(session.getContext().scheduler());
        ranking = new IdRanking(session, scheduler, producers.keySet(), this::isInitializing);
    }

    public void runTick() {
        if (ranking.refreshReplicas()) {
            stallTimeout.recordReplicaChange();
        }
        abandonedStalls.removeIf(this::tryRecordLateCompletion);
        if (claim.isRenewing()) {
            // The offsets partition may be the cause of the stall, and no other ID would help.
            return;
        }
        if (ranking.refreshState() || (selectedForRotation && !isRotating())) {
            selectIds();
        }
        loadingNanos = claim.isAcquired() ? loadingNanos : session.getNanoTime();
        ShardProducer preferred = getProducer(selectedIndexes.get(0));
        if (isRotating() || (transactionCompleted && session.getNanoTime() - loadingNanos > SPARE_ID_DELAY_NANOS)) {
            selectedIndexes.forEach(this::getProducer);
        }
        Long startNanos = preferred.findInitializationStartNanos();
        if (startNanos != null
                && !ranking.isExcluded(preferred.getIdIndex())
                && isStalled(Math.max(startNanos, loadingNanos))) {
            excludeProducer(preferred);
        }
        producers.values().forEach(this::updateProblem);
    }

    /** Returns a producer that has an identity, or null. No transaction may be running or on standby. */
    @Nullable
    ShardProducer findReadyProducer() {
        ShardProducer preferred = selectedIndexes.isEmpty() ? null : getProducer(selectedIndexes.get(0));
        if (isRotating()) {
            updateTimeouts(null, null);
            ShardProducer next = findNextProducer(null);
            current = next == null ? current : next;
        } else if (preferred != null && preferred.findIdentity() != null) {
            current = preferred;
        }
        if (current == null || claim.isRenewing()) {
            return null;
        }
        current.applyTimeout();
        return current.findIdentity() == null ? null : current;
    }

    /** Gives the IDs of a rotation their transaction timeout, unless they are {@code running} or on {@code standby}. */
    void updateTimeouts(@Nullable ShardProducer running, @Nullable ShardProducer standby) {
        if (isRotating()) {
            streamSelectedProducers()
                    .filter(producer -> !producer.equals(running) && !producer.equals(standby))
                    .forEach(ShardProducer::applyTimeout);
        }
    }

    void recordStart(ShardProducer producer) {
        current = producer;
        producer.recordUse();
    }

    /** Records that a transaction has taken {@code durationNanos} so far, without the time on standby. */
    void recordDuration(long durationNanos) {
        if (durationNanos >= SLOW_TRANSACTION_NANOS) {
            extendRotation();
        }
    }

    @Nullable
    KafkaException getFailure() {
        return producers.values().stream()
                .map(ShardProducer::getFailure)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the coordinator has stalled on a step that began at {@code startNanos}. */
    boolean isStalled(long startNanos) {
        return scheduler.isCoordinatorStalled(startNanos, stallTimeout.getValue());
    }

    /** Records the response to an AddOffsetsToTxn request that was sent at {@code startNanos}. */
    void recordBeginning(long startNanos) {
        scheduler.recordCompletion(startNanos);
        stallTimeout.recordLatency(session.getNanoTime() - startNanos);
    }

    void recordStepLatency(long latencyNanos) {
        stallTimeout.recordLatency(latencyNanos);
    }

    void recordCommitLatency(long latencyNanos) {
        stallTimeout.recordLatency(latencyNanos);
        if (scheduler.isSlow(latencyNanos, StallTimeout.MIN_TIMEOUT)) {
            ranking.avoidOffsetsBrokers();
        }
    }

    /** Records the response to EndTxn, which depends only on the brokers of the ID of {@code producer}. */
    void recordDecisionLatency(ShardProducer producer, long latencyNanos) {
        if (scheduler.isSlow(latencyNanos, StallTimeout.MIN_TIMEOUT)) {
            ranking.avoidBrokers(producer.getIdIndex());
        }
    }

    void recordTransaction(long openNanos, boolean completed) {
        transactionTimeout.recordTransaction(openNanos);
        if (stall != null && completed) {
            // The coordinator was only slow.
            current = stall.producer;
            ranking.endExclusion(stall.producer.getIdIndex());
        }
        stall = null;
        if (completed) {
            transactionCompleted = true;
            stallTimeout.recordCompletion();
            ranking.getOffsetsReplicas().inSync().forEach(scheduler::recordBrokerSuccess);
        }
    }

    /**
     * Prepares another ID for the step of {@code stalled} that began at {@code stepNanos}, and returns whether to abandon it now.
     * A claim measures one write to the offsets partition. If that is slow, so are the transaction's steps with any ID.
     *
     * @param decided whether the coordinator has stored the outcome, which abandoning the transaction cannot change
     */
    boolean tryReplaceProducer(ShardProducer stalled, long stepNanos, boolean decided) {
        long nowNanos = session.getNanoTime();
        if (stall == null || stall.stepNanos != stepNanos) {
            Stall started = new Stall(stalled, stepNanos, nowNanos);
            stall = started;
            excludeProducer(stalled);
            claim.renewClaim(() -> {
                started.probeNanos = session.getNanoTime() - nowNanos;
                stallTimeout.recordLatency(started.probeNanos);
                if (StallTimeout.isSlowStep(started.probeNanos)) {
                    // The offsets partition explains the stall, so the ID's coordinator is no worse than another.
                    ranking.avoidOffsetsBrokers();
                    ranking.endExclusion(stalled.getIdIndex());
                }
            });
        }
        long elapsedNanos = nowNanos - stall.startNanos;
        if (stall.probeNanos >= 0
                && elapsedNanos >= PROBE_FACTOR * stall.probeNanos
                && findNextProducer(stalled) != null) {
            stalled.renewEpochWithoutClaim();
        } else if (elapsedNanos < MAX_STALL_NANOS || (decided && stall.probeNanos < 0) || !isStalled(stepNanos)) {
            // No other transaction can begin before the claim is written, which follows the marker on a slow broker.
            return false;
        }
        abandonedStalls.removeIf(other -> other.producer.equals(stalled));
        abandonedStalls.add(stall);
        stall = null;
        return true;
    }

    /** Lets the next tick select an ID on other brokers. */
    private void excludeProducer(ShardProducer stalled) {
        ranking.excludeId(stalled.getIdIndex());
        current = stalled.equals(current) ? null : current;
        stallTimeout.recordStall();
        extendRotation();
        LOG.debug("The coordinator of {} has stalled", stalled.getTransactionalId());
    }

    /** Aborts a former owner's transaction, which blocks consumers until it ends. */
    void abortTransaction(int idIndex) {
        IntStream indexes = idIndex == ShardClaim.UNKNOWN_ID_INDEX
                ? IntStream.range(0, ShardId.LEGACY_ID_COUNT)
                : IntStream.of(idIndex);
        indexes.forEach(index -> getProducer(index).renewEpoch());
    }

    public void close() {
        reportedIds.forEach(id -> session.getContext().problems().clear(PROBLEM_KIND, id));
    }

    private boolean tryRecordLateCompletion(Stall abandoned) {
        boolean completed = abandoned.producer.getGrantNanos() > abandoned.startNanos;
        if (completed) {
            stallTimeout.recordLatency(abandoned.producer.getGrantNanos() - abandoned.stepNanos);
        }
        return completed;
    }

    boolean isRotating() {
        return session.getNanoTime() < rotationEndNanos;
    }

    private void extendRotation() {
        rotationEndNanos = session.getNanoTime() + ROTATION_NANOS;
    }

    private void selectIds() {
        selectionNanos = session.getNanoTime();
        selectedForRotation = isRotating();
        selectedIndexes = ranking.selectIds(ROTATION_ID_COUNT);
        if (!selectedForRotation) {
            int preferredIndex = selectedIndexes.get(0);
            selectedIndexes = Stream.concat(
                            Stream.of(preferredIndex),
                            ranking.selectReplacements(preferredIndex, ROTATION_ID_COUNT - 1).stream())
                    .toList();
        }
    }

    /**
     * Returns the least recently used producer that is ready for a slow transaction, or null. It is a selected one unless
     * none of those has become ready in the usual time.
     */
    @Nullable
    ShardProducer findNextProducer(@Nullable ShardProducer running) {
        boolean selectionOverdue = session.getNanoTime() - selectionNanos > StallTimeout.MIN_TIMEOUT.toNanos();
        return (selectionOverdue ? producers.values().stream() : streamSelectedProducers())
                .filter(producer -> !producer.equals(running)
                        && !ranking.isExcluded(producer.getIdIndex())
                        && producer.findIdentity() != null
                        && producer.getTimeout().equals(TransactionTimeout.MAX_TIMEOUT))
                .min(Comparator.<ShardProducer, Boolean>comparing(
                                producer -> !selectedIndexes.contains(producer.getIdIndex()))
                        .thenComparingLong(ShardProducer::getUseNanos))
                .orElse(null);
    }

    private Stream<ShardProducer> streamSelectedProducers() {
        return selectedIndexes.stream().map(producers::get).filter(Objects::nonNull);
    }

    private Duration getTransactionTimeout(int idIndex) {
        boolean spare = selectedIndexes.indexOf(idIndex) > 0 && (current == null || current.getIdIndex() != idIndex);
        return isRotating() || spare ? TransactionTimeout.MAX_TIMEOUT : transactionTimeout.getValue();
    }

    private boolean isInitializing(int idIndex) {
        return getProducer(idIndex).findInitializationStartNanos() != null;
    }

    private ShardProducer getProducer(int idIndex) {
        return producers.computeIfAbsent(
                idIndex,
                unused -> new ShardProducer(session, claim, scheduler, () -> getTransactionTimeout(idIndex), idIndex));
    }

    private void updateProblem(ShardProducer producer) {
        Long startNanos = producer.findInitializationStartNanos();
        ProblemRegistry problems = session.getContext().problems();
        if (startNanos == null) {
            if (!reportedIds.isEmpty() && reportedIds.remove(producer.getTransactionalId())) {
                problems.clear(PROBLEM_KIND, producer.getTransactionalId());
            }
        } else if (session.getNanoTime() - startNanos >= PROBLEM_DELAY_NANOS
                && producer.getFailure() instanceof ConcurrentTransactionsException
                && reportedIds.add(producer.getTransactionalId())) {
            problems.report(
                    PROBLEM_KIND,
                    producer.getTransactionalId(),
                    "Kafka does not complete a transaction of this ID, so consumers may be unable to fetch the offsets in it.",
                    "If all brokers are healthy, restart the broker that coordinates this transactional ID.");
        }
    }
}
