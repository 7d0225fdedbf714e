package io.sitemirror.worker.overview;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.StatusRequest;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.position.query.AffectedGroups;
import io.sitemirror.worker.position.query.LossRequest;
import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.status.SiteStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** The blocking client behind {@code audit}, {@code status} and the status page. It talks to one worker of its own site. */
public record SiteClient(Transport transport, String site, HostPort worker, PositionsClient positions) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    public SiteStatus fetchStatus() throws IOException {
        return waitForResponse(sendRequest(StatusRequest.SITE_STATUS));
    }

    public TopicReport fetchTopics() throws IOException {
        return waitForResponse(sendRequest(OverviewService.SITE_TOPICS));
    }

    public Overview fetchOverview() throws IOException {
        return waitForResponse(sendRequest(OverviewService.ALL_SITES));
    }

    /** Returns one audit for each of {@code lostSites}, from a single query of the groups. */
    public List<Audit> auditLosses(List<String> lostSites, Audit.Options options)
            throws IOException, InterruptedException {
        long requestTimeMs = System.currentTimeMillis();
        CompletableFuture<TopicReport> topicsResponse = sendRequest(OverviewService.SITE_TOPICS);
        SiteStatus status = fetchStatus();
        List<AffectedGroups> groups = positions.assessLosses(new LossRequest(
                options.move(),
                lostSites,
                status.listUnreachableSites(),
                /* transactionalOnly= */ false,
                options.maxGroupCount()));
        TopicReport topics = waitForResponse(topicsResponse);
        return groups.stream()
                .map(affected -> Audit.combineReports(requestTimeMs, status, topics, affected, options))
                .toList();
    }

    private <T> CompletableFuture<T> sendRequest(StatusRequest<T> request) {
        return request.send(transport, site, worker, TIMEOUT);
    }

    private <T> T waitForResponse(CompletableFuture<T> response) throws IOException {
        try {
            return response.join();
        } catch (CompletionException e) {
            throw new IOException(
                    "Worker " + worker + " did not return the report, as one of an earlier release may not: "
                            + ExceptionUtils.getRootCauseMessage(e),
                    e);
        }
    }
}
