package io.sitemirror.worker.kafka;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.LeastLoadedNode;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.network.Selector;
import org.jspecify.annotations.Nullable;

/** Chooses the connections of one {@link BrokerClient}, and closes those that the {@link ClusterView} rules out. */
final class ConnectionRouter {
    /** The time for which requests may stay at another broker than the preferred one. */
    private static final long FALLBACK_TIMEOUT_MS = 1_000;

    private static final long REFUSAL_RETRY_MS = 5_000;

    /** NetworkClient keys connections by ID string and parses it as an integer, so leading zeros add a connection. */
    private static final class AdditionalConnection extends Node {
        AdditionalConnection(Node broker, int connectionIndex) {
            super(
                    broker.id(),
                    broker.host(),
                    broker.port(),
                    broker.rack(),
                    false,
                    getConnectionId(broker.id(), connectionIndex));
        }
    }

    private final Selector selector;
    private final Consumer<String> onClosed;

    /** By connection ID, when a node other than the preferred broker was chosen in its place. */
    private final Map<String, Long> fallbackTimesMs = new HashMap<>();

    private final Map<String, Long> refusalTimesMs = new HashMap<>();
    private final Long2ObjectMap<Node> connections = new Long2ObjectOpenHashMap<>();
    private ClusterView view = ClusterView.UNKNOWN;

    ConnectionRouter(Selector selector, Consumer<String> onClosed) {
        this.onClosed = onClosed;
        this.selector = selector;
    }

    static Node getConnection(Node broker, int connectionIndex) {
        return new AdditionalConnection(broker, connectionIndex);
    }

    /** Returns whether the set of brokers has changed. */
    boolean applyView(ClusterView newView, NetworkClient client, long nowMs) {
        ClusterView previous = view;
        view = newView;
        closeBrokers(client, id -> previous.brokerIds().contains(id));
        Node replaced = previous.preferredBroker();
        if (replaced == null) {
            fallbackTimesMs.replaceAll((id, timeMs) -> nowMs);
        }
        if (replaced != null && newView.preferredBroker() != null && !replaced.equals(newView.preferredBroker())) {
            closeConnection(client, replaced.idString());
        }
        return !previous.brokerIds().equals(newView.brokerIds())
                || (replaced == null && newView.preferredBroker() != null);
    }

    /** Closes all connections to the brokers that match {@code unlisted} and are not in the view. */
    void closeBrokers(NetworkClient client, IntPredicate unlisted) {
        for (var channel : selector.channels()) {
            int brokerId = Integer.parseInt(channel.id());
            if (brokerId >= 0 && !view.brokerIds().contains(brokerId) && unlisted.test(brokerId)) {
                closeConnection(client, channel.id());
            }
        }
    }

    /** Closes the connections whose address now belongs to another broker. */
    void closeReusedAddresses(NetworkClient client, AddressReuseDetector detector) {
        for (var channel : selector.channels()) {
            if (channel.ready() && detector.isReused(Integer.parseInt(channel.id()), channel.socketAddress())) {
                closeConnection(client, channel.id());
            }
        }
    }

    /** Kafka's own choice, {@code leastLoaded}, takes an idle connection to a frozen broker for the best one. */
    LeastLoadedNode selectAnyBroker(NetworkClient client, LeastLoadedNode leastLoaded, long nowMs) {
        Node preferred = view.preferredBroker();
        if (preferred != null
                && (!client.connectionFailed(preferred) || client.connectionDelay(preferred, nowMs) == 0)) {
            return new LeastLoadedNode(preferred, true);
        }
        if (leastLoaded.node() != null) {
            recordFallback(leastLoaded.node(), nowMs);
        }
        return leastLoaded;
    }

    void recordFallback(Node node, long nowMs) {
        fallbackTimesMs.putIfAbsent(node.idString(), nowMs);
    }

    /** Closes the connections to bootstrap servers, and to substitutes of the preferred broker that are still busy. */
    void closeFallbacks(NetworkClient client, long nowMs) {
        Node preferred = view.preferredBroker();
        if (preferred == null || fallbackTimesMs.isEmpty()) {
            return;
        }
        Map.copyOf(fallbackTimesMs).forEach((id, timeMs) -> {
            if (Math.abs(nowMs - timeMs) >= FALLBACK_TIMEOUT_MS) {
                fallbackTimesMs.remove(id);
                boolean busy = client.hasInFlightRequests(id) || !selector.isChannelReady(id);
                if (id.startsWith("-") || (busy && !id.equals(preferred.idString()))) {
                    closeConnection(client, id);
                }
            }
        });
    }

    /**
     * Records that {@code connection} could not be established. If its broker serves another one, it has refused this
     * one. Returns the open connection that takes its requests, or null if they fail.
     */
    @Nullable
    Node recordConnectionFailure(Node connection, long nowMs) {
        int index = connection.idString().length()
                - Integer.toString(connection.id()).length();
        if (index == 0 || findOpenIndexes(connection, IntStream.range(0, ConnectionRange.INDEX_COUNT)).length == 0) {
            return null;
        }
        refusalTimesMs.put(connection.idString(), nowMs);
        Node substitute = selectConnection(connection, index, nowMs);
        return substitute.idString().equals(connection.idString()) ? null : substitute;
    }

    boolean hasSocket(Node connection) {
        return selector.channel(connection.idString()) != null;
    }

    boolean isRefused(int brokerId, int connectionIndex, long nowMs) {
        if (refusalTimesMs.isEmpty()) {
            return false;
        }
        return refusalTimesMs.computeIfPresent(
                        getConnectionId(brokerId, connectionIndex),
                        (id, timeMs) -> Math.abs(nowMs - timeMs) < REFUSAL_RETRY_MS ? timeMs : null)
                != null;
    }

    /** Returns the connection with {@code index}. If that was refused, returns an open one of its range, or index 0. */
    Node selectConnection(Node broker, int index, long nowMs) {
        ConnectionRange range = isRefused(broker.id(), index, nowMs) ? ConnectionRange.findRange(index) : null;
        if (range == null || !range.isRedirectable()) {
            return getCachedConnection(broker, index);
        }
        int[] openIndexes = findOpenIndexes(broker, range.getIndexes());
        return getConnection(broker, openIndexes.length == 0 ? 0 : openIndexes[index % openIndexes.length]);
    }

    /** A request looks its connection's long ID up about ten times, which is cheap only for the same string object. */
    private Node getCachedConnection(Node broker, int index) {
        long key = (long) broker.id() << Integer.SIZE | index;
        Node connection = connections.get(key);
        if (connection == null
                || connection.port() != broker.port()
                || !connection.host().equals(broker.host())) {
            connection = getConnection(broker, index);
            connections.put(key, connection);
        }
        return connection;
    }

    private int[] findOpenIndexes(Node broker, IntStream indexes) {
        return indexes.filter(index -> selector.isChannelReady(getConnectionId(broker.id(), index)))
                .toArray();
    }

    private void closeConnection(NetworkClient client, String id) {
        if (selector.channel(id) != null) {
            client.disconnect(id);
            onClosed.accept(id);
        }
    }

    private static String getConnectionId(int brokerId, int connectionIndex) {
        return "0".repeat(connectionIndex) + brokerId;
    }
}
