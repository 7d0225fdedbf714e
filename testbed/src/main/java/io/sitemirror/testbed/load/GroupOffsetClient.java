package io.sitemirror.testbed.load;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.testbed.checker.GroupHistory;
import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionRange;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends the {@code OffsetCommit} and {@code OffsetFetch} requests of {@code assign()} consumers for many groups of one
 * site. {@code Admin} looks up the coordinator for every call and reaches about 1,000 commits/s.
 */
final class GroupOffsetClient {
    /** A broker serves one request per connection at a time, and a commit waits for the coordinator's next write. */
    private static final int COMMIT_CONNECTION_COUNT = 48;

    private static final int MIN_COMMIT_CONNECTIONS_PER_BROKER = 4;
    private static final int OBSERVER_CONNECTION_COUNT = 7;
    private static final int MAX_GROUPS_PER_REQUEST = 200;

    private final BrokerClient brokers;
    private final int site;
    private int fetchCount;

    GroupOffsetClient(BrokerClient brokers, int site) {
        this.brokers = brokers;
        this.site = site;
    }

    /** Divides the groups of one coordinator into arguments for {@link #fetchOffsets}. */
    static List<List<GroupHistory>> splitIntoRequests(List<GroupHistory> groups) {
        return IntStream.iterate(0, start -> start < groups.size(), start -> start + MAX_GROUPS_PER_REQUEST)
                .mapToObj(start -> groups.subList(start, Math.min(groups.size(), start + MAX_GROUPS_PER_REQUEST)))
                .toList();
    }

    static TopicPartition getOffsetsPartition(GroupHistory group, int partitionCount) {
        return new TopicPartition(
                Topic.GROUP_METADATA_TOPIC_NAME, ClampedPosition.getGroupPartition(group.getGroupId(), partitionCount));
    }

    /** Returns the leader of the group's offsets partition, or {@link BrokerClient#ANY_BROKER} if it is unknown. */
    int findCoordinator(GroupHistory group) {
        Cluster cluster = brokers.getMetadata().fetch();
        Integer partitionCount = cluster.partitionCountForTopic(Topic.GROUP_METADATA_TOPIC_NAME);
        Node leader = partitionCount == null ? null : cluster.leaderFor(getOffsetsPartition(group, partitionCount));
        if (leader == null) {
            brokers.getMetadata().addTopic(Topic.GROUP_METADATA_TOPIC_NAME);
            brokers.getMetadata().requestUpdate(false);
            return BrokerClient.ANY_BROKER;
        }
        return leader.id();
    }

    /** Commits {@code offsets} and tells {@code onCompletion} whether all were saved. */
    void commitOffsets(GroupHistory group, long[] offsets, Consumer<Boolean> onCompletion) {
        Map<String, OffsetCommitRequestTopic> topics = new HashMap<>();
        for (int index = 0; index < offsets.length; index++) {
            TopicPartition partition = group.getPartitions().get(index).getTopicPartition(site);
            topics.computeIfAbsent(partition.topic(), name -> new OffsetCommitRequestTopic().setName(name))
                    .partitions()
                    .add(new OffsetCommitRequestPartition()
                            .setPartitionIndex(partition.partition())
                            .setCommittedOffset(offsets[index]));
        }
        brokers.send(
                findCoordinator(group),
                selectConsumerConnection(group),
                OffsetCommitRequest.Builder.forTopicNames(new OffsetCommitRequestData()
                        .setGroupId(group.getGroupId())
                        .setTopics(List.copyOf(topics.values()))),
                (OffsetCommitResponse response) -> {
                    boolean saved = response.errorCounts().keySet().stream().allMatch(Errors.NONE::equals);
                    if (!saved) {
                        brokers.getMetadata().requestUpdate(false);
                    }
                    onCompletion.accept(saved);
                },
                failure -> onCompletion.accept(false));
    }

