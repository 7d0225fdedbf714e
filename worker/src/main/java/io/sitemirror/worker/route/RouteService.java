package io.sitemirror.worker.route;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.RouteConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.BackgroundThread;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAppender;
import io.sitemirror.worker.topic.reconcile.CycleProblems;
import io.sitemirror.worker.topic.reconcile.TopicManager;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * While this worker is the leader of a configuration with routes, it stores the generations that other sites have, and prepares
 * the producers' topics. It writes only what a peer has just sent, so a restored site regains no generation by itself.
 */
public final class RouteService implements AutoCloseable {
    private static final Duration CYCLE_INTERVAL = Duration.ofSeconds(2);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

    /** What the service uses of its worker. */
    public record Context(
            String site,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            Admin admin,
            Transport transport,
            Membership membership,
            ObservableValue<TopicCatalog> catalog,
            TopicManager topics,
            InternalTopics internalTopics,
            ProblemRegistry problems) {}

    private final BackgroundThread thread = new BackgroundThread("routes");
    private final Context context;
    private final CycleProblems problems;
    private final SmallTopic routesTopic;
    private @Nullable TopicPreparer preparer;

    /** Null unless the last read has succeeded. */
    private volatile @Nullable RouteTable localTable;

    private RouteService(Context context) {
        this.context = context;
        problems = new CycleProblems(context.site(), context.problems());
        routesTopic = new SmallTopic(Route.TOPIC, context.clients(), context.internalTopics());
    }

    /** Answers other sites on {@code executor}. */
    public static RouteService start(Context context, Executor executor) {
        RouteService service = new RouteService(context);
        Requests.serve(context.transport(), Service.ROUTES, executor, (peerSite, request) -> {
            RouteTable table = service.localTable;
            return table == null
                    ? failedFuture(new IOException("This worker has not read the routes"))
                    : completedFuture(Json.encode(table));
        });
        service.thread.start(service::runCycle, service::reportFailure);
        return service;
    }

    @Override
    public void close() {
        thread.close();
    }

    private void runCycle() {
        MirrorConfig config = context.config().get();
        if (config.routes().isEmpty() || !context.membership().isLeaderOf(context.site())) {
            localTable = null;
            preparer = null;
            routesTopic.close();
        } else {
            Map<String, Route> routes = replicateRoutes(config);
            if (preparer == null) {
                preparer = new TopicPreparer(context, problems);
            }
            preparer.prepareTopics(config, routes);
        }
        problems.finishCycle();
        LockSupport.parkNanos(CYCLE_INTERVAL.toNanos());
    }

    private Map<String, Route> replicateRoutes(MirrorConfig config) {
        readTable();
        Map<String, RouteTable> peerTables = fetchPeerTables(config);
        // A switch may have been stored meanwhile.
        Collection<Route> missingRoutes = readTable().findMissingRoutes(context.site(), config, peerTables);
        routesTopic.appendRecords(missingRoutes.stream()
                .map(route -> new TopicAppender.Entry(route.encodeKey(), route.encodeValue()))
                .toList());
        Map<String, Route> routes = (missingRoutes.isEmpty() ? requireNonNull(localTable) : readTable()).decodeRoutes();
        routes.forEach((name, route) -> checkSlots(route, config.routes().get(name)));
        return routes;
    }

    private RouteTable readTable() {
        try {
            RouteTable table = RouteTable.fromRecords(routesTopic.readValues());
            localTable = table;
            return table;
        } catch (KafkaException e) {
            localTable = null;
            throw e;
        }
    }

    private Map<String, RouteTable> fetchPeerTables(MirrorConfig config) {
        Map<String, CompletableFuture<byte[]>> responses = new HashMap<>();
        context.membership().getAssignments().get().forEach((site, assignment) -> {
            if (config.getOtherSites(context.site()).contains(site)
                    && context.membership().isSiteReachable(site)) {
                responses.put(
                        site,
                        Requests.send(
                                context.transport(),
                                site,
                                assignment.leader().address(),
                                Service.ROUTES,
                                new byte[1],
                                REQUEST_TIMEOUT));
            }
        });
        Map<String, RouteTable> tables = new HashMap<>();
        responses.forEach((site, response) -> {
            try {
                RouteTable table = Json.decode(response.join(), RouteTable.class);
                if (table != null && table.records() != null && !table.records().containsValue(null)) {
                    tables.put(site, table);
                }
            } catch (CompletionException | IOException unanswered) {
                // Its leader is changing or unreachable, which has problems of its own. The next cycle asks again.
            }
        });
        return tables;
    }

    private void checkSlots(Route route, @Nullable RouteConfig config) {
        if (config != null && config.slots() != route.slots().slotCount()) {
            problems.report(
                    "route_slots_differ",
                    route.name(),
                    "The route keeps its " + route.slots().slotCount() + " slots, although the configuration has "
                            + config.slots() + ".",
                    "Restore that value. Other partition indexes need a route with another name.");
        }
    }

    private void reportFailure(KafkaException failure) {
        problems.report(
                "routes_unavailable",
                context.site(),
                "This site neither stores later switches nor prepares topics: " + failure,
                "Check the brokers and the workers' permissions; the operation is retried.");
    }
}
