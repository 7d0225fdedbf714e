package io.sitemirror.worker.preflight;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.metadata.TopicLister.ListedTopic;
import io.sitemirror.worker.topic.PrivateTopics;
import io.sitemirror.worker.topic.TopicNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;

/**
 * The topics that a site's principal can see, with their roles judged by name alone, which needs no running worker.
 *
 * @param configs by topic; absent where the principal may not read them
 */
public record SiteTopics(MirrorConfig config, String site, List<TopicDescription> topics, Map<String, Config> configs) {
    public static SiteTopics load(Admin admin, MirrorConfig config, String site)
            throws ExecutionException, InterruptedException {
        Set<String> names = admin.listTopics(new ListTopicsOptions().listInternal(true))
                .names()
                .get();
        Map<String, TopicDescription> descriptions = admin.describeTopics(
                        names, new DescribeTopicsOptions().includeAuthorizedOperations(true))
                .allTopicNames()
                .get();
        Map<String, Config> configs = new HashMap<>();
        for (Map.Entry<ConfigResource, KafkaFuture<Config>> entry : admin.describeConfigs(names.stream()
                        .map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name))
                        .toList())
                .values()
                .entrySet()) {
            if (findError(entry.getValue()).isEmpty()) {
                configs.put(entry.getKey().name(), entry.getValue().get());
            }
        }
        return new SiteTopics(config, site, List.copyOf(descriptions.values()), configs);
    }

    /** Waits for {@code result} and returns the broker's error, if any. */
    static Optional<ApiException> findError(KafkaFuture<?> result) throws ExecutionException, InterruptedException {
        try {
            result.get();
            return Optional.empty();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof ApiException error) {
                return Optional.of(error);
            }
            throw e;
        }
    }

    public static List<TopicPartition> listPartitions(List<TopicDescription> topics) {
        return topics.stream()
                .flatMap(topic -> topic.partitions().stream()
                        .map(partition -> new TopicPartition(topic.name(), partition.partition())))
                .toList();
    }

    public List<TopicDescription> getCopies(String originSite) {
        return topics.stream().filter(topic -> hasOrigin(topic, originSite)).toList();
    }

    List<TopicDescription> getOriginTopics() {
        Set<String> privateNames = findPrivateNames();
        return topics.stream()
                .filter(topic -> !privateNames.contains(topic.name())
                        && TopicNames.findExclusion(config, site, topic.name()).isEmpty())
                .toList();
    }

    /** Returns the topics that the workers write, and the one to which they commit. */
    List<TopicDescription> getWrittenTopics() {
        return topics.stream()
                .filter(topic -> !getOriginName(topic).equals(topic.name())
                        || topic.name().startsWith(TopicNames.INTERNAL_PREFIX)
                        || topic.name().equals(GroupRecord.TOPIC))
                .toList();
    }

    /** Returns the name of {@code topic} without the prefix of a copy. */
    String getOriginName(TopicDescription topic) {
        return config.getOtherSites(site).stream()
                .filter(origin -> hasOrigin(topic, origin))
                .findFirst()
                .map(origin -> topic.name().substring(origin.length() + 1))
                .orElse(topic.name());
    }

    List<ListedTopic> toListing() {
        return topics.stream()
                .map(topic -> new ListedTopic(
                        topic.name(), topic.topicId(), topic.partitions().size(), topic.isInternal()))
                .toList();
    }

    Set<String> findPrivateNames() {
        return PrivateTopics.findPrivateTopics(config.topics(), toListing()).keySet();
    }

    boolean isReadable(String name) {
        return topics.stream().anyMatch(topic -> topic.name().equals(name) && isReadable(topic));
    }

    static boolean isReadable(TopicDescription topic) {
        return topic.authorizedOperations() == null
                || topic.authorizedOperations().contains(AclOperation.READ);
    }

    Optional<String> findConfig(TopicDescription topic, String key) {
        return Optional.ofNullable(configs.get(topic.name()))
                .map(topicConfig -> topicConfig.get(key))
                .map(ConfigEntry::value);
    }

    private static boolean hasOrigin(TopicDescription topic, String originSite) {
        return topic.name().startsWith(OriginPartition.getRemoteTopicName(originSite, ""));
    }
}
