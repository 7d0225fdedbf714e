package io.sitemirror.gateway.route;

import io.sitemirror.gateway.site.TopicTail;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.route.Route;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Follows a route at every site. It needs no quorum: with only its active site reachable, a gateway keeps serving. */
public final class RouteWatcher implements AutoCloseable {
    private final Map<String, TopicTail> tails = new ConcurrentSkipListMap<>();
    private final ProblemRegistry problems;
    private final String name;
    private final Consumer<Route> listener;
    private @Nullable Route latestRoute;
    private @Nullable Route reportedRoute;

    /** {@code listener} receives each later generation, on any thread but one at a time. */
    public RouteWatcher(
            String name, Map<String, KafkaClients> clientsBySite, ProblemRegistry problems, Consumer<Route> listener) {
        this.name = name;
        this.problems = problems;
        this.listener = listener;
        clientsBySite.forEach(this::addSite);
    }

    /** Follows the route at {@code site} too, unless it does already. */
    public synchronized void addSite(String site, KafkaClients clients) {
        tails.computeIfAbsent(
                site, unused -> new TopicTail(clients, site, Route.TOPIC, this::applyRecord, this::reportRoute));
    }

    public void removeSite(String site) {
        Optional.ofNullable(tails.remove(site)).ifPresent(TopicTail::close);
    }

    /** Waits until every site has been read to its end, at most for {@code timeout}, and returns those that have. */
    List<String> awaitSites(Duration timeout) {
        TopicTail.awaitLoaded(tails.values())
                .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return tails.entrySet().stream()
                .filter(entry -> entry.getValue().getLoaded().isDone())
                .map(Map.Entry::getKey)
                .toList();
    }

    synchronized @Nullable Route getLatestRoute() {
        return latestRoute;
    }

    @Override
    public void close() {
        tails.values().forEach(TopicTail::close);
    }

    private synchronized void applyRecord(ConsumerRecord<byte[], byte[]> record) {
        Route route = Route.decodeRecord(record.key(), record.value());
        if (route == null || !route.name().equals(name) || !route.supersedes(latestRoute)) {
            return;
        }
        if (latestRoute != null && !route.slots().isExtensionOf(latestRoute.slots())) {
            problems.report(
                    "route_renumbered",
                    name,
                    "The gateway ignores " + route + ", which would renumber the partitions of " + latestRoute + ".",
                    "Define a route with another name, and restart the gateways and their clients with it.");
            return;
        }
        latestRoute = route;
    }

    /** Runs after a site's records, so that a starting gateway does not follow each earlier generation in turn. */
    private synchronized void reportRoute() {
        if (latestRoute != null && !latestRoute.equals(reportedRoute)) {
            reportedRoute = latestRoute;
            listener.accept(latestRoute);
        }
    }
}
