package io.sitemirror.worker.kafka.produce;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;

/**
 * Infers from the latencies of produce requests which brokers are slow. A request waits for all replicas of all its
 * partitions, and its response does not name the last one. An overdue request therefore makes all of them suspects, and a
 * timely one clears them.
 */
final class SlowBrokerDetector {
    /** A request is overdue after this time. Shorter latencies do not exhaust the feed's credit. */
    static final Duration MAX_TIMELY_LATENCY = Duration.ofMillis(250);

    /** The only suspect of an overdue request remains one for this long, because a slow broker also has timely responses. */
    private static final Duration MIN_SUSPICION_DURATION = Duration.ofSeconds(5);

    /** By suspect, the time from which a timely request clears it. */
    private final Int2LongMap clearableNanos = new Int2LongOpenHashMap();

    private int version;

    /** Returns a number that changes with the set of suspects. */
    int getVersion() {
        return version;
    }

    IntSet getSuspects() {
        return clearableNanos.keySet();
    }

    boolean hasSuspect(int[] brokerIds) {
        return hasOtherSuspect(brokerIds, IntSet.of());
    }

    /** Returns whether one of {@code brokerIds} is a suspect that {@code excludedIds} lacks. */
    boolean hasOtherSuspect(int[] brokerIds, IntSet excludedIds) {
        for (int brokerId : brokerIds) {
            if (clearableNanos.containsKey(brokerId) && !excludedIds.contains(brokerId)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a timely request would clear all suspects among {@code brokerIds}, and others remain. */
    boolean isWorthProbing(IntSet brokerIds, long nowNanos) {
        return !brokerIds.containsAll(getSuspects())
                && brokerIds.intStream().allMatch(id -> nowNanos - clearableNanos.getOrDefault(id, nowNanos) >= 0);
    }

    void recordOverdueRequest(IntSet brokerIds, long nowNanos) {
        IntSet suspectIds = new IntOpenHashSet(brokerIds);
        suspectIds.retainAll(getSuspects());
        if (suspectIds.isEmpty()) {
            brokerIds.forEach(brokerId -> clearableNanos.put(brokerId, nowNanos));
            version++;
        } else if (suspectIds.size() == 1) {
            clearableNanos.put(suspectIds.iterator().nextInt(), nowNanos + MIN_SUSPICION_DURATION.toNanos());
        }
    }

    void recordTimelyRequest(IntSet brokerIds, long nowNanos) {
        if (!clearableNanos.isEmpty()
                && getSuspects()
                        .removeIf(brokerId ->
                                brokerIds.contains(brokerId) && nowNanos - clearableNanos.get(brokerId) >= 0)) {
            version++;
        }
    }

    /** Forgets a suspect that has left the cluster, which no request would clear. */
    void retainBrokers(IntSet brokerIds) {
        if (getSuspects().retainAll(brokerIds)) {
            version++;
        }
    }
}
