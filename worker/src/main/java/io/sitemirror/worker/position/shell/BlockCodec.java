package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.PartitionMaps;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.Group;
import io.sitemirror.worker.position.core.Lineage;
import io.sitemirror.worker.position.core.LocalFacts;
import io.sitemirror.worker.position.core.PendingCommit;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Version;
import io.sitemirror.worker.position.shell.VersionEntry.LegacyDetails;
import io.sitemirror.worker.position.store.StateFormat;
import io.sitemirror.worker.position.store.StateFormat.MetadataEncoder;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.StoredPositionBlock;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Converts the positions of one stored block, and holds the values that they share. It also sets the fields that workers of
 * 023d4171 read, so that a shard can return to one.
 */
record BlockCodec(List<String> topics, List<VersionEntry> versions, List<Uuid> topicIds, List<Lineage> lineages) {
    private static final List<Position.State> STATES = List.of(Position.State.values());
    private static final List<PendingCommit.Kind> PENDING_KINDS = List.of(PendingCommit.Kind.values());

    static StoredPositionBlock encodeBlock(
            TrackedGroup.Block block,
            MetadataEncoder metadataEncoder,
            Map<VersionEntry, CheckpointGeneration> encodedVersions) {
        BlockCodec codec = new BlockCodec(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        LocalFacts local = block.group.readLocalFacts();
        StoredPositionBlock.Builder stored = StoredPositionBlock.newBuilder()
                .setGroupStartTimeMs(local.startTimeMs)
                .setGroupSeeded(local.seeded);
        for (TrackedPosition position : block.positions) {
            Position content = position.readPosition();
            content.setFlag(Flag.MOVE_ACCEPTED, local.moveAccepted);
            stored.addPositions(codec.encodePosition(block.group, content, metadataEncoder)
                    .addAllPipelineHistory(
                            position.pipelineHistory == null ? List.of() : position.pipelineHistory.listValues())
                    .setAmbiguousReplayEndOffset(position.rewoundEndOffset)
                    .setLastActiveSite(!local.movedAway));
        }
        stored.addAllTopics(codec.topics);
        codec.lineages.forEach(lineage -> stored.addLineages(VersionEntry.encodeLineage(lineage)));
        codec.versions.forEach(
                version -> stored.addGenerations(encodedVersions.computeIfAbsent(version, VersionEntry::toProto)));
        codec.topicIds.forEach(topicId -> stored.addTopicIds(TopicIds.toProto(topicId)));
        return stored.build();
    }

    static BlockCodec readTables(StoredPositionBlock block, Map<CheckpointGeneration, VersionEntry> decodedVersions) {
        return new BlockCodec(
                block.getTopicsList(),
                block.getGenerationsList().stream()
                        .map(stored -> decodedVersions.computeIfAbsent(stored, VersionEntry::fromProto))
                        .toList(),
                block.getTopicIdsList().stream().map(TopicIds::fromProto).toList(),
                block.getLineagesList().stream()
                        .map(VersionEntry::decodeLineage)
                        .toList());
    }

    Position decodePosition(
            StoredPositionBlock.Position stored, Iterator<String> metadataParts, String site, long timeMs) {
        Position position = new Position(PartitionMaps.internPartition(
                new TopicPartition(topics.get(stored.getTopicIndex()), stored.getPartition())));
        Map<Checkpoint, LegacyDetails> checkpoints = new LinkedHashMap<>();
        for (StoredPositionBlock.Entry entry : stored.getCheckpointsList()) {
            VersionEntry version = versions.get(entry.getGenerationIndex());
            String metadata = MetadataEncoder.readMetadata(entry, metadataParts);
            if (entry.hasTopicIdIndex()) {
                checkpoints.put(
                        version.toCheckpoint(decodeOrigin(entry), entry.getHistoryId(), metadata, entry.getTimeMs()),
                        version.legacy());
            } else {
                position.pendingCommit = decodePendingCommit(stored, entry, version.version(), metadata);
            }
        }
        checkpoints.forEach((checkpoint, legacy) -> {
            Checkpoint converted = legacy.converted()
                    ? LegacyConverter.convertCheckpoint(checkpoint, legacy, List.copyOf(checkpoints.keySet()))
                    : checkpoint;
            position.checkpoints =
                    converted == null ? position.checkpoints : Checkpoint.merge(position.checkpoints, converted);
        });
        position.offset = stored.getCommittedOffset() + stored.getOffsetDelta();
        position.metadataHash = stored.getMetadataHash();
        position.recordOffset = stored.getRecordOffset();
        position.lineage = stored.hasLineageIndex() ? lineages.get(stored.getLineageIndex()) : Lineage.ROOT;
        position.plannedLineage =
                stored.hasPlannedLineageIndex() ? lineages.get(stored.getPlannedLineageIndex()) : null;
        position.topicId = stored.hasLocalTopicIdIndex() ? topicIds.get(stored.getLocalTopicIdIndex()) : null;
        position.lastCommitOffset = stored.getCommittedOffset() + stored.getApplicationOffsetDelta();
        position.lastCommitTimeMs = stored.getCommitTimeMs();
        position.resetCount = stored.getResetCount();
        position.unclamped = stored.hasUnclamped() ? decodeOrigin(stored.getUnclamped()) : null;
        position.clampedEndOffset = stored.getClampedEndOffset();
        if (stored.hasState()) {
            position.state = STATES.get(stored.getState());
            position.flags = stored.getFlags();
            position.setFlag(Flag.MOVE_ACCEPTED, false);
            position.recordTimestampMs = stored.getRecordTimestampMs();
        } else {
            boolean ownRetired = checkpoints.entrySet().stream()
                    .anyMatch(entry -> entry.getKey().getSite().equals(site)
                            && entry.getValue().retired());
            LegacyConverter.convertPosition(stored, position, site, ownRetired, timeMs);
        }
        return position;
    }

    private static PendingCommit decodePendingCommit(
            StoredPositionBlock.Position stored, StoredPositionBlock.Entry entry, Version version, String metadata) {
        if (stored.hasState()) {
            return new PendingCommit(
                    version,
                    PENDING_KINDS.get(entry.getPendingKind()),
                    entry.getOffset(),
                    entry.getLeaderEpoch(),
                    metadata,
                    entry.getTimeMs(),
                    entry.getTransactional());
        }
        // Earlier releases mark a commit of the log start by its leader epoch.
        boolean logStart = entry.getLeaderEpoch() < OriginPosition.UNKNOWN_EPOCH;
        return new PendingCommit(
                version,
                version.seed() ? PendingCommit.Kind.RESET_POLICY : PendingCommit.Kind.ADVANCE,
                logStart ? PendingCommit.LOG_START : entry.getOffset(),
                Math.max(entry.getLeaderEpoch(), OriginPosition.UNKNOWN_EPOCH),
                metadata,
                stored.getCommitTimeMs(),
                false);
    }

    private StoredPositionBlock.Position.Builder encodePosition(
            Group group, Position position, MetadataEncoder metadataEncoder) {
        long committedOffset = position.getCommittedOffset();
        StoredPositionBlock.Position.Builder stored = StoredPositionBlock.Position.newBuilder()
                .setTopicIndex(StateFormat.findOrAdd(topics, position.partition.topic()))
                .setPartition(position.partition.partition())
                .setState(STATES.indexOf(position.state))
                .setFlags(position.flags)
                .setCommittedOffset(committedOffset)
                .setOffsetDelta(position.offset - committedOffset)
                .setMetadataHash(position.metadataHash)
                .setRecordOffset(position.recordOffset)
                .setRecordTimestampMs(position.recordTimestampMs)
                .setLineageIndex(StateFormat.findOrAdd(lineages, position.lineage))
                .setApplicationOffsetDelta(position.lastCommitOffset - committedOffset)
                .setCommitTimeMs(position.lastCommitTimeMs)
                .setResetCount(position.resetCount)
                .setClampedEndOffset(position.clampedEndOffset)
                .setImported(position.hasTranslation())
                .setSeedTranslated(position.hasTranslation() && !position.hasFlag(Flag.REACHED))
                .setCheckpointsOutdated(position.hasTranslation() && !position.hasFlag(Flag.CONFIRMED))
                .setRemovalPending(position.hasFlag(Flag.REMOVAL_UNCHECKED))
                .setDisplaced(position.hasFlag(Flag.OVERWRITTEN));
        if (position.plannedLineage != null) {
            stored.setPlannedLineageIndex(StateFormat.findOrAdd(lineages, position.plannedLineage));
        }
        if (position.topicId != null) {
            stored.setLocalTopicIdIndex(StateFormat.findOrAdd(topicIds, position.topicId));
        }
        for (Checkpoint checkpoint : position.checkpoints) {
            VersionEntry version =
                    VersionEntry.of(checkpoint, LegacyConverter.deriveDetails(group, position, checkpoint.getSite()));
            stored.addCheckpoints(metadataEncoder.addMetadata(
                    encodeOrigin(checkpoint.progress().position())
                            .setGenerationIndex(StateFormat.findOrAdd(versions, version))
                            .setHistoryId(checkpoint.progress().historyId())
                            .setTimeMs(checkpoint.transactionTimeMs()),
                    checkpoint.metadata()));
        }
        PendingCommit commit = position.pendingCommit;
        if (commit != null) {
            VersionEntry version = new VersionEntry(
                    commit.version(),
                    true,
                    null,
                    OriginPosition.UNKNOWN_EPOCH,
                    LegacyConverter.deriveDetails(
                            group, position, commit.version().site()));
            stored.addCheckpoints(metadataEncoder.addMetadata(
                    StoredPositionBlock.Entry.newBuilder()
                            .setGenerationIndex(StateFormat.findOrAdd(versions, version))
                            .setOffset(commit.offset())
                            .setLeaderEpoch(commit.leaderEpoch())
                            .setPendingKind(PENDING_KINDS.indexOf(commit.kind()))
                            .setTimeMs(commit.timestampMs())
                            .setTransactional(commit.transactional()),
                    commit.metadata()));
        }
        if (position.unclamped != null) {
            stored.setUnclamped(encodeOrigin(position.unclamped));
        }
        return stored;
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
