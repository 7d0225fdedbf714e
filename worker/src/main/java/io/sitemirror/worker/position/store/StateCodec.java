package io.sitemirror.worker.position.store;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.VersionVector;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.PositionBlock;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.StoredCheckpointKey;
import io.sitemirror.worker.proto.StoredMetadata;
import io.sitemirror.worker.proto.StoredPositionBlock;
import io.sitemirror.worker.proto.StoredPositionBlock.Position;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.proto.StoredSubscription;
import io.sitemirror.worker.proto.StoredTopics;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link ShardState} and the records of the checkpoint topic. */
public final class StateCodec {
    private static final byte FORMAT_VERSION = 1;
    private static final int MAX_SUBSCRIPTION_SIZE = 512 << 10;

    private StateCodec() {}

    /** Returns the records for all changes since the last call, followed by {@code progress}. */
    public static List<KeyValue> drainChanges(ShardState state, StoredShardProgress progress) {
        List<KeyValue> records = new ArrayList<>();
        IdentityHashMap<CheckpointVersion, CheckpointGeneration> versions = new IdentityHashMap<>();
        ShardState.drainQueue(state.blocksToStore).forEach(block -> addBlock(records, block, versions));
        ShardState.drainQueue(state.subscriptionsToStore)
                .forEach(key -> records.add(encodeSubscription(key.group(), key.key())));
        if (state.knownTopics.isStoreDue()) {
            records.add(createRecord(StoredCheckpointKey.newBuilder().setTopics(true), state.knownTopics.takeRecord()));
        }
        records.add(createRecord(StoredCheckpointKey.newBuilder().setProgress(true), progress));
        return records;
    }

    /** Loads the latest value of each key into the empty {@code state}, and returns the stored progress. */
    public static StoredShardProgress restoreState(Map<ByteBuffer, ByteBuffer> records, ShardState state)
            throws IOException {
        try {
            return restoreRecords(records, state);
        } catch (IndexOutOfBoundsException e) {
            throw new IOException("A record has an invalid table index: " + e.getMessage(), e);
        }
    }

    /** Removes the records of the groups that {@code isOwnGroup} rejects, and returns their tombstones. */
    static List<KeyValue> removeOtherGroups(Map<ByteBuffer, ByteBuffer> records, Predicate<String> isOwnGroup)
            throws IOException {
        List<KeyValue> tombstones = new ArrayList<>();
        for (var keys = records.keySet().iterator(); keys.hasNext(); ) {
            StoredCheckpointKey key = StoredCheckpointKey.parseFrom(skipVersion(keys.next()));
            if ((key.hasSubscription() || key.hasBlockIndex() || key.hasMetadataPart())
                    && !isOwnGroup.test(key.getGroup())) {
                keys.remove();
                tombstones.add(createRecord(key.toBuilder(), null));
            }
        }
        return tombstones;
    }

    private static StoredShardProgress restoreRecords(Map<ByteBuffer, ByteBuffer> records, ShardState state)
            throws IOException {
        StoredShardProgress progress = StoredShardProgress.getDefaultInstance();
        StoredTopics topics = null;
        Map<CheckpointGeneration, CheckpointVersion> versions = new HashMap<>();
        for (Map.Entry<ByteBuffer, ByteBuffer> record : records.entrySet()) {
            StoredCheckpointKey key = StoredCheckpointKey.parseFrom(skipVersion(record.getKey()));
            ByteBuffer value = skipVersion(record.getValue());
            if (key.hasProgress()) {
                progress = StoredShardProgress.parseFrom(value);
            } else if (key.hasTopics()) {
                topics = StoredTopics.parseFrom(value);
            } else if (key.hasSubscription()) {
                StoredSubscription stored = StoredSubscription.parseFrom(value);
                GroupState group = state.getOrCreateGroup(key.getGroup());
                group.leaderEpoch = Math.max(group.leaderEpoch, stored.getLeaderEpoch());
                group.setStartTimeMs(stored.getGroupStartTimeMs());
                group.setSubscription(
                        key.getSubscription(),
                        new Subscription(
                                stored.getHasMembers(),
                                Set.copyOf(stored.getTopicsList()),
                                stored.getPattern(),
                                false,
                                stored.getSessionTimeoutMs()));
            } else if (key.hasBlockIndex()) {
                StoredPositionBlock block = StoredPositionBlock.parseFrom(value);
                BlockTables tables = new BlockTables(
                        block.getTopicsList(),
                        block.getGenerationsList().stream()
                                .map(stored -> versions.computeIfAbsent(stored, CheckpointVersion::fromProto))
                                .toList(),
                        block.getTopicIdsList().stream()
                                .map(TopicIds::fromProto)
                                .toList(),
                        block.getLineagesList().stream()
                                .map(stored ->
                                        new Lineage(stored.getStartId(), VersionVector.of(stored.getRewindsMap())))
                                .toList());
                GroupState group = state.getOrCreateGroup(key.getGroup());
                group.restoreDiscoveryTime(block.getDiscoveryTimeMs());
                group.setStartTimeMs(block.getGroupStartTimeMs());
                group.seeded |= block.getGroupSeeded();
                group.excludedTopic = block.getGroupExcludedTopic();
                group.unsubscribeTimestampMs =
                        Math.max(group.unsubscribeTimestampMs, block.getGroupUnsubscribeTimestampMs());
                group.commitTimestampMs = Math.max(group.commitTimestampMs, block.getGroupCommitTimestampMs());
                List<String> parts = readMetadataParts(records, key);
                Iterator<String> unreadParts = parts.iterator();
                for (Position stored : block.getPositionsList()) {
                    TopicPartition partition =
                            new TopicPartition(tables.topics().get(stored.getTopicIndex()), stored.getPartition());
                    if (group.positions.containsKey(partition)) {
                        throw new IOException("Group " + group.name + " has two positions in " + partition);
                    }
                    PositionState position = state.createPosition(group, partition, key.getBlockIndex());
                    tables.restorePosition(stored, position, unreadParts);
                    Objects.requireNonNull(position.getBlock()).metadataPartCount = parts.size();
                    state.finishRestore(position);
                }
            }
        }
        if (topics != null) {
            state.knownTopics.restoreRecord(topics);
        }
        return progress;
    }

