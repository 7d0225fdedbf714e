package io.sitemirror.worker.topic.admin;

import static io.sitemirror.worker.topic.admin.TopicAdmin.DESCRIBE_TIMEOUT_MS;
import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Finds the consumer groups that have yet to read old records. */
public final class UnreadRecordScanner {
    private static final int MAX_GROUPS_PER_REQUEST = 200;

    private record Position(String groupId, long offset) {}

    private record Backlog(String groupId, TopicPartition partition, long offset, long offsetCount) {}

    private final Admin admin;
    private final TopicAdmin topicAdmin;
    private final KafkaClients clients;

    UnreadRecordScanner(Admin admin, TopicAdmin topicAdmin, KafkaClients clients) {
        this.admin = admin;
        this.topicAdmin = topicAdmin;
        this.clients = clients;
    }

    /** Returns, by topic, one group that has yet to read a record older than {@code minTimestamps} allows. */
    public Map<String, String> findLaggingGroups(Map<TopicPartition, Long> minTimestamps) {
        if (minTimestamps.isEmpty()) {
            return Map.of();
        }
        Map<TopicPartition, Position> positions = findLowestPositions(minTimestamps.keySet());
        Map<TopicPartition, Long> startOffsets =
                topicAdmin.listOffsets(positions.keySet(), partition -> OffsetSpec.earliest());
        Map<TopicPartition, Long> endOffsets =
                topicAdmin.listOffsets(positions.keySet(), partition -> OffsetSpec.latest());
        // Retention deletes only a prefix of a log, so the first recent entry protects all later ones.
        Map<TopicPartition, Long> recentOffsets = topicAdmin.listOffsets(
                positions.keySet(), partition -> OffsetSpec.forTimestamp(minTimestamps.getOrDefault(partition, 0L)));
        Map<String, String> groupIdsByTopic = new HashMap<>();
        Map<String, Backlog> largestBacklogs = new HashMap<>();
        positions.forEach((partition, position) -> {
            long offset = Math.max(position.offset(), startOffsets.getOrDefault(partition, 0L));
            long offsetCount = endOffsets.getOrDefault(partition, 0L) - offset;
            long recentOffset = recentOffsets.getOrDefault(partition, -1L);
            if (offsetCount > 0 && (recentOffset < 0 || offset < recentOffset)) {
                groupIdsByTopic.putIfAbsent(partition.topic(), position.groupId());
            } else if (offsetCount > 0) {
                largestBacklogs.merge(
                        partition.topic(),
                        new Backlog(position.groupId(), partition, offset, offsetCount),
                        BinaryOperator.maxBy(Comparator.comparingLong(Backlog::offsetCount)));
            }
        });
        largestBacklogs.keySet().removeAll(groupIdsByTopic.keySet());
        groupIdsByTopic.putAll(findOldBacklogs(largestBacklogs, minTimestamps));
        return groupIdsByTopic;
    }

    /** A size limit or DeleteRecords can remove the recent marker that protects backfilled records. */
    private Map<String, String> findOldBacklogs(
            Map<String, Backlog> backlogs, Map<TopicPartition, Long> minTimestamps) {
        Map<TopicPartition, RangeReader.OffsetRange> ranges = new HashMap<>();
        backlogs.values()
                .forEach(backlog -> ranges.put(
                        backlog.partition(),
                        new RangeReader.OffsetRange(backlog.offset(), backlog.offset() + backlog.offsetCount())));
        Map<String, String> groupIdsByTopic = new HashMap<>();
        if (!ranges.isEmpty()) {
            try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
                reader.readRanges(ranges, (partition, record) -> {
                    if (record.timestamp() >= 0 && record.timestamp() < minTimestamps.getOrDefault(partition, 0L)) {
                        groupIdsByTopic.put(
                                partition.topic(),
                                Objects.requireNonNull(backlogs.get(partition.topic()))
                                        .groupId());
                    }
                    return false;
                });
            }
        }
        return groupIdsByTopic;
    }

    private Map<TopicPartition, Position> findLowestPositions(Set<TopicPartition> partitions) {
        List<String> groupIds =
                getResult(admin.listGroups(new ListGroupsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                                .all())
                        .stream()
                        .filter(group -> !group.type().equals(Optional.of(GroupType.SHARE)))
                        .map(GroupListing::groupId)
                        .toList();
        Map<TopicPartition, Position> positions = new HashMap<>();
        for (int start = 0; start < groupIds.size(); start += MAX_GROUPS_PER_REQUEST) {
            fetchCommits(groupIds.subList(start, Math.min(groupIds.size(), start + MAX_GROUPS_PER_REQUEST)))
                    .forEach((groupId, commits) -> commits.forEach((partition, commit) -> {
                        if (commit != null && partitions.contains(partition)) {
                            positions.merge(
                                    partition,
                                    new Position(groupId, commit.offset()),
                                    BinaryOperator.minBy(Comparator.comparingLong(Position::offset)));
                        }
                    }));
        }
        return positions;
    }

    private Map<String, Map<TopicPartition, OffsetAndMetadata>> fetchCommits(List<String> groupIds) {
        return getResult(admin.listConsumerGroupOffsets(
                        groupIds.stream()
                                .collect(Collectors.toMap(
                                        groupId -> groupId, groupId -> new ListConsumerGroupOffsetsSpec())),
                        new ListConsumerGroupOffsetsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                .all());
    }
}
