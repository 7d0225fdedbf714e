package io.sitemirror.worker.kafka.group;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTopologyKey;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTopologyValue;
import org.jspecify.annotations.Nullable;

/** Encodes {@code __consumer_offsets} records with the broker's own classes. */
public final class CoordinatorRecords {
    private CoordinatorRecords() {}

    /** Returns a commit, or a tombstone if {@code offset} is null. */
    public static LogRecord createCommit(
            String group, TopicPartition partition, @Nullable OffsetAndMetadata offset, int version, long timeMs) {
        return createCommit(group, partition, offset, version, timeMs, Uuid.ZERO_UUID);
    }

    public static LogRecord createCommit(
            String group,
            TopicPartition partition,
            @Nullable OffsetAndMetadata offset,
            int version,
            long timeMs,
            Uuid topicId) {
        return createRecord(
                new OffsetCommitKey()
                        .setGroup(group)
                        .setTopic(partition.topic())
                        .setPartition(partition.partition()),
                offset == null
                        ? null
                        : new OffsetCommitValue()
                                .setOffset(offset.offset())
                                .setLeaderEpoch(offset.leaderEpoch().orElse(-1))
                                .setMetadata(offset.metadata())
                                .setTopicId(topicId),
                version,
                timeMs);
    }

    /** Returns a classic group with one member per topic. */
    public static LogRecord createClassicGroup(String group, List<String> topics, int version) {
        return createClassicGroup(group, topics, version, "range", 0);
    }

    public static LogRecord createClassicGroup(
            String group, List<String> topics, int version, String assignor, int sessionTimeoutMs) {
        GroupMetadataValue value = new GroupMetadataValue()
                .setProtocolType("consumer")
                .setProtocol(assignor)
                .setLeader(null);
        for (String topic : topics) {
            value.members()
                    .add(new GroupMetadataValue.MemberMetadata()
                            .setMemberId("member")
                            .setClientId("client")
                            .setSessionTimeout(sessionTimeoutMs)
                            .setAssignment(new byte[3])
                            .setSubscription(ConsumerProtocol.serializeSubscription(
                                            new ConsumerPartitionAssignor.Subscription(List.of(topic)))
                                    .array()));
        }
        return createRecord(new GroupMetadataKey().setGroup(group), value, version, 0);
    }

    /** Returns the topology of a streams group that reads {@code topics}. */
    public static LogRecord createTopology(String group, List<String> topics) {
        return createRecord(
                new StreamsGroupTopologyKey().setGroupId(group),
                new StreamsGroupTopologyValue()
                        .setSubtopologies(List.of(new StreamsGroupTopologyValue.Subtopology().setSourceTopics(topics))),
                0,
                0);
    }

    /** Returns a KIP-848 member that subscribes to {@code pattern}, or a tombstone if that is null. */
    public static LogRecord createPatternMember(String group, String memberId, @Nullable String pattern) {
        return createRecord(
                new ConsumerGroupMemberMetadataKey().setGroupId(group).setMemberId(memberId),
                pattern == null ? null : new ConsumerGroupMemberMetadataValue().setSubscribedTopicRegex(pattern),
                0,
                0);
    }

    /** Returns the topics that match a KIP-848 group's {@code pattern}, or a tombstone if {@code topics} is null. */
    public static LogRecord createPatternMatches(String group, String pattern, @Nullable List<String> topics) {
        return createRecord(
                new ConsumerGroupRegularExpressionKey().setGroupId(group).setRegularExpression(pattern),
                topics == null ? null : new ConsumerGroupRegularExpressionValue().setTopics(topics),
                0,
                0);
    }

    public static LogRecord createGroupEpoch(String group) {
        return createRecord(new ConsumerGroupMetadataKey().setGroupId(group), new ConsumerGroupMetadataValue(), 0, 0);
    }

    static LogRecord createRecord(ApiMessage key, @Nullable ApiMessage value, int version, long timeMs) {
        return new LogRecord(
                0,
                timeMs,
                MessageUtil.toCoordinatorTypePrefixedByteBuffer(key),
                value == null ? null : MessageUtil.toVersionPrefixedByteBuffer((short) version, value),
                new Header[0]);
    }
}
