package io.sitemirror.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sitemirror.gateway.api.AdvertisedNodes;
import io.sitemirror.gateway.api.ClientSession;
import io.sitemirror.gateway.api.SessionContext;
import io.sitemirror.gateway.monitoring.CloseReason;
import io.sitemirror.gateway.monitoring.Monitor;
import io.sitemirror.gateway.numbering.VirtualNodes;
import io.sitemirror.gateway.site.SiteContext;
import io.sitemirror.gateway.transport.AcceptedClient;
import io.sitemirror.gateway.transport.CloseException;
import io.sitemirror.gateway.transport.EventLoops;
import io.sitemirror.gateway.transport.Limits;
import io.sitemirror.gateway.transport.RequestHandler;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.http.MetricsWriter;
import io.sitemirror.worker.route.Route;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.BrokerNotAvailableException;
import org.jspecify.annotations.Nullable;

/** Accepts clients on every node's port, and connects each to the broker that its node stands for. Thread-safe. */
public final class Listeners implements AutoCloseable {
    private static final long SITE_TIMEOUT_SECONDS = 5;

    private record Listener(ListenerOptions options, AdvertisedNodes nodes) {}

    private record Target(Route route, CompletableFuture<SiteContext> site, BrokerSecurity security) {}

    private final List<Listener> listeners;
    private final EventLoops loops;
    private final Monitor monitor;
    private volatile @Nullable Target target;
    private int boundSiteCount;

    /** Binds the bootstrap ports. Until {@link #serveRoute} is called, connections are closed. */
    public Listeners(List<ListenerOptions> options, int threadCount, Limits limits, Monitor monitor)
            throws IOException {
        this.monitor = monitor;
        listeners = options.stream()
                .map(listener -> new Listener(listener, new AdvertisedNodes(listener.nodes())))
                .toList();
        loops = new EventLoops(threadCount, limits, monitor);
        try {
            for (Listener listener : listeners) {
                bindPort(listener, 0, VirtualNodes.BOOTSTRAP_NODE_ID);
                bindPort(
                        listener,
                        VirtualNodes.getPortIndex(VirtualNodes.BOOTSTRAP_NODE_ID),
                        VirtualNodes.BOOTSTRAP_NODE_ID);
            }
        } catch (IOException e) {
            loops.close();
            throw e;
        }
    }

    /** Closes all client connections, and serves new ones from {@code site} once that is complete. */
    public synchronized void serveRoute(Route route, CompletableFuture<SiteContext> site, BrokerSecurity security)
            throws IOException {
        for (; boundSiteCount < route.slots().sites().size(); boundSiteCount++) {
            for (Listener listener : listeners) {
                VirtualNodes nodes = listener.options().nodes();
                for (int nodeId = nodes.countNodes(boundSiteCount);
                        nodeId < nodes.countNodes(boundSiteCount + 1);
                        nodeId++) {
                    bindPort(listener, VirtualNodes.getPortIndex(nodeId), nodeId);
                }
            }
        }
        target = new Target(route, site, security);
        loops.closeClients();
    }

    /** Closes all client connections, and new ones until the next {@link #serveRoute}. */
    public synchronized void refuseClients() {
        if (target != null) {
            target = null;
            loops.closeClients();
        }
    }

    /** Closes the connections of brokers that have left the metadata, whose clients would wait for their request timeouts. */
    public synchronized void closeFormerBrokers() {
        Target current = target;
        if (current != null && current.site().isDone() && !current.site().isCompletedExceptionally()) {
            loops.retainBrokers(
                    Set.copyOf(current.site().join().partitions().getBrokers().values()));
        }
    }

    void writeMetrics(MetricsWriter writer) {
        loops.writeMetrics(writer);
    }

    @Override
    public void close() {
        loops.close();
    }

    private void bindPort(Listener listener, int portIndex, int nodeId) throws IOException {
        HostPort bootstrap = listener.options().bindAddress();
        loops.listen(
                new HostPort(bootstrap.host(), bootstrap.port() + portIndex),
                listener.options().tls(),
                client -> openSession(listener, nodeId, client));
    }

    private CompletableFuture<RequestHandler> openSession(Listener listener, int nodeId, AcceptedClient client) {
        Target current = target;
        if (current == null) {
            return failedFuture(new IOException("The gateway serves no site"));
        }
        return current.site()
                .copy()
                .orTimeout(SITE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionallyCompose(failure -> failedFuture(new IOException("The site is not loaded", failure)))
                .thenComposeAsync(site -> connectBroker(listener, nodeId, client, current, site), client.getExecutor());
    }

    private CompletableFuture<RequestHandler> connectBroker(
            Listener listener, int nodeId, AcceptedClient client, Target target, SiteContext site) {
        Map<Integer, HostPort> brokers = site.partitions().getBrokers();
        VirtualNodes nodes = listener.options().nodes();
        List<Integer> matches = brokers.keySet().stream()
                .filter(id -> nodes.toNodeId(site.namespace().getLocalSlot(), id) == nodeId)
                .toList();
        if (matches.size() > 1) {
            throw new CompletionException(new CloseException(
                    CloseReason.BROKER,
                    "The broker IDs %s of %s are equal modulo %d; change --nodes-per-site"
                            .formatted(matches, target.route().activeSite(), nodes.nodesPerSite())));
        }
        if (matches.isEmpty() && nodes.getSlot(nodeId) == site.namespace().getLocalSlot()) {
            site.partitions().refreshMetadata();
            throw new BrokerNotAvailableException(
                    "Node " + nodeId + " has no broker at " + target.route().activeSite());
        }
        List<Integer> candidates = matches.isEmpty() ? List.copyOf(brokers.keySet()) : matches;
        int brokerId = candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
        return client.connectBroker(
                        requireNonNull(brokers.get(brokerId)),
                        target.security().tls(),
                        () -> site.partitions().invalidateBroker(brokerId))
                .thenApply(broker -> new ClientSession(
                        new SessionContext(
                                target.route(),
                                site,
                                listener.options().role(),
                                listener.nodes(),
                                matches.isEmpty() ? SessionContext.ANY_BROKER : brokerId,
                                broker,
                                monitor),
                        target.security().requiresSasl()));
    }
}
