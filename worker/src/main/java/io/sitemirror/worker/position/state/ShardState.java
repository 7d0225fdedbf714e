package io.sitemirror.worker.position.state;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.PartitionMaps;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.state.PositionQueue.Purpose;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The groups of one shard, the transitions of their positions, and the work that those transitions cause. */
public final class ShardState {
    /** Names one part of a group's subscription. */
    public record SubscriptionKey(GroupState group, String key) {}

    public final Map<String, GroupState> groups = new LinkedHashMap<>();
    public final PositionQueue positionsToConvert = new PositionQueue(Purpose.CONVERT);
    public final PositionQueue positionsToExport = new PositionQueue(Purpose.EXPORT);
    public final PositionQueue positionsToTranslate = new PositionQueue(Purpose.TRANSLATE);
    public final PositionQueue clampedPositionsToStore = new PositionQueue(Purpose.STORE_CLAMPED);
    public final Set<PositionBlock> blocksToStore = new LinkedHashSet<>();
    public final Set<SubscriptionKey> subscriptionsToStore = new LinkedHashSet<>();
    public final Set<GroupState> groupsToSeed = new LinkedHashSet<>();
    public final ClampedAdvances clampedAdvances = new ClampedAdvances(positionsToTranslate);
    private final List<PositionState> generationsToStore = new ArrayList<>();
    private final List<PositionState> requiredStores = new ArrayList<>();

    private final Map<TopicPartition, List<PositionState>> positionsByPartition = PartitionMaps.createMap();
    private final Scheduler clock;
    private final WaitingPositions waitingPositions;
    private MirrorScope scope;
    private @Nullable CheckpointVersion lastGeneration;

    public ShardState(MirrorScope scope, Scheduler clock, WaitingPositions waitingPositions) {
        this.waitingPositions = waitingPositions;
        this.scope = scope;
        this.clock = clock;
    }

    /** Removes and returns all elements, in time proportional to their number and not to the set's capacity. */
    public static <T> List<T> drainQueue(Set<T> queue) {
        if (queue.isEmpty()) {
            return List.of();
        }
        List<T> elements = List.copyOf(queue);
        elements.forEach(queue::remove);
        return elements;
    }

    public MirrorScope getScope() {
        return scope;
    }

    /** Ends the replay of a takeover, and evaluates every position. */
    public void finishReplay() {
        groups.values().forEach(group -> group.positions.values().forEach(PositionState::finishReplay));
        setScope(scope);
    }

    /** Applies {@code newScope} and evaluates every position again. */
    public void setScope(MirrorScope newScope) {
        scope = newScope;
        for (GroupState group : groups.values()) {
            group.applyScope(scope);
            groupsToSeed.add(group);
            group.positions.values().forEach(this::retireCheckpointsOfRemovedSites);
            group.positions.values().forEach(this::requestEvaluation);
            positionsToExport.addAll(group.positions.values());
        }
    }

    /** Applies {@code newScope} and evaluates the positions that it can affect. */
    public void changeScope(MirrorScope newScope) {
        if (!newScope.groups().equals(scope.groups())
                || !newScope.configuredSites().equals(scope.configuredSites())) {
            setScope(newScope);
            return;
        }
        Set<String> changedTopics = newScope.findChangedTopics(scope);
        scope = newScope;
        groups.values().stream()
                .filter(group -> !Collections.disjoint(changedTopics, group.getTopicsToSeed()))
                .forEach(groupsToSeed::add);
        positionsByPartition.forEach((partition, positions) -> {
            if (changedTopics.contains(partition.topic())) {
                for (PositionState position : positions) {
                    requestEvaluation(position);
                    positionsToExport.add(position);
                    groupsToSeed.add(position.group);
                }
            }
        });
    }

    public GroupState getOrCreateGroup(String name) {
        return groups.computeIfAbsent(name, unused -> new GroupState(name, scope, clock.getNanoTime()));
    }

    public PositionState getOrCreatePosition(String groupName, TopicPartition partition) {
        GroupState group = getOrCreateGroup(groupName);
        PositionState position = group.positions.get(partition);
        return position == null ? createPosition(group, partition, group.findFreeBlockIndex()) : position;
    }

    public PositionState createPosition(GroupState group, TopicPartition partition, int blockIndex) {
        PositionState position = new PositionState(group, PartitionMaps.internPartition(partition));
        group.addPosition(position, blockIndex);
        positionsByPartition
                .computeIfAbsent(position.partition, unused -> new ArrayList<>(1))
                .add(position);
        return position;
    }

    public Set<TopicPartition> getPartitions() {
        return positionsByPartition.keySet();
    }

    public List<PositionState> getPositions(TopicPartition partition) {
        return positionsByPartition.getOrDefault(partition, List.of());
    }