    /**
     * Fetches the offsets of groups that have the same coordinator. The result omits each group that had an error.
     *
     * @param requireStable whether a pending transactional commit is an error, as it is for a stock consumer
     */
    void fetchOffsets(
            List<GroupHistory> groups, boolean requireStable, Consumer<Map<GroupHistory, long[]>> onCompletion) {
        OffsetFetchRequestData request = new OffsetFetchRequestData().setRequireStable(requireStable);
        groups.forEach(group -> request.groups().add(createFetchGroup(group)));
        brokers.send(
                findCoordinator(groups.get(0)),
                requireStable
                        ? selectConsumerConnection(groups.get(0))
                        : ConnectionRange.INDEX_COUNT + Math.floorMod(fetchCount++, OBSERVER_CONNECTION_COUNT),
                OffsetFetchRequest.Builder.forTopicNames(request, false),
                (OffsetFetchResponse response) -> {
                    Map<GroupHistory, long[]> result = new LinkedHashMap<>();
                    for (GroupHistory group : groups) {
                        long[] offsets = parseOffsets(group, response.group(group.getGroupId()));
                        if (offsets != null) {
                            result.put(group, offsets);
                        }
                    }
                    onCompletion.accept(result);
                },
                failure -> onCompletion.accept(Map.of()));
    }

    /** Divides {@code groups} by their offsets partition. The result is empty while that topic's metadata is unknown. */
    Collection<List<GroupHistory>> groupByOffsetsPartition(List<GroupHistory> groups) {
        Integer partitionCount = brokers.getMetadata().fetch().partitionCountForTopic(Topic.GROUP_METADATA_TOPIC_NAME);
        return partitionCount == null
                ? List.of()
                : groups.stream()
                        .collect(Collectors.groupingBy(group -> getOffsetsPartition(group, partitionCount)))
                        .values();
    }

    void refreshCoordinators() {
        brokers.getMetadata().requestUpdate(true);
    }

    /** Consumers do not share the observer's connections, where the requests of a mass move would delay observations. */
    private int selectConsumerConnection(GroupHistory group) {
        int brokerCount = Math.max(1, brokers.getMetadata().fetch().nodes().size());
        int connectionCount = Math.max(MIN_COMMIT_CONNECTIONS_PER_BROKER, COMMIT_CONNECTION_COUNT / brokerCount);
        return ConnectionRange.INDEX_COUNT
                + OBSERVER_CONNECTION_COUNT
                + Math.floorMod(group.getGroupId().hashCode(), connectionCount);
    }

    private OffsetFetchRequestGroup createFetchGroup(GroupHistory group) {
        Map<String, OffsetFetchRequestTopics> topics = new HashMap<>();
        for (PartitionHistory history : group.getPartitions()) {
            TopicPartition partition = history.getTopicPartition(site);
            topics.computeIfAbsent(partition.topic(), name -> new OffsetFetchRequestTopics().setName(name))
                    .partitionIndexes()
                    .add(partition.partition());
        }
        return new OffsetFetchRequestGroup().setGroupId(group.getGroupId()).setTopics(List.copyOf(topics.values()));
    }

    private long @Nullable [] parseOffsets(GroupHistory group, OffsetFetchResponseGroup response) {
        if (response.errorCode() != Errors.NONE.code()) {
            brokers.getMetadata().requestUpdate(false);
            return null;
        }
        Object2LongOpenHashMap<TopicPartition> offsets =
                new Object2LongOpenHashMap<>(group.getPartitions().size());
        offsets.defaultReturnValue(GroupHistory.ABSENT);
        for (OffsetFetchResponseTopics topic : response.topics()) {
            for (OffsetFetchResponsePartitions partition : topic.partitions()) {
                if (partition.errorCode() != Errors.NONE.code()) {
                    return null;
                }
                offsets.put(new TopicPartition(topic.name(), partition.partitionIndex()), partition.committedOffset());
            }
        }
        return group.getPartitions().stream()
                .mapToLong(partition -> offsets.getLong(partition.getTopicPartition(site)))
                .toArray();
    }
}
