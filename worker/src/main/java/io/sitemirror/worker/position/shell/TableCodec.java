package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.GroupFacts;
import io.sitemirror.worker.position.core.LocalFacts;
import io.sitemirror.worker.position.core.PipelineHistory;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.store.StateFormat;
import io.sitemirror.worker.position.store.StateFormat.MetadataEncoder;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.StoredCheckpointKey;
import io.sitemirror.worker.proto.StoredGroup;
import io.sitemirror.worker.proto.StoredPositionBlock;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.proto.StoredSubscription;
import io.sitemirror.worker.proto.StoredTopics;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link GroupTable} and the records of the checkpoint topic. */
final class TableCodec {
    /** The records of one group. */
    private static final class GroupRecords {
        final Map<String, StoredSubscription> subscriptions = new LinkedHashMap<>();
        final Map<StoredCheckpointKey, StoredPositionBlock> blocks = new LinkedHashMap<>();

        @Nullable
        StoredGroup facts;
    }

    private final GroupTable table;

    TableCodec(GroupTable table) {
        this.table = table;
    }

    /** Returns the records for all changes since the last call, followed by {@code progress}. */
    List<KeyValue> drainChanges(StoredShardProgress progress) {
        List<KeyValue> records = new ArrayList<>();
        // A replay skips the records that a stored position reflects, so the facts that they changed must precede it.
        for (TrackedGroup group : GroupTable.drainSet(table.factsToStore)) {
            records.add(StateFormat.createRecord(
                    StoredCheckpointKey.newBuilder().setGroup(group.getName()).setFacts(true),
                    group.equals(table.groups.get(group.getName())) ? FactsCodec.encodeGroup(group) : null));
        }
        Map<VersionEntry, CheckpointGeneration> versions = new HashMap<>();
        for (TrackedGroup.Block block : GroupTable.drainSet(table.blocksToStore)) {
            MetadataEncoder encoder = new MetadataEncoder();
            block.metadataPartCount = StateFormat.addBlock(
                    records,
                    block.group.getName(),
                    block.index,
                    BlockCodec.encodeBlock(block, encoder, versions),
                    encoder,
                    block.metadataPartCount);
        }
        GroupTable.drainSet(table.subscriptionsToStore)
                .forEach(key -> records.add(encodeSubscription(key.group(), key.key())));
        if (table.knownTopics.isStoreDue()) {
            records.add(StateFormat.createRecord(
                    StoredCheckpointKey.newBuilder().setTopics(true), table.knownTopics.takeRecord()));
        }
        records.add(StateFormat.createRecord(StoredCheckpointKey.newBuilder().setProgress(true), progress));
        return records;
    }

    /** Loads the latest value of each key into the empty table, and returns the stored progress. */
    StoredShardProgress restoreState(Map<ByteBuffer, ByteBuffer> records) throws IOException {
        StoredShardProgress progress = StoredShardProgress.getDefaultInstance();
        Map<String, GroupRecords> groups = new LinkedHashMap<>();
        try {
            for (Map.Entry<ByteBuffer, ByteBuffer> record : records.entrySet()) {
                StoredCheckpointKey key = StoredCheckpointKey.parseFrom(StateFormat.skipVersion(record.getKey()));
                ByteBuffer value = StateFormat.skipVersion(record.getValue());
                Supplier<GroupRecords> group =
                        () -> groups.computeIfAbsent(key.getGroup(), unused -> new GroupRecords());
                if (key.hasProgress()) {
                    progress = StoredShardProgress.parseFrom(value);
                } else if (key.hasTopics()) {
                    table.knownTopics.restoreRecord(StoredTopics.parseFrom(value));
                } else if (key.hasSubscription()) {
                    group.get().subscriptions.put(key.getSubscription(), StoredSubscription.parseFrom(value));
                } else if (key.hasBlockIndex()) {
                    group.get().blocks.put(key, StoredPositionBlock.parseFrom(value));
                } else if (key.hasFacts()) {
                    group.get().facts = StoredGroup.parseFrom(value);
                }
            }
            table.limits.requireRoomToRestore(HeapBudget.estimateBytes(
                    groups.size(),
                    groups.values().stream()
                            .flatMap(group -> group.blocks.values().stream())
                            .mapToLong(StoredPositionBlock::getPositionsCount)
                            .sum()));
            Map<CheckpointGeneration, VersionEntry> versions = new HashMap<>();
            for (Map.Entry<String, GroupRecords> group : groups.entrySet()) {
                restoreGroup(table.getOrCreateGroup(group.getKey()), group.getValue(), records, versions);
                // The counts omit metadata and subscriptions.
                table.limits.requireRoomToRestore(0);
            }
        } catch (IndexOutOfBoundsException e) {
            throw new IOException("A record has an invalid table index: " + e.getMessage(), e);
        }
        return progress;
    }

