package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.coordination.GroupMembership;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Blocking topic operations on the local cluster, which throw {@link KafkaException}. Batch operations pass the failure
 * of one topic to {@code onFailure} and return the results of the others.
 */
public final class TopicAdmin {
    private static final int MAX_TOPICS_PER_REQUEST = 300;
    private static final int DESCRIBE_TIMEOUT_MS = 5_000;

    private final Admin admin;
    private final TopicConsumers consumers;

    public TopicAdmin(Admin admin, KafkaClients clients) {
        this.admin = admin;
        consumers = new TopicConsumers(clients);
    }

    /** Waits for {@code future} and rethrows its failure as a {@link KafkaException}. */
    public static <T> T getResult(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    /** Describes {@code __consumer_offsets}, and makes a new cluster create it. */
    static TopicDescription describeOffsetsTopic(Admin admin) {
        try {
            return getResult(describeTopic(admin, GroupRecord.TOPIC));
        } catch (UnknownTopicOrPartitionException e) {
            // Only if needed, because this call keeps waiting for a frozen coordinator after its replacement.
            getResult(admin.listConsumerGroupOffsets(GroupMembership.GROUP_ID).all());
            return getResult(describeTopic(admin, GroupRecord.TOPIC));
        }
    }

    static Future<TopicDescription> describeTopic(Admin admin, String name) {
        return Objects.requireNonNull(
                admin.describeTopics(List.of(name)).topicNameValues().get(name));
    }

    public Future<TopicDescription> describeTopic(String name) {
        return describeTopic(admin, name);
    }

    public String getClusterId() {
        return getResult(admin.describeCluster().clusterId());
    }

    public int getOffsetsPartitionCount() {
        return describeOffsetsTopic(admin).partitions().size();
    }

    /** Returns the effective configs by topic. */
    public Map<String, Map<String, String>> describeConfigs(
            Collection<String> names, BiConsumer<String, KafkaException> onFailure) {
        return sendInBatches(
                names,
                onFailure,
                batch -> toTopicKeys(
                        admin.describeConfigs(
                                        batch.stream()
                                                .map(TopicAdmin::toResource)
                                                .toList(),
                                        new DescribeConfigsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                                .values(),
                        config -> CopyConfigs.intern(config.entries().stream()
                                .filter(entry -> entry.value() != null)
                                .collect(Collectors.toUnmodifiableMap(ConfigEntry::name, ConfigEntry::value)))));
    }

    /** Sets the given configs and keeps all others. Returns the topics that were altered. */
    public Set<String> alterConfigs(
            Map<String, Map<String, String>> configs, BiConsumer<String, KafkaException> onFailure) {
        return sendInBatches(configs.keySet(), onFailure, batch -> {
                    Map<ConfigResource, Collection<AlterConfigOp>> operations = new HashMap<>();
                    batch.forEach(name -> operations.put(
                            toResource(name),
                            configs.getOrDefault(name, Map.of()).entrySet().stream()
                                    .map(entry -> new AlterConfigOp(
                                            new ConfigEntry(entry.getKey(), entry.getValue()),
                                            AlterConfigOp.OpType.SET))
                                    .toList()));
                    return toTopicKeys(admin.incrementalAlterConfigs(operations).values(), unused -> true);
                })
                .keySet();
    }

    /** Returns the topics whose partition count was increased. */
    public Set<String> createPartitions(
            Map<String, Integer> partitionCounts, BiConsumer<String, KafkaException> onFailure) {
        return sendInBatches(
                        partitionCounts.keySet(),
                        onFailure,
                        batch -> admin.createPartitions(batch.stream()
                                        .collect(Collectors.toMap(
                                                name -> name,
                                                name -> NewPartitions.increaseTo(
                                                        partitionCounts.getOrDefault(name, 0)))))
                                .values())
                .keySet();
    }

    /** Creates a copy of each of {@code origins}, keyed by the copy's name, and returns the topic IDs. */
    public Map<String, Uuid> createCopies(
            Map<String, OriginTopic> origins, int configuredFactor, BiConsumer<String, KafkaException> onFailure) {
        Durability durability = Durability.resolve(admin, configuredFactor);
        return sendInBatches(origins.keySet(), onFailure, batch -> {
            List<NewTopic> topics = new ArrayList<>();
            for (String name : batch) {
                OriginTopic origin = Objects.requireNonNull(origins.get(name));
                Map<String, String> configs = new HashMap<>(durability.getTopicConfigs());
                configs.putAll(CopyConfigs.computeExpected(origin.configs(), Map.of()));
                topics.add(
                        new NewTopic(name, origin.partitionCount(), durability.replicationFactor()).configs(configs));
            }
            CreateTopicsResult result = admin.createTopics(topics);
            return batch.stream().collect(Collectors.toMap(name -> name, result::topicId));
        });
    }

    /** Validates the creation of each topic. Unlike a description, this is answered by the controller. */
    public void validateCreation(Collection<String> names, BiConsumer<String, KafkaException> onFailure) {
        sendInBatches(
                names,
                onFailure,
                batch -> admin.createTopics(
                                batch.stream()
                                        .map(name -> new NewTopic(name, 1, (short) 1))
                                        .toList(),
                                new CreateTopicsOptions().validateOnly(true).timeoutMs(DESCRIBE_TIMEOUT_MS))
                        .values());
    }

    /** Returns whether the first record of any partition lacks the origin header. The sink checks the last ones. */
    public boolean containsForeignRecords(String name, int partitionCount) {
        List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(name, index))
                .toList();
        Map<TopicPartition, Long> endOffsets = new HashMap<>();
        getResult(admin.listOffsets(
                                partitions.stream()
                                        .collect(Collectors.toMap(
                                                partition -> partition, partition -> OffsetSpec.latest())),
                                new ListOffsetsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                        .all())
                .forEach((partition, end) -> endOffsets.put(partition, end.offset()));
        return consumers.startsWithForeignRecord(endOffsets);
    }

    private static <T> Map<String, T> sendInBatches(
            Collection<String> names,
            BiConsumer<String, KafkaException> onFailure,
            Function<List<String>, Map<String, KafkaFuture<T>>> sendRequest) {
        List<String> allNames = List.copyOf(names);
        Map<String, T> results = new HashMap<>();
        for (int start = 0; start < allNames.size(); start += MAX_TOPICS_PER_REQUEST) {
            sendRequest
                    .apply(allNames.subList(start, Math.min(allNames.size(), start + MAX_TOPICS_PER_REQUEST)))
                    .forEach((name, future) -> {
                        try {
                            results.put(name, getResult(future));
                        } catch (ApiException e) {
                            onFailure.accept(name, e);
                        }
                    });
        }
        return results;
    }

    private static <T, R> Map<String, KafkaFuture<R>> toTopicKeys(
            Map<ConfigResource, KafkaFuture<T>> futures, KafkaFuture.BaseFunction<T, R> convertResult) {
        Map<String, KafkaFuture<R>> results = new HashMap<>();
        futures.forEach((resource, future) -> results.put(resource.name(), future.thenApply(convertResult)));
        return results;
    }

    private static ConfigResource toResource(String name) {
        return new ConfigResource(ConfigResource.Type.TOPIC, name);
    }
}
