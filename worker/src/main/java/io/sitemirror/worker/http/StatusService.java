package io.sitemirror.worker.http;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.SiteAggregator;
import io.sitemirror.worker.status.SiteAggregator.LinkBudget;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.WorkerReport;
import io.sitemirror.worker.status.WorkerReporter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Collects the reports of a site's workers over {@link Service#STATUS}, without contacting brokers or other sites.
 *
 * <p>Wire format: a request is a version byte (1) and a scope byte (0 worker, 1 site, 2 nothing); the response is JSON.
 */
public final class StatusService {
    private static final byte[] WORKER_REQUEST = {1, 0};
    private static final byte[] SITE_REQUEST = {1, 1};
    private static final byte[] PING_REQUEST = {1, 2};
    private static final Duration WORKER_TIMEOUT = Duration.ofMillis(800);

    private final String site;
    private final ObservableValue<MirrorConfig> config;
    private final Transport transport;
    private final Membership membership;
    private final WorkerReporter reporter;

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

    /** Asks the worker at {@code address} for the status of its whole site. */
    public static CompletableFuture<SiteStatus> requestSiteStatus(
            Transport transport, String site, HostPort address, Duration timeout) {
        return Requests.send(transport, site, address, Service.STATUS, SITE_REQUEST, timeout)
                .thenApply(json -> decode(json, SiteStatus.class));
    }

    /** Tests that a worker of any site answers at {@code address} and accepts the local certificate. */
    public static CompletableFuture<byte[]> pingWorker(
            Transport transport, String site, HostPort address, Duration timeout) {
        return Requests.send(transport, site, address, Service.STATUS, PING_REQUEST, timeout);
    }

    /** Answers workers and commands of the local site. */
    public void serve(Executor executor) {
        Requests.serve(transport, Service.STATUS, executor, (peerSite, request) -> {
            if (Arrays.equals(request, PING_REQUEST)) {
                return CompletableFuture.completedFuture(Json.encode(Map.of()));
            }
            if (!peerSite.equals(site)) {
                throw new IOException("Site " + peerSite + " may not read the status of site " + site);
            }
            if (Arrays.equals(request, WORKER_REQUEST)) {
                return CompletableFuture.completedFuture(Json.encode(reporter.createReport()));
            }
            if (Arrays.equals(request, SITE_REQUEST)) {
                return collectSiteStatus().thenApply(Json::encode);
            }
            throw new IOException("Unknown status request of " + request.length + " bytes");
        });
    }

    /** Returns whether this worker is in its site's last known assignment. */
    boolean isMember() {
        SiteAssignment assignment = membership.getAssignments().get().get(site);
        return assignment != null && assignment.workers().contains(membership.getSelf());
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
                : Requests.send(transport, site, worker.address(), Service.STATUS, WORKER_REQUEST, WORKER_TIMEOUT)
                        .thenApply(json -> decode(json, WorkerReport.class));
    }

    private static <T> T decode(byte[] json, Class<T> type) {
        try {
            return Json.decode(json, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