    private void restoreGroup(
            TrackedGroup group,
            GroupRecords stored,
            Map<ByteBuffer, ByteBuffer> records,
            Map<CheckpointGeneration, VersionEntry> versions)
            throws IOException {
        LocalFacts local = stored.facts == null ? group.readLocalFacts() : FactsCodec.decodeLocalFacts(stored.facts);
        if (stored.facts != null) {
            group.clientLeaderEpoch = stored.facts.getClientLeaderEpoch();
            group.rehearsal = stored.facts.getRehearsal();
            group.unusedSites = List.copyOf(stored.facts.getUnusedSitesList());
            group.joinTimeMs = stored.facts.getJoinTimeMs();
            group.runPatterns = Set.copyOf(stored.facts.getRunPatternsList());
        }
        stored.subscriptions.forEach((key, part) -> {
            group.clientLeaderEpoch = Math.max(group.clientLeaderEpoch, part.getLeaderEpoch());
            group.subscriptions.put(
                    key,
                    new Subscription(
                            part.getHasMembers(),
                            FactsCodec.internNames(part.getTopicsList()),
                            part.getPattern(),
                            false,
                            part.getSessionTimeoutMs()));
        });
        Set<String> memberTopics = group.findMemberTopics();
        if (!memberTopics.isEmpty() && local.memberTopics.containsAll(memberTopics)) {
            local.memberTopics = Set.copyOf(memberTopics);
        }
        group.addRunPatterns();
        stored.blocks.values().forEach(block -> convertLocalFacts(block, local));
        Set<String> droppedTopics = stored.facts == null ? Set.of() : Set.copyOf(stored.facts.getDroppedTopicsList());
        group.lastTopics = memberTopics.isEmpty()
                ? local.runTopics.stream()
                        .filter(topic -> !droppedTopics.contains(topic))
                        .collect(Collectors.toUnmodifiableSet())
                : Set.copyOf(memberTopics);
        table.applyEvent(
                group,
                new GroupEvent.GroupLoaded(
                        stored.facts == null ? GroupFacts.EMPTY : FactsCodec.decodeFacts(stored.facts.getFacts()),
                        local));
        for (Map.Entry<StoredCheckpointKey, StoredPositionBlock> block : stored.blocks.entrySet()) {
            restoreBlock(
                    group,
                    block.getKey().getBlockIndex(),
                    block.getValue(),
                    BlockCodec.readTables(block.getValue(), versions),
                    StateFormat.readMetadataParts(records, block.getKey()));
        }
        // A worker of an earlier release stores the subscription without the facts.
        if (!memberTopics.equals(local.memberTopics)) {
            table.applyEvent(
                    group,
                    new GroupEvent.MembersChanged(
                            memberTopics, group.findMemberPatterns(), table.clock.getCurrentTimeMillis()));
        }
        if (group.isShareGroup() || group.rehearsal) {
            table.updateSettings(group);
        }
        table.chargeNames(group);
    }

