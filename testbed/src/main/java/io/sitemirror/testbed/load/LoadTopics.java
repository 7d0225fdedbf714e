package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.FailureScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.internals.Topic;
import org.jspecify.annotations.Nullable;

/** The load's topics, which have the same names at every site. */
final class LoadTopics {
    private static final Duration CREATION_TIMEOUT = Duration.ofMinutes(5);
    private static final int POLL_INTERVAL_MS = 250;

    /** A controller accepts at most 10,000 partitions in one request. */
    private static final int MAX_TOPICS_PER_REQUEST = 100;

    private static final Map<String, String> COMPACTION_CONFIG = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT,
            TopicConfig.SEGMENT_MS_CONFIG, "20000",
            TopicConfig.MIN_CLEANABLE_DIRTY_RATIO_CONFIG, "0.1");

    private final LoadContext context;
    private final List<SiteClients> sites;
    private final List<NewTopic> topics = new ArrayList<>();

    /** Adds every origin partition to the checker. */
    LoadTopics(LoadContext context, List<SiteClients> sites) {
        this.context = context;
        this.sites = sites;
        LoadOptions options = context.options;
        Map<String, String> config = new HashMap<>(options.getTopicConfig());
        if (options.isCompacted()) {
            config.putAll(COMPACTION_CONFIG);
        }
        for (int remaining = options.getPartitionCount();
                remaining > 0;
                remaining -= LoadOptions.PARTITIONS_PER_TOPIC) {
            topics.add(new NewTopic(
                            // Names that end in their index make the hash codes of ten partitions collide.
                            options.createName("events", topics.size()) + "-v1",
                            Optional.of(Math.min(remaining, LoadOptions.PARTITIONS_PER_TOPIC)),
                            Optional.empty())
                    .configs(config));
        }
        for (int site = 0; site < sites.size(); site++) {
            for (NewTopic topic : topics) {
                for (int partition = 0; partition < topic.numPartitions(); partition++) {
                    context.checker.addPartition(
                            site, new TopicPartition(topic.name(), partition), options.isCompacted());
                }
            }
        }
    }

    void createAt(int site) throws InterruptedException {
        for (int start = 0; start < topics.size(); start += MAX_TOPICS_PER_REQUEST) {
            List<NewTopic> batch = topics.subList(start, Math.min(topics.size(), start + MAX_TOPICS_PER_REQUEST));
            context.getResult(sites.get(site).admin().createTopics(batch).all(), "create topics", site);
        }
    }

    /** Waits until the replicator has created the remote topics at {@code site} and every partition has a leader. */
    void waitUntilReadable(int site) throws InterruptedException {
        long deadlineMs = context.clock.getTimeMs() + CREATION_TIMEOUT.toMillis();
        for (String cause = findUnreadableCause(site); cause != null; cause = findUnreadableCause(site)) {
            if (context.clock.getTimeMs() > deadlineMs) {
                throw new IllegalStateException(
                        "The topics at " + context.checker.getSites().get(site) + " are not readable after "
                                + CREATION_TIMEOUT.toSeconds() + " s: " + cause);
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    Set<String> listNames(int site) throws InterruptedException {
        return context.getResult(sites.get(site).admin().listTopics().names(), "list topics", site);
    }

    Set<Integer> listBrokerIds(int site) throws InterruptedException {
        return context.getResult(sites.get(site).admin().describeCluster().nodes(), "list brokers", site).stream()
                .map(Node::id)
                .collect(Collectors.toSet());
    }

    /** Returns the groups and partitions that have a replica on one broker. */
    FailureScope describeBroker(int site, int brokerId) throws InterruptedException {
        Set<String> names = new HashSet<>(Set.of(Topic.GROUP_METADATA_TOPIC_NAME));
        context.checker
                .getPartitions()
                .forEach(
                        partition -> names.add(partition.getTopicPartition(site).topic()));
        Map<String, TopicDescription> descriptions = context.getResult(
                sites.get(site).admin().describeTopics(names).allTopicNames(), "describe topics", site);
        Set<TopicPartition> replicas = new HashSet<>();
        descriptions.forEach((name, topic) -> topic.partitions().stream()
                .filter(partition -> partition.replicas().stream().anyMatch(broker -> broker.id() == brokerId))
                .forEach(partition -> replicas.add(new TopicPartition(name, partition.partition()))));
        int offsetsPartitionCount = Objects.requireNonNull(descriptions.get(Topic.GROUP_METADATA_TOPIC_NAME))
                .partitions()
                .size();
        return new FailureScope(
                site,
                group -> replicas.contains(GroupOffsetClient.getOffsetsPartition(group, offsetsPartitionCount)),
                partition -> replicas.contains(partition.getTopicPartition(site)));
    }

    private @Nullable String findUnreadableCause(int site) throws InterruptedException {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        context.checker
                .getPartitions()
                .forEach(partition -> request.put(partition.getTopicPartition(site), OffsetSpec.latest()));
        TreeSet<String> missingTopics = new TreeSet<>();
        request.keySet().forEach(partition -> missingTopics.add(partition.topic()));
        missingTopics.removeAll(listNames(site));
        if (!missingTopics.isEmpty()) {
            return missingTopics.size() + " topics do not exist, including " + missingTopics.first();
        }
        try {
            sites.get(site).admin().listOffsets(request).all().get();
            return null;
        } catch (ExecutionException e) {
            return String.valueOf(e.getCause());
        }
    }
}
