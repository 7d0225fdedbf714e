package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.kafka.group.CoordinatorReplicas;
import io.sitemirror.worker.position.session.ShardClaim;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the transactional ID of a shard, and replaces one whose coordinator has stalled. This affects only progress:
 * the IDs do not fence each other.
 */
public final class ProducerPool {
    private static final Logger LOG = LoggerFactory.getLogger(ProducerPool.class);
    private static final String PROBLEM_KIND = "position_transaction_incomplete";

    /** Enough for an ID in each of the default 50 partitions of {@code __transaction_state}. IDs are reused. */
    private static final int ID_COUNT = 256;

    private static final Duration MIN_STALL_TIMEOUT = Duration.ofMillis(400);

    /** One failed broker can stall several IDs in a row. */
    private static final int STALL_COUNT_FOR_BACKOFF = 3;

    /** Keeps a coordinator that answers but does not complete transactions from being selected again at once. */
    private static final long EXCLUSION_NANOS = Duration.ofSeconds(15).toNanos();

    /** Exceeds the brokers' default {@code request.timeout.ms}, after which they send a marker again. */
    private static final long PROBLEM_DELAY_NANOS = Duration.ofSeconds(40).toNanos();

    /** The longest step, from EndTxn to its marker, takes as long as this many claims. */
    private static final int PROBE_FACTOR = 3;

    /** A longer stall waits for a failover, after which the transaction's offsets may be those of a lost tail. */
    private static final long MAX_STALL_NANOS = Duration.ofMillis(1_500).toNanos();

    /** Covers the intervals in which an overloaded broker happens to be fast. */
    private static final long AVOIDANCE_NANOS = Duration.ofMinutes(5).toNanos();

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

    /** By ID index, when the ID stalled. */
    private final Map<Integer, Long> stalledIds = new TreeMap<>();

    /** By ID index, until when the ID's brokers are avoided because it was slow. */
    private final Map<Integer, Long> slowIds = new TreeMap<>();

    private final Set<String> reportedIds = new HashSet<>();
    private final Backoff stallTimeout = new Backoff(MIN_STALL_TIMEOUT, Duration.ofSeconds(30));
    private final TransactionTimeout transactionTimeout;
    private final ShardSession session;
    private final ShardClaim claim;
    private final TransactionScheduler scheduler;
    private CoordinatorReplicas replicas = CoordinatorReplicas.UNKNOWN;
    private @Nullable ShardProducer preferred;

    /** Remains in use while a better placed ID is initialized. */
    private @Nullable ShardProducer current;

    /** When the shard was last seen loading. All shards of a takeover queue for their epochs until then. */
    private long loadingNanos;

    private @Nullable Stall stall;
    private int stallCount;

    public ProducerPool(ShardSession session, ShardClaim claim, TransactionScheduler scheduler) {
        this.session = session;
        this.claim = claim;
        this.scheduler = scheduler;
        transactionTimeout = new TransactionTimeout(session.getContext().scheduler());
    }

    public void runTick() {
        if (claim.isRenewing()) {
            // The offsets partition may be the cause of the stall, and no other ID would help.
            return;
        }
        boolean recovered = stalledIds
                .entrySet()
                .removeIf(entry ->
                        session.getNanoTime() - entry.getValue() > EXCLUSION_NANOS && !isInitializing(entry.getKey()));
        recovered |= slowIds.values().removeIf(endNanos -> endNanos < session.getNanoTime());
        CoordinatorReplicas currentReplicas = session.getContext().writer().getCoordinatorReplicas();
        if (preferred == null
                || recovered
                || !replicas.equals(currentReplicas)
                || stalledIds.containsKey(preferred.getIdIndex())) {
            replicas = currentReplicas;
            preferred = selectProducer();
        }
        loadingNanos = claim.isAcquired() ? loadingNanos : session.getNanoTime();
        Long startNanos = preferred.findInitializationStartNanos();
        if (startNanos != null
                && !stalledIds.containsKey(preferred.getIdIndex())
                && isStalled(Math.max(startNanos, loadingNanos))) {
            excludeProducer(preferred);
        }
        producers.values().forEach(this::updateProblem);
    }

    /** Returns a producer that has an identity, or null. No transaction may be running. */
    @Nullable
    ShardProducer findReadyProducer() {
        if (preferred != null && preferred.findIdentity() != null) {
            current = preferred;
        }
        if (current == null || claim.isRenewing()) {
            return null;
        }
        current.applyTimeout();
        return current.findIdentity() == null ? null : current;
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
        return scheduler.isCoordinatorStalled(startNanos, stallTimeout.getDelay());
    }

