package io.sitemirror.worker.kafka;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;

/**
 * The brokers that have recently answered any event loop of this worker. Kafka's client considers an idle connection to a
 * frozen broker the least loaded one, so each event loop would otherwise need a timeout to find that out. Thread-safe.
 */
final class ResponsiveBrokers {
    private static final long MAX_RESPONSE_AGE_MS = 1_000;

    private final Map<Integer, Long> responseTimesMs = new ConcurrentHashMap<>();

    /** Spreads the workers over the brokers. It is constant, so that repeated selections open one connection. */
    private final long firstIndex = ThreadLocalRandom.current().nextInt();

    void recordResponse(int brokerId, long nowMs) {
        // A negative ID is an index in one client's list of bootstrap servers.
        if (brokerId >= 0) {
            responseTimesMs.put(brokerId, nowMs);
        }
    }

    /** Returns {@code leastLoaded}, unless it has not answered recently and a usable one of {@code brokers} has. */
    Node selectBroker(Node leastLoaded, List<Node> brokers, Predicate<Node> usable, long nowMs) {
        if (!isResponsive(leastLoaded.id(), nowMs)) {
            for (int count = 0; count < brokers.size(); count++) {
                Node broker = brokers.get(Math.floorMod(firstIndex + count, brokers.size()));
                if (isResponsive(broker.id(), nowMs) && usable.test(broker)) {
                    return broker;
                }
            }
        }
        return leastLoaded;
    }

    boolean isResponsive(int brokerId, long nowMs) {
        Long responseMs = responseTimesMs.get(brokerId);
        return responseMs != null && Math.abs(nowMs - responseMs) <= MAX_RESPONSE_AGE_MS;
    }
}
