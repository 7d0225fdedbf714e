package io.sitemirror.gateway.route;

import static java.util.Objects.requireNonNull;

import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.gateway.site.SiteReadiness;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.route.FormerMembers;
import io.sitemirror.worker.route.Route;
import io.sitemirror.worker.route.SiteSlots;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.topic.admin.TopicAppender;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator's decision to serve a route from another site. */
public final class RouteSwitch {
    private static final Logger LOG = LoggerFactory.getLogger(RouteSwitch.class);
    /** The wait for a required site, and for a silent one that is not confirmed to be dark. */
    private static final Duration SITE_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration SURVEY_INTERVAL = Duration.ofSeconds(1);

    /** The stored generation, and warnings about its site's workers and the records that it may lack. */
    public record Result(Route route, List<String> warnings) {}

    private final Deployment deployment;
    private final @Nullable Duration readinessTimeout;
    private final Map<String, KafkaClients> clientsBySite;

    /**
     * Creates the command. New sites get their slots in the order of the configuration file.
     *
     * @param readinessTimeout how long a switch away from a reachable site waits for its target; null if it does not check
     */
    public RouteSwitch(Deployment deployment, @Nullable Duration readinessTimeout) {
        this.deployment = deployment;
        this.readinessTimeout = readinessTimeout;
        clientsBySite = deployment.createClients();
    }

    /**
     * Stores the next generation at {@code targetSite} and at every other reachable site.
     *
     * @param slotCount applies only if the route does not exist
     * @throws IOException if the target is unreachable or not ready, or another site is unreachable and the numbering would change
     */
    public Result switchRoute(String name, String targetSite, int slotCount) throws IOException, InterruptedException {
        List<String> sites = deployment.getSharedConfig().getAllOrigins();
        Route route = new Route(
                name,
                1,
                MirrorConfig.findSite(targetSite, sites),
                new SiteSlots(slotCount, sites),
                System.currentTimeMillis());
        List<String> reachableSites;
        try (RouteWatcher watcher = new RouteWatcher(name, clientsBySite, new ProblemRegistry(), unused -> {})) {
            long deadlineNanos = System.nanoTime() + SITE_TIMEOUT.toNanos();
            while (true) {
                SiteSurvey survey = surveySites(watcher, deadlineNanos);
                reachableSites = survey.reachableSites();
                Route latest = watcher.getLatestRoute();
                if (latest != null) {
                    route = latest.createSuccessor(route.activeSite(), sites, System.currentTimeMillis());
                }
                // An unreachable site could hold another numbering.
                boolean renumbers = latest == null || !latest.slots().equals(route.slots());
                List<String> requiredSites =
                        renumbers ? List.copyOf(clientsBySite.keySet()) : List.of(route.activeSite());
                if (reachableSites.containsAll(requiredSites)) {
                    if (latest != null
                            && !latest.activeSite().equals(route.activeSite())
                            && survey.isRunning(latest.activeSite())) {
                        awaitTarget(latest, route.activeSite());
                        route = latest.createSuccessor(route.activeSite(), sites, System.currentTimeMillis());
                    }
                    break;
                }
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException("%s route '%s' needs the brokers of %s, but only those of %s answer"
                            .formatted(
                                    renumbers ? "Assigning the slots of" : "Switching",
                                    name,
                                    requiredSites,
                                    reachableSites));
                }
            }
        }
        storeAtSites(route, reachableSites);
        return new Result(route, fetchWarnings(route.activeSite(), reachableSites));
    }

    /** Waits until every site has answered or is confirmed to be dark. A forced switch checks nothing, and does not wait. */
    private SiteSurvey surveySites(RouteWatcher watcher, long deadlineNanos) throws InterruptedException {
        while (true) {
            List<String> sites = watcher.awaitSites(SURVEY_INTERVAL);
            if (readinessTimeout == null || sites.containsAll(clientsBySite.keySet())) {
                return new SiteSurvey(sites, List.of());
            }
            List<SiteStatus> statuses = fetchStatuses(sites);
            SiteSurvey survey = new SiteSurvey(watcher.awaitSites(Duration.ZERO), statuses);
            if (clientsBySite.keySet().stream().allMatch(survey::isDecided) || System.nanoTime() - deadlineNanos > 0) {
                return survey;
            }
        }
    }

    private List<SiteStatus> fetchStatuses(List<String> sites) throws InterruptedException {
        List<SiteStatus> statuses = new ArrayList<>();
        for (String site : sites) {
            try (SiteReadiness readiness = new SiteReadiness(deployment.getConfig(site), site)) {
                statuses.add(readiness.fetchStatus());
            } catch (IOException e) {
                LOG.debug("The workers of {} do not answer", site, e);
            }
        }
        return statuses;
    }

    private List<String> fetchWarnings(String site, List<String> reachableSites) throws InterruptedException {
        List<String> unreachableSites = clientsBySite.keySet().stream()
                .filter(origin -> !reachableSites.contains(origin))
                .toList();
        try (SiteReadiness readiness = new SiteReadiness(deployment.getConfig(site), site)) {
            return readiness.fetchWarnings(unreachableSites);
        } catch (IOException e) {
            return List.of("The workers of " + site + " cannot be asked whether they run, or which records they lack: "
                    + e.getMessage());
        }
    }

    private void awaitTarget(Route current, String site) throws IOException, InterruptedException {
        if (readinessTimeout == null) {
            return;
        }
        List<String> failures;
        Admin admin = getClients(current.activeSite()).createAdmin("switch");
        try (SiteReadiness readiness = new SiteReadiness(deployment.getConfig(site), site)) {
            failures = readiness.awaitReadiness(
                    readinessTimeout, groupIds -> FormerMembers.selectRouteGroups(admin, current, groupIds));
        } finally {
            admin.close(Duration.ZERO);
        }
        if (!failures.isEmpty()) {
            throw new IOException("Site " + site + " is not ready: " + String.join(" ", failures)
                    + " With --force, the clients move now and can repeat more records.");
        }
    }

    private void storeAtSites(Route route, List<String> reachableSites) throws IOException, InterruptedException {
        try (Admin admin = getClients(route.activeSite()).createAdmin("switch")) {
            if (route.arrivalGeneration() == route.generation()) {
                FormerMembers.removeMembers(admin, route);
            }
            storeRoute(route.activeSite(), route);
        } catch (KafkaException e) {
            throw new IOException("Cannot switch route '" + route.name() + "' to " + route.activeSite() + ": " + e, e);
        }
        for (String site : reachableSites) {
            try {
                if (!site.equals(route.activeSite())) {
                    storeRoute(site, route);
                }
            } catch (KafkaException e) {
                LOG.warn("Site {} has not stored {}: {}", site, route, e.toString());
            }
        }
    }

    private void storeRoute(String site, Route route) {
        deployment.appendRecords(
                site, Route.TOPIC, List.of(new TopicAppender.Entry(route.encodeKey(), route.encodeValue())));
    }

    private KafkaClients getClients(String site) {
        return requireNonNull(clientsBySite.get(site));
    }
}
