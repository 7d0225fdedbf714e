package io.sitemirror.worker.migration;

import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;

import io.sitemirror.worker.config.MirrorMakerConnector;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.migration.TargetCluster.LogOffsets;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.admin.TopicConsumers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClassicGroupsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnstableOffsetCommitException;

/** Reads the state that MirrorMaker 2 keeps at its target. */
final class BrokerTargetCluster implements TargetCluster {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    /** How far an origin's timestamp can be ahead of the time at which a target appended the record. */
    static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

    private record CachedProgress(
            MirrorMakerConnector connector, Map<TopicPartition, LogOffsets> offsets, StoredProgress progress) {}

    /** A deferred topic is inspected in every cycle, which must not read an unchanged offset topic again. */
    private final Map<String, CachedProgress> progressBySite = new HashMap<>();

    private final Function<String, MirrorMakerConnector> connectorsByOrigin;
    private final Admin admin;
    private final KafkaClients clients;
    private final TopicAdmin topics;
    private final TopicConsumers consumers;

    BrokerTargetCluster(Admin admin, KafkaClients clients, Function<String, MirrorMakerConnector> connectorsByOrigin) {
        this.connectorsByOrigin = connectorsByOrigin;
        this.admin = admin;
        this.clients = clients;
        topics = new TopicAdmin(admin, clients);
        consumers = new TopicConsumers(clients);
    }

    @Override
    public boolean isMirrorMakerRunning(String originSite) {
        return hasMembers(connectorsByOrigin.apply(originSite).group());
    }

    boolean hasMembers(String groupId) {
        DescribeClassicGroupsOptions options = new DescribeClassicGroupsOptions().timeoutMs((int) TIMEOUT.toMillis());
        try {
            return getResult(admin.describeClassicGroups(List.of(groupId), options)
                            .all())
                    .values()
                    .stream()
                    .anyMatch(group -> !group.members().isEmpty());
        } catch (GroupIdNotFoundException e) {
            return false;
        }
    }

    @Override
    public StoredProgress readProgress(String originSite) {
        MirrorMakerConnector connector = connectorsByOrigin.apply(originSite);
        Map<TopicPartition, LogOffsets> offsets = listOffsets(listPartitions(connector.offsetTopic()));
        CachedProgress cached = progressBySite.get(originSite);
        if (cached == null
                || !cached.connector().equals(connector)
                || !cached.offsets().equals(offsets)) {
            cached = new CachedProgress(connector, offsets, readOffsetTopic(connector, offsets));
            progressBySite.put(originSite, cached);
        }
        return cached.progress();
    }

    @Override
    public Map<TopicPartition, LogOffsets> listOffsets(List<TopicPartition> partitions) {
        ToLongFunction<TopicPartition> start =
                lookUpOffsets(partitions, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
        ToLongFunction<TopicPartition> stable =
                lookUpOffsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
        ToLongFunction<TopicPartition> end =
                lookUpOffsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
        return partitions.stream()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> new LogOffsets(
                                start.applyAsLong(partition),
                                stable.applyAsLong(partition),
                                end.applyAsLong(partition))));
    }

    @Override
    public boolean containsForeignRecords(String topic, int partitionCount) {
        return topics.inspectContent(topic, partitionCount).foreign();
    }

    @Override
    public Map<Integer, Long> findMaxTimestamps(String topic, Set<Integer> partitionIndexes) {
        Map<String, String> configs = topics.describeConfigs(List.of(topic), (name, failure) -> {
                    throw failure;
                })
                .getOrDefault(topic, Map.of());
        long marginMs = "LogAppendTime".equals(configs.get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG))
                ? MAX_CLOCK_SKEW.toMillis()
                : 0;
        Map<Integer, Long> timestamps = new HashMap<>();
        getResult(admin.listOffsets(
                                partitionIndexes.stream()
                                        .collect(Collectors.toMap(
                                                index -> new TopicPartition(topic, index),
                                                index -> OffsetSpec.maxTimestamp())),
                                new ListOffsetsOptions().timeoutMs((int) TIMEOUT.toMillis()))
                        .all())
                .forEach((partition, result) -> timestamps.put(
                        partition.partition(), result.timestamp() < 0 ? -1 : result.timestamp() + marginMs));
        return timestamps;
    }

    @Override
    public Map<TopicPartition, Long> findCopiedStartOffsets(List<TopicPartition> partitions, Uuid originTopicId) {
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
            return new CopiedStartSearch(reader, originTopicId).findStartOffsets(partitions);
        }
    }

    List<TopicPartition> listPartitions(String topic) {
        try {
            return getResult(topics.describeTopic(topic)).partitions().stream()
                    .map(partition -> new TopicPartition(topic, partition.partition()))
                    .toList();
        } catch (UnknownTopicOrPartitionException e) {
            return List.of();
        }
    }

    private ToLongFunction<TopicPartition> lookUpOffsets(
            List<TopicPartition> partitions, OffsetSpec spec, IsolationLevel isolation) {
        Map<TopicPartition, ListOffsetsResultInfo> offsets = getResult(admin.listOffsets(
                        partitions.stream().collect(Collectors.toMap(partition -> partition, partition -> spec)),
                        new ListOffsetsOptions(isolation).timeoutMs((int) TIMEOUT.toMillis()))
                .all());
        return partition -> Objects.requireNonNull(offsets.get(partition)).offset();
    }

    private StoredProgress readOffsetTopic(MirrorMakerConnector connector, Map<TopicPartition, LogOffsets> offsets) {
        if (offsets.values().stream().anyMatch(LogOffsets::hasOpenTransaction)) {
            // It hides the later commits of other tasks.
            throw new UnstableOffsetCommitException("MirrorMaker 2's offset topic has an open transaction");
        }
        StoredProgress progress = new StoredProgress(connector.from(), connector.name());
        KafkaConsumer<byte[], byte[]> consumer =
                consumers.createConsumer(List.copyOf(offsets.keySet()), IsolationLevel.READ_COMMITTED);
        try {
            long progressNanos = System.nanoTime();

            while (offsets.entrySet().stream()
                    .anyMatch(entry -> consumer.position(entry.getKey(), TIMEOUT)
                            < entry.getValue().endOffset())) {
                if (System.nanoTime() - progressNanos > TIMEOUT.toNanos()) {
                    throw new TimeoutException("Cannot read MirrorMaker 2's offset topic to its end");
                }
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                    progress.applyRecord(record.key(), record.value());
                    progressNanos = System.nanoTime();
                }
            }
            return progress;
        } finally {
            TopicConsumers.closeConsumer(consumer);
        }
    }
}
