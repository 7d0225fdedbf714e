package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.topic.admin.GroupPositions.Position;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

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
    public Map<String, String> findLaggingGroups(Map<TopicPartition, Long> minTimestamps) {
        if (minTimestamps.isEmpty()) {
            return Map.of();
        }
        Map<TopicPartition, Position> positions = groupPositions.findLowestPositions(minTimestamps.keySet());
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
