package io.sitemirror.gateway.site;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.StatusRequest;
import io.sitemirror.worker.link.netty.NettyTransport;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.status.Formats;
import io.sitemirror.worker.status.Readiness;
import io.sitemirror.worker.status.SiteStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.KafkaException;

/** Asks a site's workers what {@code /ready} would answer, except that only the conflicts of a route's groups count. */
public final class SiteReadiness implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final long POLL_INTERVAL_MS = 500;

    record Failures(List<String> reasons, boolean awaitable) {}

    /** The queries that visit all groups of a site, and are therefore sent only if their answer matters. */
    interface Groups {
        List<String> listConflictingGroups() throws IOException, InterruptedException;

        /** See {@link PositionsClient#countStrandedGroups}. */
        Map<String, Integer> countStrandedGroups() throws IOException, InterruptedException;
    }

    private final MirrorConfig config;
    private final String site;
    private final NettyTransport transport;
    private final Groups groups;

    public SiteReadiness(MirrorConfig config, String site) throws IOException {
        this.config = config;
        this.site = site;
        transport = NettyTransport.startClient(site, config);
        groups = new WorkerGroups(
                new PositionsClient(transport, site, config.getSite(site).workers()), config.getOrigins(site));
    }

    /**
     * Waits until the site is ready, at most for {@code timeout}, and returns the reasons why it is not. What ends only by a command is not awaited.
     *
     * @param selectRouteGroups returns those of its argument that a switch would make rejoin
     */
    public List<String> awaitReadiness(Duration timeout, UnaryOperator<List<String>> selectRouteGroups)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Failures failures = fetchFailures(selectRouteGroups);
        while (failures.awaitable() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MS);
            failures = fetchFailures(selectRouteGroups);
        }
        return failures.reasons();
    }

    /** Returns a warning if no worker answers, and what this site may lack of {@code unreachableSites}. */
    public List<String> fetchWarnings(Collection<String> unreachableSites) throws InterruptedException {
        List<String> warnings = new ArrayList<>(checkWorkers());
        if (!unreachableSites.isEmpty()) {
            warnings.addAll(describeStrandedRecords(unreachableSites));
        }
        return warnings;
    }

    private List<String> checkWorkers() throws InterruptedException {
        List<String> addresses = new ArrayList<>();
        for (HostPort worker : config.getSite(site).workers()) {
            try {
                requireGatewayService(worker);
                return List.of();
            } catch (IOException e) {
                addresses.add(worker.toString());
            }
        }
        return List.of("No worker of " + site + " answers gateways at " + String.join(", ", addresses)
                + ". Consumers can stall until one does. Start or upgrade the workers, or switch to another site.");
    }

    private List<String> describeStrandedRecords(Collection<String> unreachableSites) throws InterruptedException {
        try {
            Instant requestTime = Instant.now();
            return describeStrandedRecords(fetchStatus(), requestTime, unreachableSites, groups.countStrandedGroups());
        } catch (IOException e) {
            return List.of("It is unknown which records of " + String.join(" and ", unreachableSites)
                    + " are missing at " + site + ". " + e.getMessage());
        }
    }

    @Override
    public void close() {
        transport.close();
    }

    static List<String> describeStrandedRecords(
            SiteStatus status,
            Instant requestTime,
            Collection<String> unreachableSites,
            Map<String, Integer> strandedGroupCounts) {
        List<String> warnings = new ArrayList<>();
        for (String origin : unreachableSites) {
            String since = status.flows().stream()
                    .filter(flow -> flow.origin().equals(origin) && flow.hasKnownLag())
                    .map(flow -> Formats.formatTimeBefore(requestTime, flow.computeCompleteAgeMs()))
                    .findAny()
                    .orElse("an unknown time");
            warnings.add(
                    ("Site %1$s does not answer, and %2$s may lack its records since %3$s, also the output of jobs whose input is committed. "
                                    + "They arrive when %1$s returns. If it never will, rewind those jobs with `sitemirror reset-offsets`.")
                            .formatted(origin, status.site(), since));
            int groupCount = strandedGroupCounts.getOrDefault(origin, 0);
            if (groupCount > 0) {
                warnings.add(describeStrandedGroups(origin, groupCount));
            }
        }
        return warnings;
    }

    static Failures assessStatus(
            SiteStatus status,
            Collection<String> lostSites,
            Groups groups,
            UnaryOperator<List<String>> selectRouteGroups)
            throws IOException, InterruptedException {
        Readiness readiness = new Readiness(status, List.of(), Set.of(Readiness.Condition.CONFLICT));
        if (!readiness.getFailures().equals(new Readiness(status, List.of(), Set.of()).getFailures())) {
            List<String> conflictingGroups = selectRouteGroups.apply(groups.listConflictingGroups());
            if (!conflictingGroups.isEmpty()) {
                return new Failures(
                        List.of(
                                "The route's groups " + Formats.formatNames(conflictingGroups)
                                        + " have positions that conflict. "
                                        + "Run `sitemirror failover --to SITE --group GROUP` with the site at which each runs."),
                        false);
            }
        }
        if (!readiness.getFailures().isEmpty()) {
            return new Failures(readiness.getFailures(), true);
        }
        Set<String> unawaitedSites = new TreeSet<>(readiness.getExcludedSites());
        unawaitedSites.addAll(lostSites);
        Map<String, Integer> groupCounts = unawaitedSites.isEmpty() ? Map.of() : groups.countStrandedGroups();
        return new Failures(
                unawaitedSites.stream()
                        .filter(origin -> groupCounts.getOrDefault(origin, 0) > 0)
                        .map(origin -> describeStrandedGroups(origin, groupCounts.getOrDefault(origin, 0)))
                        .toList(),
                false);
    }

    private static String describeStrandedGroups(String origin, int groupCount) {
        return "The output of " + groupCount + " transactional groups of " + origin
                + ", which `sitemirror audit` names, may be stranded. Rewind them with `sitemirror failover --consistent`.";
    }

    private Failures fetchFailures(UnaryOperator<List<String>> selectRouteGroups) throws InterruptedException {
        try {
            return assessStatus(fetchStatus(), config.lostSites(), groups, selectRouteGroups);
        } catch (IOException | KafkaException e) {
            return new Failures(List.of(String.valueOf(e.getMessage())), true);
        }
    }

    /** Returns the status from the first worker that answers gateways. */
    public SiteStatus fetchStatus() throws IOException, InterruptedException {
        List<String> failures = new ArrayList<>();
        for (HostPort worker : config.getSite(site).workers()) {
            try {
                SiteStatus status = StatusRequest.SITE_STATUS
                        .send(transport, site, worker, REQUEST_TIMEOUT)
                        .get();
                requireGatewayService(worker);
                return status;
            } catch (ExecutionException e) {
                failures.add("Worker " + worker + " does not answer: " + e.getCause() + ".");
            }
        }
        throw new IOException(String.join(" ", failures));
    }

    /** Without that service, a site has no histories, and gateways serve none of its records. */
    private void requireGatewayService(HostPort worker) throws IOException, InterruptedException {
        try {
            Requests.send(
                            transport,
                            site,
                            worker,
                            Service.GATEWAY,
                            GatewayQuery.newBuilder().setId(1).build().toByteArray(),
                            REQUEST_TIMEOUT)
                    .get();
        } catch (ExecutionException e) {
            throw new IOException("Worker " + worker + " does not answer gateways; upgrade the site's workers.", e);
        }
    }

    private record WorkerGroups(PositionsClient client, List<String> origins) implements Groups {
        @Override
        public List<String> listConflictingGroups() throws IOException, InterruptedException {
            return client.planFailover(MoveRequest.createPreview(".*")).groups().stream()
                    .filter(group -> group.listStates().contains(FailoverReport.State.CONFLICT))
                    .map(FailoverReport.Group::group)
                    .toList();
        }

        @Override
        public Map<String, Integer> countStrandedGroups() throws IOException, InterruptedException {
            return client.countStrandedGroups(origins);
        }
    }
}
