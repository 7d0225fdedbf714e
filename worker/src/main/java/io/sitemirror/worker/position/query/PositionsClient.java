package io.sitemirror.worker.position.query;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.StatusRequest;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.wire.MessageCompression;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.status.SiteStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The blocking client behind the {@code positions} and {@code failover} commands. It talks to one site's workers. */
public final class PositionsClient {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    static final long MIN_POLL_INTERVAL_MS = 500;
    private static final int MAX_ATTEMPT_COUNT = 10;

    /** The target, the sources, the forwarding worker and the caller can then each work on a page. */
    private static final int CONCURRENT_PAGE_COUNT = 4;

    /** A response that reflects the lookups of its query, and the time that bounds the interval between its summaries. */
    private record TimedResponse(PositionsResponse response, long queryMs) {}

    final PollingClock clock;

    private final Executor pageExecutor;
    private final Transport transport;
    private final String site;
    private final List<HostPort> workers;

    /** Creates a client for {@code site}, whose identity {@code transport} must have. */
    public PositionsClient(Transport transport, String site, List<HostPort> workers) {
        this(
                transport,
                site,
                workers,
                PollingClock.SYSTEM,
                Executors.newFixedThreadPool(
                        CONCURRENT_PAGE_COUNT, task -> DaemonThreads.createThread("group-pages", task)));
    }

    public PositionsClient(
            Transport transport, String site, List<HostPort> workers, PollingClock clock, Executor pageExecutor) {
        this.pageExecutor = pageExecutor;
        this.clock = clock;
        this.transport = transport;
        this.site = site;
        this.workers = List.copyOf(workers);
    }

    /** Returns the positions of {@code group}, ordered by partition; none if it is unknown or excluded. */
    public List<PositionReport> getPositions(String group) throws IOException, InterruptedException {
        return sendRequest(PositionsRequest.newBuilder().setGroup(group).build()).getGroupsList().stream()
                .limit(1)
                .flatMap(summary -> summary.getPositionsList().stream()
                        .map(position -> new PositionReport(
                                position.getTopic(),
                                position.getPartition(),
                                position.getSource(),
                                position.getOriginOffset(),
                                position.getCommittedOffset(),
                                TranslationState.valueOf(position.getState()),
                                position.getMissingRecordCount(),
                                findAgeMs(summary, position),
                                List.copyOf(position.getConflictSitesList()))))
                .sorted(Comparator.comparing(PositionReport::topic).thenComparingInt(PositionReport::partition))
                .toList();
    }

    /** The commits that a rewind has lowered have an unknown age. */
    private @Nullable Long findAgeMs(GroupSummary summary, GroupSummary.Position position) {
        if (position.getRewound()) {
            return null;
        }
        return position.getSource().equals(site)
                ? Long.valueOf(0)
                : summary.getAgeMsMap().get(position.getSource());
    }

    /** Reports what a start of the matching groups at this site would do now. It waits only for the seeds that it causes. */
    public FailoverReport planFailover(MoveRequest request) throws IOException, InterruptedException {
        if (request.mode() == MoveRequest.Mode.PREVIEW) {
            return previewFailover(request);
        }
        FailoverRun run = new FailoverRun(site, request);
        FailoverReport report = assessFailover(run, Long.MAX_VALUE);
        int maxQueryCount = run.hasCommands() ? MAX_ATTEMPT_COUNT : 0;
        for (int count = 0; count < maxQueryCount && run.hasPendingGroups(); count++) {
            clock.sleep(count == 0 ? 0 : MIN_POLL_INTERVAL_MS);
            report = assessFailover(run, Long.MAX_VALUE);
        }
        return report;
    }

    /**
     * Waits until no matching group is pending or {@code timeout} has elapsed, and returns the last report. A conflict is
     * resolved in favor of this site once the group is active here or has stopped at the sources.
     *
     * @param onProgress receives each earlier report
     */
    public FailoverReport runFailover(MoveRequest request, Duration timeout, Consumer<FailoverReport> onProgress)
            throws IOException, InterruptedException {
        long startMs = clock.getMonotonicTimeMs();
        FailoverRun run = new FailoverRun(site, request);
        while (true) {
            FailoverReport report = assessFailover(run, getElapsedMs(startMs));
            if (!run.hasPendingGroups() || getElapsedMs(startMs) >= timeout.toMillis()) {
                return report;
            }
            onProgress.accept(report);
            // Reports are computed on the thread that translates positions.
            clock.sleep(MIN_POLL_INTERVAL_MS + report.groups().size() / 20);
        }
    }

    /** Returns the groups that depend on each lost site of {@code request}, in their order. It changes nothing. */
    public List<AffectedGroups> assessLosses(LossRequest request) throws IOException, InterruptedException {
        UnaryOperator<PositionsRequest> restrict = query -> query.toBuilder()
                .addAllOmittedSites(request.omittedSites())
                .setTransactionalOnly(request.transactionalOnly())
                .build();
        List<List<AffectedGroups>> pages = previewPages(
                request.move(),
                query -> sendUntilComplete(restrict.apply(query)),
                (run, page) -> run.assessLosses(page.response(), request, page.queryMs()));
        return IntStream.range(0, request.lostSites().size())
                .mapToObj(index -> AffectedGroups.mergePages(
                        pages.stream().map(page -> page.get(index)).toList(), request.maxGroupCount()))
                .toList();
    }

