package io.sitemirror.gateway.site;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.StatusRequest;
import io.sitemirror.worker.link.netty.NettyTransport;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.status.Readiness;
import io.sitemirror.worker.status.SiteStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;

/** Asks a site's workers what {@code /ready} would answer. */
public final class SiteReadiness {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final long POLL_INTERVAL_MS = 500;

    record Failures(List<String> reasons, boolean awaitable) {}

    private SiteReadiness() {}

    /** Waits until {@code site} is ready, at most for {@code timeout}, and returns the reasons why it is not. A conflict ends only by a command, so it is not awaited. */
    public static List<String> awaitReadiness(MirrorConfig config, String site, Duration timeout)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        try (NettyTransport transport = NettyTransport.startClient(site, config)) {
            Failures failures = fetchFailures(transport, config, site);
            while (failures.awaitable() && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(POLL_INTERVAL_MS);
                failures = fetchFailures(transport, config, site);
            }
            return failures.reasons();
        }
    }

    private static Failures fetchFailures(NettyTransport transport, MirrorConfig config, String site)
            throws InterruptedException {
        List<String> failures = new ArrayList<>();
        for (HostPort worker : config.getSite(site).workers()) {
            try {
                SiteStatus status = StatusRequest.SITE_STATUS
                        .send(transport, site, worker, REQUEST_TIMEOUT)
                        .get();
                return answersGateways(transport, site, worker)
                        ? assessStatus(status)
                        : new Failures(
                                List.of("Worker " + worker + " does not answer gateways; upgrade the site's workers."),
                                true);
            } catch (ExecutionException e) {
                failures.add("Worker " + worker + " does not answer: " + e.getCause() + ".");
            }
        }
        return new Failures(failures, true);
    }

    static Failures assessStatus(SiteStatus status) {
        List<String> reasons = new Readiness(status, List.of(), Set.of()).getFailures();
        if (reasons.equals(new Readiness(status, List.of(), Set.of(Readiness.Condition.CONFLICT)).getFailures())) {
            return new Failures(reasons, !reasons.isEmpty());
        }
        return new Failures(
                List.of(
                        "Groups have positions that conflict, as after a switch before their first checkpoint had arrived. "
                                + "Run `sitemirror status` for their names, and `sitemirror failover --to SITE --group GROUP` with the site at which each runs."),
                false);
    }

    /** Without that service, a site has no histories, and gateways serve none of its records. */
    private static boolean answersGateways(NettyTransport transport, String site, HostPort worker)
            throws InterruptedException {
        try {
            Requests.send(
                            transport,
                            site,
                            worker,
                            Service.GATEWAY,
                            GatewayQuery.newBuilder().setId(1).build().toByteArray(),
                            REQUEST_TIMEOUT)
                    .get();
            return true;
        } catch (ExecutionException e) {
            return false;
        }
    }
}
