package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.OutageLog.Kind;
import io.sitemirror.testbed.launcher.Testbed;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Injects the faults that suspend promises, and tells the checker. Worker faults suspend none. */
public final class SiteFaults {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(5);

    /** Each request makes the worker connect to all workers of its site. */
    private static final Duration READY_POLL_INTERVAL = Duration.ofSeconds(1);

    private final Experiment experiment;
    private final Testbed testbed;
    private final HistoryChecker checker;

    public SiteFaults(Experiment experiment) {
        this.experiment = experiment;
        testbed = experiment.getTestbed();
        checker = experiment.getChecker();
    }

    public void cutSite(String site) {
        checker.beginOutage(Kind.LINK, getIndex(site), experiment.getTimeMs());
        testbed.cutSite(site);
    }

    /** Returns the time of the link's return. */
    public int healSite(String site) {
        int healMs = experiment.getTimeMs();
        checker.endOutage(Kind.LINK, getIndex(site), healMs);
        testbed.healSite(site);
        return healMs;
    }

    public void stopSite(String site) {
        checker.beginOutage(Kind.SITE, getIndex(site), experiment.getTimeMs());
        testbed.stopSite(site);
    }

    /** The outage ends when the site's brokers serve clients and its workers have started. */
    public void startSite(String site) {
        checker.markDelayedRecords(getIndex(site));
        testbed.startSite(site);
        checker.endOutage(Kind.SITE, getIndex(site), experiment.getTimeMs());
    }

    /** Starts a site whose coordinators have long logs. Checkpoint age counts from when they all answer {@code OffsetFetch}; returns by how many milliseconds that extends the outage. */
    int startSiteAndLoadGroups(String site) throws InterruptedException {
        checker.beginOutage(Kind.COORDINATOR, getIndex(site), experiment.getTimeMs());
        startSite(site);
        int startedMs = experiment.getTimeMs();
        experiment.waitUntil(
                "the group coordinators of " + site + " answer",
                READY_TIMEOUT,
                () -> experiment.getWorkload().areCoordinatorsAvailable(getIndex(site)));
        checker.endOutage(Kind.COORDINATOR, getIndex(site), experiment.getTimeMs());
        return experiment.getTimeMs() - startedMs;
    }

    /** Waits until the site's {@code /ready} endpoint reports that it has current positions and copies. */
    public void waitUntilReady(String site) throws InterruptedException {
        waitUntilReady(experiment, testbed.getWorkerHttpUri(site, 0));
    }

    static void waitUntilReady(Experiment experiment, URI workerUri) throws InterruptedException {
        HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build();
        HttpRequest request = HttpRequest.newBuilder(workerUri.resolve("/ready"))
                .timeout(HTTP_TIMEOUT)
                .build();
        BooleanSupplier ready = () -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .handle((response, failure) -> failure == null && response.statusCode() == 200)
                .join();
        // Readiness includes the backlog, whose duration depends on the outage and the budget.
        while (!ready.getAsBoolean()) {
            long backlog = experiment.getLastSample().backlog();
            experiment.waitUntil(
                    request.uri() + " returns 200 or the backlog halves",
                    READY_TIMEOUT,
                    READY_POLL_INTERVAL,
                    () -> experiment.getLastSample().backlog() < backlog / 2 || ready.getAsBoolean());
        }
    }

    private int getIndex(String site) {
        return checker.getSites().indexOf(site);
    }
}
