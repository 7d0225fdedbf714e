package io.sitemirror.testbed.bench;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;

/** Queries of one site's cluster, which are repeated until a broker answers. */
public final class SiteCluster implements AutoCloseable {
    private static final String WORKER_GROUP = "__sitemirror.workers";

    /** Short, because a request to a paused broker delays the end of the outage that the checker records. */
    private static final int REQUEST_TIMEOUT_MS = 1_000;

    private static final int QUERY_INTERVAL_MS = 100;

    private interface Query<T> {
        KafkaFuture<T> send() throws ExecutionException, InterruptedException;
    }

    private final Experiment experiment;
    private final String site;
    private final Admin admin;

    public SiteCluster(Experiment experiment, String site) {
        this.experiment = experiment;
        this.site = site;
        admin = Admin.create(Map.of(
                AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG,
                experiment.getTestbed().getBootstrapServers(site),
                AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG,
                REQUEST_TIMEOUT_MS,
                AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG,
                5 * REQUEST_TIMEOUT_MS));
    }

    public int findController() throws InterruptedException {
        return waitForResult(
                        "a controller is active",
                        () -> admin.describeMetadataQuorum().quorumInfo(),
                        quorum -> quorum.leaderId() >= 0)
                .leaderId();
    }

    public int findWorkerGroupCoordinator() throws InterruptedException {
        return waitForResult(
                "the workers' group has a coordinator",
                () -> admin.describeClassicGroups(List.of(WORKER_GROUP))
                        .all()
                        .thenApply(groups ->
                                groups.values().iterator().next().coordinator().id()),
                broker -> broker >= 0);
    }

    /** The controller moves a broker's leaderships in the same step in which it fences the broker. */
    public void waitUntilFenced(int broker) throws InterruptedException {
        waitForResult(
                "broker " + broker + " is fenced",
                () -> admin.describeCluster().nodes(),
                nodes -> nodes.stream().noneMatch(node -> node.id() == broker));
    }

    /** Waits until all replicas are in sync, and then lets each broker lead its share of the partitions again. */
    public void restoreLeaders() throws InterruptedException {
        waitForResult(
                "all replicas are in sync",
                this::describeAllTopics,
                topics -> topics.stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(partition ->
                                partition.isr().size() == partition.replicas().size()));
        waitForResult(
                "the preferred leaders are elected",
                () -> admin.electLeaders(ElectionType.PREFERRED, null).partitions(),
                errors -> errors.values().stream().allMatch(Optional::isEmpty));
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private KafkaFuture<Collection<TopicDescription>> describeAllTopics()
            throws ExecutionException, InterruptedException {
        return admin.describeTopics(admin.listTopics(new ListTopicsOptions().listInternal(true))
                        .names()
                        .get())
                .allTopicNames()
                .thenApply(Map::values);
    }

    private <T> T waitForResult(String description, Query<T> query, Predicate<T> condition)
            throws InterruptedException {
        return experiment.waitForValue(
                description + " at " + site, () -> sendQuery(query).filter(condition));
    }

    private static <T> Optional<T> sendQuery(Query<T> query) {
        try {
            Thread.sleep(QUERY_INTERVAL_MS);
            return Optional.of(query.send().get());
        } catch (ExecutionException brokerUnavailable) {
            return Optional.empty();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }
}
