package io.sitemirror.worker.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.RouteConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.route.RouteElection.Report;
import io.sitemirror.worker.route.RouteElection.Vote;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.admin.TopicAppender;
import io.sitemirror.worker.topic.reconcile.CycleProblems;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link RouteElection} of the routes with {@code switch: automatic} while this worker is the leader. Every worker
 * answers other sites, but only after one of its brokers has answered it. The cycles belong to one thread.
 */
final class AutomaticSwitch {
    static final Duration CYCLE_INTERVAL = Duration.ofMillis(400);

    private static final Logger LOG = LoggerFactory.getLogger(AutomaticSwitch.class);
    private static final String VOTE_KEY_PREFIX = "vote/";

    /** A listing of all ACLs can have megabytes. */
    private static final Duration REFUSAL_CHECK_INTERVAL = Duration.ofSeconds(30);

    /** The others answer for a site while it replaces a failed leader. */
    private static final int POLLED_WORKER_COUNT = 3;

    /** This site's brokers. All calls but the first block, and throw {@link KafkaException}. */
    interface Brokers {
        /** Completes once any broker has answered, and fails after {@link RouteElection#REPORT_TIMEOUT}. */
        CompletableFuture<?> probeBroker();

        /** Returns the last value of each key of {@link Route#TOPIC}. */
        Map<String, byte[]> readRecords();

        void appendRecords(List<TopicAppender.Entry> entries);

        /** See {@link FormerMembers}. */
        void removeFormerMembers(Route route);

        /** See {@link RouteSecurity}. */
        boolean areRefusedByGateways();

        void releaseReader();
    }

    /** Sites exchange it as JSON. Only a leader whose cycles run has a report. */
    record Ballot(@Nullable Report report) {}

    private record Publication(Report report, long timeNanos) {}

    private final String site;
    private final ObservableValue<MirrorConfig> configs;
    private final Membership membership;
    private final Brokers brokers;
    private final Scheduler scheduler;
    private final CycleProblems problems;
    private final RouteElection election;
    private final BallotExchange exchange;
    private volatile @Nullable Publication publication;
    private Set<BallotExchange.Peer> peers = Set.of();
    private boolean refused;
    private long refusalCheckNanos;

    /** {@code scheduler} runs the connections, and is the clock of the cycles. */
    AutomaticSwitch(
            String site,
            ObservableValue<MirrorConfig> configs,
            Membership membership,
            Brokers brokers,
            Transport transport,
            Scheduler scheduler,
            ProblemRegistry registry) {
        this.site = site;
        this.configs = configs;
        this.membership = membership;
        this.brokers = brokers;
        this.scheduler = scheduler;
        problems = new CycleProblems(site, registry);
        election = new RouteElection(site);
        exchange = new BallotExchange(
                transport,
                scheduler,
                () -> brokers.probeBroker().thenApply(unused -> Json.encode(new Ballot(findCurrentReport()))));
    }

    void runCycle() {
        MirrorConfig config = configs.get();
        if (config.routes().values().stream().anyMatch(RouteConfig::isAutomatic) && membership.isLeaderOf(site)) {
            followPeers(listPeers(config));
            publication = new Publication(runElections(config), scheduler.getNanoTime());
        } else {
            followPeers(Set.of());
            publication = null;
            brokers.releaseReader();
        }
        problems.finishCycle();
    }

    void reportFailure(KafkaException failure) {
        problems.report(
                "route_election_failed",
                site,
                "This site cannot vote on an automatic switch: " + failure,
                "Check the brokers and the workers' permissions; the operation is retried.");
    }

    private @Nullable Report findCurrentReport() {
        Publication last = publication;
        return last == null || scheduler.getNanoTime() - last.timeNanos() > RouteElection.REPORT_TIMEOUT.toNanos()
                ? null
                : last.report();
    }

    private Set<BallotExchange.Peer> listPeers(MirrorConfig config) {
        Set<BallotExchange.Peer> result = new HashSet<>();
        membership.getAssignments().get().forEach((peerSite, assignment) -> {
            if (config.getOtherSites(site).contains(peerSite)) {
                Stream.concat(Stream.of(assignment.leader()), assignment.workers().stream())
                        .map(worker -> new BallotExchange.Peer(peerSite, worker.address()))
                        .distinct()
                        .limit(POLLED_WORKER_COUNT)
                        .forEach(result::add);
            }
        });
        return result;
    }

    private void followPeers(Set<BallotExchange.Peer> current) {
        if (!current.equals(peers)) {
            peers = current;
            exchange.followPeers(current);
        }
    }

    private Report runElections(MirrorConfig config) {
        if (publication == null || scheduler.getNanoTime() - refusalCheckNanos > REFUSAL_CHECK_INTERVAL.toNanos()) {
            checkRefusal();
        }
        Map<String, byte[]> records = brokers.readRecords();
        if (findCurrentReport() == null) {
            election.discardObservations();
        }
        for (BallotExchange.Answer answer : exchange.listAnswers()) {
            Ballot ballot = decodeJson(answer.ballot(), Ballot.class);
            election.recordAnswer(answer.site(), ballot == null ? null : ballot.report(), answer.requestNanos());
        }
        List<Vote> votes = new ArrayList<>();
        for (Route route : RouteTable.fromRecords(records).decodeRoutes().values()) {
            RouteConfig settings = config.routes().get(route.name());
            if (settings != null && settings.isAutomatic()) {
                Vote storedVote = decodeJson(records.get(VOTE_KEY_PREFIX + route.name()), Vote.class);
                runStep(
                        route,
                        election.planStep(
                                config,
                                route,
                                storedVote,
                                refused,
                                scheduler.getNanoTime(),
                                scheduler.getCurrentTimeMillis()),
                        votes);
                reportSwitch(route, records.get(route.encodeElectionKey()));
            }
        }
        return new Report(votes, refused);
    }

    private boolean checkRefusal() {
        refused = brokers.areRefusedByGateways();
        refusalCheckNanos = scheduler.getNanoTime();
        return refused;
    }

    private void runStep(Route route, RouteElection.Step step, List<Vote> votes) {
        Vote vote = step.vote();
        if (vote != null && !step.voteStored()) {
            LOG.warn("Voting to move route '{}' from {} to {}", route.name(), route.activeSite(), vote.candidate());
            brokers.appendRecords(List.of(new TopicAppender.Entry(VOTE_KEY_PREFIX + route.name(), Json.encode(vote))));
        }
        if (vote != null) {
            votes.add(vote);
        }
        Route successor = step.successor();
        if (successor != null && !checkRefusal()) {
            brokers.removeFormerMembers(successor);
            brokers.appendRecords(List.of(
                    new TopicAppender.Entry(
                            successor.encodeElectionKey(), route.activeSite().getBytes(UTF_8)),
                    new TopicAppender.Entry(successor.encodeKey(), successor.encodeValue())));
        }
    }

    private void reportSwitch(Route route, byte @Nullable [] formerSite) {
        if (formerSite != null) {
            problems.report(
                    "route_switched",
                    route.name(),
                    "A majority of the sites lost %s, so the route has moved to %s."
                            .formatted(new String(formerSite, UTF_8), route.activeSite()),
                    "Run 'sitemirror switch --route %s --to SITE' to fail back, or with %s to confirm the move."
                            .formatted(route.name(), route.activeSite()));
        }
    }

    private static <T> @Nullable T decodeJson(byte @Nullable [] bytes, Class<T> type) {
        try {
            return bytes == null ? null : Json.decode(bytes, type);
        } catch (IOException malformed) {
            // It counts as no vote.
            return null;
        }
    }
}
