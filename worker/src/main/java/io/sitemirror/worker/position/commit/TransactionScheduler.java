package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.TransactionProgress;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Limits the position transactions that a worker has in flight, and tells a stalled coordinator from a slow cluster.
 * Replacing the IDs of a slow cluster would add transactions to its queues.
 */
public final class TransactionScheduler {
    private static final int MAX_TRANSACTION_COUNT = 32;
    private static final int MIN_TRANSACTION_COUNT = 3;
    private static final int INITIAL_TRANSACTION_COUNT = 20;

    /** A marker has queued if it takes longer than this, and than several replicated writes. */
    private static final long MIN_QUEUED_MARKER_NANOS = Duration.ofMillis(400).toNanos();

    /** Markers can be slow without a queue, and 50 shards would then take turns for longer than the promised age. */
    private static final long MAX_PERMIT_WAIT_NANOS = Duration.ofMillis(300).toNanos();

    /**
     * A transaction reserves its requests for two writes before it can send them, so three for each connection keep a broker
     * busy. Further ones would wait in an open transaction, where their offsets age, block consumers and miss the send timeout.
     */
    private static final int MAX_REQUEST_COUNT_PER_BROKER = 3 * ConnectionRange.GROUP_WRITE.getCount(true);

    private static final Duration MIN_PERMIT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration QUEUE_DELAY_PER_TRANSACTION = Duration.ofMillis(150);
    private static final long ORDER_TOLERANCE_NANOS = Duration.ofMillis(50).toNanos();
    private static final long MAX_SUCCESS_AGE_NANOS = Duration.ofMillis(700).toNanos();
    private static final int LATENCY_SAMPLE_COUNT = 31;

    /** The longest step, from EndTxn to its marker, has two replicated writes and a fetch. */
    private static final int LATENCY_FACTOR = 5;

    /** After a longer pause of this thread, responses may be waiting in its sockets. */
    private static final long MAX_TICK_GAP_NANOS = Duration.ofMillis(350).toNanos();

    /** A shard that has waited or run since {@code startNanos}, and has {@code requestCount} commits to send to {@code brokerId}. */
    private record Permit(long startNanos, int brokerId, int requestCount) {}

    private final Map<ShardId, Permit> runningShards = new HashMap<>();

    /** In the order of their arrival. */
    private final Map<ShardId, Permit> waitingShards = new LinkedHashMap<>();

    /** By broker ID, when a transaction last completed that had a replica there. */
    private final Map<Integer, Long> successNanosByBroker = new HashMap<>();

    private final Deque<Long> latenciesNanos = new ArrayDeque<>();
    private final TransactionProgress progress;
    private final Scheduler clock;
    private long lastEndStartNanos = Long.MIN_VALUE;
    private int transactionLimit = INITIAL_TRANSACTION_COUNT;
    private long tickNanos;
    private long resumeNanos;

    public TransactionScheduler(Scheduler clock) {
        this.clock = clock;
        progress = new TransactionProgress(clock);
        tickNanos = clock.getNanoTime();
        resumeNanos = tickNanos;
    }

    public void runTick() {
        long nowNanos = clock.getNanoTime();
        if (nowNanos - tickNanos > MAX_TICK_GAP_NANOS) {
            resumeNanos = nowNanos;
        }
        tickNanos = nowNanos;
    }

    /**
     * Returns whether {@code shard} may begin a transaction. If not, it keeps its position in a FIFO queue.
     *
     * @param brokerId the shard's group coordinator
     * @param expectedRequestCount the share of that broker which the shard reserves while it waits
     */
    boolean tryAcquirePermit(ShardId shard, int brokerId, int expectedRequestCount) {
        long nowNanos = clock.getNanoTime();
        long waitStartNanos = waitingShards
                .compute(
                        shard,
                        (unused, known) -> new Permit(
                                known == null ? nowNanos : known.startNanos(), brokerId, expectedRequestCount))
                .startNanos();
        if (runningShards.size() >= transactionLimit || isBrokerFull(shard, brokerId)) {
            // Transactions that wait for a failed broker must not delay the other shards.
            runningShards.values().removeIf(permit -> isStalled(permit.startNanos(), MIN_PERMIT_TIMEOUT));
        }
        if (isBrokerFull(shard, brokerId)
                || (nowNanos - waitStartNanos < MAX_PERMIT_WAIT_NANOS
                        && waitingShards.keySet().stream()
                                .limit(Math.max(0, transactionLimit - runningShards.size()))
                                .noneMatch(shard::equals))) {
            return false;
        }
        waitingShards.remove(shard);
        runningShards.put(shard, new Permit(nowNanos, brokerId, 0));
        return true;
    }

