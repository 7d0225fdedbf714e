package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.kafka.group.CoordinatorReplicas;
import io.sitemirror.worker.position.session.ShardSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Orders the transactional IDs of a shard by their brokers, and by the stalls and slow writes that the shard has seen. */
final class IdRanking {
    /** Enough for an ID in each of the default 50 partitions of {@code __transaction_state}. IDs are reused. */
    private static final int ID_COUNT = 256;

    /** Keeps a coordinator that answers but does not complete transactions from being selected again at once. */
    private static final long EXCLUSION_NANOS = Duration.ofSeconds(15).toNanos();

    /** Covers the intervals in which an overloaded broker happens to be fast. */
    private static final long AVOIDANCE_NANOS = Duration.ofMinutes(5).toNanos();

    /** In {@link #slowIds}, stands for the brokers of the shard's offsets partition. */
    private static final int OFFSETS_PARTITION_INDEX = -1;

    /** The {@code penalties} are in the order of their weight, and the last one is the ID index. */
    private record Rank(int idIndex, int[] penalties) {}

    /** By ID index, when the ID stalled. */
    private final Map<Integer, Long> stalledIds = new TreeMap<>();

    /** By ID index, until when the ID's brokers are avoided because it was slow. */
    private final Map<Integer, Long> slowIds = new TreeMap<>();

    private final ShardSession session;
    private final TransactionScheduler scheduler;
    private final Set<Integer> usedIdIndexes;
    private final IntPredicate isInitializing;
    private CoordinatorReplicas replicas = CoordinatorReplicas.UNKNOWN;
    private boolean changed = true;

    /** {@code usedIdIndexes} is a view of the IDs that have a producer. */
    IdRanking(
            ShardSession session,
            TransactionScheduler scheduler,
            Set<Integer> usedIdIndexes,
            IntPredicate isInitializing) {
        this.session = session;
        this.scheduler = scheduler;
        this.usedIdIndexes = usedIdIndexes;
        this.isInitializing = isInitializing;
    }

    /** Takes the current replicas, and returns whether they differ from known ones. */
    boolean refreshReplicas() {
        CoordinatorReplicas previous = replicas;
        replicas = session.getContext().writer().getCoordinatorReplicas();
        boolean differs = !replicas.equals(previous);
        changed |= differs;
        return differs && !previous.equals(CoordinatorReplicas.UNKNOWN);
    }

    /** Applies expiries, and returns whether the order may have changed since the last call. */
    boolean refreshState() {
        long nowNanos = session.getNanoTime();
        boolean result = changed;
        result |= stalledIds
                .entrySet()
                .removeIf(
                        entry -> nowNanos - entry.getValue() > EXCLUSION_NANOS && !isInitializing.test(entry.getKey()));
        result |= slowIds.values().removeIf(endNanos -> endNanos < nowNanos);
        changed = false;
        return result;
    }

    boolean isExcluded(int idIndex) {
        return stalledIds.containsKey(idIndex);
    }

    void excludeId(int idIndex) {
        stalledIds.put(idIndex, session.getNanoTime());
        avoidBrokers(idIndex);
        changed = true;
    }

    /** Lets an ID that was only slow be selected again if none is better. */
    void endExclusion(int idIndex) {
        changed |= stalledIds.remove(idIndex) != null;
    }

    void avoidBrokers(int idIndex) {
        changed |= slowIds.put(idIndex, session.getNanoTime() + AVOIDANCE_NANOS) == null;
    }

    /** The IDs that were slow may share brokers with the offsets partition, so they stay slow for as long as that does. */
    void avoidOffsetsBrokers() {
        avoidBrokers(OFFSETS_PARTITION_INDEX);
        slowIds.replaceAll((index, endNanos) -> session.getNanoTime() + AVOIDANCE_NANOS);
    }

    CoordinatorReplicas.Replicas getOffsetsReplicas() {
        return replicas.getOffsetsReplicas(session.getShard().index());
    }

    /** Returns the best {@code count} ID indexes, the best first. */
    List<Integer> selectIds(int count) {
        return selectIds(count, stalledIds.keySet(), slowIds.keySet());
    }

    /** Returns what {@link #selectIds(int)} would after a stall of {@code idIndex} and a slow commit. */
    List<Integer> selectReplacements(int idIndex, int count) {
        List<Integer> stalledIndexes = new ArrayList<>(stalledIds.keySet());
        List<Integer> slowIndexes = new ArrayList<>(slowIds.keySet());
        stalledIndexes.add(idIndex);
        slowIndexes.addAll(List.of(idIndex, OFFSETS_PARTITION_INDEX));
        return selectIds(count, stalledIndexes, slowIndexes);
    }

    private List<Integer> selectIds(int count, Collection<Integer> stalledIndexes, Collection<Integer> slowIndexes) {
        List<Integer> suspectedBrokers = listBrokers(stalledIndexes).stream()
                .filter(broker -> !scheduler.isBrokerHealthy(broker))
                .toList();
        List<Integer> suspectedCoordinators = stalledIndexes.stream()
                .flatMap(index -> getBrokers(index).stream().limit(1))
                .toList();
        List<Integer> slowBrokers = listBrokers(slowIndexes);
        List<Integer> offsetsBrokers = getOffsetsReplicas().assigned();
        return IntStream.range(0, ID_COUNT)
                .mapToObj(index -> {
                    List<Integer> brokers = getBrokers(index);
                    boolean stalled = stalledIndexes.contains(index);
                    return new Rank(index, new int[] {
                        stalled ? (isInitializing.test(index) ? 2 : 1) : 0,
                        !brokers.isEmpty() && suspectedCoordinators.contains(brokers.get(0)) ? 1 : 0,
                        countShared(suspectedBrokers, brokers),
                        // Three of a transaction's six writes are the coordinator's.
                        countShared(slowBrokers, brokers),
                        // Each further broker is one whose failure can leave a transaction of this shard open.
                        brokers.size() - countShared(brokers, offsetsBrokers),
                        // Another ID costs a write of its coordinator and a claim.
                        usedIdIndexes.contains(index) ? 0 : 1,
                        index
                    });
                })
                .sorted(Comparator.comparing(Rank::penalties, Arrays::compare))
                .limit(count)
                .map(Rank::idIndex)
                .toList();
    }

    private static int countShared(List<Integer> brokers, List<Integer> otherBrokers) {
        return (int) brokers.stream().filter(otherBrokers::contains).count();
    }

    private List<Integer> listBrokers(Collection<Integer> idIndexes) {
        return idIndexes.stream().flatMap(index -> getBrokers(index).stream()).toList();
    }

    private List<Integer> getBrokers(int idIndex) {
        return idIndex == OFFSETS_PARTITION_INDEX
                ? getOffsetsReplicas().assigned()
                : replicas.getTransactionReplicas(session.getShard().getTransactionalId(idIndex))
                        .assigned();
    }
}
