package io.sitemirror.worker.http;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.StatusRequest;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.PeerTraffic;
import io.sitemirror.worker.status.Readiness;
import io.sitemirror.worker.status.SiteAggregator;
import io.sitemirror.worker.status.SiteAggregator.LinkBudget;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.WorkerReport;
import io.sitemirror.worker.status.WorkerReporter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects the reports of a site's workers over {@link Service#STATUS}, without contacting brokers. Only
 * readiness can involve other sites.
 *
 * <p>The scopes of its {@link StatusRequest}s are 0 for the worker, 1 for the site, 2 for nothing, and 3 for the worker's
 * connected sites.
 */
public final class StatusService {
    static final String GROUP_UNAVAILABLE = "worker_group_unavailable";

    private static final StatusRequest<WorkerReport> WORKER_REQUEST = new StatusRequest<>(0, WorkerReport.class);
    private static final byte[] PING_REQUEST = {1, 2};
    private static final StatusRequest<Connections> CONNECTIONS_REQUEST = new StatusRequest<>(3, Connections.class);
    private static final Duration WORKER_TIMEOUT = Duration.ofMillis(800);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration MAX_CONFIRMATION_AGE = Duration.ofSeconds(2);
    private static final Duration MAX_PEER_RESPONSE_AGE = Duration.ofSeconds(1);

    record Connections(@JsonSetter(nulls = Nulls.AS_EMPTY) Set<String> sites) {}

    private record PeerResponse(@Nullable Set<String> connectedSites, long receivedNanos) {}

    /** Concurrent requests share a response, because all applications of a site may ask for readiness at once. */
    private final Map<String, PeerResponse> peerResponses = new ConcurrentHashMap<>();

    private final String site;
    private final ObservableValue<MirrorConfig> config;
    private final Transport transport;
    private final Membership membership;
    private final WorkerReporter reporter;

    /** Completes with the time at which the group coordinator has answered. */
    private @Nullable CompletableFuture<Long> confirmation;

    public StatusService(
            String site,
            ObservableValue<MirrorConfig> config,
            Transport transport,
            Membership membership,
            WorkerReporter reporter) {
        this.site = site;
        this.config = config;
        this.transport = transport;
        this.membership = membership;
        this.reporter = reporter;
    }

    /** Tests that a worker of any site answers at {@code address} and accepts the local certificate. */
    public static CompletableFuture<byte[]> pingWorker(
            Transport transport, String site, HostPort address, Duration timeout) {
        return Requests.send(transport, site, address, Service.STATUS, PING_REQUEST, timeout);
    }

    /** Answers workers and commands, and passes the requests of further scopes to {@code overview}. */
    public void serve(Executor executor, Requests.Handler overview) {
        Requests.serve(transport, Service.STATUS, executor, (peerSite, request) -> {
            if (Arrays.equals(request, PING_REQUEST)) {
                return CompletableFuture.completedFuture(Json.encode(Map.of()));
            }
            if (CONNECTIONS_REQUEST.matches(request)) {
                return CompletableFuture.completedFuture(Json.encode(listConnections()));
            }
            if (peerSite.equals(site) && WORKER_REQUEST.matches(request)) {
                return CompletableFuture.completedFuture(Json.encode(reporter.createReport()));
            }
            if (peerSite.equals(site) && StatusRequest.SITE_STATUS.matches(request)) {
                return collectSiteStatus().thenApply(Json::encode);
            }
            return overview.handle(peerSite, request);
        });
    }

    /** Returns whether this worker is in its site's last known assignment. */
    boolean isMember() {
        SiteAssignment assignment = membership.getAssignments().get().get(site);
        return assignment != null && assignment.workers().contains(membership.getSelf());
    }

    boolean reachesCoordinator() {
        return !reporter.hasProblem(GROUP_UNAVAILABLE);
    }

    WorkerReport createWorkerReport() {
        return reporter.createReport();
    }

    String getSite() {
        return site;
    }

    public CompletableFuture<SiteStatus> collectSiteStatus() {
        WorkerInfo self = membership.getSelf();
        SiteAssignment assignment = membership.getAssignments().get().get(site);
        List<WorkerInfo> workers = assignment == null ? List.of(self) : assignment.workers();
        Map<WorkerInfo, WorkerReport> reports = new ConcurrentHashMap<>();
        CompletableFuture<?>[] responses = workers.stream()
                .map(worker -> requestReport(worker).thenAccept(report -> reports.put(worker, report)))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(responses)
                .handle((unused, unreachableWorkerFailure) -> SiteAggregator.aggregate(
                        site,
                        config.get().getOtherSites(site),
                        getLinkBudgets(),
                        workers.stream()
                                .map(worker -> new SiteStatus.Worker(
                                        worker.address().toString(),
                                        assignment != null && worker.equals(assignment.leader()),
                                        reports.containsKey(worker)))
                                .toList(),
                        List.copyOf(reports.values())));
    }

