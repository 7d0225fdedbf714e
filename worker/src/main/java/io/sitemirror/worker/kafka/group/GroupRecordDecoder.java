package io.sitemirror.worker.kafka.group;

import io.sitemirror.worker.kafka.group.GroupRecord.SubscriptionChange;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the leading fields of {@code __consumer_offsets} records, whose generated classes are in the broker's jars.
 * Flexible schemas grow only by tagged fields (KIP-915), so records of newer brokers remain readable.
 */
public final class GroupRecordDecoder {
    private static final short LEGACY_OFFSET_COMMIT = 0;
    private static final short OFFSET_COMMIT = 1;
    private static final short CLASSIC_GROUP = 2;
    private static final short CONSUMER_GROUP = 3;
    private static final short CONSUMER_MEMBER = 5;
    private static final short SHARE_GROUP = 11;
    private static final short RESOLVED_PATTERN = 16;
    private static final short STREAMS_MEMBER = 19;
    private static final short STREAMS_TOPOLOGY = 23;
    private static final short FIRST_FLEXIBLE_CLASSIC_VERSION = 4;
    private static final String KAFKAJS_ASSIGNOR = "RoundRobinAssigner";

    private GroupRecordDecoder() {}

    /**
     * Returns the record's content, or null for a record type that does not affect positions.
     *
     * @throws KafkaException if the record is malformed
     */
    public static @Nullable GroupRecord decode(ByteBuffer keyBytes, @Nullable ByteBuffer value) {
        try {
            FieldReader key = new FieldReader(keyBytes);
            return switch (key.readShort()) {
                case LEGACY_OFFSET_COMMIT, OFFSET_COMMIT -> decodeOffset(key, value);
                case CLASSIC_GROUP ->
                    decodeChange(
                            key.readText(),
                            SubscriptionChange.CLASSIC_KEY,
                            value,
                            GroupRecordDecoder::decodeClassicGroup);
                case CONSUMER_GROUP -> value == null ? null : new GroupRecord.EpochChange(key.readText());
                case CONSUMER_MEMBER ->
                    decodeChange(key.readText(), "member:" + key.readText(), value, GroupRecordDecoder::decodeMember);
                case RESOLVED_PATTERN ->
                    decodeChange(
                            key.readText(),
                            SubscriptionChange.PATTERN_KEY_PREFIX + key.readText(),
                            value,
                            GroupRecordDecoder::decodePattern);
                case STREAMS_MEMBER ->
                    decodeChange(
                            key.readText(),
                            "streams:" + key.readText(),
                            value,
                            unused -> new Subscription(true, Set.of(), ""));
                case STREAMS_TOPOLOGY ->
                    decodeChange(key.readText(), Subscription.TOPOLOGY_KEY, value, GroupRecordDecoder::decodeTopology);
                case SHARE_GROUP ->
                    decodeChange(
                            key.readText(),
                            Subscription.SHARE_GROUP_KEY,
                            value,
                            unused -> new Subscription(false, Set.of(), ""));
                default -> null;
            };
        } catch (RuntimeException e) {
            throw new KafkaException("Malformed " + GroupRecord.TOPIC + " record: " + e, e);
        }
    }

    private static GroupRecord decodeOffset(FieldReader key, @Nullable ByteBuffer valueBytes) {
        String group = key.readText();
        TopicPartition partition = new TopicPartition(key.readText(), key.readInt());
        if (valueBytes == null) {
            return new GroupRecord.OffsetRemoval(group, partition);
        }
        FieldReader value = new FieldReader(valueBytes);
        short version = value.readVersion(FIRST_FLEXIBLE_CLASSIC_VERSION);
        return new GroupRecord.OffsetCommit(
                group,
                partition,
                value.readLong(),
                version >= 3 ? value.readInt() : -1,
                value.readText(),
                decodeTopicId(value));
    }

    /** Reads what follows a commit's metadata. Tagged fields are in ascending order, and the topic ID has tag 0. */
    private static @Nullable Uuid decodeTopicId(FieldReader value) {
        if (!value.flexible) {
            return null;
        }
        value.skipBytes(Long.BYTES); // commitTimestamp
        if (value.readUnsignedVarint() == 0 || value.readUnsignedVarint() != 0) {
            return null;
        }
        value.readUnsignedVarint(); // size
        Uuid topicId = value.readUuid();
        return topicId.equals(Uuid.ZERO_UUID) ? null : topicId;
    }

    private static GroupRecord decodeChange(
            String group, String key, @Nullable ByteBuffer value, Function<FieldReader, Subscription> decoder) {
        return new SubscriptionChange(group, key, value == null ? null : decoder.apply(new FieldReader(value)));
    }