    public void removePosition(PositionState position) {
        setUnclamped(position, null);
        position.clearCheckpoints();
        markChanged(position);
        position.group.removePosition(position);
        positionsByPartition.computeIfPresent(position.partition, (partition, positions) -> {
            positions.remove(position);
            return positions.isEmpty() ? null : positions;
        });
        if (!positionsByPartition.containsKey(position.partition)) {
            waitingPositions.removeWaiters(this, position.partition);
        }
    }

    /** Deleting a topic deletes its offsets, so a position without one may belong to a new incarnation. */
    public void requestTopicCheck(PositionState position) {
        position.topicCheckNanos = clock.getNanoTime();
    }

    /** Suspends a position until the offset translator reports a change of its partition. */
    public void suspendPosition(PositionState position) {
        waitingPositions.addPosition(this, position);
    }

    public void resumePosition(PositionState position) {
        if (position.clamped && position.unconvertedCommit == null) {
            clampedAdvances.addPosition(position);
        } else {
            requestEvaluation(position);
        }
    }

    public void close() {
        waitingPositions.removeShard(this);
    }

    public void requestStore(PositionState position) {
        if (position.block != null) {
            blocksToStore.add(position.block);
        }
    }

    /** Stores {@code position} at once, and plans no translation for it until that is durable. */
    public void requireStore(PositionState position) {
        requestStore(position);
        position.requiredStoreCount++;
        requiredStores.add(position);
    }

    public boolean isStoreRequired() {
        return !requiredStores.isEmpty() || !generationsToStore.isEmpty();
    }

    public boolean hasUnstoredChanges() {
        return !blocksToStore.isEmpty() || !subscriptionsToStore.isEmpty();
    }

    /** Translates {@code position} again even if its value is unchanged. */
    public void requestRewrite(PositionState position) {
        position.refreshDue = true;
        requestEvaluation(position);
    }

    /** Keeps the checkpoints, and discards what rereading the whole log restores. */
    public void discardBrokerState() {
        for (GroupState group : groups.values()) {
            List.copyOf(group.subscriptions.keySet()).forEach(key -> applySubscription(group, key, null));
            for (PositionState position : group.positions.values()) {
                position.recordOffset = PositionState.NO_OFFSET;
                setUnclamped(position, null);
                setCommittedOffset(position, PositionState.NO_OFFSET, "", false);
            }
        }
    }

    public void requestEvaluation(PositionState position) {
        positionsToTranslate.add(position);
        if (position.unconvertedCommit != null) {
            positionsToConvert.add(position);
        }
    }

    /** Records what the broker holds, without treating it as the application's progress. */
    public void setCommittedOffset(PositionState position, long offset, String metadata, boolean imported) {
        storeCommittedOffset(position, offset, metadata, imported);
        requestEvaluation(position);
    }

    private void storeCommittedOffset(PositionState position, long offset, String metadata, boolean imported) {
        if (!imported && (offset == PositionState.NO_OFFSET || position.committedOffset == PositionState.NO_OFFSET)) {
            requestTopicCheck(position);
        }
        position.committedOffset = offset;
        position.metadataHash = metadata.hashCode();
        position.imported = imported;
        position.translationRepeated = false;
        if (position.unclamped != null) {
            clampedPositionsToStore.add(position);
        }
        requestStore(position);
    }

    /** Applies a commit of the translator. Evaluating it again would advance a clamped position in every transaction. */
    public void applyTranslation(PositionState position, GroupRecord.OffsetCommit commit) {
        position.displaced |= position.hasOwnCommit() && position.isSubscribed();
        position.refreshDue = false;
        position.discardUnconvertedCommits();
        storeCommittedOffset(position, commit.offset(), commit.metadata(), true);
    }

    /** Applies the expiry or deletion of the committed offset. A translation is then committed again. */
    public void applyRemoval(PositionState position) {
        if (position.hasOwnCommit() || position.selectGenerations().includesSite(scope.site())) {
            retireLocalCheckpoint(position);
        }
        position.displaced = false;
        position.history.clearOverrides();
        setUnclamped(position, null);
        setCommittedOffset(position, PositionState.NO_OFFSET, "", false);
    }

    public void applySubscription(GroupState group, String key, @Nullable Subscription subscription) {
        group.setSubscription(key, subscription);
        subscriptionsToStore.add(new SubscriptionKey(group, key));
        groupsToSeed.add(group);
        for (PositionState position : group.positions.values()) {
            if (position.displaced) {
                position.displaced = false;
                requestStore(position);
            }
            if (position.translationState != TranslationState.LOCAL) {
                positionsToTranslate.add(position);
            }
        }
    }

