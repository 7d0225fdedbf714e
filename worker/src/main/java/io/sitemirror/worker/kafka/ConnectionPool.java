package io.sitemirror.worker.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects among the connections of one range. A broker handles the requests of a connection serially, including the
 * wait for a failed replica, so a request queues only behind those with the same key. Otherwise it waits here for the
 * first idle connection. A connection is used only if all lower ones are busy.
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

    private static final class Slot {
        final int connectionIndex;

        @Nullable
        Object key;

        int requestCount;

        Slot(int connectionIndex) {
            this.connectionIndex = connectionIndex;
        }
    }

    private record BrokerSlots(List<Slot> slots, Map<Object, List<Consumer<Lease>>> waitingRequests) {}

    private final Map<Integer, BrokerSlots> brokers = new HashMap<>();
    private final ConnectionRange range;

    public ConnectionPool(ConnectionRange range) {
        this.range = range;
    }

    /** Calls {@code sender}, now or later. Requests with equal keys wait for the same replicas. */
    public void acquireConnection(int brokerId, Object key, Consumer<Lease> sender) {
        BrokerSlots broker = getSlots(brokerId);
        Slot own = null;
        Slot idle = null;
        for (Slot slot : broker.slots()) {
            if (slot.requestCount == 0) {
                idle = idle == null ? slot : idle;
            } else if (key.equals(slot.key)
                    // While others wait, the key's further connections drain.
                    && (own == null
                            || (slot.requestCount < own.requestCount
                                    && broker.waitingRequests().isEmpty()))) {
                own = slot;
            }
        }
        Slot selected = own == null || hasIdleConnection(brokerId) ? idle : own;
        if (selected == null) {
            broker.waitingRequests()
                    .computeIfAbsent(key, unused -> new ArrayList<>())
                    .add(sender);
        } else {
            startRequest(broker, selected, key, sender);
        }
    }

    /** Returns whether more connections are idle than the sixth that is reserved for keys without one. */
    public boolean hasIdleConnection(int brokerId) {
        int idleCount = 0;
        for (Slot slot : getSlots(brokerId).slots()) {
            idleCount += slot.requestCount == 0 ? 1 : 0;
        }
        return idleCount > range.getCount() / 6;
    }

    private static void startRequest(BrokerSlots broker, Slot slot, Object key, Consumer<Lease> sender) {
        slot.key = key;
        slot.requestCount++;
        sender.accept(new Lease(slot.connectionIndex, () -> {
            if (--slot.requestCount == 0 && !broker.waitingRequests().isEmpty()) {
                Object nextKey = broker.waitingRequests().keySet().iterator().next();
                Objects.requireNonNull(broker.waitingRequests().remove(nextKey))
                        .forEach(next -> startRequest(broker, slot, nextKey, next));
            }
        }));
    }

    private BrokerSlots getSlots(int brokerId) {
        return brokers.computeIfAbsent(
                brokerId,
                unused -> new BrokerSlots(range.getIndexes().mapToObj(Slot::new).toList(), new LinkedHashMap<>()));
    }
}
