package io.sitemirror.worker.position.store;

import com.google.protobuf.MessageLite;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.PositionBlock;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.StoredCheckpointKey;
import io.sitemirror.worker.proto.StoredPositionBlock;
import io.sitemirror.worker.proto.StoredPositionBlock.Position;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.proto.StoredSubscription;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link ShardState} and the records of the checkpoint topic. */
public final class StateCodec {
    private static final byte FORMAT_VERSION = 1;

    private StateCodec() {}

    /** Returns the records for all changes since the last call, followed by {@code progress}. */
    public static List<KeyValue> drainChanges(ShardState state, StoredShardProgress progress) {
        List<KeyValue> records = new ArrayList<>();
        IdentityHashMap<CheckpointVersion, CheckpointGeneration> generations = new IdentityHashMap<>();
        ShardState.drainQueue(state.blocksToStore).forEach(block -> records.add(encodeBlock(block, generations)));
        ShardState.drainQueue(state.subscriptionsToStore)
                .forEach(key -> records.add(encodeSubscription(key.group(), key.key())));
        records.add(createRecord(StoredCheckpointKey.newBuilder().setProgress(true), progress));
        return records;
    }

    /** Returns the records of {@link ClampedPosition#TOPIC} for all changes since the last call. */
    public static List<KeyValue> drainClampedChanges(ShardState state) {
        return state.clampedPositionsToStore.drain().stream()
                .map(position -> new KeyValue(
                        ClampedPosition.encodeKey(position.group.name, position.partition),
                        position.unclamped == null
                                ? null
                                : new ClampedPosition(position.unclamped, position.committedOffset).encodeValue()))
                .toList();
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

    private static StoredShardProgress restoreRecords(Map<ByteBuffer, ByteBuffer> records, ShardState state)
            throws IOException {
        StoredShardProgress progress = StoredShardProgress.getDefaultInstance();
        Map<CheckpointGeneration, CheckpointVersion> generations = new HashMap<>();
        for (Map.Entry<ByteBuffer, ByteBuffer> record : records.entrySet()) {
            StoredCheckpointKey key = StoredCheckpointKey.parseFrom(skipVersion(record.getKey()));
            ByteBuffer value = skipVersion(record.getValue());
            if (key.hasProgress()) {
                progress = StoredShardProgress.parseFrom(value);
            } else if (key.hasSubscription()) {
                StoredSubscription stored = StoredSubscription.parseFrom(value);
                GroupState group = state.getOrCreateGroup(key.getGroup());
                group.leaderEpoch = Math.max(group.leaderEpoch, stored.getLeaderEpoch());
                group.setSubscription(
                        key.getSubscription(),
                        new Subscription(
                                stored.getHasMembers(), Set.copyOf(stored.getTopicsList()), stored.getPattern()));
            } else if (key.hasBlockIndex()) {
                StoredPositionBlock block = StoredPositionBlock.parseFrom(value);
                BlockTables tables = new BlockTables(
                        block.getTopicsList(),
                        block.getGenerationsList().stream()
                                .map(stored -> generations.computeIfAbsent(stored, CheckpointVersion::fromProto))
                                .toList(),
                        block.getTopicIdsList().stream()
                                .map(TopicIds::fromProto)
                                .toList());
                GroupState group = state.getOrCreateGroup(key.getGroup());
                for (Position stored : block.getPositionsList()) {
                    TopicPartition partition =
                            new TopicPartition(tables.topics().get(stored.getTopicIndex()), stored.getPartition());
                    if (group.positions.containsKey(partition)) {
                        throw new IOException("Group " + group.name + " has two positions in " + partition);
                    }
                    PositionState position = state.createPosition(group, partition, key.getBlockIndex());
                    tables.restorePosition(stored, position);
                    if (position.committedOffset == PositionState.NO_OFFSET || position.unconvertedCommit != null) {
                        state.requestTopicCheck(position);
                    }
                }
            }
        }
        return progress;
    }

    private static KeyValue encodeBlock(PositionBlock block, Map<CheckpointVersion, CheckpointGeneration> generations) {
        StoredPositionBlock.Builder value = StoredPositionBlock.newBuilder();
        BlockTables tables = new BlockTables(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (PositionState position : block.positions) {
            value.addPositions(tables.encodePosition(position));
        }
        value.addAllTopics(tables.topics());
        tables.generations()
                .forEach(generation ->
                        value.addGenerations(generations.computeIfAbsent(generation, CheckpointVersion::toProto)));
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
                                .addAllTopics(subscription.topics())
                                .setPattern(subscription.pattern())
                                .setLeaderEpoch(group.leaderEpoch)
                                .build());
    }

    private static KeyValue createRecord(StoredCheckpointKey.Builder key, @Nullable MessageLite value) {
        return new KeyValue(prependVersion(key.build()), value == null ? null : prependVersion(value));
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

    /** The values that the positions of one block share. */
    private record BlockTables(List<String> topics, List<CheckpointVersion> generations, List<Uuid> topicIds) {
        Position encodePosition(PositionState position) {
            Position.Builder stored = Position.newBuilder()
                    .setTopicIndex(findOrAdd(topics, position.partition.topic()))
                    .setPartition(position.partition.partition())
                    .setCommittedOffset(position.committedOffset)
                    .setMetadataHash(position.metadataHash)
                    .setRecordOffset(position.recordOffset)
                    .setImported(position.imported)
                    .setDisplaced(position.displaced)
                    .setRewindCheckpointLost(position.rewindCheckpointLost)
                    .setRetirementTimeMs(position.retirementTimeMs);
            position.history.writeTo(stored);
            for (Checkpoint checkpoint : position.getCheckpoints()) {
                stored.addCheckpoints(encodeOrigin(checkpoint.position())
                        .setGenerationIndex(findOrAdd(generations, checkpoint.version()))
                        .setMetadata(checkpoint.metadata()));
            }
            PositionState.LocalCommit commit = position.unconvertedCommit;
            if (commit != null) {
                stored.addCheckpoints(StoredPositionBlock.Entry.newBuilder()
                        .setGenerationIndex(findOrAdd(generations, commit.version()))
                        .setOffset(commit.offset())
                        .setLeaderEpoch(commit.leaderEpoch())
                        .setMetadata(commit.metadata()));
            }
            if (position.unclamped != null) {
                stored.setUnclamped(encodeOrigin(position.unclamped));
            }
            return stored.build();
        }

        void restorePosition(Position stored, PositionState position) {
            position.committedOffset = stored.getCommittedOffset();
            position.metadataHash = stored.getMetadataHash();
            position.recordOffset = stored.getRecordOffset();
            position.imported = stored.getImported();
            position.history.readFrom(stored);
            position.displaced = stored.getDisplaced();
            position.rewindCheckpointLost = stored.getRewindCheckpointLost();
            position.retirementTimeMs = stored.getRetirementTimeMs();
            position.unclamped = stored.hasUnclamped() ? decodeOrigin(stored.getUnclamped()) : null;
            for (StoredPositionBlock.Entry entry : stored.getCheckpointsList()) {
                CheckpointVersion generation = generations.get(entry.getGenerationIndex());
                if (entry.hasTopicIdIndex()) {
                    position.putCheckpoint(new Checkpoint(generation, decodeOrigin(entry), entry.getMetadata()));
                } else {
                    position.unconvertedCommit = new PositionState.LocalCommit(
                            generation, entry.getOffset(), entry.getLeaderEpoch(), entry.getMetadata());
                }
            }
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