    /** The preferred ID shares brokers with the offsets partition, so it stays slow for as long as that does. */
    void recordCommitLatency(long latencyNanos) {
        if (scheduler.isSlow(latencyNanos, MIN_STALL_TIMEOUT)) {
            slowIds.replaceAll((index, endNanos) -> session.getNanoTime() + AVOIDANCE_NANOS);
        }
    }

    void recordTransaction(long openNanos, boolean completed) {
        transactionTimeout.recordTransaction(openNanos);
        if (stall != null && completed) {
            // The coordinator was only slow. An expired exclusion lets the next tick select its ID again if none is
            // better.
            current = stall.producer;
            stalledIds.put(stall.producer.getIdIndex(), session.getNanoTime() - EXCLUSION_NANOS - 1);
        }
        stall = null;
        if (completed) {
            stallCount = 0;
            stallTimeout.reset();
            replicas.getOffsetsReplicas(session.getShard().index()).inSync().forEach(scheduler::recordBrokerSuccess);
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
            claim.renewClaim(() -> started.probeNanos = session.getNanoTime() - nowNanos);
        }
        long elapsedNanos = nowNanos - stall.startNanos;
        if (stall.probeNanos >= 0
                && elapsedNanos >= PROBE_FACTOR * stall.probeNanos
                && preferred != null
                && preferred.findIdentity() != null) {
            stalled.renewEpochWithoutClaim();
            return true;
        }
        // No other transaction can begin before the claim is written, and the marker precedes that on a slow broker.
        return elapsedNanos >= MAX_STALL_NANOS && !(decided && stall.probeNanos < 0);
    }

    /** Lets the next tick select an ID on other brokers. The timeout doubles until a transaction completes. */
    private void excludeProducer(ShardProducer stalled) {
        stalledIds.put(stalled.getIdIndex(), session.getNanoTime());
        slowIds.put(stalled.getIdIndex(), session.getNanoTime() + AVOIDANCE_NANOS);
        current = stalled.equals(current) ? null : current;
        if (++stallCount >= STALL_COUNT_FOR_BACKOFF) {
            stallTimeout.nextDelay();
        }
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

    private ShardProducer selectProducer() {
        List<Integer> suspectedBrokers = stalledIds.keySet().stream()
                .flatMap(index -> getBrokers(index).stream())
                .filter(broker -> !scheduler.isBrokerHealthy(broker))
                .toList();
        List<Integer> suspectedCoordinators = stalledIds.keySet().stream()
                .flatMap(index -> getBrokers(index).stream().limit(1))
                .toList();
        List<Integer> slowBrokers = slowIds.keySet().stream()
                .flatMap(index -> getBrokers(index).stream())
                .toList();
        List<Integer> offsetsBrokers =
                replicas.getOffsetsReplicas(session.getShard().index()).assigned();
        return getProducer(IntStream.range(0, ID_COUNT)
                .boxed()
                .min(Comparator.<Integer, Boolean>comparing(stalledIds::containsKey)
                        .thenComparing(index -> stalledIds.containsKey(index) && isInitializing(index))
                        .thenComparing(
                                index -> getBrokers(index).stream().limit(1).anyMatch(suspectedCoordinators::contains))
                        .thenComparingLong(index -> suspectedBrokers.stream()
                                .filter(getBrokers(index)::contains)
                                .count())
                        // Three of a transaction's six sequential writes are the coordinator's.
                        .thenComparingLong(index -> slowBrokers.stream()
                                .filter(getBrokers(index)::contains)
                                .count())
                        // Each further broker is one whose failure can leave a transaction of this shard open.
                        .thenComparingLong(index -> getBrokers(index).stream()
                                .filter(broker -> !offsetsBrokers.contains(broker))
                                .count()))
                .orElseThrow());
    }

    private List<Integer> getBrokers(int idIndex) {
        return replicas.getTransactionReplicas(session.getShard().getTransactionalId(idIndex))
                .assigned();
    }

    private boolean isInitializing(int idIndex) {
        return getProducer(idIndex).findInitializationStartNanos() != null;
    }

    private ShardProducer getProducer(int idIndex) {
        return producers.computeIfAbsent(
                idIndex, unused -> new ShardProducer(session, claim, scheduler, transactionTimeout, idIndex));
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
