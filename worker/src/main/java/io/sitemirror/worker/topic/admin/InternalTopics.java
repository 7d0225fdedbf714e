package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.TopicNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Creates the topics that hold the workers' durable state. Thread-safe. */
public final class InternalTopics implements AutoCloseable {
    private static final String PROBLEM_KIND = "internal_topic_unavailable";
    private static final long INITIAL_BACKOFF_MS = 20;
    private static final long MAX_BACKOFF_MS = 1_000;
    private static final Map<String, String> DEFAULT_CONFIGS = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.CLEANUP_POLICY_COMPACT,
            // The active segment is never compacted, so its size bounds the obsolete records that a reader replays.
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(16 << 20),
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
     * @return the topic's description, whose partition count differs from {@code partitionCount} if the topic existed
     *     with another; the future never completes exceptionally
     */
    public CompletableFuture<TopicDescription> ensureTopic(
            String name, int partitionCount, Map<String, String> extraConfigs) {
        if (!name.startsWith(TopicNames.INTERNAL_PREFIX)) {
            throw new IllegalArgumentException(
                    "Internal topic name '" + name + "' must start with " + TopicNames.INTERNAL_PREFIX);
        }
        return ensureUnprefixedTopic(name, partitionCount, extraConfigs);
    }

    /** Like {@link #ensureTopic}, for a topic whose name another program defines. */
    public CompletableFuture<TopicDescription> ensureUnprefixedTopic(
            String name, int partitionCount, Map<String, String> extraConfigs) {
        CompletableFuture<TopicDescription> result = new CompletableFuture<>();
        Thread thread = DaemonThreads.createThread("create-" + name, () -> {
            try {
                describeOrCreate(name, partitionCount, extraConfigs, result);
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
            CompletableFuture<TopicDescription> result)
            throws InterruptedException {
        boolean missing = false;
        for (long backoffMs = INITIAL_BACKOFF_MS; !closed; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
            try {
                if (missing) {
                    createTopic(name, partitionCount, extraConfigs);
                }
                TopicDescription description = TopicAdmin.getResult(TopicAdmin.describeTopic(admin, name));
                if (!missing && name.startsWith(TopicNames.INTERNAL_PREFIX)) {
                    correctAutoCreatedTopic(description, partitionCount, extraConfigs);
                }
                problems.clear(PROBLEM_KIND, name);
                result.complete(description);
                return;
            } catch (KafkaException e) {
                missing = e instanceof UnknownTopicOrPartitionException;
                if (!missing && !closed && !(e instanceof TopicExistsException)) {
                    problems.report(
                            PROBLEM_KIND,
                            name,
                            "Cannot create, describe or configure the topic: " + e,
                            "Start at least replication.factor brokers, and grant Create and Describe on the topic"
                                    + " prefix " + TopicNames.INTERNAL_PREFIX + " and Describe on __consumer_offsets.");
                }
            }
            Thread.sleep(backoffMs);
        }
    }

    /** Any client's metadata request can make a broker recreate a deleted topic, whose records would then expire. */
    private void correctAutoCreatedTopic(TopicDescription topic, int partitionCount, Map<String, String> extraConfigs) {
        Map<String, String> configs = new HashMap<>(DEFAULT_CONFIGS);
        configs.putAll(extraConfigs);
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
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
        if (topic.partitions().size() < partitionCount) {
            TopicAdmin.getResult(admin.createPartitions(Map.of(topic.name(), NewPartitions.increaseTo(partitionCount)))
                    .all());
        }
        List<AlterConfigOp> changes = configs.entrySet().stream()
                .map(entry ->
                        new AlterConfigOp(new ConfigEntry(entry.getKey(), entry.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        TopicAdmin.getResult(
                admin.incrementalAlterConfigs(Map.of(resource, changes)).all());
    }

    private void createTopic(String name, int partitionCount, Map<String, String> extraConfigs) {
        Durability durability =
                Durability.resolve(admin, config.get().replication().factor());
        Map<String, String> configs = new HashMap<>(DEFAULT_CONFIGS);
        configs.putAll(durability.getTopicConfigs());
        configs.putAll(extraConfigs);
        NewTopic topic = new NewTopic(name, partitionCount, durability.replicationFactor()).configs(configs);
        TopicAdmin.getResult(admin.createTopics(List.of(topic)).all());
    }
}
