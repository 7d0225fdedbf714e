package io.sitemirror.worker.position.store;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import io.sitemirror.worker.proto.StoredCheckpointKey;
import io.sitemirror.worker.proto.StoredMetadata;
import io.sitemirror.worker.proto.StoredPositionBlock;
import io.sitemirror.worker.proto.StoredSubscription;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The keys, the format version and the size limits of the records of the checkpoint topic. */
public final class StateFormat {
    private static final byte FORMAT_VERSION = 1;
    private static final int MAX_SUBSCRIPTION_SIZE = 512 << 10;

    private StateFormat() {}

    /**
     * Adds the records of {@code block}, or its tombstones if it is empty, and returns the number of its metadata parts.
     * Tombstones are in descending order, so that an interrupted write leaves consecutive parts.
     */
    public static int addBlock(
            List<KeyValue> records,
            String group,
            int blockIndex,
            StoredPositionBlock block,
            MetadataEncoder encoder,
            int storedPartCount) {
        for (int index = 0; index < encoder.parts.size(); index++) {
            records.add(createRecord(
                    createPartKey(group, blockIndex, index),
                    StoredMetadata.newBuilder()
                            .setMetadata(encoder.parts.get(index))
                            .build()));
        }
        records.add(createRecord(
                StoredCheckpointKey.newBuilder().setGroup(group).setBlockIndex(blockIndex),
                block.getPositionsCount() == 0 ? null : block));
        for (int index = storedPartCount - 1; index >= encoder.parts.size(); index--) {
            records.add(createRecord(createPartKey(group, blockIndex, index), null));
        }
        return encoder.parts.size();
    }

    /** Returns the index of {@code value} in a block's {@code table}, to which it is added if necessary. */
    public static <T> int findOrAdd(List<T> table, T value) {
        for (int index = 0; index < table.size(); index++) {
            if (Objects.equals(table.get(index), value)) {
                return index;
            }
        }
        table.add(value);
        return table.size() - 1;
    }

    /** Removes the records of the groups that {@code isOwnGroup} rejects, and returns their tombstones. */
    static List<KeyValue> removeOtherGroups(Map<ByteBuffer, ByteBuffer> records, Predicate<String> isOwnGroup)
            throws IOException {
        List<KeyValue> tombstones = new ArrayList<>();
        for (var keys = records.keySet().iterator(); keys.hasNext(); ) {
            StoredCheckpointKey key = StoredCheckpointKey.parseFrom(skipVersion(keys.next()));
            if ((key.hasSubscription() || key.hasBlockIndex() || key.hasMetadataPart() || key.hasFacts())
                    && !isOwnGroup.test(key.getGroup())) {
                keys.remove();
                tombstones.add(createRecord(key.toBuilder(), null));
            }
        }
        return tombstones;
    }

    public static List<String> readMetadataParts(Map<ByteBuffer, ByteBuffer> records, StoredCheckpointKey blockKey)
            throws IOException {
        List<String> parts = new ArrayList<>();
        while (true) {
            StoredCheckpointKey key = createPartKey(blockKey.getGroup(), blockKey.getBlockIndex(), parts.size())
                    .build();
            ByteBuffer value = records.get(ByteBuffer.wrap(prependVersion(key)));
            if (value == null) {
                return parts;
            }
            parts.add(StoredMetadata.parseFrom(skipVersion(value)).getMetadata());
        }
    }

    private static StoredCheckpointKey.Builder createPartKey(String group, int blockIndex, int partIndex) {
        return StoredCheckpointKey.newBuilder()
                .setGroup(group)
                .setMetadataPart(StoredCheckpointKey.MetadataPart.newBuilder()
                        .setBlockIndex(blockIndex)
                        .setPartIndex(partIndex));
    }

    /** Keeps the record below the message limit. Topics with a position come first, because members protect it. */
    public static List<String> selectStoredTopics(Set<String> subscribedTopics, Collection<TopicPartition> partitions) {
        if (subscribedTopics.stream().mapToLong(StateFormat::getTopicSize).sum() <= MAX_SUBSCRIPTION_SIZE) {
            return List.copyOf(subscribedTopics);
        }
        List<String> topics = new ArrayList<>();
        int size = 0;
        for (String topic : Stream.concat(
                        partitions.stream().map(TopicPartition::topic).filter(subscribedTopics::contains),
                        subscribedTopics.stream())
                .distinct()
                .toList()) {
            size += getTopicSize(topic);
            if (size > MAX_SUBSCRIPTION_SIZE) {
                break;
            }
            topics.add(topic);
        }
        return topics;
    }

    public static KeyValue createRecord(StoredCheckpointKey.Builder key, @Nullable MessageLite value) {
        return new KeyValue(prependVersion(key.build()), value == null ? null : prependVersion(value));
    }

    private static int getTopicSize(String topic) {
        return CodedOutputStream.computeStringSize(StoredSubscription.TOPICS_FIELD_NUMBER, topic);
    }

    private static byte[] prependVersion(MessageLite message) {
        return ByteBuffer.allocate(1 + message.getSerializedSize())
                .put(FORMAT_VERSION)
                .put(message.toByteArray())
                .array();
    }

    public static ByteBuffer skipVersion(ByteBuffer bytes) throws IOException {
        ByteBuffer content = bytes.duplicate();
        if (!content.hasRemaining() || content.get() != FORMAT_VERSION) {
            throw new IOException("A record does not have format version " + FORMAT_VERSION + "; upgrade this worker");
        }
        return content;
    }

    /** Encodes the commit metadata of one block, and sets aside the values that would exceed the topic's message limit. */
    public static final class MetadataEncoder {
        private static final int MAX_LONG_METADATA_SIZE = 640 << 10;

        private final List<String> parts = new ArrayList<>();
        private int longMetadataSize;

        /** After an interrupted write, a part can be that of a later commit. */
        public static String readMetadata(StoredPositionBlock.Entry entry, Iterator<String> parts) {
            if (!entry.hasMetadataPartHash()) {
                return entry.getLongMetadata().isEmpty() ? entry.getMetadata() : entry.getLongMetadata();
            }
            String metadata = parts.hasNext() ? parts.next() : "";
            return metadata.hashCode() == entry.getMetadataPartHash() ? metadata : "";
        }

        public StoredPositionBlock.Entry.Builder addMetadata(StoredPositionBlock.Entry.Builder entry, String metadata) {
            if (!WireCheckpoint.isLongMetadata(metadata)) {
                return entry.setMetadata(metadata);
            }
            longMetadataSize += CodedOutputStream.computeStringSizeNoTag(metadata);
            if (longMetadataSize <= MAX_LONG_METADATA_SIZE) {
                return entry.setLongMetadata(metadata);
            }
            parts.add(metadata);
            return entry.setMetadataPartHash(metadata.hashCode());
        }
    }
}
