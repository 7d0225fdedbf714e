package io.sitemirror.worker.position.store;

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
import io.sitemirror.worker.position.store.StateFormat.MetadataEncoder;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.StoredCheckpointKey;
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
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Converts between a {@link ShardState} and the records of the checkpoint topic. */
public final class StateCodec {

    private StateCodec() {}

    /** Returns the records for all changes since the last call, followed by {@code progress}. */
    public static List<KeyValue> drainChanges(ShardState state, StoredShardProgress progress) {
        List<KeyValue> records = new ArrayList<>();
        IdentityHashMap<CheckpointVersion, CheckpointGeneration> versions = new IdentityHashMap<>();
        ShardState.drainQueue(state.blocksToStore).forEach(block -> addBlock(records, block, versions));
        ShardState.drainQueue(state.subscriptionsToStore)
                .forEach(key -> records.add(encodeSubscription(key.group(), key.key())));
        if (state.knownTopics.isStoreDue()) {
            records.add(StateFormat.createRecord(
                    StoredCheckpointKey.newBuilder().setTopics(true), state.knownTopics.takeRecord()));
        }
        records.add(StateFormat.createRecord(StoredCheckpointKey.newBuilder().setProgress(true), progress));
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

    private static StoredShardProgress restoreRecords(Map<ByteBuffer, ByteBuffer> records, ShardState state)
            throws IOException {
        StoredShardProgress progress = StoredShardProgress.getDefaultInstance();
        StoredTopics topics = null;
        Map<CheckpointGeneration, CheckpointVersion> versions = new HashMap<>();
        for (Map.Entry<ByteBuffer, ByteBuffer> record : records.entrySet()) {
            StoredCheckpointKey key = StoredCheckpointKey.parseFrom(StateFormat.skipVersion(record.getKey()));
            ByteBuffer value = StateFormat.skipVersion(record.getValue());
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
                List<String> parts = StateFormat.readMetadataParts(records, key);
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

    private static void addBlock(
            List<KeyValue> records, PositionBlock block, Map<CheckpointVersion, CheckpointGeneration> versions) {
        MetadataEncoder encoder = new MetadataEncoder();
        block.metadataPartCount = StateFormat.addBlock(
                records,
                block.group.name,
                block.index,
                encodeBlock(block, encoder, versions).build(),
                encoder,
                block.metadataPartCount);
    }

    private static StoredPositionBlock.Builder encodeBlock(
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
        return value;
    }

    private static KeyValue encodeSubscription(GroupState group, String key) {
        Subscription subscription = group.subscriptions.get(key);
        return StateFormat.createRecord(
                StoredCheckpointKey.newBuilder().setGroup(group.name).setSubscription(key),
                subscription == null
                        ? null
                        : StoredSubscription.newBuilder()
                                .setHasMembers(subscription.hasMembers())
                                .addAllTopics(
                                        StateFormat.selectStoredTopics(subscription.topics(), group.positions.keySet()))
                                .setPattern(subscription.pattern())
                                .setSessionTimeoutMs(subscription.sessionTimeoutMs())
                                .setLeaderEpoch(group.leaderEpoch)
                                .setGroupStartTimeMs(group.getStartTimeMs())
                                .build());
    }

    /** The values that the positions of one block share. */
    private record BlockTables(
            List<String> topics, List<CheckpointVersion> versions, List<Uuid> topicIds, List<Lineage> lineages) {
        Position encodePosition(PositionState position, MetadataEncoder metadataEncoder) {
            Position.Builder stored = Position.newBuilder()
                    .setTopicIndex(StateFormat.findOrAdd(topics, position.partition.topic()))
                    .setPartition(position.partition.partition());
            position.writeTo(stored);
            if (position.getLineage() != null) {
                stored.setLineageIndex(StateFormat.findOrAdd(lineages, position.getLineage()));
            }
            if (position.getLocalTopicId() != null) {
                stored.setLocalTopicIdIndex(StateFormat.findOrAdd(topicIds, position.getLocalTopicId()));
            }
            for (Checkpoint checkpoint : position.getCheckpoints()) {
                stored.addCheckpoints(metadataEncoder.addMetadata(
                        encodeOrigin(checkpoint.position())
                                .setGenerationIndex(StateFormat.findOrAdd(versions, checkpoint.version())),
                        checkpoint.metadata()));
            }
            PositionState.LocalCommit commit = position.getUnconvertedCommit();
            if (commit != null) {
                stored.addCheckpoints(metadataEncoder.addMetadata(
                        StoredPositionBlock.Entry.newBuilder()
                                .setGenerationIndex(StateFormat.findOrAdd(versions, commit.version()))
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
                    .setTopicIdIndex(StateFormat.findOrAdd(topicIds, origin.topicId()))
                    .setLeaderEpoch(origin.leaderEpoch())
                    .setOffset(origin.offset());
        }

        private OriginPosition decodeOrigin(StoredPositionBlock.Entry entry) {
            return new OriginPosition(topicIds.get(entry.getTopicIdIndex()), entry.getLeaderEpoch(), entry.getOffset());
        }
    }
}
