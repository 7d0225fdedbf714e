package io.sitemirror.worker.kafka.group;

import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The part of a {@code __consumer_offsets} record that matters for mirroring positions. */
public sealed interface GroupRecord {
    /** The group coordinators' topic. */
    String TOPIC = "__consumer_offsets";

    String group();

    /** A committed offset. {@code leaderEpoch} is -1 if the commit has none. */
    record OffsetCommit(String group, TopicPartition partition, long offset, int leaderEpoch, String metadata)
            implements GroupRecord {}

    /** An offset expired, or was deleted by itself, with its group or with its topic. The log does not say which. */
    record OffsetRemoval(String group, TopicPartition partition) implements GroupRecord {}

    /** Replaces the part of the group's subscription that {@code key} names; a null {@code subscription} removes it. */
    record SubscriptionChange(
            String group, String key, @Nullable Subscription subscription) implements GroupRecord {}
}
