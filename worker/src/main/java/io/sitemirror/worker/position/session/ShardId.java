package io.sitemirror.worker.position.session;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.topic.TopicNames;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** A partition of {@code __consumer_offsets}, which has {@code count} partitions, and its owner's Kafka resources. */
public record ShardId(int index, int count) {
    public static final String STATE_TOPIC = TopicNames.INTERNAL_PREFIX + "checkpoints";

    /** A producer ID that the first release stored belongs to one of this many first transactional IDs. */
    public static final int LEGACY_ID_COUNT = 2;

    private static final String NAME_PREFIX = TopicNames.INTERNAL_PREFIX + "positions.";

    public static final String STANDBY_PREFIX = NAME_PREFIX + "standby.";

    public String getTransactionalId(int idIndex) {
        return NAME_PREFIX
                + index
                + switch (idIndex) {
                    case 0 -> "";
                    case 1 -> ".alternate";
                    default -> "." + idIndex;
                };
    }

    public TopicPartition getOffsetsPartition() {
        return new TopicPartition(GroupRecord.TOPIC, index);
    }

    public TopicPartition getStatePartition() {
        return new TopicPartition(STATE_TOPIC, index);
    }

    public TopicPartition getClampedPartition() {
        return new TopicPartition(ClampedPosition.TOPIC, index);
    }

    /** A partition also holds outdated records of other groups if partitions were added to the topic. */
    public boolean containsGroup(String group) {
        return ClampedPosition.getGroupPartition(group, count) == index;
    }

    /** Returns the group that holds the {@link ShardClaim}. It is in this shard, and has the workers' ACL prefix. */
    public String findControlGroup() {
        return findGroup(NAME_PREFIX);
    }

    /** Returns the group in this shard whose commit opens a transaction in advance. Its offset has no meaning. */
    public String findStandbyGroup() {
        return findGroup(STANDBY_PREFIX);
    }

    private String findGroup(String prefix) {
        return IntStream.iterate(0, suffix -> suffix + 1)
                .mapToObj(suffix -> prefix + suffix)
                .filter(this::containsGroup)
                .findFirst()
                .orElseThrow();
    }
}
