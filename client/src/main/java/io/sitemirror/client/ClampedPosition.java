package io.sitemirror.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * A checkpoint that was beyond the end of the local copy when it was translated. The workers keep it in {@link #TOPIC}
 * until the group passes it, rewinds at any site, or is found to consume at two sites independently.
 *
 * <p>Format version 1, big-endian. Key: version (1 byte), group length (2), group, partition (4), local topic. Value:
 * version (1), origin topic ID (16), origin leader epoch (4), origin offset (8), committed offset (8).
 *
 * @param unclamped the group has processed every record before this position at another site
 * @param committedOffset the group's committed offset in the local partition, as last seen or written by a worker
 */
public record ClampedPosition(OriginPosition unclamped, long committedOffset) {
    /** The compacted topic, which is partitioned like {@code __consumer_offsets}. */
    public static final String TOPIC = "__sitemirror.clamped-positions";

    /**
     * The prefix of the group in which a group's record filters store their seeks. Its committed offsets are the origin
     * offsets below which the group is replaying records on purpose.
     */
    public static final String REPLAY_GROUP_PREFIX = "__sitemirror.rewinds.";

    private static final byte VERSION = 1;
    private static final int VALUE_SIZE = 37;

    /** Whether a consumer may drop the records before the unclamped position. */
    public enum Validity {
        /** The consumer starts at the committed offset that the workers know. */
        VALID,
        /** The consumer starts after it. A rewind may be among the commits that no worker has read yet. */
        UNCONFIRMED,
        /** The consumer starts before it, so the group was rewound. */
        SUPERSEDED
    }

    /** Returns the partition of {@code __consumer_offsets}, and of {@link #TOPIC}, that holds {@code group}. */
    public static int getGroupPartition(String group, int partitionCount) {
        int hash = group.hashCode();
        return hash == Integer.MIN_VALUE ? 0 : Math.abs(hash) % partitionCount;
    }

    /** Returns the record key for a position of {@code group} in a local partition. */
    public static byte[] encodeKey(String group, TopicPartition partition) {
        byte[] prefix = encodeKeyPrefix(group);
        byte[] topic = partition.topic().getBytes(UTF_8);
        return ByteBuffer.allocate(prefix.length + Integer.BYTES + topic.length)
                .put(prefix)
                .putInt(partition.partition())
                .put(topic)
                .array();
    }

    static byte[] encodeKeyPrefix(String group) {
        byte[] name = group.getBytes(UTF_8);
        return ByteBuffer.allocate(1 + Short.BYTES + name.length)
                .put(VERSION)
                .putShort((short) name.length)
                .put(name)
                .array();
    }

    static TopicPartition decodePartition(byte[] key, int prefixLength) {
        int topicIndex = prefixLength + Integer.BYTES;
        return new TopicPartition(
                new String(key, topicIndex, key.length - topicIndex, UTF_8),
                ByteBuffer.wrap(key).getInt(prefixLength));
    }

    /**
     * Decodes a record value.
     *
     * @throws IllegalArgumentException if {@code value} has an unknown version or a wrong length
     */
    public static ClampedPosition decodeValue(byte[] value) {
        if (value.length != VALUE_SIZE || value[0] != VERSION) {
            throw new IllegalArgumentException(
                    "A value of %d bytes in %s is not format version %d; upgrade the SiteMirror client"
                            .formatted(value.length, TOPIC, VERSION));
        }
        ByteBuffer buffer = ByteBuffer.wrap(value, 1, VALUE_SIZE - 1);
        Uuid topicId = new Uuid(buffer.getLong(), buffer.getLong());
        return new ClampedPosition(new OriginPosition(topicId, buffer.getInt(), buffer.getLong()), buffer.getLong());
    }

    public byte[] encodeValue() {
        return ByteBuffer.allocate(VALUE_SIZE)
                .put(VERSION)
                .putLong(unclamped.topicId().getMostSignificantBits())
                .putLong(unclamped.topicId().getLeastSignificantBits())
                .putInt(unclamped.leaderEpoch())
                .putLong(unclamped.offset())
                .putLong(committedOffset)
                .array();
    }

    /** Returns the validity for a consumer that starts at the local offset {@code startOffset}. */
    public Validity getValidity(long startOffset) {
        if (startOffset == committedOffset) {
            return Validity.VALID;
        }
        return startOffset < committedOffset ? Validity.SUPERSEDED : Validity.UNCONFIRMED;
    }
}