    /** Returns the groups that would be {@code OUTPUT_STRANDED} if one of {@code otherSites} were lost. It asks none of those. */
    public Map<String, Integer> countStrandedGroups(List<String> otherSites) throws IOException, InterruptedException {
        LossRequest request = new LossRequest(
                MoveRequest.createPreview(".*"), otherSites, otherSites, /* transactionalOnly= */ true, 0);
        return assessLosses(request).stream()
                .collect(Collectors.toMap(
                        AffectedGroups::lostSite,
                        groups -> groups.totals().stateCounts().getOrDefault(FailoverReport.State.OUTPUT_STRANDED, 0)));
    }

    /** Returns whether every other site confirms that no matching group has members or offsets there. */
    public boolean areGroupsUnknownElsewhere(String groupPattern) throws IOException, InterruptedException {
        PositionsResponse response = sendRequest(PositionsRequest.newBuilder()
                .setGroupPattern(groupPattern)
                .setIncludeUndescribed(true)
                .build());
        return response.getCompleteSitesList().containsAll(response.getSitesList())
                && response.getGroupsList().stream()
                        .allMatch(summary -> summary.getSite().equals(site));
    }

    private FailoverReport previewFailover(MoveRequest request) throws IOException, InterruptedException {
        List<FailoverReport> pages = previewPages(
                request,
                this::sendUntilComplete,
                (run, page) -> run.applyResponse(page.response(), page.queryMs(), Long.MAX_VALUE));
        return new FailoverReport(
                site,
                pages.stream()
                        .flatMap(page -> page.unreachableSites().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                pages.stream()
                        .flatMap(page -> page.groups().stream())
                        .sorted(Comparator.comparing(FailoverReport.Group::group))
                        .toList());
    }

    /** A preview sends no commands, so each page has a run of its own. */
    private <T> List<T> previewPages(
            MoveRequest request, PagedQuery.Sender sender, BiFunction<FailoverRun, TimedResponse, T> assessPage)
            throws IOException, InterruptedException {
        return new PagedQuery(sender, clock, pageExecutor)
                .readPages(new FailoverRun(site, request).createRequest(), (response, startMs, pageSender) -> {
                    FailoverRun run = new FailoverRun(site, request);
                    return assessPage.apply(run, completeResponse(run, response, startMs, pageSender));
                });
    }

    private FailoverReport assessFailover(FailoverRun run, long elapsedMs) throws IOException, InterruptedException {
        long startMs = clock.getMonotonicTimeMs();
        TimedResponse result = completeResponse(run, sendRequest(run.createRequest()), startMs, this::sendRequest);
        return run.applyResponse(result.response(), result.queryMs(), elapsedMs);
    }

    /** Repeats the query as {@code run} requires, and gives it the lags. */
    private TimedResponse completeResponse(
            FailoverRun run, PositionsResponse firstResponse, long startMs, PagedQuery.Sender sender)
            throws IOException, InterruptedException {
        long queryStartMs = startMs;
        PositionsResponse response = firstResponse;
        if (run.needsSecondQuery(response)) {
            clock.sleep(MIN_POLL_INTERVAL_MS);
            queryStartMs = clock.getMonotonicTimeMs();
            response = sender.sendRequest(run.createRequest());
        }
        if (run.addSeededTopics(response)) {
            queryStartMs = clock.getMonotonicTimeMs();
            response = sender.sendRequest(run.createRequest());
        }
        long queryMs = getElapsedMs(queryStartMs);
        if (FailoverRun.needsLags(response)) {
            run.setLags(fetchLagsMs());
        }
        return new TimedResponse(response, queryMs);
    }

    private Map<String, Long> fetchLagsMs() throws IOException, InterruptedException {
        return sendToAnyWorker(worker -> StatusRequest.SITE_STATUS.send(transport, site, worker, REQUEST_TIMEOUT))
                .flows()
                .stream()
                .collect(Collectors.toMap(SiteStatus.Flow::origin, SiteStatus.Flow::computeCompleteAgeMs));
    }

    PositionsResponse sendRequest(PositionsRequest request) throws IOException, InterruptedException {
        return request.hasGroup()
                ? sendUntilComplete(request)
                : new PagedQuery(this::sendUntilComplete, clock, pageExecutor).queryAllPages(request);
    }

    private PositionsResponse sendUntilComplete(PositionsRequest request) throws IOException, InterruptedException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            PositionsResponse response =
                    PositionsResponse.parseFrom(MessageCompression.decompress(sendToAnyWorker(worker -> Requests.send(
                            transport, site, worker, Service.POSITIONS, request.toByteArray(), REQUEST_TIMEOUT))));
            if (!response.getError().isEmpty()) {
                throw new IOException(response.getError());
            }
            if (response.getCompleteSitesList().contains(site)
                    || (request.getPageCount() == 1
                            && response.getCoveredGroupsList().stream()
                                    .anyMatch(covered -> covered.getSite().equals(site)))) {
                return response;
            }
            clock.sleep(MIN_POLL_INTERVAL_MS);
        }
        throw new IOException("Some positions of site " + site + " have no running worker; see `sitemirror status`.");
    }

    private <T> T sendToAnyWorker(Function<HostPort, CompletableFuture<T>> sendRequest)
            throws IOException, InterruptedException {
        List<String> failures = new ArrayList<>();
        for (HostPort worker : workers) {
            try {
                return sendRequest.apply(worker).get();
            } catch (ExecutionException e) {
                failures.add(worker + ": " + e.getCause());
            }
        }
        throw new IOException("No worker of site " + site + " answered: " + String.join("; ", failures));
    }

    long getElapsedMs(long startMs) {
        return clock.getMonotonicTimeMs() - startMs;
    }
}
