package io.sitemirror.worker.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ShareGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ShareGroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.StreamsGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTopologyKey;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTopologyValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTopologyValue.CopartitionGroup;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTopologyValue.Subtopology;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTopologyValue.TopicConfig;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTopologyValue.TopicInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupRecordDecoderTest {
    private static final String GROUP = "façade";
    private static final TopicPartition PARTITION = new TopicPartition("orders", 3);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void decodesEveryCommitVersion(int version) {
        assertThat(decodeRecord(CoordinatorRecords.createCommit(
                        GROUP, PARTITION, new OffsetAndMetadata(42, Optional.of(7), "état"), version, 0)))
                .isEqualTo(new GroupRecord.OffsetCommit(GROUP, PARTITION, 42, version >= 3 ? 7 : -1, "état"));
    }

    @Test
    void decodesTheTopicIdOfACommit() {
        Uuid topicId = new Uuid(5, 6);

        assertThat(decodeRecord(CoordinatorRecords.createCommit(
                        GROUP, PARTITION, new OffsetAndMetadata(42, "état"), 4, 1, topicId)))
                .isEqualTo(new GroupRecord.OffsetCommit(GROUP, PARTITION, 42, -1, "état", topicId));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void decodesEveryClassicGroupVersion(int version) {
        assertThat(decodeRecord(CoordinatorRecords.createClassicGroup(GROUP, List.of("a", "b"), version)))
                .isEqualTo(new GroupRecord.SubscriptionChange(
                        GROUP, "classic", new Subscription(true, Set.of("a", "b"), "")));
    }

    @Test
    void decodesTheInputsAndMembersOfAStreamsGroup() {
        Subtopology first = new Subtopology()
                .setSourceTopics(List.of("orders"))
                .setSourceTopicRegex(List.of("x.*"))
                .setStateChangelogTopics(List.of(new TopicInfo()
                        .setName("changelog")
                        .setTopicConfigs(List.of(new TopicConfig().setKey("k").setValue("v")))))
                .setRepartitionSinkTopics(List.of("sink"))
                .setCopartitionGroups(List.of(new CopartitionGroup().setSourceTopics(List.of((short) 0))));
        Subtopology second =
                new Subtopology().setRepartitionSourceTopics(List.of(new TopicInfo().setName("repartition")));

        assertThat(decodeRecord(CoordinatorRecords.createRecord(
                        new StreamsGroupTopologyKey().setGroupId(GROUP),
                        new StreamsGroupTopologyValue().setSubtopologies(List.of(first, second)),
                        0,
                        0)))
                .isEqualTo(new GroupRecord.SubscriptionChange(
                        GROUP, "topology", new Subscription(false, Set.of("orders", "repartition"), "")));
        assertThat(decodeRecord(CoordinatorRecords.createRecord(
                        new StreamsGroupMemberMetadataKey().setGroupId(GROUP).setMemberId("m"),
                        new StreamsGroupMemberMetadataValue(),
                        0,
                        0)))
                .isEqualTo(
                        new GroupRecord.SubscriptionChange(GROUP, "streams:m", new Subscription(true, Set.of(), "")));
    }

    @Test
    void marksShareGroups() {
        assertThat(decodeRecord(CoordinatorRecords.createRecord(
                        new ShareGroupMetadataKey().setGroupId(GROUP), new ShareGroupMetadataValue(), 0, 0)))
                .isEqualTo(new GroupRecord.SubscriptionChange(
                        GROUP, Subscription.SHARE_GROUP_KEY, new Subscription(false, Set.of(), "")));
    }

    @Test
    void ignoresOtherRecordTypes() {
        assertThat(decodeRecord(CoordinatorRecords.createRecord(new ConsumerGroupMetadataKey(), null, 0, 0)))
                .isNull();
    }

    @Test
    void rejectsATruncatedValue() {
        LogRecord record = CoordinatorRecords.createClassicGroup(GROUP, List.of("a"), 3);

        assertThatThrownBy(() ->
                        GroupRecordDecoder.decode(record.key(), record.value().limit(50)))
                .isInstanceOf(KafkaException.class)
                .hasMessageContaining("Malformed");
    }

    private static GroupRecord decodeRecord(LogRecord record) {
        return GroupRecordDecoder.decode(record.key(), record.value());
    }
}
