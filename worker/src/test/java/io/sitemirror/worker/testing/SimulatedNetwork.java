package io.sitemirror.worker.testing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory network with the semantics of TCP. A cut holds messages back: they arrive in order if it heals within
 * {@link Transport#IDLE_TIMEOUT}, and otherwise the connection closes. A paused process is silent, so its peers time
 * out. A killed process resets its connections and refuses new ones.
 */
public final class SimulatedNetwork {
    private static final Duration DEFAULT_DELAY = Duration.ofMillis(1);
    private static final Duration LIVENESS_INTERVAL = Duration.ofMillis(100);
    private static final long MAX_WRITABLE_QUEUE_NANOS = Duration.ofMillis(10).toNanos();

    private record Route<T>(T from, T to) {}

    private record NodeId(String site, HostPort address) {}

    private final Map<NodeId, Node> nodes = new HashMap<>();
    private final Map<Route<String>, Duration> delays = new HashMap<>();
    private final Map<Route<String>, Long> rates = new HashMap<>();
    private final Map<Route<String>, Long> sentBytes = new HashMap<>();
    private final Map<Route<String>, Integer> dialCounts = new HashMap<>();
    private final Set<Route<?>> cuts = new HashSet<>();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final ManualScheduler simulation;

    public SimulatedNetwork(ManualScheduler simulation) {
        this.simulation = simulation;
        simulation.scheduleRepeatedly(LIVENESS_INTERVAL, this::checkEndpoints);
    }

    /** Returns the transport of {@code process}, which replaces any earlier worker of {@code site} at {@code address}. */
    public Transport addWorker(String site, HostPort address, SimulatedProcess process) {
        Node node = new Node(new NodeId(site, address), process);
        nodes.put(node.id, node);
        return node;
    }

    /** Returns the transport of a worker that is never paused or killed. */
    public Transport addWorker(String site, HostPort address) {
        return addWorker(site, address, new SimulatedProcess(simulation, Duration.ZERO));
    }

    /** Sets the delay in each direction between two sites. The default is 1 ms. */
    public void setDelay(String firstSite, String secondSite, Duration oneWayDelay) {
        delays.put(new Route<>(firstSite, secondSite), oneWayDelay);
        delays.put(new Route<>(secondSite, firstSite), oneWayDelay);
    }

    /** Limits each connection in one direction. The default is no limit. */
    public void setRate(String fromSite, String toSite, long bytesPerSecond) {
        rates.put(new Route<>(fromSite, toSite), bytesPerSecond);
    }

    /** Returns the total size of the messages sent in one direction. */
    public long getSentBytes(String fromSite, String toSite) {
        return sentBytes.getOrDefault(new Route<>(fromSite, toSite), 0L);
    }

    public int getDialCount(String fromSite, String toSite) {
        return dialCounts.getOrDefault(new Route<>(fromSite, toSite), 0);
    }

    /** Cuts both directions between two site names or two worker addresses. */
    public <T> void cut(T first, T second) {
        cutOneWay(first, second);
        cutOneWay(second, first);
    }

    /** Cuts one direction between two site names or two worker addresses. */
    public <T> void cutOneWay(T from, T to) {
        cuts.add(new Route<>(from, to));
    }

    /** Restores both directions between two site names or two worker addresses. */
    public <T> void heal(T first, T second) {
        cuts.remove(new Route<>(first, second));
        cuts.remove(new Route<>(second, first));
        simulation.execute(this::checkEndpoints);
    }

    public boolean areSitesConnected(String firstSite, String secondSite) {
        return !cuts.contains(new Route<>(firstSite, secondSite)) && !cuts.contains(new Route<>(secondSite, firstSite));
    }

    public void healAll() {
        cuts.clear();
        simulation.execute(this::checkEndpoints);
    }

    /** Opens a connection from a client at {@code clientSite} that ignores all responses. */
    public Connection connectClient(String clientSite, String site, HostPort address, Service service) {
        return addWorker(clientSite, new HostPort("client", 1))
                .connect(site, address, service, simulation, new ConnectionHandler() {
                    @Override
                    public void onMessage(ByteBuf message) {}

                    @Override
                    public void onClose(Throwable cause) {}
                });
    }

    /** Delivers {@code message} to each open connection of {@code service} that {@code site} accepted from {@code peerSite}. */
    public void injectRequest(String site, String peerSite, Service service, byte[] message) {
        injectMessage(new Route<>(peerSite, site), service, true, message);
    }

    /** Delivers {@code message} to each open connection of {@code service} that {@code site} made to {@code peerSite}. */
    public void injectResponse(String site, String peerSite, Service service, byte[] message) {
        injectMessage(new Route<>(peerSite, site), service, false, message);
    }

    private void injectMessage(Route<String> route, Service service, boolean accepted, byte[] message) {
        endpoints.stream()
                .filter(endpoint -> !endpoint.closed
                        && endpoint.peer != null
                        && endpoint.service == service
                        && endpoint.accepted == accepted
                        && route.equals(new Route<>(endpoint.peerId.site, endpoint.node.id.site)))
                .forEach(endpoint -> endpoint.dispatch(() -> endpoint.receive(message)));
    }

    private boolean isCut(NodeId from, NodeId to) {
        return !cuts.isEmpty()
                && (cuts.contains(new Route<>(from.site, to.site))
                        || cuts.contains(new Route<>(from.address, to.address)));
    }

    private Duration getDelay(NodeId from, NodeId to) {
        return delays.getOrDefault(new Route<>(from.site, to.site), DEFAULT_DELAY);
    }

    private void checkEndpoints() {
        endpoints.removeIf(endpoint -> endpoint.closed);
        List.copyOf(endpoints).forEach(Endpoint::checkLiveness);
    }

    private record Listener(Executor executor, Function<Connection, ConnectionHandler> acceptor) {}

    private final class Node implements Transport {
        private final Map<Service, Listener> listeners = new EnumMap<>(Service.class);
        private final NodeId id;
        private final SimulatedProcess process;

        Node(NodeId id, SimulatedProcess process) {
            this.id = id;
            this.process = process;
        }

        @Override
        public void listen(Service service, Executor executor, Function<Connection, ConnectionHandler> acceptor) {
            listeners.put(service, new Listener(executor, acceptor));
        }

        @Override
        public Connection connect(
                String site, HostPort address, Service service, Executor executor, ConnectionHandler handler) {
            Endpoint client = new Endpoint(this, new NodeId(site, address), service, false, executor);
            client.handler = handler;
            dialCounts.merge(new Route<>(id.site, site), 1, Integer::sum);
            simulation.schedule(getDelay(id, client.peerId), () -> acceptConnection(client, service));
            return client;
        }

        private void acceptConnection(Endpoint client, Service service) {
            if (isCut(id, client.peerId) || isCut(client.peerId, id)) {
                return;
            }
            Node target = nodes.get(client.peerId);
            Listener listener = target == null ? null : target.listeners.get(service);
            if (target == null || listener == null || target.process.isKilled()) {
                client.dispatch(() -> client.fail(new ConnectException("connection refused by " + client.peerId)));
                return;
            }
            Endpoint server = new Endpoint(target, id, service, true, listener.executor);
            server.peer = client;
            client.peer = server;
            server.dispatch(() -> {
                server.transmit(0, client::open);
                server.handler = listener.acceptor.apply(server);
                if (!server.closed) {
                    server.open();
                }
            });
            client.earlyOperations.forEach(Runnable::run);
        }
    }

    private final class Endpoint implements Connection {
        private final List<Runnable> earlyOperations = new ArrayList<>();
        private final Queue<Runnable> arrivals = new ArrayDeque<>();
        private final Node node;
        private final NodeId peerId;
        private final Service service;
        private final boolean accepted;
        private final Executor executor;
        private @Nullable ConnectionHandler handler;
        private @Nullable Endpoint peer;
        private long lastHeardNanos = simulation.getNanoTime();
        private long lastDepartureNanos = lastHeardNanos;
        private long lastArrivalNanos = lastHeardNanos;
        private boolean writable = true;
        private boolean closed;

        Endpoint(Node node, NodeId peerId, Service service, boolean accepted, Executor executor) {
            this.service = service;
            this.accepted = accepted;
            this.node = node;
            this.peerId = peerId;
            this.executor = executor;
            endpoints.add(this);
        }

        @Override
        public String getPeerSite() {
            return peerId.site;
        }

        @Override
        public void send(ByteBuf message) {
            byte[] bytes = ByteBufUtil.getBytes(message);
            message.release();
            Connection.checkMessageSize(bytes.length);
            if (!closed) {
                transmit(bytes.length, () -> Objects.requireNonNull(peer).receive(bytes));
            }
        }

        @Override
        public boolean isWritable() {
            return writable && !closed;
        }

        @Override
        public long getIdleNanos() {
            return Math.max(0, simulation.getNanoTime() - lastDepartureNanos);
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                transmit(0, () -> Objects.requireNonNull(peer).fail(new EOFException("closed by the peer")));
            }
        }

        private ConnectionHandler getHandler() {
            return Objects.requireNonNull(handler);
        }

        private void open() {
            getHandler().onOpen();
        }

        private void receive(byte[] bytes) {
            ByteBuf message = Unpooled.wrappedBuffer(bytes);
            try {
                getHandler().onMessage(message);
            } catch (IOException e) {
                fail(e);
            } finally {
                message.release();
            }
        }

        private void fail(IOException cause) {
            if (!closed) {
                close();
                getHandler().onClose(cause);
            }
        }

        private void dispatch(Runnable event) {
            executor.execute(() -> {
                if (!closed) {
                    event.run();
                }
            });
        }

        private void transmit(int size, Runnable peerEvent) {
            Endpoint receiver = peer;
            if (receiver == null) {
                earlyOperations.add(() -> transmit(size, peerEvent));
                return;
            }
            long nowNanos = simulation.getNanoTime();
            Route<String> route = new Route<>(node.id.site, peerId.site);
            sentBytes.merge(route, (long) size, Long::sum);
            lastDepartureNanos = Math.max(lastDepartureNanos, nowNanos)
                    + size * 1_000_000_000L / rates.getOrDefault(route, Long.MAX_VALUE);
            lastArrivalNanos = Math.max(
                    lastArrivalNanos,
                    lastDepartureNanos + getDelay(node.id, peerId).toNanos());
            simulation.schedule(Duration.ofNanos(lastArrivalNanos - nowNanos), () -> {
                receiver.arrivals.add(peerEvent);
                receiver.deliverArrivals();
            });
            if (writable) {
                updateWritability();
            }
        }

        private void updateWritability() {
            long excessNanos = lastDepartureNanos - simulation.getNanoTime() - MAX_WRITABLE_QUEUE_NANOS;
            if (excessNanos > 0) {
                writable = false;
                simulation.schedule(Duration.ofNanos(excessNanos), () -> dispatch(this::updateWritability));
            } else if (!writable) {
                writable = true;
                getHandler().onWritable();
            }
        }

        private void deliverArrivals() {
            while (!arrivals.isEmpty() && !isCut(peerId, node.id)) {
                dispatch(arrivals.remove());
            }
        }

        private void checkLiveness() {
            deliverArrivals();
            long nowNanos = simulation.getNanoTime();
            if (node.process.isKilled()) {
                close();
            } else if (peer != null && !peer.closed && !peer.node.process.isPaused() && !isCut(peerId, node.id)) {
                lastHeardNanos = nowNanos;
            } else if (nowNanos - lastHeardNanos >= Transport.IDLE_TIMEOUT.toNanos()) {
                lastHeardNanos = nowNanos;
                dispatch(() -> fail(new SocketTimeoutException("idle timeout")));
            }
        }
    }
}
