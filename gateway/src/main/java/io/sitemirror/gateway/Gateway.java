package io.sitemirror.gateway;

import static java.util.Objects.requireNonNull;

import io.sitemirror.gateway.monitoring.Monitor;
import io.sitemirror.gateway.route.RouteWatcher;
import io.sitemirror.gateway.site.ActiveSite;
import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.gateway.site.GatewayMemory;
import io.sitemirror.gateway.transport.Limits;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.http.MetricsWriter;
import io.sitemirror.worker.route.Route;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running gateway, which serves one route from the site of its latest known generation. Thread-safe. */
public final class Gateway implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
    private static final String UNUSABLE_PROBLEM = "site_unusable";
    private static final String SLOT_PROBLEM = "site_without_slot";

    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    /** Makes all changes of the active site, and of {@link #siteWatchers}. */
    private final ScheduledExecutorService executor = DaemonThreads.createScheduledExecutor("gateway-control");

    private final Monitor monitor = new Monitor(System::nanoTime);
    private final Map<String, SiteWatcher> siteWatchers = new ConcurrentHashMap<>();
    private final Deployment deployment;
    private final String routeName;
    private final Listeners listeners;
    private final GatewayMemory memory;
    private final RouteWatcher watcher;
    private volatile @Nullable Route latestRoute;
    private volatile @Nullable Route servedRoute;
    private @Nullable Route loadedRoute;
    private volatile @Nullable ActiveSite activeSite;

    public Gateway(Deployment deployment, String routeName, List<ListenerOptions> options, int threadCount)
            throws IOException {
        this.deployment = deployment;
        this.routeName = routeName;
        listeners = new Listeners(options, threadCount, Limits.DEFAULT, monitor);
        memory = new GatewayMemory(deployment, routeName);
        watcher = new RouteWatcher(routeName, deployment.createClients(), monitor.getProblems(), route -> {
            LOG.info("Following {}", route);
            latestRoute = route;
            requestUpdate();
        });
        executor.scheduleWithFixedDelay(this::updateState, 0, 1, TimeUnit.SECONDS);
    }

    /** Returns the generation whose site is loaded and serves clients, or null. */
    public @Nullable Route getServedRoute() {
        Route route = latestRoute;
        Route served = servedRoute;
        return route != null && route.servesLike(served) ? route : served;
    }

    /** Completes after {@link #close}, or fails if the gateway cannot bind the ports of its route. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    public GatewayStatus getStatus() {
        Route route = latestRoute;
        Map<String, Boolean> reachableSites = new TreeMap<>();
        siteWatchers.forEach((site, siteWatcher) -> reachableSites.put(site, siteWatcher.isReachable()));
        ActiveSite loadedSite = activeSite;
        String reason = findRefusal(route);
        if (route != null && reason == null && !reachableSites.getOrDefault(route.activeSite(), false)) {
            reason = "The brokers of the active site " + route.activeSite() + " do not answer.";
        } else if (route != null && reason == null && !route.servesLike(servedRoute)) {
            reason = "The gateway has not loaded site " + route.activeSite() + ", which needs its brokers and workers.";
        } else if (route != null && reason == null && (loadedSite == null || !loadedSite.hasResponsiveWorker())) {
            reason = "No worker of the active site " + route.activeSite() + " answers, so consumers cannot start.";
        } else if (reason == null && loadedSite != null) {
            reason = loadedSite.findOriginRefusal();
        }
        return new GatewayStatus(
                routeName,
                route == null ? 0 : route.generation(),
                route == null ? null : route.activeSite(),
                reason,
                reachableSites,
                Stream.concat(monitor.getProblems().getProblems().stream(), deployment.listProblems().stream())
                        .toList());
    }

    ProblemRegistry getProblems() {
        return monitor.getProblems();
    }

    void writeMetrics(MetricsWriter writer) {
        monitor.writeMetrics(writer);
        listeners.writeMetrics(writer);
    }

    @Override
    public void close() {
        watcher.close();
        memory.close();
        termination.complete(null);
        synchronized (this) {
            executor.shutdownNow();
            listeners.close();
            leaveSite();
        }
        siteWatchers.values().parallelStream().forEach(SiteWatcher::close);
    }

    private void requestUpdate() {
        try {
            executor.execute(this::updateState);
        } catch (RejectedExecutionException e) {
            LOG.debug("The gateway is closed", e);
        }
    }

    private synchronized void updateState() {
        if (termination.isDone()) {
            return;
        }
        Route route = latestRoute;
        watchSites(route);
        if (route == null || findRefusal(route) != null) {
            listeners.refuseClients();
            leaveSite();
        } else if (!route.servesLike(loadedRoute)) {
            followRoute(route);
        }
        if (route != null) {
            checkSlots(route);
        }
        listeners.closeFormerBrokers();
        monitor.expireEvents();
    }

    /** The active site is watched even if the configuration no longer lists it for the route. */
    private void watchSites(@Nullable Route route) {
        Set<String> sites = new HashSet<>(deployment.listSites());
        if (route != null) {
            sites.add(route.activeSite());
        }
        for (String site : List.copyOf(siteWatchers.keySet())) {
            if (!sites.contains(site)) {
                watcher.removeSite(site);
                requireNonNull(siteWatchers.remove(site)).close();
            }
        }
        sites.removeAll(siteWatchers.keySet());
        for (String site : sites) {
            try {
                siteWatchers.put(site, new SiteWatcher(deployment, site, monitor.getProblems(), this::requestUpdate));
                watcher.addSite(site, deployment.getClients(site));
                monitor.getProblems().clear(UNUSABLE_PROBLEM, site);
            } catch (InvalidConfigException | IllegalArgumentException | KafkaException e) {
                reportUnusableSite(site, e);
            }
        }
    }

    private @Nullable String findRefusal(@Nullable Route route) {
        if (route == null) {
            return "No reachable site has stored the route '" + routeName
                    + "'. Workers create it once all its sites run with it in their configuration.";
        }
        SiteWatcher siteWatcher = siteWatchers.get(route.activeSite());
        return siteWatcher == null
                ? "The gateway cannot connect to site " + route.activeSite() + "; /status names the cause."
                : siteWatcher.getRefusal();
    }

    private void followRoute(Route route) {
        String site = route.activeSite();
        try (ActiveSite unusedSite = activeSite) {
            activeSite = null;
            servedRoute = null;
            ActiveSite loadingSite;
            try {
                loadingSite = new ActiveSite(deployment, route, memory, monitor.getProblems());
            } catch (IOException | KafkaException e) {
                loadedRoute = null;
                listeners.refuseClients();
                reportUnusableSite(site, e);
                return;
            }
            monitor.getProblems().clear(UNUSABLE_PROBLEM, site);
            activeSite = loadingSite;
            loadedRoute = route;
            listeners.serveRoute(
                    route,
                    loadingSite.getContext(),
                    requireNonNull(siteWatchers.get(site)).getSecurity());
            loadingSite.getContext().thenRunAsync(() -> markServed(route), executor);
        } catch (IOException e) {
            termination.completeExceptionally(e);
        }
    }

    private synchronized void markServed(Route route) {
        if (route.equals(loadedRoute)) {
            servedRoute = route;
            LOG.info("Serving generation {} from {}", route.generation(), route.activeSite());
        }
    }

    private void leaveSite() {
        servedRoute = null;
        loadedRoute = null;
        if (activeSite != null) {
            activeSite.close();
            activeSite = null;
        }
    }

    private void checkSlots(Route route) {
        List<String> sites = deployment.getSharedConfig().getAllOrigins().stream()
                .filter(site -> !route.slots().sites().contains(site))
                .toList();
        if (sites.isEmpty()) {
            monitor.getProblems().clear(SLOT_PROBLEM, routeName);
        } else {
            monitor.getProblems()
                    .report(
                            SLOT_PROBLEM,
                            routeName,
                            "Consumers do not receive the records of " + sites
                                    + " yet, which were added after the last switch.",
                            "Run 'sitemirror switch --route " + routeName + " --to " + route.activeSite() + "'.");
        }
    }

    private void reportUnusableSite(String site, Exception failure) {
        monitor.getProblems()
                .report(
                        UNUSABLE_PROBLEM,
                        site,
                        "The gateway cannot create the clients of site " + site + ": " + failure.getMessage(),
                        "Give the gateway that site's configuration, certificate, key and secrets.");
    }
}
