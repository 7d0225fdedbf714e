package io.sitemirror.worker.topic.admin;

import java.util.Optional;
import org.apache.kafka.common.GroupType;
import static io.sitemirror.worker.topic.admin.TopicAdmin.DESCRIBE_TIMEOUT_MS;
import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Finds the consumer groups that have yet to read old records. */
public final class UnreadRecordScanner {
    private static final int MAX_GROUPS_PER_REQUEST = 200;

    private final Admin admin;
    private final TopicAdmin topicAdmin;

    UnreadRecordScanner(Admin admin, TopicAdmin topicAdmin) {
        this.admin = admin;
        this.topicAdmin = topicAdmin;
    }

    /**
     * Returns, by topic, one group whose position precedes a partition's first entry at or after its timestamp in
     * {@code minTimestamps}. Retention deletes only a prefix of a log, so that entry protects all later ones.
     */
    public Map<String, String> findLaggingGroups(Map<TopicPartition, Long> minTimestamps) {
        Map<TopicPartition, Long> startOffsets =
                topicAdmin.listOffsets(minTimestamps.keySet(), partition -> OffsetSpec.earliest());
        Map<TopicPartition, Long> protectedOffsets =
                topicAdmin.listOffsets(minTimestamps.keySet(), partition -> OffsetSpec.latest());
        topicAdmin
                .listOffsets(
                        minTimestamps.keySet(),
                        partition -> OffsetSpec.forTimestamp(minTimestamps.getOrDefault(partition, 0L)))
                .forEach((partition, offset) -> {
                    if (offset >= 0) {
                        protectedOffsets.put(partition, offset);
                    }
                });
        protectedOffsets
                .entrySet()
                .removeIf(entry -> entry.getValue() <= startOffsets.getOrDefault(entry.getKey(), 0L));
        return protectedOffsets.isEmpty() ? Map.of() : findGroupsBefore(protectedOffsets);
    }

    private Map<String, String> findGroupsBefore(Map<TopicPartition, Long> offsets) {
        List<String> groupIds =
                getResult(admin.listGroups(new ListGroupsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                                .all())
                        .stream()
                        .filter(group -> !group.type().equals(Optional.of(GroupType.SHARE))).map(GroupListing::groupId)
                        .toList();
        Map<String, String> groupIdsByTopic = new HashMap<>();
        for (int start = 0; start < groupIds.size(); start += MAX_GROUPS_PER_REQUEST) {
            fetchCommits(groupIds.subList(start, Math.min(groupIds.size(), start + MAX_GROUPS_PER_REQUEST)))
                    .forEach((groupId, commits) -> commits.forEach((partition, commit) -> {
                        if (commit != null && commit.offset() < offsets.getOrDefault(partition, 0L)) {
                            groupIdsByTopic.putIfAbsent(partition.topic(), groupId);
                        }
                    }));
        }
        return groupIdsByTopic;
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
