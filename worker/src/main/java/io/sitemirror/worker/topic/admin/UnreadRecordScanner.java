package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.topic.admin.GroupPositions.Position;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/** Finds the groups that have yet to read old records. */
public final class UnreadRecordScanner {

    private record Backlog(String groupId, TopicPartition partition, long offset, long offsetCount) {}

    private final GroupPositions groupPositions;
    private final TopicAdmin topicAdmin;
    private final KafkaClients clients;

    UnreadRecordScanner(Admin admin, TopicAdmin topicAdmin, KafkaClients clients) {
        groupPositions = new GroupPositions(admin);
        this.topicAdmin = topicAdmin;
        this.clients = clients;
    }

    /** Returns, by topic, one group that has yet to read a record older than {@code minTimestamps} allows. */
    public Map<String, String> findLaggingGroups(
            Map<TopicPartition, Long> minTimestamps, GroupSubscriptions subscriptions) {
        if (minTimestamps.isEmpty()) {
            return Map.of();
        }
        Map<String, Set<String>> groupIdsByTopic = new HashMap<>();
        Map<String, String> laggingGroups = scanPositions(minTimestamps, (groupId, topic) -> {
            groupIdsByTopic.computeIfAbsent(topic, unused -> new HashSet<>()).add(groupId);
            return true;
        });
        BiPredicate<String, String> readsTopic = findReaders(subscriptions, laggingGroups.values());
        Set<String> seededGroupIds = new HashSet<>();
        laggingGroups.forEach((topic, groupId) -> {
            if (!readsTopic.test(groupId, topic)) {
                seededGroupIds.addAll(groupIdsByTopic.getOrDefault(topic, Set.of()));
            }
        });
        return seededGroupIds.isEmpty()
                ? laggingGroups
                : scanPositions(minTimestamps, findReaders(subscriptions, seededGroupIds));
    }

    /** Returns whether a group may read a topic in which it has offsets. */
    private static BiPredicate<String, String> findReaders(
            GroupSubscriptions subscriptions, Collection<String> groupIds) {
        try {
            Map<String, Set<String>> unmatchedTopics =
                    groupIds.isEmpty() ? Map.of() : subscriptions.findUnmatchedTopics(groupIds);
            return (groupId, topic) ->
                    !unmatchedTopics.getOrDefault(groupId, Set.of()).contains(topic);
        } catch (IOException e) {
            return (groupId, topic) -> true;
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    private Map<String, String> scanPositions(
            Map<TopicPartition, Long> minTimestamps, BiPredicate<String, String> groupReadsTopic) {
        Map<TopicPartition, Position> positions =
                groupPositions.findLowestPositions(minTimestamps.keySet(), groupReadsTopic);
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
}
