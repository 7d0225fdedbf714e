package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each request an idle connection of one range, the lowest first. A broker handles the requests of a connection
 * serially, including the wait for a failed replica, so requests queue here instead.
 *
 * <p>Throughput is therefore the connection count divided by the replication delay. While requests keep queueing for a
 * broker, the count doubles as far as its limits allow, and the additional connections are closed after that burst.
 */
public final class ConnectionPool {
    /** The count doubles after requests have queued without a break for this long. */
    private static final Duration GROWTH_DELAY = Duration.ofMillis(100);

    private static final Duration BURST_DURATION = Duration.ofSeconds(20);

    /** Lets the next burst reuse the connections of the last one. */
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(10);

    /** The connections of the pool's range. */
    interface Connections {
        int getCount();

        /** Returns how many connections the broker may get in a burst. */
        int getBurstCount(int brokerId);

        void closeIfIdle(int brokerId, int connectionIndex);
    }

    /** A connection for one request. */
    public record Lease(int connectionIndex, Runnable release) {
        /** Returns a callback that ends the request and then calls {@code callback}. */
        public <T> Consumer<T> releaseBefore(Consumer<T> callback) {
            return result -> {
                release.run();
                callback.accept(result);
            };
        }
    }

    private final Map<Integer, BrokerConnections> brokers = new HashMap<>();
    private final ConnectionRange range;
    private final Connections connections;
    private final Scheduler scheduler;

    public ConnectionPool(ConnectionRange range, KafkaEventLoop eventLoop) {
        this(range, eventLoop, new Connections() {
            @Override
            public int getCount() {
                return eventLoop.getBrokerClient().getConnectionCount(range);
            }

            @Override
            public int getBurstCount(int brokerId) {
                return range.isRedirectable()
                        ? eventLoop.getBrokerClient().getBurstCount(range, brokerId)
                        : range.getCount(false);
            }

            @Override
            public void closeIfIdle(int brokerId, int connectionIndex) {
                eventLoop.getBrokerClient().closeIdleConnection(brokerId, connectionIndex);
            }
        });
    }

    ConnectionPool(ConnectionRange range, Scheduler scheduler, Connections connections) {
        this.range = range;
        this.scheduler = scheduler;
        this.connections = connections;
    }

    /** Calls {@code sender}, now or later. Requests with equal keys wait for the same replicas. */
    public void acquireConnection(int brokerId, Object key, Consumer<Lease> sender) {
        BrokerConnections broker = getConnections(brokerId);
        broker.waitingRequests
                .computeIfAbsent(key, unused -> new ArrayDeque<>())
                .add(sender);
        broker.requestCount++;
        broker.startRequests();
    }

    /** Returns whether a key that has a connection would get another, at once or in a burst. */
    public boolean hasSpareConnection(int brokerId) {
        return getConnections(brokerId).hasSpareConnection();
    }

    /** A sixth is reserved for keys without a connection, so that one stalled key cannot take all. */
    private static int countUnreserved(int connectionCount) {
        return connectionCount - connectionCount / 6;
    }

    private BrokerConnections getConnections(int brokerId) {
        return brokers.computeIfAbsent(brokerId, BrokerConnections::new);
    }

    private final class BrokerConnections {
        private final Map<Object, Deque<Consumer<Lease>>> waitingRequests = new LinkedHashMap<>();
        private final Map<Object, Integer> busyCountsByKey = new HashMap<>();
        private final BitSet busyIndexes = new BitSet();
        private final int brokerId;
        private @Nullable Cancellable growthTimer;
        private Cancellable burstTimer = () -> {};

        /** The requests that wait or have a connection. */
        private int requestCount;

        /** Zero outside a burst. */
        private int burstCount;

        /** When the burst last grew, or used more than half of its connections. */
        private long burstUseNanos;

        BrokerConnections(int brokerId) {
            this.brokerId = brokerId;
        }

        boolean hasSpareConnection() {
            return requestCount < countUnreserved(Math.max(getCount(), connections.getBurstCount(brokerId)));
        }

        void startRequests() {
            for (Object key = findNextKey(); key != null; key = findNextKey()) {
                startRequest(key);
            }
            if (growthTimer != null && waitingRequests.isEmpty()) {
                growthTimer.cancel();
                growthTimer = null;
            } else if (growthTimer == null && !waitingRequests.isEmpty()) {
                growthTimer = scheduler.schedule(GROWTH_DELAY, this::doubleCount);
            }
        }

        private void doubleCount() {
            growthTimer = null;
            burstCount = Math.min(2 * getCount(), connections.getBurstCount(brokerId));
            burstUseNanos = scheduler.getNanoTime();
            burstTimer.cancel();
            burstTimer = scheduler.schedule(BURST_DURATION, this::endBurst);
            startRequests();
        }

        private void endBurst() {
            long remainingNanos = burstUseNanos + BURST_DURATION.toNanos() - scheduler.getNanoTime();
            if (remainingNanos > 0) {
                burstTimer = scheduler.schedule(Duration.ofNanos(remainingNanos), this::endBurst);
                return;
            }
            burstCount = 0;
            burstTimer = scheduler.schedule(
                    CLOSE_DELAY,
                    () -> range.getIndexes()
                            .skip(getCount())
                            .forEach(index -> connections.closeIfIdle(brokerId, index)));
        }

        private int getCount() {
            return Math.max(burstCount, connections.getCount());
        }

        private int getIdleCount() {
            return getCount() - busyIndexes.cardinality();
        }

        private @Nullable Object findNextKey() {
            if (waitingRequests.isEmpty() || getIdleCount() <= 0) {
                return null;
            }
            for (Object key : waitingRequests.keySet()) {
                if (!busyCountsByKey.containsKey(key)) {
                    return key;
                }
            }
            return busyIndexes.cardinality() < countUnreserved(getCount())
                    ? waitingRequests.keySet().iterator().next()
                    : null;
        }

        private void startRequest(Object key) {
            Deque<Consumer<Lease>> requests = Objects.requireNonNull(waitingRequests.get(key));
            Consumer<Lease> sender = requests.remove();
            if (requests.isEmpty()) {
                waitingRequests.remove(key);
            }
            int index = busyIndexes.nextClearBit(0);
            busyIndexes.set(index);
            burstUseNanos = burstCount > 0 && index >= burstCount / 2 ? scheduler.getNanoTime() : burstUseNanos;
            busyCountsByKey.merge(key, 1, Integer::sum);
            sender.accept(new Lease(range.getFirstIndex() + index, () -> {
                busyIndexes.clear(index);
                requestCount--;
                busyCountsByKey.computeIfPresent(key, (unused, count) -> count == 1 ? null : count - 1);
                startRequests();
            }));
        }
    }
}
