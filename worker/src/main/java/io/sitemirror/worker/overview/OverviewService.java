package io.sitemirror.worker.overview;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.StatusRequest;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.TopicStatus;
import io.sitemirror.worker.topic.TopicCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Collects the topics of a site's workers, and the summaries of all sites. It contacts no broker. */
public final class OverviewService implements Requests.Handler {
    static final StatusRequest<TopicReport> SITE_TOPICS = new StatusRequest<>(5, TopicReport.class);
    static final StatusRequest<Overview> ALL_SITES = new StatusRequest<>(7, Overview.class);

    private static final StatusRequest<TopicStatus[]> WORKER_TOPICS = new StatusRequest<>(4, TopicStatus[].class);

    /** The only request that another site may send. */
    private static final StatusRequest<SiteSummary> SITE_SUMMARY = new StatusRequest<>(6, SiteSummary.class);

    private static final Duration WORKER_TIMEOUT = Duration.ofMillis(1_500);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);

    /** The first answer counts, so that one failed worker costs no time. */
    private static final int ASKED_PEER_WORKER_COUNT = 2;

    /** What the service reads of its worker. */
    public record Context(
            String site,
            ObservableValue<MirrorConfig> config,
            ObservableValue<TopicCatalog> catalog,
            Transport transport,
            Membership membership,
            Supplier<CompletableFuture<SiteStatus>> siteStatus,
            Supplier<CompletableFuture<List<TopicStatus>>> workerTopics) {}

    private final Context context;

    public OverviewService(Context context) {
        this.context = context;
    }

    @Override
    public CompletableFuture<byte[]> handle(String peerSite, byte[] request) throws IOException {
        if (SITE_SUMMARY.matches(request)) {
            return summarizeSite(context.siteStatus().get(), peerSite).thenApply(Json::encode);
        }
        if (!peerSite.equals(context.site())) {
            throw new IOException("Site " + peerSite + " may not read the status of site " + context.site());
        }
        if (WORKER_TOPICS.matches(request)) {
            return context.workerTopics().get().thenApply(Json::encode);
        }
        if (SITE_TOPICS.matches(request)) {
            return collectTopics(context.siteStatus().get()).thenApply(Json::encode);
        }
        if (ALL_SITES.matches(request)) {
            return collectOverview().thenApply(Json::encode);
        }
        throw new IOException("Unknown status request of " + request.length + " bytes");
    }

    private CompletableFuture<TopicReport> collectTopics(CompletableFuture<SiteStatus> status) {
        return collectAnswers(listWorkers(context.site()).stream()
                        .map(worker -> WORKER_TOPICS.send(
                                context.transport(), context.site(), worker.address(), WORKER_TIMEOUT))
                        .toList())
                .thenCombine(
                        status,
                        (shares, site) -> TopicReport.aggregateShares(
                                context.catalog().get(),
                                site.flows(),
                                shares.stream().flatMap(Arrays::stream).toList()));
    }

    private CompletableFuture<SiteSummary> summarizeSite(CompletableFuture<SiteStatus> status, String receiver) {
        return status.thenCombine(
                collectTopics(status),
                (site, topics) -> SiteSummary.summarizeSite(site, topics, topic -> isVisibleTo(topic, receiver)));
    }

    private boolean isVisibleTo(TopicStatus topic, String receiver) {
        String originName = topic.topic().substring(topic.origin().length() + 1);
        return receiver.equals(context.site())
                || receiver.equals(topic.origin())
                || context.config().get().hasFlow(topic.origin(), receiver, originName);
    }

    private CompletableFuture<Overview> collectOverview() {
        CompletableFuture<SiteStatus> localStatus = context.siteStatus().get();
        CompletableFuture<SiteSummary> localSummary = summarizeSite(localStatus, context.site());
        return localStatus.thenCompose(status -> {
            List<String> peers =
                    status.peers().stream().map(SiteStatus.Peer::site).toList();
            return collectAnswers(Stream.concat(
                                    Stream.of(localSummary),
                                    peers.stream()
                                            .filter(peer -> !status.listUnreachableSites()
                                                    .contains(peer))
                                            .map(this::requestSummary))
                            .toList())
                    .thenApply(summaries -> Overview.combineSummaries(
                            summaries,
                            peers.stream()
                                    .filter(peer -> summaries.stream()
                                            .noneMatch(summary -> summary.site().equals(peer)))
                                    .toList(),
                            status.problems()));
        });
    }

    private CompletableFuture<SiteSummary> requestSummary(String peer) {
        CompletableFuture<SiteSummary> firstAnswer = new CompletableFuture<>();
        CompletableFuture<SiteSummary> noAnswer = collectAnswers(listWorkers(peer).stream()
                        .limit(ASKED_PEER_WORKER_COUNT)
                        .map(worker -> SITE_SUMMARY
                                .send(context.transport(), peer, worker.address(), PEER_TIMEOUT)
                                .thenApply(firstAnswer::complete))
                        .toList())
                .thenCompose(answers -> answers.isEmpty()
                        ? CompletableFuture.failedFuture(new IOException("No worker of site " + peer + " answers"))
                        : firstAnswer);
        return firstAnswer.applyToEither(noAnswer, Function.identity());
    }

    private List<WorkerInfo> listWorkers(String site) {
        SiteAssignment assignment = context.membership().getAssignments().get().get(site);
        return assignment == null ? List.of() : assignment.workers();
    }

    /** Returns the results of the {@code requests} that succeed, in their order. */
    private static <T> CompletableFuture<List<T>> collectAnswers(List<CompletableFuture<T>> requests) {
        return CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
                .handle((unused, failure) -> requests.stream()
                        .filter(request -> !request.isCompletedExceptionally())
                        .map(CompletableFuture::join)
                        .toList());
    }
}