    private static Subscription decodeClassicGroup(FieldReader value) {
        short version = value.readVersion(FIRST_FLEXIBLE_CLASSIC_VERSION);
        boolean isConsumerGroup = value.readText().equals("consumer");
        value.skipBytes(Integer.BYTES); // generation
        boolean kafkaJs = value.readText().equals(KAFKAJS_ASSIGNOR);
        value.skipTexts(1); // leader
        value.skipBytes(version >= 2 ? Long.BYTES : 0); // currentStateTimestamp
        int memberCount = value.readLength();
        int sessionTimeoutMs = 0;
        Set<String> topics = new HashSet<>();
        for (int index = 0; index < memberCount; index++) {
            value.skipTexts(version >= 3 ? 4 : 3); // memberId, groupInstanceId, clientId, clientHost
            value.skipBytes(version >= 1 ? Integer.BYTES : 0); // rebalanceTimeout
            sessionTimeoutMs = Math.max(sessionTimeoutMs, value.readInt());
            FieldReader subscription = new FieldReader(value.readByteBuffer(value.readLength()));
            if (isConsumerGroup && subscription.remaining() > 0) {
                subscription.skipBytes(Short.BYTES); // version
                topics.addAll(subscription.readTexts());
            }
            value.skipBytes(value.readLength()); // assignment
            value.skipTaggedFields();
        }
        return new Subscription(memberCount > 0, Set.copyOf(topics), "", kafkaJs, sessionTimeoutMs);
    }

    private static Subscription decodeMember(FieldReader value) {
        value.readVersion(0);
        value.skipTexts(4); // InstanceId, RackId, ClientId, ClientHost
        return new Subscription(true, value.readTexts(), value.readText());
    }

    private static Subscription decodePattern(FieldReader value) {
        value.readVersion(0);
        return new Subscription(false, value.readTexts(), "");
    }

    private static Subscription decodeTopology(FieldReader value) {
        value.readVersion(0);
        value.skipBytes(Integer.BYTES); // Epoch
        Set<String> topics = new HashSet<>();
        value.readStructs(() -> {
            value.skipTexts(1); // SubtopologyId
            topics.addAll(value.readTexts());
            value.skipTexts(value.readLength()); // SourceTopicRegex
            value.readStructs(() -> readTopicInfo(value)); // StateChangelogTopics
            value.skipTexts(value.readLength()); // RepartitionSinkTopics
            value.readStructs(() -> topics.add(readTopicInfo(value)));
            value.readStructs(
                    () -> { // CopartitionGroups
                        for (int index = 0; index < 3; index++) {
                            value.skipBytes(value.readLength() * Short.BYTES);
                        }
                    });
        });
        return new Subscription(false, Set.copyOf(topics), "");
    }

    private static String readTopicInfo(FieldReader value) {
        String name = value.readText();
        value.skipBytes(Integer.BYTES + Short.BYTES); // Partitions, ReplicationFactor
        value.readStructs(() -> value.skipTexts(2)); // TopicConfigs
        return name;
    }

    /** Reads fields in the classic or the flexible encoding. Null strings and arrays are read as empty. */
    private static final class FieldReader extends ByteBufferAccessor {
        private boolean flexible;

        FieldReader(ByteBuffer bytes) {
            super(bytes.duplicate());
        }

        short readVersion(int firstFlexibleVersion) {
            short version = readShort();
            flexible = version >= firstFlexibleVersion;
            return version;
        }

        int readLength() {
            return Math.max(0, flexible ? readUnsignedVarint() - 1 : readInt());
        }

        String readText() {
            int length = flexible ? readLength() : Math.max(0, readShort());
            return length == 0 ? "" : new String(readArray(length), StandardCharsets.UTF_8);
        }

        Set<String> readTexts() {
            List<String> texts = new ArrayList<>();
            for (int count = readLength(); count > 0; count--) {
                texts.add(readText().intern());
            }
            return Set.copyOf(texts);
        }

        void readStructs(Runnable readFields) {
            for (int count = readLength(); count > 0; count--) {
                readFields.run();
                skipTaggedFields();
            }
        }

        void skipTexts(int count) {
            for (int index = 0; index < count; index++) {
                readText();
            }
        }

        void skipBytes(int count) {
            buffer().position(buffer().position() + count);
        }

        void skipTaggedFields() {
            for (int count = flexible ? readUnsignedVarint() : 0; count > 0; count--) {
                readUnsignedVarint();
                skipBytes(readUnsignedVarint());
            }
        }
    }
}
