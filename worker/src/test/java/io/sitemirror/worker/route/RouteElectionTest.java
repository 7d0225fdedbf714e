package io.sitemirror.worker.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.route.RouteElection.Step;
import io.sitemirror.worker.route.RouteElection.Vote;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Three leaders exchange their reports once per second. A stored generation reaches all sites at once. */
class RouteElectionTest {
    private static final List<String> SITES = List.of("north", "east", "harbor");

    private final Map<String, RouteElection> elections = new HashMap<>();
    private final Map<String, Vote> storedVotes = new HashMap<>();
    private final Map<String, List<Vote>> publishedVotes = new HashMap<>();
    private final Set<Set<String>> cuts = new HashSet<>();
    private MirrorConfig config = createConfig("north, east, harbor");
    private Route route = Route.createInitial("default", config);
    private long seconds;

    @Test
    void movesToTheNextSiteAfterTheTimeoutAndNeverBack() {
        advanceSeconds(20);
        isolateSite("north");
        advanceSeconds(9);
        assertThat(route.activeSite()).isEqualTo("north");
        advanceSeconds(3);
        assertThat(route.activeSite()).isEqualTo("east");

        cuts.clear();
        advanceSeconds(60);
        assertThat(route.generation()).isEqualTo(2);
    }

    @Test
    void siteOutsideTheRouteVotesButIsNotElected() {
        config = createConfig("north, harbor");
        isolateSite("north");
        advanceSeconds(15);
        assertThat(route.activeSite()).isEqualTo("harbor");
    }

    @Test
    void oneBrokenPathMovesNothing() {
        cuts.add(Set.of("north", "east"));
        advanceSeconds(60);
        assertThat(storedVotes).containsOnlyKeys("east");
        assertThat(route.generation()).isEqualTo(1);
    }

    @Test
    void votesFromSeparateOutagesDoNotAddUp() {
        cuts.add(Set.of("north", "harbor"));
        advanceSeconds(20);
        cuts.clear();
        advanceSeconds(2);
        cuts.add(Set.of("north", "east"));
        advanceSeconds(60);
        assertThat(storedVotes).hasSize(2);
        assertThat(route.generation()).isEqualTo(1);
    }

    @Test
    void siteThatReachesNoOtherDoesNotVote() {
        isolateSite("harbor");
        advanceSeconds(60);
        assertThat(storedVotes).isEmpty();
    }

    @Test
    void sitesThatMeetBeforeTheActiveOneReturnsWaitForTheTimeout() {
        SITES.forEach(this::isolateSite);
        advanceSeconds(60);
        cuts.remove(Set.of("east", "harbor"));
        advanceSeconds(8);
        cuts.clear();
        advanceSeconds(20);
        assertThat(route.generation()).isEqualTo(1);
    }

    @Test
    void newLeaderKeepsItsSitesVote() {
        storedVotes.put("east", new Vote(route.encodeKey(), "harbor"));
        storedVotes.put("harbor", new Vote(route.encodeKey(), "harbor"));
        isolateSite("north");
        advanceSeconds(15);
        assertThat(route.activeSite()).isEqualTo("harbor");
    }

    private static MirrorConfig createConfig(String sites) {
        return TestConfigs.createThreeSites("routes: {default: {sites: [" + sites + "]}}");
    }

    private void isolateSite(String site) {
        SITES.stream().filter(other -> !other.equals(site)).forEach(other -> cuts.add(Set.of(site, other)));
    }

    private void advanceSeconds(int count) {
        for (long end = seconds + count; seconds < end; seconds++) {
            SITES.forEach(this::runCycle);
        }
    }

    private void runCycle(String site) {
        long nowNanos = TimeUnit.SECONDS.toNanos(seconds);
        RouteElection election = elections.computeIfAbsent(site, RouteElection::new);
        SITES.stream()
                .filter(peer -> !peer.equals(site) && !cuts.contains(Set.of(site, peer)))
                .forEach(peer -> election.recordAnswer(
                        peer, new RouteElection.Report(publishedVotes.getOrDefault(peer, List.of()), false), nowNanos));
        Step step = election.planStep(config, route, storedVotes.get(site), false, nowNanos, 1_000 * seconds);
        if (step.vote() != null && !step.voteStored()) {
            storedVotes.put(site, step.vote());
        }
        publishedVotes.put(site, step.vote() == null ? List.of() : List.of(step.vote()));
        route = step.successor() == null ? route : step.successor();
    }
}
