package io.sitemirror.worker.topic.admin;

import static io.sitemirror.worker.topic.admin.TopicAdmin.DESCRIBE_TIMEOUT_MS;
import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;

import io.sitemirror.worker.topic.TopicNames;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConsumerGroupsOptions;
import org.apache.kafka.clients.admin.DescribeStreamsGroupsOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.admin.SharePartitionOffsetInfo;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;

/** Finds how far the slowest group of any type has read each partition. */
final class GroupPositions {
    private static final int MAX_GROUPS_PER_REQUEST = 200;

    /** A group that had no members in a scan of at most this age is only now joining. */
    private static final Duration MAX_SCAN_AGE = Duration.ofMinutes(1);

    /** The offset is 0 if a member has the partition and has not committed it yet. */
    record Position(String groupId, long offset) {}

    private final Admin admin;

    /** By group ID, the assigned topics. Kafka 3.9 describes no assignment while a classic group rebalances. */
    private Map<String, Predicate<String>> assignedTopics = Map.of();

    private long scanExpiryNanos = System.nanoTime();

    GroupPositions(Admin admin) {
        this.admin = admin;
    }

    /** Omits the partitions that no group reads. Throws if the positions of any group are unavailable. */
    Map<TopicPartition, Position> findLowestPositions(
            Set<TopicPartition> partitions, BiPredicate<String, String> groupReadsTopic) {
        requireCompleteListing();
        // The interceptor stores origin offsets in internal groups, which read nothing.
        List<GroupListing> groups =
                getResult(admin.listGroups(new ListGroupsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                                .all())
                        .stream()
                        .filter(group -> !group.groupId().startsWith(TopicNames.INTERNAL_PREFIX))
                        .toList();
        Map<TopicPartition, Position> positions = new HashMap<>();
        Map<String, Predicate<String>> newAssignedTopics = new HashMap<>();
        for (int start = 0; start < groups.size(); start += MAX_GROUPS_PER_REQUEST) {
            fetchOffsets(
                            groups.subList(start, Math.min(groups.size(), start + MAX_GROUPS_PER_REQUEST)),
                            partitions,
                            newAssignedTopics)
                    .forEach((groupId, offsets) -> offsets.forEach((partition, offset) -> {
                        if (partitions.contains(partition) && groupReadsTopic.test(groupId, partition.topic())) {
                            positions.merge(
                                    partition,
                                    new Position(groupId, offset),
                                    BinaryOperator.minBy(Comparator.comparingLong(Position::offset)));
                        }
                    }));
        }
        assignedTopics = newAssignedTopics;
        scanExpiryNanos = System.nanoTime() + MAX_SCAN_AGE.toNanos();
        return positions;
    }

    /** Without Describe on the cluster, a listing silently omits the groups that the worker may not describe. */
    private void requireCompleteListing() {
        Set<AclOperation> operations = getResult(admin.describeCluster(new DescribeClusterOptions()
                        .includeAuthorizedOperations(true)
                        .timeoutMs(DESCRIBE_TIMEOUT_MS))
                .authorizedOperations());
        if (operations != null && !operations.contains(AclOperation.DESCRIBE)) {
            throw new ClusterAuthorizationException("Listing all groups needs Describe on the cluster.");
        }
    }

    private Map<String, Map<TopicPartition, Long>> fetchOffsets(
            List<GroupListing> groups,
            Set<TopicPartition> partitions,
            Map<String, Predicate<String>> newAssignedTopics) {
        Map<String, ListConsumerGroupOffsetsSpec> committingGroups = new HashMap<>();
        Map<String, ListShareGroupOffsetsSpec> shareGroups = new HashMap<>();
        for (GroupListing group : groups) {
            if (hasType(group, GroupType.SHARE)) {
                shareGroups.put(group.groupId(), new ListShareGroupOffsetsSpec());
            } else {
                committingGroups.put(group.groupId(), new ListConsumerGroupOffsetsSpec());
            }
        }
        Map<String, Map<TopicPartition, Long>> offsets = new HashMap<>();
        forEachAssignment(
                groups,
                partitions,
                newAssignedTopics,
                (groupId, partition) -> offsets.computeIfAbsent(groupId, unused -> new HashMap<>())
                        .put(partition, 0L));
        addOffsets(
                admin.listConsumerGroupOffsets(
                                committingGroups, new ListConsumerGroupOffsetsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                        .all(),
                OffsetAndMetadata::offset,
                offsets);
        addOffsets(
                admin.listShareGroupOffsets(
                                shareGroups, new ListShareGroupOffsetsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                        .all(),
                SharePartitionOffsetInfo::startOffset,
                offsets);
        return offsets;
    }

    private void forEachAssignment(
            List<GroupListing> groups,
            Set<TopicPartition> partitions,
            Map<String, Predicate<String>> newAssignedTopics,
            BiConsumer<String, TopicPartition> action) {
        List<String> consumerGroupIds = selectActiveGroups(
                groups,
                group -> hasType(group, GroupType.CONSUMER) || group.protocol().equals("consumer"));
        forEachDescription(
                admin.describeConsumerGroups(
                                consumerGroupIds, new DescribeConsumerGroupsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                        .describedGroups(),
                group -> findAssignment(group, partitions, newAssignedTopics)
                        .forEach(partition -> action.accept(group.groupId(), partition)));
        List<String> streamsGroupIds = selectActiveGroups(groups, group -> hasType(group, GroupType.STREAMS));
        forEachDescription(
                admin.describeStreamsGroups(
                                streamsGroupIds, new DescribeStreamsGroupsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                        .describedGroups(),
                group -> partitions.stream()
                        .filter(partition -> group.subtopologies().stream()
                                .anyMatch(subtopology ->
                                        subtopology.sourceTopics().contains(partition.topic())))
                        .forEach(partition -> action.accept(group.groupId(), partition)));
    }

    /** Also puts the assignment's topics into {@code newAssignedTopics}. */
    private List<TopicPartition> findAssignment(
            ConsumerGroupDescription group,
            Set<TopicPartition> partitions,
            Map<String, Predicate<String>> newAssignedTopics) {
        List<TopicPartition> assignment = group.members().stream()
                .flatMap(member -> Stream.concat(Stream.of(member.assignment()), member.targetAssignment().stream()))
                .flatMap(memberAssignment -> memberAssignment.topicPartitions().stream())
                .toList();
        if (assignment.isEmpty()
                && (group.groupState() == GroupState.PREPARING_REBALANCE
                        || group.groupState() == GroupState.COMPLETING_REBALANCE)) {
            boolean scanExpired = System.nanoTime() - scanExpiryNanos >= 0;
            Predicate<String> isAssigned = assignedTopics.getOrDefault(group.groupId(), topic -> scanExpired);
            newAssignedTopics.put(group.groupId(), isAssigned);
            return partitions.stream()
                    .filter(partition -> isAssigned.test(partition.topic()))
                    .toList();
        }
        newAssignedTopics.put(
                group.groupId(), assignment.stream().map(TopicPartition::topic).collect(Collectors.toSet())::contains);
        return assignment;
    }

    private static <T> void forEachDescription(Map<String, KafkaFuture<T>> descriptions, Consumer<T> action) {
        descriptions.forEach((groupId, description) -> {
            try {
                action.accept(getResult(description));
            } catch (GroupIdNotFoundException e) {
                // The group was deleted after the listing.
            }
        });
    }

    private static <T> void addOffsets(
            KafkaFuture<Map<String, Map<TopicPartition, T>>> response,
            ToLongFunction<T> getOffset,
            Map<String, Map<TopicPartition, Long>> offsets) {
        getResult(response)
                .forEach((groupId, results) -> results.forEach((partition, result) -> {
                    if (result != null) {
                        offsets.computeIfAbsent(groupId, unused -> new HashMap<>())
                                .put(partition, getOffset.applyAsLong(result));
                    }
                }));
    }

    private static List<String> selectActiveGroups(List<GroupListing> groups, Predicate<GroupListing> filter) {
        return groups.stream()
                .filter(filter.and(group -> !group.groupState().equals(Optional.of(GroupState.EMPTY))))
                .map(GroupListing::groupId)
                .toList();
    }

    private static boolean hasType(GroupListing group, GroupType type) {
        return group.type().equals(Optional.of(type));
    }
}