    /** Replaces the checkpoint of another site. */
    public void mergeCheckpoint(PositionState position, Checkpoint checkpoint) {
        Checkpoint previous = position.findCheckpoint(checkpoint.getSite());
        if (checkpoint.equals(previous)) {
            return;
        }
        if (position.committedOffset == PositionState.NO_OFFSET && position.topicCheckNanos == null) {
            requestTopicCheck(position);
        }
        if (previous == null || !previous.version().equals(checkpoint.version())) {
            // A new generation may be a rewind.
            setUnclamped(position, null);
            requireStore(position);
        }
        position.checkpointsOutdated = false;
        position.rewindCheckpointLost = false;
        position.putCheckpoint(checkpoint);
        markChanged(position);
    }

    public void setLocalCheckpoint(PositionState position, Checkpoint checkpoint) {
        Checkpoint previous = position.findCheckpoint(checkpoint.getSite());
        if (previous == null || !previous.version().equals(checkpoint.version())) {
            requireStore(position);
        }
        position.putCheckpoint(checkpoint);
        position.localCheckpointOutdated = false;
        position.group.exportNanos = clock.getNanoTime();
        positionsToExport.add(position);
        requestStore(position);
        positionsToTranslate.add(position);
    }

    public void retireLocalCheckpoint(PositionState position) {
        position.discardUnconvertedCommits();
        Checkpoint local = position.findCheckpoint(scope.site());
        if (local != null && local.version().kind() != CheckpointVersion.Kind.RETIRED) {
            setLocalCheckpoint(position, local.toRetired());
        }
    }

    /** Makes the committed offset this site's checkpoint, because it is in use here and its source cannot supply it. */
    public void adoptCommittedOffset(PositionState position) {
        String metadata = position.getCheckpoints().stream()
                .map(Checkpoint::metadata)
                .filter(text -> text.hashCode() == position.metadataHash)
                .findFirst()
                .orElse("");
        position.unconvertedCommit = new PositionState.LocalCommit(
                createGeneration(position, CheckpointVersion.Kind.COMMIT),
                position.committedOffset,
                OriginPosition.UNKNOWN_EPOCH,
                metadata);
        setCommittedOffset(position, position.committedOffset, metadata, false);
    }

    /** Ends a conflict: the position that this site holds, its own or the lowest, supersedes all others. */
    public void resolveConflict(PositionState position) {
        Checkpoint current = position.findCheckpoint(position.source);
        if (current != null
                && position.unconvertedCommit == null
                && position.selectGenerations().isConflict()) {
            setLocalCheckpoint(
                    position,
                    new Checkpoint(
                            createGeneration(position, CheckpointVersion.Kind.COMMIT),
                            current.position(),
                            current.metadata()));
        }
    }

    /**
     * Returns a generation that no commit caused. If it were exported and then lost, a site that received it would keep
     * it, and the others would never supersede it. A lost seed is harmless, because any commit takes precedence.
     */
    public CheckpointVersion createGeneration(PositionState position, CheckpointVersion.Kind kind) {
        if (kind == CheckpointVersion.Kind.COMMIT) {
            position.unstoredGenerationCount++;
            generationsToStore.add(position);
        }
        return internGeneration(CheckpointVersion.createAfter(
                position.getGenerations(), scope.site(), 0, kind, clock.getCurrentTimeMillis()));
    }

    /** The positions of one commit get equal generations, which then share an instance. */
    public CheckpointVersion internGeneration(CheckpointVersion generation) {
        if (lastGeneration == null || !lastGeneration.equals(generation)) {
            lastGeneration = generation;
        }
        return lastGeneration;
    }

    /** Returns the task to run once the changes so far are durable. */
    public Runnable takeStoreCompletionTask() {
        List<PositionState> required = List.copyOf(requiredStores);
        requiredStores.clear();
        List<PositionState> positions = List.copyOf(generationsToStore);
        generationsToStore.clear();
        return () -> {
            positions.forEach(position -> position.unstoredGenerationCount--);
            positionsToExport.addAll(positions);
            required.forEach(position -> position.requiredStoreCount--);
            positionsToTranslate.addAll(required);
        };
    }

    public void setUnclamped(PositionState position, @Nullable OriginPosition unclamped) {
        if (!Objects.equals(position.unclamped, unclamped)) {
            position.unclamped = unclamped;
            requestStore(position);
            clampedPositionsToStore.add(position);
        }
    }

    /** A removed site sends its checkpoints to no new site, so the site at which the group is active must adopt them. */
    private void retireCheckpointsOfRemovedSites(PositionState position) {
        for (Checkpoint checkpoint : position.getCheckpoints()) {
            if (!scope.configuredSites().contains(checkpoint.getSite())) {
                position.putCheckpoint(checkpoint.toRetired());
            }
        }
    }

    private void markChanged(PositionState position) {
        requestStore(position);
        requestEvaluation(position);
    }
}
