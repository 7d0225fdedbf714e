package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.TopicNames;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Creates the topics that hold the workers' durable state. Thread-safe. */
public final class InternalTopics implements AutoCloseable {
    private static final String PROBLEM_KIND = "internal_topic_unavailable";
    private static final Duration INITIAL_BACKOFF = Duration.ofMillis(20);
    private static final Duration MAX_BACKOFF = Duration.ofSeconds(1);

    /** Every config whose broker default could break an internal topic. */
    public static final Map<String, String> DEFAULT_CONFIGS = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.CLEANUP_POLICY_COMPACT,
            // The active segment is never compacted, so its size bounds the obsolete records that a reader replays.
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(16 << 20),
            // A follower stops replicating a partition whose time index overflows.
            TopicConfig.SEGMENT_INDEX_BYTES_CONFIG,
            Integer.toString(10 << 20),
            // A reader that is slower than this misses tombstones.
            TopicConfig.DELETE_RETENTION_MS_CONFIG,
            Long.toString(Duration.ofDays(1).toMillis()),
            TopicConfig.MIN_CLEANABLE_DIRTY_RATIO_CONFIG,
            "0.5",
            TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG,
            "0",
            TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
            Integer.toString(1 << 20),
            TopicConfig.COMPRESSION_TYPE_CONFIG,
            "producer",
            // A worker's clock may differ from the brokers' by any amount.
            TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG,
            "LogAppendTime");

    private final Admin admin;
    private final ObservableValue<MirrorConfig> config;
    private final ProblemRegistry problems;
    private volatile boolean closed;

    public InternalTopics(Admin admin, ObservableValue<MirrorConfig> config, ProblemRegistry problems) {
        this.admin = admin;
        this.config = config;
        this.problems = problems;
    }

    /**
     * Creates a compacted topic unless it exists. Failures are reported as problems and retried until {@link #close}.
     *
     * @param extraConfigs topic configs that override the defaults at creation
     * @return the topic's description, whose partition count exceeds {@code partitionCount} if the topic existed
     *     with more; the future never completes exceptionally
     */
    public CompletableFuture<TopicDescription> ensureTopic(
            String name, int partitionCount, Map<String, String> extraConfigs) {
        return ensureTopic(name, partitionCount, extraConfigs, null);
    }

    /** Like the method without {@code placement}, which applies at creation if the cluster accepts it. */
    public CompletableFuture<TopicDescription> ensureTopic(
            String name, int partitionCount, Map<String, String> extraConfigs, @Nullable ShardPlacement placement) {
        if (!name.startsWith(TopicNames.INTERNAL_PREFIX)) {
            throw new IllegalArgumentException(
                    "Internal topic name '" + name + "' must start with " + TopicNames.INTERNAL_PREFIX);
        }
        return startCreation(name, partitionCount, extraConfigs, placement);
    }

    /** Like {@link #ensureTopic}, for a topic whose name another program defines. */
    public CompletableFuture<TopicDescription> ensureUnprefixedTopic(
            String name, int partitionCount, Map<String, String> extraConfigs) {
        return startCreation(name, partitionCount, extraConfigs, null);
    }

    private CompletableFuture<TopicDescription> startCreation(
            String name, int partitionCount, Map<String, String> extraConfigs, @Nullable ShardPlacement placement) {
        CompletableFuture<TopicDescription> result = new CompletableFuture<>();
        Thread thread = DaemonThreads.createThread("create-" + name, () -> {
            try {
                describeOrCreate(name, partitionCount, extraConfigs, placement, result);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
        thread.start();
        return result;
    }

    /** Stops the retries. */
    @Override
    public void close() {
        closed = true;
    }

    private void describeOrCreate(
            String name,
            int partitionCount,
            Map<String, String> extraConfigs,
            @Nullable ShardPlacement placement,
            CompletableFuture<TopicDescription> result)
            throws InterruptedException {
        boolean missing = false;
        Backoff backoff = new Backoff(INITIAL_BACKOFF, MAX_BACKOFF);
        while (!closed) {
            try {
                if (missing) {
                    createTopic(name, partitionCount, extraConfigs, placement);
                }
                TopicDescription description = TopicAdmin.getResult(TopicAdmin.describeTopic(admin, name));
                if (!missing && name.startsWith(TopicNames.INTERNAL_PREFIX)) {
                    correctAutoCreatedTopic(name, extraConfigs);
                }
                if (description.partitions().size() >= partitionCount) {
                    problems.clear(PROBLEM_KIND, name);
                    result.complete(description);
                    return;
                }
                missing = false;
                addPartitions(name, partitionCount);
            } catch (KafkaException e) {
                missing = e instanceof UnknownTopicOrPartitionException;
                if (!missing && !closed && !(e instanceof TopicExistsException)) {
                    reportFailure(name, e);
                }
            }
            Thread.sleep(backoff.nextDelay().toMillis());
        }
    }

    private void addPartitions(String name, int partitionCount) {
        try {
            TopicAdmin.getResult(admin.createPartitions(Map.of(name, NewPartitions.increaseTo(partitionCount)))
                    .all());
        } catch (InvalidPartitionsException e) {
            // Another worker has added them, or the description was outdated.
        }
    }

    /** Any client's metadata request can make a broker recreate a deleted topic, whose records would then expire. */
    private void correctAutoCreatedTopic(String name, Map<String, String> extraConfigs) {
        Map<String, String> configs = new HashMap<>(DEFAULT_CONFIGS);
        configs.putAll(extraConfigs);
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
        Config current;
        try {
            current = TopicAdmin.getResult(
                            admin.describeConfigs(List.of(resource)).all())
                    .values()
                    .iterator()
                    .next();
        } catch (AuthorizationException e) {
            // DescribeConfigs on internal topics is optional.
            return;
        }
        if (current.get(TopicConfig.CLEANUP_POLICY_CONFIG)
                .value()
                .equals(configs.get(TopicConfig.CLEANUP_POLICY_CONFIG))) {
            return;
        }
        TopicAdmin.getResult(admin.incrementalAlterConfigs(Map.of(resource, TopicAdmin.toOperations(configs)))
                .all());
    }

    private void createTopic(
            String name, int partitionCount, Map<String, String> extraConfigs, @Nullable ShardPlacement placement) {
        Durability durability =
                Durability.resolve(admin, config.get().replication().factor());
        Map<String, String> configs = new HashMap<>(DEFAULT_CONFIGS);
        configs.putAll(extraConfigs);
        Runnable creation = () -> {
            NewTopic topic = durability.defineTopic(name, partitionCount, configs);
            if (placement == null || !tryCreatePlacedTopic(topic, placement)) {
                TopicAdmin.getResult(admin.createTopics(List.of(topic)).all());
            }
        };
        try {
            creation.run();
        } catch (KafkaException e) {
            if (!ConfigRejection.isRejection(e)) {
                throw e;
            }
            ConfigRejection rejection = ConfigRejection.findCause(
                    configs,
                    Set.of(),
                    trial -> TopicAdmin.validateTopic(admin, durability.defineTopic(name, partitionCount, trial)));
            if (rejection.optionalNames().isEmpty()) {
                throw new InvalidConfigurationException(rejection.describeFix(configs), e);
            }
            configs.keySet().removeAll(rejection.optionalNames());
            creation.run();
        }
    }

    /** Returns false if the replicas cannot be chosen, as in some managed clusters. {@code sitemirror check} reports that. */
    private boolean tryCreatePlacedTopic(NewTopic topic, ShardPlacement placement) {
        Map<Integer, List<Integer>> replicas = placement.assignReplicas(
                TopicAdmin.describeOffsetsTopic(admin), topic.numPartitions(), topic.replicationFactor());
        if (replicas.isEmpty()) {
            return false;
        }
        try {
            TopicAdmin.getResult(
                    admin.createTopics(List.of(new NewTopic(topic.name(), replicas).configs(topic.configs())))
                            .all());
            return true;
        } catch (InvalidReplicaAssignmentException | InvalidRequestException | PolicyViolationException e) {
            return false;
        }
    }

    private void reportFailure(String name, KafkaException failure) {
        if (failure instanceof InvalidConfigurationException && failure.getCause() != null) {
            problems.report(
                    PROBLEM_KIND,
                    name,
                    "The brokers reject the topic: " + failure.getCause(),
                    String.valueOf(failure.getMessage()));
            return;
        }
        problems.report(
                PROBLEM_KIND,
                name,
                "Cannot create, describe or configure the topic: " + failure,
                failure instanceof AuthorizationException
                        ? "Grant the ACLs that 'sitemirror check --site' names."
                        : "Start at least replication.factor brokers, and run 'sitemirror check --site'.");
    }
}
