package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.coordination.GroupMembership;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.metadata.PrincipalLookup;
import io.sitemirror.worker.topic.CopyConfigs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.DeleteRecordsOptions;
import org.apache.kafka.clients.admin.DeletedRecords;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeLogDirsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Blocking topic operations on the local cluster, which throw {@link KafkaException}. Batch operations pass the failure
 * of one topic to {@code onFailure} and return the results of the others.
 */
public final class TopicAdmin {
    private static final int MAX_TOPICS_PER_REQUEST = 300;
    static final int DESCRIBE_TIMEOUT_MS = 5_000;

    /** A smaller log may consist of markers. */
    private static final int MIN_MEASURED_LOG_BYTES = 256 << 10;

    private final Admin admin;
    private final KafkaClients clients;

    public TopicAdmin(Admin admin, KafkaClients clients) {
        this.admin = admin;
        this.clients = clients;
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
        } catch (TopicAuthorizationException e) {
            throw new TopicAuthorizationException(
                    "The workers lack Describe on topic " + GroupRecord.TOPIC, Set.of(GroupRecord.TOPIC));
        }
    }

    static Future<TopicDescription> describeTopic(Admin admin, String name) {
        return Objects.requireNonNull(
                admin.describeTopics(List.of(name)).topicNameValues().get(name));
    }

    public Future<TopicDescription> describeTopic(String name) {
        return describeTopic(admin, name);
    }

    public Optional<String> findPrincipal() {
        try (KafkaEventLoop eventLoop = clients.startEventLoop("principal")) {
            return getResult(PrincipalLookup.findPrincipal(eventLoop));
        }
    }

    public String getClusterId() {
        return getResult(admin.describeCluster().clusterId());
    }

    public int getOffsetsPartitionCount() {
        return describeOffsetsTopic(admin).partitions().size();
    }

    /** Completes with whether {@code __consumer_offsets} has received a record in a partition from {@code firstIndex} on. */
    public Future<Boolean> checkOffsetsPartitionsUsed(int firstIndex) {
        return admin.describeTopics(List.of(GroupRecord.TOPIC))
                .allTopicNames()
                .toCompletionStage()
                .thenCompose(descriptions -> admin.listOffsets(
                                descriptions.values().stream()
                                        .flatMap(description -> description.partitions().stream())
                                        .filter(info -> info.partition() >= firstIndex)
                                        .collect(Collectors.toMap(
                                                info -> new TopicPartition(GroupRecord.TOPIC, info.partition()),
                                                info -> OffsetSpec.latest())),
                                new ListOffsetsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                        .all()
                        .toCompletionStage())
                .thenApply(ends -> ends.values().stream().anyMatch(end -> end.offset() > 0))
                .toCompletableFuture();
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
                    batch.forEach(name ->
                            operations.put(toResource(name), toOperations(configs.getOrDefault(name, Map.of()))));
                    return toTopicKeys(admin.incrementalAlterConfigs(operations).values(), unused -> true);
                })
                .keySet();
    }

    /** Throws unless the cluster would set {@code configs} on the topic. */
    public void validateAlteration(String name, Map<String, String> configs) {
        getResult(admin.incrementalAlterConfigs(
                        Map.of(toResource(name), toOperations(configs)),
                        new AlterConfigsOptions().validateOnly(true).timeoutMs(DESCRIBE_TIMEOUT_MS))
                .all());
    }

    static List<AlterConfigOp> toOperations(Map<String, String> configs) {
        return configs.entrySet().stream()
                .map(entry ->
                        new AlterConfigOp(new ConfigEntry(entry.getKey(), entry.getValue()), AlterConfigOp.OpType.SET))
                .toList();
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

    public Durability resolveDurability(int configuredFactor) {
        return Durability.resolve(admin, configuredFactor);
    }

    /** Creates {@code topics}, which is keyed by name, and returns the topic IDs. */
    public Map<String, Uuid> createTopics(Map<String, NewTopic> topics, BiConsumer<String, KafkaException> onFailure) {
        return sendInBatches(topics.keySet(), onFailure, batch -> {
            CreateTopicsResult result =
                    admin.createTopics(batch.stream().map(topics::get).toList());
            return batch.stream().collect(Collectors.toMap(name -> name, result::topicId));
        });
    }

    /** Returns the number of brokers that are up. */
    public int countBrokers() {
        return getResult(admin.describeCluster().nodes()).size();
    }

    /** Waits for up to {@link #DESCRIBE_TIMEOUT_MS} until the leaders have opened the logs of the new topics. */
    public void waitForLeaders(Map<String, Integer> partitionCounts) {
        Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
        partitionCounts.forEach((name, partitionCount) -> IntStream.range(0, partitionCount)
                .forEach(index -> specs.put(new TopicPartition(name, index), OffsetSpec.earliest())));
        // The sink reports a partition that stays unavailable.
        getResult(admin.listOffsets(specs, new ListOffsetsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                .all()
                .toCompletionStage()
                .exceptionally(failure -> Map.of())
                .toCompletableFuture());
    }

    /** Throws unless the cluster would create {@code topic}. */
    public void validateTopic(NewTopic topic) {
        validateTopic(admin, topic);
    }

    /** Throws unless the cluster would create {@code topic}. The result has the configs that it would get. */
    public static CreateTopicsResult validateTopic(Admin admin, NewTopic topic) {
        CreateTopicsResult result = admin.createTopics(
                List.of(topic), new CreateTopicsOptions().validateOnly(true).timeoutMs(DESCRIBE_TIMEOUT_MS));
        getResult(result.all());
        return result;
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

    /** Returns whether any partition has ever received a record. */
    public boolean hasRecords(String name, int partitionCount) {
        return listOffsets(listPartitions(name, partitionCount), partition -> OffsetSpec.latest()).values().stream()
                .anyMatch(offset -> offset != 0);
    }

    private static List<TopicPartition> listPartitions(String name, int partitionCount) {
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(name, index))
                .toList();
    }

    /** Reads the first and the last records of each partition. */
    public TopicContent inspectContent(String name, int partitionCount) {
        if (!hasRecords(name, partitionCount)) {
            return new TopicContent(false, Set.of());
        }
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
            return TopicContent.readContent(reader, listPartitions(name, partitionCount));
        }
    }

    /** Starts looking up the log end offset of each partition. */
    public ListOffsetsResult requestEndOffsets(Collection<TopicPartition> partitions) {
        return admin.listOffsets(
                partitions.stream().collect(Collectors.toMap(partition -> partition, partition -> OffsetSpec.latest())),
                new ListOffsetsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS));
    }

    /** Returns the size on local disks of the largest replica of each partition of the topics {@code names}. */
    private Map<TopicPartition, Long> measureLogSizes(Set<String> names) {
        Map<TopicPartition, Long> logSizes = new HashMap<>();
        describeLogDirectories()
                .flatMap(directory -> directory.replicaInfos().entrySet().stream())
                .filter(replica -> names.contains(replica.getKey().topic()))
                .forEach(replica ->
                        logSizes.merge(replica.getKey(), replica.getValue().size(), Math::max));
        return logSizes;
    }

    /** Returns the topics with a replica on a disk that has at most {@code minFreePercent} free. */
    public Set<String> findTopicsOnFullDisks(int minFreePercent) {
        return describeLogDirectories()
                .filter(directory -> directory.usableBytes().isPresent()
                        && 100.0
                                        * directory.usableBytes().getAsLong()
                                        / directory.totalBytes().orElse(1)
                                <= minFreePercent)
                .flatMap(directory -> directory.replicaInfos().keySet().stream())
                .map(TopicPartition::topic)
                .collect(Collectors.toSet());
    }

    private Stream<LogDirDescription> describeLogDirectories() {
        List<Integer> brokerIds = getResult(admin.describeCluster().nodes()).stream()
                .map(Node::id)
                .toList();
        return getResult(admin.describeLogDirs(brokerIds, new DescribeLogDirsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                        .allDescriptions())
                .values()
                .stream()
                .flatMap(directories -> directories.values().stream());
    }

    /** Returns each topic's stored bytes per offset by partition index. A small partition is absent or has 0. */
    public Map<String, List<Long>> measureRecordSizes(Set<String> names) {
        Map<TopicPartition, Long> logSizes = measureLogSizes(names);
        logSizes.values().removeIf(size -> size < MIN_MEASURED_LOG_BYTES);
        // The sizes omit the segments in tiered storage, so the offsets must too.
        Map<TopicPartition, Long> startOffsets =
                listOffsets(logSizes.keySet(), partition -> OffsetSpec.earliestLocal());
        Map<String, List<Long>> recordSizes = new HashMap<>();
        listOffsets(logSizes.keySet(), partition -> OffsetSpec.latest()).forEach((partition, endOffset) -> {
            long offsetCount = endOffset - startOffsets.getOrDefault(partition, 0L);
            if (offsetCount > 0) {
                List<Long> sizes = recordSizes.computeIfAbsent(partition.topic(), unused -> new ArrayList<>());
                while (sizes.size() <= partition.partition()) {
                    sizes.add(0L);
                }
                sizes.set(partition.partition(), Math.max(1, logSizes.getOrDefault(partition, 0L) / offsetCount));
            }
        });
        return recordSizes;
    }

    /** Returns the {@code min.insync.replicas} that the topic would inherit from the brokers. */
    public int getDefaultMinInSyncReplicas(String name) {
        DescribeConfigsOptions options =
                new DescribeConfigsOptions().includeSynonyms(true).timeoutMs(DESCRIBE_TIMEOUT_MS);
        return getResult(admin.describeConfigs(List.of(toResource(name)), options)
                        .all())
                .values()
                .stream()
                .flatMap(config -> config.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG).synonyms().stream())
                .filter(synonym -> synonym.source() != ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                .mapToInt(synonym -> Integer.parseInt(synonym.value().strip()))
                .findFirst()
                .orElse(1);
    }

    /** Looks up one offset of each partition in {@code specs}, and omits those whose lookup fails. */
    public Map<TopicPartition, Long> findOffsets(
            Map<TopicPartition, OffsetSpec> specs, BiConsumer<TopicPartition, KafkaException> onFailure) {
        return sendInBatches(specs.keySet(), onFailure, batch -> {
            ListOffsetsResult result = admin.listOffsets(
                    batch.stream().collect(Collectors.toMap(partition -> partition, specs::get)),
                    new ListOffsetsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS));
            return batch.stream()
                    .collect(Collectors.toMap(
                            partition -> partition,
                            partition -> result.partitionResult(partition)
                                    .thenApply(ListOffsetsResult.ListOffsetsResultInfo::offset)));
        });
    }

    /**
     * Deletes the records below {@code endOffsets}, and returns the partitions for which that succeeded. The request names no
     * topic ID, so it is sent only within {@link #DESCRIBE_TIMEOUT_MS} of a lookup that returns the expected one.
     */
    public Set<TopicIdPartition> deleteRecords(
            Map<TopicIdPartition, Long> endOffsets, BiConsumer<TopicIdPartition, KafkaException> onFailure) {
        return sendInBatches(endOffsets.keySet(), onFailure, batch -> requestDeletion(batch, endOffsets, onFailure))
                .keySet();
    }

    private Map<TopicIdPartition, KafkaFuture<DeletedRecords>> requestDeletion(
            List<TopicIdPartition> partitions,
            Map<TopicIdPartition, Long> endOffsets,
            BiConsumer<TopicIdPartition, KafkaException> onFailure) {
        long startNanos = System.nanoTime();
        Map<String, KafkaFuture<TopicDescription>> descriptions = admin.describeTopics(
                        partitions.stream().map(TopicIdPartition::topic).collect(Collectors.toSet()),
                        new DescribeTopicsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                .topicNameValues();
        List<TopicIdPartition> confirmed = new ArrayList<>();
        for (TopicIdPartition partition : partitions) {
            try {
                Uuid topicId = getResult(Objects.requireNonNull(descriptions.get(partition.topic())))
                        .topicId();
                if (topicId.equals(partition.topicId())) {
                    confirmed.add(partition);
                }
            } catch (ApiException e) {
                onFailure.accept(partition, e);
            }
        }
        Map<TopicPartition, RecordsToDelete> deletions = confirmed.stream()
                .collect(Collectors.toMap(
                        TopicIdPartition::topicPartition,
                        partition -> RecordsToDelete.beforeOffset(endOffsets.getOrDefault(partition, 0L))));
        long remainingMs = DESCRIBE_TIMEOUT_MS - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        if (remainingMs <= 0) {
            confirmed.forEach(partition -> onFailure.accept(
                    partition,
                    new TimeoutException("The lookup of the topic ID took over " + DESCRIBE_TIMEOUT_MS + " ms")));
            return Map.of();
        }
        Map<TopicPartition, KafkaFuture<DeletedRecords>> results = admin.deleteRecords(
                        deletions, new DeleteRecordsOptions().timeoutMs((int) remainingMs))
                .lowWatermarks();
        return confirmed.stream()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> Objects.requireNonNull(results.get(partition.topicPartition()))));
    }

    private Map<TopicPartition, Long> listOffsets(
            Collection<TopicPartition> partitions, Function<TopicPartition, OffsetSpec> getSpec) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        getResult(admin.listOffsets(
                                partitions.stream().collect(Collectors.toMap(partition -> partition, getSpec)),
                                new ListOffsetsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                        .all())
                .forEach((partition, result) -> offsets.put(partition, result.offset()));
        return offsets;
    }

    private static <K, T> Map<K, T> sendInBatches(
            Collection<K> names,
            BiConsumer<K, KafkaException> onFailure,
            Function<List<K>, Map<K, KafkaFuture<T>>> sendRequest) {
        List<K> allNames = List.copyOf(names);
        Map<K, T> results = new HashMap<>();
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
