package io.sitemirror.worker.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Encodes MirrorMaker 2's checkpoints and heartbeats. Its clients read partition 0 only, and fail on tombstones. */
final class MirrorMakerRecords {
    private static final short VERSION = 0;
    private static final long UNKNOWN_UPSTREAM_OFFSET = -1;

    private MirrorMakerRecords() {}

    static String getCheckpointTopic(String originSite) {
        return originSite + ".checkpoints.internal";
    }

    static String getHeartbeatTopic(String originSite) {
        return originSite + ".heartbeats";
    }

    static ProducerRecord<byte[], byte[]> createCheckpoint(
            String originSite, String group, TopicPartition partition, OffsetAndMetadata position) {
        byte[] groupName = encodeString(group);
        byte[] topicName = encodeString(partition.topic());
        byte[] metadata = encodeString(position.metadata());
        byte[] key = new byte[groupName.length + topicName.length + Integer.BYTES];
        ByteBuffer.wrap(key).put(groupName).put(topicName).putInt(partition.partition());
        byte[] value = new byte[Short.BYTES + 2 * Long.BYTES + metadata.length];
        ByteBuffer.wrap(value)
                .putShort(VERSION)
                .putLong(UNKNOWN_UPSTREAM_OFFSET)
                .putLong(position.offset())
                .put(metadata);
        return new ProducerRecord<>(getCheckpointTopic(originSite), 0, key, value);
    }

    static ProducerRecord<byte[], byte[]> createHeartbeat(String originSite, String targetSite, long timestampMs) {
        byte[] origin = encodeString(originSite);
        byte[] target = encodeString(targetSite);
        byte[] key = new byte[origin.length + target.length];
        ByteBuffer.wrap(key).put(origin).put(target);
        byte[] value = new byte[Short.BYTES + Long.BYTES];
        ByteBuffer.wrap(value).putShort(VERSION).putLong(timestampMs);
        return new ProducerRecord<>(getHeartbeatTopic(originSite), 0, key, value);
    }

    /** Kafka's protocol limits group IDs and commit metadata to the same 16-bit length. */
    private static byte[] encodeString(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        byte[] encoded = new byte[Short.BYTES + bytes.length];
        ByteBuffer.wrap(encoded).putShort((short) bytes.length).put(bytes);
        return encoded;
    }
}