    private static List<String> readMetadataParts(Map<ByteBuffer, ByteBuffer> records, StoredCheckpointKey blockKey)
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

    /** Tombstones are in descending order, so that an interrupted write leaves consecutive parts. */
    private static void addBlock(
            List<KeyValue> records, PositionBlock block, Map<CheckpointVersion, CheckpointGeneration> versions) {
        MetadataEncoder encoder = new MetadataEncoder();
        KeyValue blockRecord = encodeBlock(block, encoder, versions);
        for (int index = 0; index < encoder.parts.size(); index++) {
            records.add(createRecord(
                    createPartKey(block.group.name, block.index, index),
                    StoredMetadata.newBuilder()
                            .setMetadata(encoder.parts.get(index))
                            .build()));
        }
        records.add(blockRecord);
        for (int index = block.metadataPartCount - 1; index >= encoder.parts.size(); index--) {
            records.add(createRecord(createPartKey(block.group.name, block.index, index), null));
        }
        block.metadataPartCount = encoder.parts.size();
    }

    private static KeyValue encodeBlock(
            PositionBlock block,
            MetadataEncoder metadataEncoder,
            Map<CheckpointVersion, CheckpointGeneration> versions) {
        StoredPositionBlock.Builder value = StoredPositionBlock.newBuilder()
                .setDiscoveryTimeMs(block.group.getStoredDiscoveryTimeMs())
                .setGroupStartTimeMs(block.group.getStartTimeMs())
                .setGroupSeeded(block.group.seeded)
                .setGroupExcludedTopic(block.group.excludedTopic)
                .setGroupUnsubscribeTimestampMs(block.group.unsubscribeTimestampMs)
                .setGroupCommitTimestampMs(block.group.commitTimestampMs);
        BlockTables tables =
                new BlockTables(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (PositionState position : block.positions) {
            value.addPositions(tables.encodePosition(position, metadataEncoder));
        }
        value.addAllTopics(tables.topics());
        tables.lineages()
                .forEach(lineage -> value.addLineages(StoredPositionBlock.StoredLineage.newBuilder()
                        .setStartId(lineage.startId())
                        .putAllRewinds(new TreeMap<>(lineage.rewinds().counters()))));
        tables.versions()
                .forEach(
                        version -> value.addGenerations(versions.computeIfAbsent(version, CheckpointVersion::toProto)));
        tables.topicIds().forEach(topicId -> value.addTopicIds(TopicIds.toProto(topicId)));
        return createRecord(
                StoredCheckpointKey.newBuilder().setGroup(block.group.name).setBlockIndex(block.index),
                value.getPositionsCount() == 0 ? null : value.build());
    }

    private static KeyValue encodeSubscription(GroupState group, String key) {
        Subscription subscription = group.subscriptions.get(key);
        return createRecord(
                StoredCheckpointKey.newBuilder().setGroup(group.name).setSubscription(key),
                subscription == null
                        ? null
                        : StoredSubscription.newBuilder()
                                .setHasMembers(subscription.hasMembers())
                                .addAllTopics(selectStoredTopics(group, subscription))
                                .setPattern(subscription.pattern())
                                .setSessionTimeoutMs(subscription.sessionTimeoutMs())
                                .setLeaderEpoch(group.leaderEpoch)
                                .setGroupStartTimeMs(group.getStartTimeMs())
                                .build());
    }

    /** Keeps the record below the message limit. Topics with a position come first, because members protect it. */
    private static List<String> selectStoredTopics(GroupState group, Subscription subscription) {
        if (subscription.topics().stream().mapToLong(StateCodec::getTopicSize).sum() <= MAX_SUBSCRIPTION_SIZE) {
            return List.copyOf(subscription.topics());
        }
        List<String> topics = new ArrayList<>();
        int size = 0;
        for (String topic : Stream.concat(
                        group.positions.keySet().stream()
                                .map(TopicPartition::topic)
                                .filter(subscription.topics()::contains),
                        subscription.topics().stream())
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

    private static KeyValue createRecord(StoredCheckpointKey.Builder key, @Nullable MessageLite value) {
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

    private static ByteBuffer skipVersion(ByteBuffer bytes) throws IOException {
        ByteBuffer content = bytes.duplicate();
        if (!content.hasRemaining() || content.get() != FORMAT_VERSION) {
            throw new IOException("A record does not have format version " + FORMAT_VERSION + "; upgrade this worker");
        }
        return content;
    }

    /** Encodes the commit metadata of one block, and sets aside the values that would exceed the topic's message limit. */
    private static final class MetadataEncoder {
        private static final int MAX_LONG_METADATA_SIZE = 640 << 10;

        final List<String> parts = new ArrayList<>();
        private int longMetadataSize;

        /** After an interrupted write, a part can be that of a later commit. */
        static String readMetadata(StoredPositionBlock.Entry entry, Iterator<String> parts) {
            if (!entry.hasMetadataPartHash()) {
                return entry.getLongMetadata().isEmpty() ? entry.getMetadata() : entry.getLongMetadata();
            }
            String metadata = parts.hasNext() ? parts.next() : "";
            return metadata.hashCode() == entry.getMetadataPartHash() ? metadata : "";
        }

        StoredPositionBlock.Entry.Builder addMetadata(StoredPositionBlock.Entry.Builder entry, String metadata) {
            if (!Checkpoint.isLongMetadata(metadata)) {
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

    /** The values that the positions of one block share. */
    private record BlockTables(
            List<String> topics, List<CheckpointVersion> versions, List<Uuid> topicIds, List<Lineage> lineages) {
        Position encodePosition(PositionState position, MetadataEncoder metadataEncoder) {
            Position.Builder stored = Position.newBuilder()
                    .setTopicIndex(findOrAdd(topics, position.partition.topic()))
                    .setPartition(position.partition.partition());
            position.writeTo(stored);
            if (position.getLineage() != null) {
                stored.setLineageIndex(findOrAdd(lineages, position.getLineage()));
            }
            if (position.getLocalTopicId() != null) {
                stored.setLocalTopicIdIndex(findOrAdd(topicIds, position.getLocalTopicId()));
            }
            for (Checkpoint checkpoint : position.getCheckpoints()) {
                stored.addCheckpoints(metadataEncoder.addMetadata(
                        encodeOrigin(checkpoint.position())
                                .setGenerationIndex(findOrAdd(versions, checkpoint.version())),
                        checkpoint.metadata()));
            }
            PositionState.LocalCommit commit = position.getUnconvertedCommit();
            if (commit != null) {
                stored.addCheckpoints(metadataEncoder.addMetadata(
                        StoredPositionBlock.Entry.newBuilder()
                                .setGenerationIndex(findOrAdd(versions, commit.version()))
                                .setOffset(commit.offset())
                                .setLeaderEpoch(commit.leaderEpoch()),
                        commit.metadata()));
            }
            if (position.getUnclamped() != null) {
                stored.setUnclamped(encodeOrigin(position.getUnclamped()));
            }
            return stored.build();
        }

        void restorePosition(Position stored, PositionState position, Iterator<String> metadataParts) {
            List<Checkpoint> checkpoints = new ArrayList<>();
            PositionState.LocalCommit commit = null;
            for (StoredPositionBlock.Entry entry : stored.getCheckpointsList()) {
                CheckpointVersion version = versions.get(entry.getGenerationIndex());
                String metadata = MetadataEncoder.readMetadata(entry, metadataParts);
                if (entry.hasTopicIdIndex()) {
                    checkpoints.add(new Checkpoint(version, decodeOrigin(entry), metadata));
                } else {
                    commit = new PositionState.LocalCommit(
                            version, entry.getOffset(), entry.getLeaderEpoch(), metadata, stored.getCommitTimeMs());
                }
            }
            position.readFrom(
                    stored,
                    checkpoints,
                    commit,
                    stored.hasUnclamped() ? decodeOrigin(stored.getUnclamped()) : null,
                    stored.hasLineageIndex() ? lineages.get(stored.getLineageIndex()) : null,
                    stored.hasLocalTopicIdIndex() ? topicIds.get(stored.getLocalTopicIdIndex()) : null);
        }

        private StoredPositionBlock.Entry.Builder encodeOrigin(OriginPosition origin) {
            return StoredPositionBlock.Entry.newBuilder()
                    .setTopicIdIndex(findOrAdd(topicIds, origin.topicId()))
                    .setLeaderEpoch(origin.leaderEpoch())
                    .setOffset(origin.offset());
        }

        private OriginPosition decodeOrigin(StoredPositionBlock.Entry entry) {
            return new OriginPosition(topicIds.get(entry.getTopicIdIndex()), entry.getLeaderEpoch(), entry.getOffset());
        }

        private static <T> int findOrAdd(List<T> table, T value) {
            for (int index = 0; index < table.size(); index++) {
                if (Objects.equals(table.get(index), value)) {
                    return index;
                }
            }
            table.add(value);
            return table.size() - 1;
        }
    }
}
