package io.sitemirror.worker.route;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.RouteConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One site's part in moving a route away from a failed site. It has no I/O and belongs to one thread.
 *
 * <p>A site votes once per generation, after the active site's brokers have been unavailable to it for the timeout. The
 * vote counts once it is stored, and only while that outage lasts. The site that a majority votes for stores the next generation.
 */
final class RouteElection {
    static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(10);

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

    private record Report(List<Vote> votes, long requestNanos) {}

    private record Observation(Route route, long startNanos) {}

    private final Map<String, Report> reports = new HashMap<>();
    private final Map<String, Observation> observations = new HashMap<>();
    private final String site;

    RouteElection(String site) {
        this.site = site;
    }

    /** Records that {@code peer} had brokers and {@code votes} after {@code requestNanos}. */
    void recordReport(String peer, List<Vote> votes, long requestNanos) {
        reports.merge(
                peer,
                new Report(List.copyOf(votes), requestNanos),
                (known, added) -> added.requestNanos() - known.requestNanos() > 0 ? added : known);
    }

    /** Starts every timeout again. A site that was itself stalled or cut off has not observed the others. */
    void discardObservations() {
        observations.clear();
    }

    /** {@code storedVote} is this site's last stored vote about the route, in any generation. */
    Step planStep(MirrorConfig config, Route route, @Nullable Vote storedVote, long nowNanos, long nowMs) {
        RouteConfig settings = config.routes().get(route.name());
        List<String> availableSites = new ArrayList<>(List.of(site));
        config.getOtherSites(site).stream()
                .filter(peer -> findAgeNanos(peer, nowNanos) < REPORT_TIMEOUT.toNanos())
                .forEach(availableSites::add);
        int majority = config.sites().size() / 2 + 1;
        if (settings == null || availableSites.size() < majority) {
            observations.remove(route.name());
            return Step.NONE;
        }
        Observation observation = observations.compute(
                route.name(),
                (name, known) ->
                        known != null && known.route().equals(route) ? known : new Observation(route, nowNanos));
        long outageNanos = Math.min(nowNanos - observation.startNanos(), findAgeNanos(route.activeSite(), nowNanos));
        if (route.activeSite().equals(site) || outageNanos < FAILURE_TIMEOUT.toNanos()) {
            return Step.NONE;
        }
        if (storedVote == null || !storedVote.replacedKey().equals(route.encodeKey())) {
            return settings.sites().stream()
                    .filter(candidate -> availableSites.contains(candidate)
                            && route.slots().sites().contains(candidate))
                    .findFirst()
                    .map(candidate -> new Step(new Vote(route.encodeKey(), candidate), false, null))
                    .orElse(Step.NONE);
        }
        long voteCount = 1
                + availableSites.stream()
                        .flatMap(peer -> Stream.ofNullable(reports.get(peer)))
                        .filter(report -> report.votes().contains(storedVote))
                        .count();
        boolean elected = storedVote.candidate().equals(site) && voteCount >= majority;
        return new Step(storedVote, true, elected ? route.createSuccessor(site, List.of(), nowMs) : null);
    }

    private long findAgeNanos(String peer, long nowNanos) {
        Report report = reports.get(peer);
        return report == null ? Long.MAX_VALUE : nowNanos - report.requestNanos();
    }
}
