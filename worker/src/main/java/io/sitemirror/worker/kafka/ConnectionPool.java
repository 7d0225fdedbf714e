package io.sitemirror.worker.kafka;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each request an idle connection of one range, the lowest first. A broker handles the requests of a connection
 * serially, including the wait for a failed replica, so requests queue here instead.
 */
public final class ConnectionPool {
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
    private final IntSupplier connectionCount;

    public ConnectionPool(ConnectionRange range, BrokerClient client) {
        this(range, () -> client.getConnectionCount(range));
    }

    ConnectionPool(ConnectionRange range, IntSupplier connectionCount) {
        this.connectionCount = connectionCount;
        this.range = range;
    }

    /** Calls {@code sender}, now or later. Requests with equal keys wait for the same replicas. */
    public void acquireConnection(int brokerId, Object key, Consumer<Lease> sender) {
        BrokerConnections connections = getConnections(brokerId);
        connections
                .waitingRequests
                .computeIfAbsent(key, unused -> new ArrayDeque<>())
                .add(sender);
        connections.startRequests();
    }

    /** Returns whether a key that has a connection would get another. */
    public boolean hasIdleConnection(int brokerId) {
        return getConnections(brokerId).hasUnreservedConnection();
    }

    private BrokerConnections getConnections(int brokerId) {
        return brokers.computeIfAbsent(brokerId, unused -> new BrokerConnections());
    }

    private final class BrokerConnections {
        private final Map<Object, Deque<Consumer<Lease>>> waitingRequests = new LinkedHashMap<>();
        private final Map<Object, Integer> busyCountsByKey = new HashMap<>();
        private final BitSet busyIndexes = new BitSet();

        /** A sixth is reserved for keys without a connection, so that one stalled key cannot take all. */
        boolean hasUnreservedConnection() {
            return getIdleCount() > connectionCount.getAsInt() / 6;
        }

        void startRequests() {
            for (Object key = findNextKey(); key != null; key = findNextKey()) {
                startRequest(key);
            }
        }

        private int getIdleCount() {
            return connectionCount.getAsInt() - busyIndexes.cardinality();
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
            return hasUnreservedConnection()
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
            busyCountsByKey.merge(key, 1, Integer::sum);
            sender.accept(new Lease(range.getFirstIndex() + index, () -> {
                busyIndexes.clear(index);
                busyCountsByKey.computeIfPresent(key, (unused, count) -> count == 1 ? null : count - 1);
                startRequests();
            }));
        }
    }
}