    /** Sets the number of commit requests that the running transaction of {@code shard} has yet to complete. */
    void setRequestCount(ShardId shard, int requestCount) {
        runningShards.computeIfPresent(
                shard, (unused, permit) -> new Permit(permit.startNanos(), permit.brokerId(), requestCount));
    }

    /** Releases the permit of {@code shard}, or its position in the queue. */
    void releasePermit(ShardId shard) {
        runningShards.remove(shard);
        waitingShards.remove(shard);
    }

    /** Records that a transaction coordinator has completed a step that began at {@code startNanos}. */
    void recordCompletion(long startNanos) {
        progress.recordCompletion(startNanos);
        latenciesNanos.add(clock.getNanoTime() - startNanos);
        if (latenciesNanos.size() > LATENCY_SAMPLE_COUNT) {
            latenciesNanos.remove();
        }
    }

    /** Returns whether no step up to {@code startNanos} has completed for {@code minTimeout}, and far longer than usual. */
    boolean isStalled(long startNanos, Duration minTimeout) {
        long stalledNanos = Math.min(progress.getStalledNanos(startNanos), clock.getNanoTime() - resumeNanos);
        return isSlow(stalledNanos, minTimeout);
    }

    /** Returns whether {@code durationNanos} is at least {@code minDuration}, and far longer than a usual step. */
    boolean isSlow(long durationNanos, Duration minDuration) {
        return durationNanos >= minDuration.toNanos() && durationNanos >= LATENCY_FACTOR * getMedianLatencyNanos();
    }

    /**
     * Records a marker. A coordinator sends a broker one marker request at a time, so further transactions in its queue
     * would add no throughput, and would delay those of the applications.
     *
     * @param startNanos when EndTxn was sent
     * @param writeNanos how long one replicated write of the coordinator took
     */
    void recordMarker(long startNanos, long writeNanos) {
        boolean queued =
                clock.getNanoTime() - startNanos > Math.max(MIN_QUEUED_MARKER_NANOS, LATENCY_FACTOR * writeNanos);
        transactionLimit = queued
                ? Math.max(MIN_TRANSACTION_COUNT, transactionLimit - 1)
                : Math.min(MAX_TRANSACTION_COUNT, transactionLimit + 1);
        lastEndStartNanos = Math.max(lastEndStartNanos, startNanos);
        recordCompletion(startNanos);
    }

    /** As {@link #isStalled}, but allows for a queue of all running transactions until a later one has overtaken. */
    boolean isCoordinatorStalled(long startNanos, Duration minTimeout) {
        int queuedCount =
                lastEndStartNanos > startNanos + ORDER_TOLERANCE_NANOS ? 0 : Math.max(0, runningShards.size() - 1);
        return isStalled(startNanos, minTimeout.plus(QUEUE_DELAY_PER_TRANSACTION.multipliedBy(queuedCount)));
    }

    void recordBrokerSuccess(int brokerId) {
        successNanosByBroker.put(brokerId, clock.getNanoTime());
    }

    /** Returns whether the broker has replicated a transaction too recently to have caused a stall. */
    boolean isBrokerHealthy(int brokerId) {
        return successNanosByBroker.getOrDefault(brokerId, Long.MIN_VALUE)
                > clock.getNanoTime() - MAX_SUCCESS_AGE_NANOS;
    }

    /** Returns whether the commits of other shards, which run or wait before {@code shard}, suffice to keep the broker busy. */
    boolean isBrokerFull(ShardId shard, int brokerId) {
        Stream<Permit> earlierWaiters = waitingShards.entrySet().stream()
                .takeWhile(entry -> !entry.getKey().equals(shard))
                .map(entry -> reserveShare(entry.getValue()));
        return Stream.concat(runningShards.values().stream(), earlierWaiters)
                        .filter(permit -> permit.brokerId() == brokerId)
                        .mapToInt(Permit::requestCount)
                        .sum()
                >= MAX_REQUEST_COUNT_PER_BROKER;
    }

    /** A shard without a previous transaction expects no requests, and would be passed by the others forever. */
    private Permit reserveShare(Permit waiter) {
        int minRequestCount = clock.getNanoTime() - waiter.startNanos() > MAX_PERMIT_WAIT_NANOS
                ? ConnectionRange.GROUP_WRITE.getCount(true)
                : 0;
        return new Permit(waiter.startNanos(), waiter.brokerId(), Math.max(minRequestCount, waiter.requestCount()));
    }

    private long getMedianLatencyNanos() {
        return latenciesNanos.stream()
                .sorted()
                .skip(latenciesNanos.size() / 2)
                .findFirst()
                .orElse(0L);
    }
}
