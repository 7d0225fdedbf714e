package io.sitemirror.worker.position.query;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.wire.MessageCompression;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The blocking client behind the {@code positions} and {@code failover} commands. It talks to one site's workers. */
public final class PositionsClient {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final long MIN_POLL_INTERVAL_MS = 500;
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final Transport transport;
    private final String site;
    private final List<HostPort> workers;

    /** Creates a client for {@code site}, whose identity {@code transport} must have. */
    public PositionsClient(Transport transport, String site, List<HostPort> workers) {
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
                                position.getSource().equals(site)
                                        ? Long.valueOf(0)
                                        : summary.getAgeMsMap().get(position.getSource()),
                                List.copyOf(position.getConflictSitesList()))))
                .sorted(Comparator.comparing(PositionReport::topic).thenComparingInt(PositionReport::partition))
                .toList();
    }

    /**
     * Reports what moving the matching groups to this site now would do, and changes nothing.
     *
     * @param source the only site to move groups from, or null for all
     */
    public FailoverReport planFailover(NamePattern groups, @Nullable String source)
            throws IOException, InterruptedException {
        return assessFailover(new FailoverRun(groups.toString(), site, source), Long.MAX_VALUE);
    }

    /**
     * Waits until no matching group is pending or {@code timeout} has elapsed, and returns the last report. A conflict is
     * resolved in favor of this site once the group is active here or has stopped at the sources.
     *
     * @param source the only site to move groups from, or null for all
     * @param onProgress receives each earlier report
     */
    public FailoverReport runFailover(
            NamePattern groups, @Nullable String source, Duration timeout, Consumer<FailoverReport> onProgress)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        FailoverRun run = new FailoverRun(groups.toString(), site, source);
        while (true) {
            FailoverReport report = assessFailover(run, getElapsedMs(startNanos));
            if (!run.hasPendingGroups() || getElapsedMs(startNanos) >= timeout.toMillis()) {
                return report;
            }
            onProgress.accept(report);
            // Reports are computed on the thread that translates positions.
            Thread.sleep(MIN_POLL_INTERVAL_MS + report.groups().size() / 20);
        }
    }

    /** Throws {@link IOException} unless all sites report within {@code timeout} that {@code group} is not active. */
    public void waitUntilGroupStops(String group, Duration timeout) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            PositionsResponse response = sendRequest(PositionsRequest.newBuilder()
                    .setGroupPattern(Pattern.quote(group))
                    .setIncludeMembers(true)
                    .build());
            List<String> reasons = Stream.concat(
                            response.getGroupsList().stream()
                                    .filter(GroupSummary::getActive)
                                    .map(summary -> "It has members or recent commits at " + summary.getSite() + "."),
                            response.getSitesList().stream()
                                    .filter(name ->
                                            !response.getCompleteSitesList().contains(name))
                                    .map(name -> "Site " + name + " does not answer."))
                    .distinct()
                    .toList();
            if (reasons.isEmpty()) {
                return;
            }
            if (getElapsedMs(startNanos) >= timeout.toMillis()) {
                throw new IOException(String.join(" ", reasons));
            }
            Thread.sleep(MIN_POLL_INTERVAL_MS);
        }
    }

    private FailoverReport assessFailover(FailoverRun run, long elapsedMs) throws IOException, InterruptedException {
        long queryNanos = System.nanoTime();
        PositionsResponse response = sendRequest(run.createRequest());
        if (run.needsSecondQuery(response)) {
            Thread.sleep(MIN_POLL_INTERVAL_MS);
            queryNanos = System.nanoTime();
            response = sendRequest(run.createRequest());
        }
        if (run.addSeededTopics(response)) {
            queryNanos = System.nanoTime();
            response = sendRequest(run.createRequest());
        }
        return run.applyResponse(response, getElapsedMs(queryNanos), elapsedMs);
    }

    private PositionsResponse sendRequest(PositionsRequest request) throws IOException, InterruptedException {
        return request.hasGroup()
                ? sendUntilComplete(request)
                : PagedQuery.queryPages(request, this::sendUntilComplete);
    }

    private PositionsResponse sendUntilComplete(PositionsRequest request) throws IOException, InterruptedException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            PositionsResponse response =
                    PositionsResponse.parseFrom(MessageCompression.decompress(sendToAnyWorker(request.toByteArray())));
            if (!response.getError().isEmpty()) {
                throw new IOException(response.getError());
            }
            if (response.getCompleteSitesList().contains(site)) {
                return response;
            }
            Thread.sleep(MIN_POLL_INTERVAL_MS);
        }
        throw new IOException("Some positions of site " + site + " have no running worker; see `sitemirror status`.");
    }

    private byte[] sendToAnyWorker(byte[] request) throws IOException, InterruptedException {
        List<String> failures = new ArrayList<>();
        for (HostPort worker : workers) {
            try {
                return Requests.send(transport, site, worker, Service.POSITIONS, request, REQUEST_TIMEOUT)
                        .get();
            } catch (ExecutionException e) {
                failures.add(worker + ": " + e.getCause());
            }
        }
        throw new IOException("No worker of site " + site + " answered: " + String.join("; ", failures));
    }

    private static long getElapsedMs(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