    /** Blocks until the local workers and, if a site is unreachable, those of the reachable sites have answered. */
    Readiness assessReadiness(List<String> ignoredSites, Set<Readiness.Condition> acceptedConditions) {
        SiteStatus status = collectSiteStatus().join();
        Readiness readiness = new Readiness(status, ignoredSites, acceptedConditions);
        if (readiness.getFailures().isEmpty() && !hasRecentConfirmation()) {
            readiness.addUnansweredBrokers();
        }
        if (readiness.hasPresumedDarkSites()) {
            List<String> connectedPeers = status.peers().stream()
                    .filter(peer -> peer.connectionCount() > 0)
                    .map(peer -> peer.site())
                    .toList();
            boolean allIgnored = ignoredSites.containsAll(connectedPeers);
            connectedPeers.stream()
                    .filter(peer -> allIgnored || !ignoredSites.contains(peer))
                    .forEach(peer -> readiness.checkPeerConnections(peer, getConnectedSites(peer)));
        }
        return readiness;
    }

    /** Idle copies and positions stay current without a broker, so only an answer of one shows that the cluster runs. */
    private boolean hasRecentConfirmation() {
        CompletableFuture<Long> latest;
        synchronized (this) {
            long nowNanos = System.nanoTime();
            if (confirmation == null
                    || (confirmation.isDone() && nowNanos - confirmation.join() > MAX_CONFIRMATION_AGE.toNanos())) {
                CompletableFuture<Long> requested = new CompletableFuture<>();
                membership.confirmAssignment(Runnable::run, assignment -> requested.complete(System.nanoTime()));
                confirmation = requested;
            }
            latest = confirmation;
        }
        return latest.thenApply(unused -> true)
                .completeOnTimeout(false, CONFIRMATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private Connections listConnections() {
        return new Connections(reporter.createReport().current().traffic().stream()
                .filter(traffic -> traffic.connectionCount() > 0)
                .map(PeerTraffic::site)
                .collect(Collectors.toSet()));
    }

    private @Nullable Set<String> getConnectedSites(String peer) {
        return peerResponses
                .compute(
                        peer,
                        (unused, cached) -> cached != null
                                        && System.nanoTime() - cached.receivedNanos() < MAX_PEER_RESPONSE_AGE.toNanos()
                                ? cached
                                : new PeerResponse(fetchConnectedSites(peer), System.nanoTime()))
                .connectedSites();
    }

    /** Returns null if no worker of {@code peer} answers. */
    private @Nullable Set<String> fetchConnectedSites(String peer) {
        SiteAssignment assignment = membership.getAssignments().get().get(peer);
        List<WorkerInfo> workers = assignment == null ? List.of() : assignment.workers();
        Queue<Connections> responses = new ConcurrentLinkedQueue<>();
        CompletableFuture.allOf(workers.stream()
                        .map(worker ->
                                requestConnections(peer, worker.address()).thenAccept(responses::add))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(unreachableWorkerFailure -> null)
                .join();
        return responses.isEmpty()
                ? null
                : responses.stream()
                        .flatMap(response -> response.sites().stream())
                        .collect(Collectors.toSet());
    }

    /** An earlier release closes the connection. Its response to a ping lists no site, so the presumption then stands. */
    private CompletableFuture<Connections> requestConnections(String peer, HostPort address) {
        return CONNECTIONS_REQUEST
                .send(transport, peer, address, PEER_TIMEOUT)
                .exceptionallyCompose(failure -> failure.getCause() instanceof TimeoutException
                        ? CompletableFuture.failedFuture(failure)
                        : pingWorker(transport, peer, address, PEER_TIMEOUT)
                                .thenApply(unused -> new Connections(Set.of())));
    }

    MirrorConfig getConfig() {
        return config.get();
    }

    List<LinkBudget> getLinkBudgets() {
        List<LinkBudget> budgets = new ArrayList<>();
        config.get().links().forEach((name, link) -> {
            if (!link.getRemoteSites(site).isEmpty()) {
                budgets.add(new LinkBudget(
                        name, link.getRemoteSites(site), link.budget().bitsPerSecond()));
            }
        });
        return budgets;
    }

    private CompletableFuture<WorkerReport> requestReport(WorkerInfo worker) {
        return worker.equals(membership.getSelf())
                ? CompletableFuture.completedFuture(reporter.createReport())
                : WORKER_REQUEST.send(transport, site, worker.address(), WORKER_TIMEOUT);
    }
}
