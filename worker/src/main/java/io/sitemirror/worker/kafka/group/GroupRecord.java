package io.sitemirror.worker.kafka.group;

import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The part of a {@code __consumer_offsets} record that matters for mirroring positions. */
public sealed interface GroupRecord {
    /** The group coordinators' topic. */
    String TOPIC = "__consumer_offsets";

    String group();

    /**
     * A committed offset.
     *
     * @param leaderEpoch -1 if the commit has none
     * @param topicId that of the partition's topic, or null. Brokers store it for plain commits from Kafka 4.3 on
     */
    record OffsetCommit(
            String group,
            TopicPartition partition,
            long offset,
            int leaderEpoch,
            String metadata,
            @Nullable Uuid topicId)
            implements GroupRecord {
        public OffsetCommit(String group, TopicPartition partition, long offset, int leaderEpoch, String metadata) {
            this(group, partition, offset, leaderEpoch, metadata, null);
        }
    }

    /** An offset expired, or was deleted by itself, with its group or with its topic. The log does not say which. */
    record OffsetRemoval(String group, TopicPartition partition) implements GroupRecord {}

    /** A KIP-848 group has a new epoch. Unlike the records of its members, the last one remains after they have left. */
    record EpochChange(String group) implements GroupRecord {}

    /** Replaces the part of the group's subscription that {@code key} names; a null {@code subscription} removes it. */
    record SubscriptionChange(
            String group, String key, @Nullable Subscription subscription) implements GroupRecord {
        public static final String CLASSIC_KEY = "classic";
        static final String PATTERN_KEY_PREFIX = "pattern:";

        /** Returns whether the record shows that consumers had subscribed, and have left. */
        public boolean isDeparture() {
            return subscription == null
                    ? key.startsWith(PATTERN_KEY_PREFIX)
                    : key.equals(CLASSIC_KEY) && !subscription.hasMembers();
        }

        /** Returns the broker-side pattern in the key, which a tombstone has too, or an empty string. */
        public String getKeyPattern() {
            return key.startsWith(PATTERN_KEY_PREFIX) ? key.substring(PATTERN_KEY_PREFIX.length()) : "";
        }
    }
}
