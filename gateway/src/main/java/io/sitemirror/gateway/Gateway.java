package io.sitemirror.gateway;

import io.sitemirror.gateway.route.RouteWatcher;
import io.sitemirror.gateway.site.ActiveSite;
import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.gateway.site.GatewayMemory;
import io.sitemirror.gateway.transport.Limits;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.route.Route;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running gateway, which serves one route from the site of its latest known generation. */
public final class Gateway implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final Deployment deployment;
    private final Listeners listeners;
    private final GatewayMemory memory;
    private final RouteWatcher watcher;
    private @Nullable ActiveSite activeSite;
    private volatile @Nullable Route servedRoute;

    public Gateway(Deployment deployment, String routeName, List<ListenerOptions> options, int threadCount)
            throws IOException {
        this.deployment = deployment;
        listeners = new Listeners(options, threadCount, Limits.DEFAULT);
        memory = new GatewayMemory(deployment.createClients());
        watcher = new RouteWatcher(routeName, deployment.createClients(), this::followRoute);
    }

    /** Returns the last generation whose site has been loaded, or null. */
    public @Nullable Route getServedRoute() {
        return servedRoute;
    }

    /** Completes after {@link #close}, or fails if the gateway cannot follow its route. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    @Override
    public void close() {
        watcher.close();
        memory.close();
        termination.complete(null);
        synchronized (this) {
            listeners.close();
            if (activeSite != null) {
                activeSite.close();
                activeSite = null;
            }
        }
    }

    private synchronized void followRoute(Route route) {
        if (termination.isDone()) {
            return;
        }
        LOG.info("Following {}", route);
        try (ActiveSite unusedSite = activeSite) {
            activeSite = null;
            MirrorConfig config = deployment.getConfig(route.activeSite());
            BrokerSecurity security = BrokerSecurity.fromProperties(
                    config.getSite(route.activeSite()).kafkaProperties());
            ActiveSite site = new ActiveSite(config, route, memory);
            activeSite = site;
            listeners.serveRoute(route, site.getContext(), security);
            site.getContext().thenRun(() -> {
                servedRoute = route;
                LOG.info("Serving generation {} from {}", route.generation(), route.activeSite());
            });
        } catch (IOException | RuntimeException e) {
            termination.completeExceptionally(new IOException("Cannot follow " + route + ": " + e.getMessage(), e));
        }
    }
}
