package io.sitemirror.worker.route;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.RouteConfig;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.route.RouteElection.Vote;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.topic.admin.BackgroundThread;
import io.sitemirror.worker.topic.admin.TopicAppender;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link RouteElection} of the routes with {@code switch: automatic} while this worker is the leader. Every worker
 * answers {@link Service#ROUTE_VOTES}, but only after one of its brokers has answered it.
 */
public final class AutomaticSwitch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AutomaticSwitch.class);
    private static final Duration CYCLE_INTERVAL = Duration.ofMillis(700);
    private static final String VOTE_KEY_PREFIX = "vote/";
    private static final String PROBLEM_KIND = "route_election_failed";

    /** The votes that count now. Sites exchange it as JSON. */
    record Ballot(List<Vote> votes) {}

    private record Answer(String site, byte[] ballot, long requestNanos) {}

    private record Publication(List<Vote> votes, long timeNanos) {}

    private final BackgroundThread thread = new BackgroundThread("route-election");
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final RouteService.Context context;
    private final SmallTopic routesTopic;
    private final RouteElection election;
    private volatile Publication publication = new Publication(List.of(), System.nanoTime());

    private AutomaticSwitch(RouteService.Context context) {
        this.context = context;
        routesTopic = new SmallTopic(Route.TOPIC, context.clients(), context.internalTopics());
        election = new RouteElection(context.site());
    }

    /** Answers other sites on {@code executor}. */
    public static AutomaticSwitch start(RouteService.Context context, Executor executor) {
        AutomaticSwitch service = new AutomaticSwitch(context);
        Requests.serve(
                context.transport(), Service.ROUTE_VOTES, executor, (peerSite, request) -> service.createBallot());
        service.thread.start(service::runCycle, service::reportFailure);
        return service;
    }

    @Override
    public void close() {
        thread.close();
    }

    private CompletableFuture<byte[]> createBallot() {
        return context.admin()
                .describeCluster(new DescribeClusterOptions().timeoutMs((int) RouteElection.REPORT_TIMEOUT.toMillis()))
                .nodes()
                .toCompletionStage()
                .thenApply(nodes -> {
                    Publication last = publication;
                    return Json.encode(new Ballot(isOutdated(last) ? List.of() : last.votes()));
                })
                .toCompletableFuture();
    }

    private static boolean isOutdated(Publication last) {
        return System.nanoTime() - last.timeNanos() > RouteElection.REPORT_TIMEOUT.toNanos();
    }

    private void runCycle() {
        MirrorConfig config = context.config().get();
        if (config.routes().values().stream().anyMatch(RouteConfig::isAutomatic)
                && context.membership().isLeaderOf(context.site())) {
            requestBallots(config);
            publication = new Publication(runElections(config), System.nanoTime());
        } else {
            routesTopic.close();
        }
        context.problems().clear(PROBLEM_KIND, context.site());
        LockSupport.parkNanos(CYCLE_INTERVAL.toNanos());
    }

    private void requestBallots(MirrorConfig config) {
        for (String site : config.getOtherSites(context.site())) {
            SiteAssignment assignment =
                    context.membership().getAssignments().get().get(site);
            if (assignment == null) {
                continue;
            }
            long requestNanos = System.nanoTime();
            Requests.send(
                            context.transport(),
                            site,
                            assignment.leader().address(),
                            Service.ROUTE_VOTES,
                            new byte[1],
                            RouteElection.REPORT_TIMEOUT)
                    .thenAccept(ballot -> answers.add(new Answer(site, ballot, requestNanos)));
        }
    }

    private List<Vote> runElections(MirrorConfig config) {
        Map<String, byte[]> records = routesTopic.readValues();
        if (isOutdated(publication)) {
            election.discardObservations();
        }
        for (Answer answer = answers.poll(); answer != null; answer = answers.poll()) {
            Ballot ballot = decodeJson(answer.ballot(), Ballot.class);
            if (ballot != null && ballot.votes() != null && !ballot.votes().contains(null)) {
                election.recordReport(answer.site(), ballot.votes(), answer.requestNanos());
            }
        }
        List<Vote> votes = new ArrayList<>();
        for (Route route : RouteTable.fromRecords(records).decodeRoutes().values()) {
            RouteConfig settings = config.routes().get(route.name());
            if (settings != null && settings.isAutomatic()) {
                Vote storedVote = decodeJson(records.get(VOTE_KEY_PREFIX + route.name()), Vote.class);
                RouteElection.Step step =
                        election.planStep(config, route, storedVote, System.nanoTime(), System.currentTimeMillis());
                runStep(route, step, votes);
            }
        }
        return votes;
    }

    private void runStep(Route route, RouteElection.Step step, List<Vote> votes) {
        Vote vote = step.vote();
        if (vote != null && !step.voteStored()) {
            LOG.warn("Voting to move route '{}' from {} to {}", route.name(), route.activeSite(), vote.candidate());
            routesTopic.appendRecords(
                    List.of(new TopicAppender.Entry(VOTE_KEY_PREFIX + route.name(), Json.encode(vote))));
        }
        if (vote != null) {
            votes.add(vote);
        }
        Route successor = step.successor();
        if (successor != null) {
            FormerMembers.removeMembers(context.admin(), successor);
            routesTopic.appendRecords(List.of(new TopicAppender.Entry(successor.encodeKey(), successor.encodeValue())));
            LOG.warn("A majority of the sites has lost {}, so this site has stored {}", route.activeSite(), successor);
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

    private void reportFailure(KafkaException failure) {
        context.problems()
                .report(
                        PROBLEM_KIND,
                        context.site(),
                        "This site cannot vote on an automatic switch: " + failure,
                        "Check the brokers and the workers' permissions; the operation is retried.");
    }
}
