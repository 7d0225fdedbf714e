package io.sitemirror.worker.position.session;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.topic.TopicNames;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** A partition of {@code __consumer_offsets}, which has {@code count} partitions, and the Kafka resources of its owner. */
public record ShardId(int index, int count) {
    public static final String STATE_TOPIC = TopicNames.INTERNAL_PREFIX + "checkpoints";
    private static final String NAME_PREFIX = TopicNames.INTERNAL_PREFIX + "positions.";

    public String getTransactionalId() {
        return NAME_PREFIX + index;
    }

    /** Returns the ID that is used while Kafka does not complete a transaction of {@link #getTransactionalId}. */
    public String getAlternateTransactionalId() {
        return getTransactionalId() + ".alternate";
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

    /** Returns the partitions that the shard's transactions write. */
    public List<TopicPartition> getPartitions() {
        return List.of(getOffsetsPartition(), getStatePartition(), getClampedPartition());
    }

    /** Returns a group ID in this shard that the workers' prefix ACL covers. The group is never created. */
    public String findRoutingGroup() {
        return IntStream.iterate(0, suffix -> suffix + 1)
                .mapToObj(suffix -> NAME_PREFIX + suffix)
                .filter(group -> ClampedPosition.getGroupPartition(group, count) == index)
                .findFirst()
                .orElseThrow();
    }
}
