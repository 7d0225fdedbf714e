package io.sitemirror.worker.route;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.RouteConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One site's part in moving a route away from a failed site. It has no I/O and belongs to one thread.
 *
 * <p>A site votes once per generation, after the active site's brokers have been unavailable to it for the timeout. The
 * vote counts once it is stored, and only while that outage lasts. The site that a majority votes for stores the next generation.
 */
final class RouteElection {

    /** An older report is not evidence that its site is available, or that its votes still count. */
    static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

    /** {@code replacedKey} is the {@link Route#encodeKey key} of the generation that {@code candidate} shall replace. */
    record Vote(String replacedKey, String candidate) {}

    /**
     * What a site must do about one route.
     *
     * @param vote null while this site does not miss the active one
     * @param voteStored if false, {@code vote} must be stored, and must not be sent yet
     * @param successor the generation to store, or null
     */
    record Step(
            @Nullable Vote vote,
            boolean voteStored,
            @Nullable Route successor) {
        static final Step NONE = new Step(null, false, null);
    }

    /**
     * What a site's leader tells the others.
     *
     * @param votes those that count now
     * @param refused whether gateways would not serve the site
     */
    record Report(List<Vote> votes, boolean refused) {
        Report {
            votes = List.copyOf(votes);
        }
    }

    private record TimedReport(Report report, long requestNanos) {}

    private record Observation(Route route, long startNanos) {}

    private final Map<String, Long> contactNanos = new HashMap<>();
    private final Map<String, TimedReport> reports = new HashMap<>();
    private final Map<String, Observation> observations = new HashMap<>();
    private final String site;

    RouteElection(String site) {
        this.site = site;
    }

    /** Records that {@code peer} had brokers after {@code requestNanos}. {@code report} is null unless its leader answered. */
    void recordAnswer(String peer, @Nullable Report report, long requestNanos) {
        contactNanos.merge(peer, requestNanos, (known, added) -> added - known > 0 ? added : known);
        if (report != null) {
            reports.merge(
                    peer,
                    new TimedReport(report, requestNanos),
                    (known, added) -> added.requestNanos() - known.requestNanos() > 0 ? added : known);
        }
    }

    /** Starts every timeout again. A site that was itself stalled or cut off has not observed the others. */
    void discardObservations() {
        observations.clear();
    }

    /**
     * Returns what this site must do now.
     *
     * @param storedVote this site's last stored vote about the route, in any generation
     * @param refused whether gateways would not serve this site
     */
    Step planStep(
            MirrorConfig config, Route route, @Nullable Vote storedVote, boolean refused, long nowNanos, long nowMs) {
        RouteConfig settings = config.routes().get(route.name());
        Map<String, Report> currentReports = new HashMap<>(Map.of(site, new Report(List.of(), refused)));
        long availableCount = 1
                + config.getOtherSites(site).stream()
                        .filter(peer -> findAgeNanos(peer, nowNanos) < REPORT_TIMEOUT.toNanos())
                        .count();
        for (String peer : config.getOtherSites(site)) {

            TimedReport last = reports.get(peer);
            if (last != null && nowNanos - last.requestNanos() < REPORT_TIMEOUT.toNanos()) {
                currentReports.put(peer, last.report());
            }
        }
        int majority = config.sites().size() / 2 + 1;
        if (settings == null || availableCount < majority) {
            observations.remove(route.name());
            return Step.NONE;
        }
        Observation observation = observations.compute(
                route.name(),
                (name, known) ->
                        known != null && known.route().equals(route) ? known : new Observation(route, nowNanos));
        long outageNanos = Math.min(nowNanos - observation.startNanos(), findAgeNanos(route.activeSite(), nowNanos));
        if (route.activeSite().equals(site)
                || outageNanos < settings.failureTimeout().toNanos()) {
            return Step.NONE;
        }
        if (storedVote == null || !storedVote.replacedKey().equals(route.encodeKey())) {
            // A vote cannot be changed, so it waits while an available site replaces its leader.
            return settings.sites().stream()
                    .filter(candidate -> currentReports.size() == availableCount
                            && currentReports.containsKey(candidate)
                            && !currentReports.get(candidate).refused()
                            && route.slots().sites().contains(candidate))
                    .findFirst()
                    .map(candidate -> new Step(new Vote(route.encodeKey(), candidate), false, null))
                    .orElse(Step.NONE);
        }
        long voteCount = 1
                + currentReports.values().stream()
                        .filter(report -> report.votes().contains(storedVote))
                        .count();
        boolean elected = storedVote.candidate().equals(site) && voteCount >= majority;
        return new Step(storedVote, true, elected ? route.createSuccessor(site, List.of(), nowMs) : null);
    }

    private long findAgeNanos(String peer, long nowNanos) {
        Long lastNanos = contactNanos.get(peer);
        return lastNanos == null ? Long.MAX_VALUE : nowNanos - lastNanos;
    }
}