    /** Takes the local facts from a block that an earlier release has stored. */
    private void convertLocalFacts(StoredPositionBlock block, LocalFacts local) {
        for (StoredPositionBlock.Position position : block.getPositionsList()) {
            if (position.hasState()) {
                return;
            }
            local.startTimeMs = block.getGroupStartTimeMs() > 0 ? block.getGroupStartTimeMs() : local.startTimeMs;
            local.seeded |= block.getGroupSeeded();
            local.movedAway = !position.getLastActiveSite();
            local.hasRemovals |= position.getCommittedOffset() < 0 && position.getRecordOffset() >= 0;
            boolean subscribed = position.getCheckpointsList().stream()
                    .map(entry -> block.getGenerations(entry.getGenerationIndex()))
                    .anyMatch(
                            version -> version.getSite().equals(table.getScope().site())
                                    && !version.getRetired()
                                    && (version.getSubscribed() || (version.getSeed() && !version.getPassive())));
            if (subscribed) {
                local.runTopics = Stream.concat(
                                local.runTopics.stream(), Stream.of(block.getTopics(position.getTopicIndex())))
                        .collect(Collectors.toUnmodifiableSet());
            }
        }
    }

    private void restoreBlock(
            TrackedGroup group, int blockIndex, StoredPositionBlock block, BlockCodec codec, List<String> metadataParts)
            throws IOException {
        Iterator<String> unreadParts = metadataParts.iterator();
        long timeMs = table.clock.getCurrentTimeMillis();
        for (StoredPositionBlock.Position stored : block.getPositionsList()) {
            Position position =
                    codec.decodePosition(stored, unreadParts, table.getScope().site(), timeMs);
            if (group.findIndex(position.partition) >= 0) {
                throw new IOException("Group " + group.getName() + " has two positions in " + position.partition);
            }
            table.applyEvent(group, new GroupEvent.PositionLoaded(position));
            TrackedPosition tracked = table.track(group, group.findIndex(position.partition));
            tracked.pipelineHistory =
                    stored.getPipelineHistoryCount() == 0 ? null : new PipelineHistory(stored.getPipelineHistoryList());
            group.hasTransactions |=
                    position.checkpoints.stream().anyMatch(checkpoint -> checkpoint.transactionTimeMs() != 0);
            tracked.rewoundEndOffset = stored.getAmbiguousReplayEndOffset();
            group.assignBlock(tracked, blockIndex).metadataPartCount = metadataParts.size();
            if (!stored.hasState()) {
                for (StoredPositionBlock.Entry entry : stored.getCheckpointsList()) {
                    VersionEntry version = codec.versions().get(entry.getGenerationIndex());
                    boolean seedOfOutage =
                            stored.getSeedPresumed() && version.version().seed();
                    if (!seedOfOutage
                            && !(version.legacy().retired()
                                    && stored.getCommittedOffset() >= 0
                                    && !stored.getImported())) {
                        table.applyEvent(
                                group,
                                new GroupEvent.FactsReceived(LegacyConverter.deriveFacts(
                                        group,
                                        position.partition.topic(),
                                        version,
                                        false,
                                        position.checkpoints,
                                        timeMs)));
                    }
                }
            }
        }
    }

    private static KeyValue encodeSubscription(TrackedGroup group, String key) {
        Subscription subscription = group.subscriptions.get(key);
        return StateFormat.createRecord(
                StoredCheckpointKey.newBuilder().setGroup(group.getName()).setSubscription(key),
                subscription == null
                        ? null
                        : StoredSubscription.newBuilder()
                                .setHasMembers(subscription.hasMembers())
                                .addAllTopics(StateFormat.selectStoredTopics(
                                        subscription.topics(),
                                        group.listTracked().stream()
                                                .map(TrackedPosition::getPartition)
                                                .toList()))
                                .setPattern(subscription.pattern())
                                .setSessionTimeoutMs(subscription.sessionTimeoutMs())
                                .setLeaderEpoch(group.clientLeaderEpoch)
                                .setGroupStartTimeMs(group.readLocalFacts().startTimeMs)
                                .build());
    }
}
