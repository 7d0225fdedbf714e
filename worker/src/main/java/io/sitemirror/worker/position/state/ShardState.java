package io.sitemirror.worker.position.state;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.PartitionMaps;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.state.PositionQueue.Purpose;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The groups of one shard, the transitions of their positions, and the work that those transitions cause. */
public final class ShardState {
    private static final int MAX_GROUP_COUNT = 50_000;
    private static final int MAX_POSITION_COUNT = 500_000;

    /** A group gets this many positions even if other groups have exhausted the limit. */
    private static final int GUARANTEED_POSITION_COUNT = 100;

    /** Names one part of a group's subscription. */
    public record SubscriptionKey(GroupState group, String key) {}

    public final Map<String, GroupState> groups = new LinkedHashMap<>();
    public final PositionQueue positionsToConvert = new PositionQueue(Purpose.CONVERT);
    public final PositionQueue positionsToExport = new PositionQueue(Purpose.EXPORT);
    public final ImportedChanges importedChanges = new ImportedChanges();
    public final PositionQueue positionsToTranslate = new PositionQueue(Purpose.TRANSLATE);
    public final PositionQueue clampedPositionsToStore = new PositionQueue(Purpose.STORE_CLAMPED);
    public final Set<PositionBlock> blocksToStore = new LinkedHashSet<>();
    public final Set<SubscriptionKey> subscriptionsToStore = new LinkedHashSet<>();
    public final Set<GroupState> groupsToSeed = new LinkedHashSet<>();
    public final ClampedAdvances<PositionState> clampedAdvances;
    public final CheckpointRecovery recovery = new CheckpointRecovery(this);
    public final RestartResolver restarts = new RestartResolver(this);
    public final PresumedSeeds presumedSeeds = new PresumedSeeds(this);
    public final KnownTopics knownTopics = new KnownTopics(this::getScope, this::getCurrentTimeMillis);
    final ActiveSiteTracker activeSites = new ActiveSiteTracker(this);
    final RecreationResolver recreations = new RecreationResolver(this);
    private final RemovedCommits removedCommits = new RemovedCommits(this);
    private final List<PositionState> versionsToStore = new ArrayList<>();
    private final List<PositionState> requiredStores = new ArrayList<>();

    private final Map<TopicPartition, List<PositionState>> positionsByPartition = PartitionMaps.createMap();
    private final Scheduler clock;
    private final WaitingPositions waitingPositions;
    private final Set<PositionState> seededPositions = new HashSet<>();
    private final Set<PositionState> inferredSeedPositions = new HashSet<>();
    private final Map<String, Long> silenceStartsMs = new HashMap<>();
    private int positionCount;
    private long minOffsetLifetimeMs;
    private boolean versionUnstored;
    private boolean replayFinished;
    private MirrorScope scope;
    private @Nullable CheckpointVersion lastVersion;

    public ShardState(MirrorScope scope, Scheduler clock, WaitingPositions waitingPositions) {
        this.waitingPositions = waitingPositions;
        this.scope = scope;
        this.clock = clock;
        clampedAdvances = new ClampedAdvances<>(positionsToTranslate::addAll, clock);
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

    /** Sets a time within which no single offset expires after its commit; 0 if the retention is unknown. */
    public void setMinOffsetLifetimeMs(long lifetimeMs) {
        minOffsetLifetimeMs = lifetimeMs;
    }

    /** Ends the replay of a takeover, and evaluates every position. */
    public void finishReplay() {
        replayFinished = true;
        groups.values().forEach(group -> group.positions.values().forEach(PositionState::finishReplay));
        setScope(scope);
    }

    public boolean isReplaying() {
        return !replayFinished;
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
        Set<String> changedTopics = newScope.findChangedTopics(scope);
        knownTopics.recordChange(newScope, changedTopics);
        if (!newScope.groups().equals(scope.groups())
                || !newScope.configuredSites().equals(scope.configuredSites())) {
            setScope(newScope);
            return;
        }
        boolean hasAddedTopics = !scope.topics().keySet().containsAll(changedTopics);
        scope = newScope;
        if (hasAddedTopics || knownTopics.hasNewPartitions()) {
            groupsToSeed.addAll(groups.values());
        }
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
        return groups.computeIfAbsent(name, unused -> new GroupState(name, scope, clock));
    }

    /** Returns null for a new group if the shard has too many. */
    public @Nullable GroupState findOrCreateGroup(String name) {
        GroupState group = groups.get(name);
        if (group != null || groups.size() < MAX_GROUP_COUNT) {
            return group == null ? getOrCreateGroup(name) : group;
        }
        if (groups.size() == MAX_GROUP_COUNT) {
            reportSizeLimit(
                    getOrCreateGroup(name),
                    "This and further new groups are not mirrored, because one partition of __consumer_offsets is limited to "
                            + MAX_GROUP_COUNT + " groups.");
        }
        return null;
    }

    /** Returns null for a new position that exceeds a limit. */
    public @Nullable PositionState findOrCreatePosition(String groupName, TopicPartition partition) {
        GroupState group = findOrCreateGroup(groupName);
        PositionState position = group == null ? null : group.positions.get(partition);
        if (group == null || position != null) {
            return position;
        }
        if (positionCount >= MAX_POSITION_COUNT && group.positions.size() >= GUARANTEED_POSITION_COUNT) {
            reportSizeLimit(
                    group,
                    "Further positions of this group are not mirrored, because one partition of __consumer_offsets is limited to "
                            + MAX_POSITION_COUNT + " positions.");
            return null;
        }
        return createPosition(group, partition, group.findFreeBlockIndex());
    }

    private void reportSizeLimit(GroupState group, String description) {
        if (group.getExceededLimit() == null) {
            groupsToSeed.add(group);
        }
        group.setExceededSizeLimit(description);
    }

    public PositionState createPosition(GroupState group, TopicPartition partition, int blockIndex) {
        PositionState position = new PositionState(group, PartitionMaps.internPartition(partition));
        group.addPosition(position, blockIndex);
        positionCount++;
        positionsByPartition
                .computeIfAbsent(position.partition, unused -> new ArrayList<>(1))
                .add(position);
        return position;
    }

    /** Completes a loaded position. The first release stored no lineage, and translated only the current checkpoints. */
    public void finishRestore(PositionState position) {
        if (position.hasCheckpoints()) {
            position.group.addRestoredTopic(position.partition.topic());
        }
        activeSites.recordRestoredPosition(position);
        if (position.isSeedPresumed() && position.mergeVersions().getKind() == CheckpointVersion.Kind.SEED) {
            presumedSeeds.addSeed(position);
        }
        if (position.isImported()) {
            recovery.recordTranslation(position);
        }
        if (position.getCommittedOffset() == PositionState.NO_OFFSET || position.getUnconvertedCommit() != null) {
            requestTopicCheck(position);
        }
        if (position.getCommittedOffset() != PositionState.NO_OFFSET && position.getLineage() == null) {
            CheckpointVersion own = position.hasOwnCommit() ? position.findVersion(scope.site()) : null;
            position.setLineage(
                    own == null
                            ? CheckpointVersion.joinLineages(
                                    position.mergeVersions().winners())
                            : own.lineage());
        }
        countSeed(position, position.mergeVersions());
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
        seededPositions.remove(position);
        inferredSeedPositions.remove(position);
        recovery.removePosition(position);
        removedCommits.removePosition(position);
        presumedSeeds.removeSeed(position);
        positionCount--;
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
        position.requestTopicCheck(clock.getNanoTime());
    }

    /** Suspends a position until the offset translator reports a change of its partition. */
    public void suspendPosition(PositionState position) {
        waitingPositions.addPosition(this, position);
    }

    public void resumePosition(PositionState position) {
        if (position.isRemoved()) {
            groupsToSeed.add(position.group);
        }
        if (position.isClamped() && position.getUnconvertedCommit() == null) {
            clampedAdvances.addPosition(position);
        } else {
            requestEvaluation(position);
        }
    }

    public void close() {
        waitingPositions.removeShard(this);
    }

    public void requestStore(PositionState position) {
        if (position.getBlock() != null) {
            blocksToStore.add(position.getBlock());
        }
    }

    /** Stores {@code position} at once, and plans no translation for it until that is durable. */
    public void requireStore(PositionState position) {
        requestStore(position);
        position.addRequiredStores(1);
        requiredStores.add(position);
    }

    /**
     * Stores {@code position} at once for its new {@code version}. Translations do not wait for that of a first commit or
     * a plain move: a successor that lacks it takes them for advances.
     */
    private void storeVersion(PositionState position, CheckpointVersion version) {
        MergeResult merge = position.mergeVersions();
        boolean continuesLineage = merge.winners().isEmpty()
                ? position.getCommittedOffset() == PositionState.NO_OFFSET && Lineage.ROOT.includes(version.lineage())
                : merge.getKind() != CheckpointVersion.Kind.RETIRED
                        && version.lineage().equals(position.getLineage());
        boolean isAdvance = continuesLineage
                && version.kind() == CheckpointVersion.Kind.COMMIT
                && !merge.isIndependent()
                && Stream.concat(merge.winners().stream(), Stream.of(version))
                        .allMatch(each -> !each.declaresConflict()
                                && !each.details().foreign()
                                && each.lineage().equals(version.lineage()));
        if (isAdvance) {
            requestStore(position);
            versionUnstored = true;
        } else {
            requireStore(position);
        }
    }

    public boolean isStoreRequired() {
        return versionUnstored || !requiredStores.isEmpty() || !versionsToStore.isEmpty();
    }

    public boolean hasUnstoredChanges() {
        return !blocksToStore.isEmpty() || !subscriptionsToStore.isEmpty() || knownTopics.isStoreDue();
    }

    /** Translates {@code position} again even if its value is unchanged. */
    public void requestRewrite(PositionState position) {
        position.requestRefresh();
        requestEvaluation(position);
    }

    /** Keeps the checkpoints, and discards what rereading the whole log restores. */
    public void discardBrokerState() {
        for (GroupState group : groups.values()) {
            List.copyOf(group.subscriptions.keySet()).forEach(key -> applySubscription(group, key, null));
            for (PositionState position : group.positions.values()) {
                position.discardLogState();
                setUnclamped(position, null);
                setCommittedOffset(position, PositionState.NO_OFFSET, "", false);
            }
        }
    }

    public void requestEvaluation(PositionState position) {
        positionsToTranslate.add(position);
        if (position.getUnconvertedCommit() != null) {
            positionsToConvert.add(position);
        }
    }

    /** Records what the broker holds, without treating it as the application's progress. */
    public void setCommittedOffset(PositionState position, long offset, String metadata, boolean imported) {
        storeCommittedOffset(position, offset, metadata, imported);
        requestEvaluation(position);
    }

    private void storeCommittedOffset(PositionState position, long offset, String metadata, boolean imported) {
        if (!imported
                && (offset == PositionState.NO_OFFSET || position.getCommittedOffset() == PositionState.NO_OFFSET)) {
            requestTopicCheck(position);
        }
        position.setCommittedOffset(
                offset, metadata, imported, imported ? scope.findLocalTopicId(position.partition) : null);
        if (position.getUnclamped() != null) {
            clampedPositionsToStore.add(position);
        }
        requestStore(position);
    }

    /**
     * Applies a commit of the translator. Evaluating it again would advance a clamped position in every transaction.
     *
     * @param replayed whether a former owner made it
     * @param unstoredRewind whether it lowers the offset, and the loaded state predates it
     */
    public void applyTranslation(
            PositionState position, GroupRecord.OffsetCommit commit, boolean replayed, boolean unstoredRewind) {
        Checkpoint local = position.hasOwnCommit() && !position.isBehindOwnCheckpoint(scope.site())
                ? position.findCheckpoint(scope.site())
                : null;
        PositionState.LocalCommit replaced = replayed ? position.getUnconvertedCommit() : null;
        boolean replacesUnstoredRewind = replaced != null
                && replaced.version().isRewind()
                && position.getCheckpoints().stream()
                        .noneMatch(checkpoint -> checkpoint
                                .version()
                                .lineage()
                                .includes(replaced.version().lineage()));
        position.prepareTranslation(replayed, unstoredRewind || replacesUnstoredRewind);
        if (unstoredRewind) {
            position.setClampedEndOffset(0);
            setUnclamped(position, null);
        }
        if (local != null && !position.mergeVersions().isIndependent()) {
            setLocalCheckpoint(
                    position,
                    local.withVersion(internVersion(activeSites.addCommitTime(
                            position.group,
                            local.version().withKind(local.version().kind(), true)))));
        }
        storeCommittedOffset(position, commit.offset(), commit.metadata(), true);
        recovery.recordTranslation(position);
        if (local != null) {
            withdrawFromConflict(position, position.mergeVersions());
        }
    }

    /** Retires the local commit once the configured owner's has replaced it, so that the conflict cannot return. */
    private void withdrawFromConflict(PositionState position, MergeResult merge) {
        if (position.isImported() && merge.participants().contains(scope.site()) && !merge.includesSite(scope.site())) {
            retireLocalCheckpoint(position);
        }
    }

    /** Records that the committed offset is the result of merging checkpoints whose join is {@code lineage}. */
    public void setLineage(PositionState position, Lineage lineage) {
        Lineage previous = Objects.requireNonNullElse(position.getLineage(), Lineage.ROOT);
        if (!lineage.equals(previous)) {
            position.setLineage(lineage);
            requestStore(position);
            if (!lineage.rewinds().equals(previous.rewinds())) {
                requireStore(position);
            }
        }
    }

    /** Makes {@code commit} this site's checkpoint, unless it belongs to a topic that has been recreated since. */
    public void applyConversion(PositionState position, PositionState.LocalCommit commit, ConvertedCommit converted) {
        position.finishConversion(commit);
        Uuid topicId = Objects.requireNonNull(scope.findLocalTopicId(position.partition));
        if (!topicId.equals(position.getLocalTopicId())) {
            if (position.getLocalTopicId() != null
                    && position.hasOwnCommit()
                    && commit.timestampMs() <= knownTopics.getObservedCreationTimeMs(position.partition.topic())) {
                return;
            }
            position.setLocalTopicId(topicId);
        }
        if (converted.position().offset() >= position.getClampedEndOffset()) {
            position.setClampedEndOffset(0);
        }
        OriginPosition unclamped = position.getUnclamped();
        if (unclamped != null && converted.position().offset() >= unclamped.offset()) {
            setUnclamped(position, null);
        }
        CheckpointVersion version =
                commit.version().withDetails(commit.version().details().withConversion(converted));
        Checkpoint own = position.isBehindOwnCheckpoint(scope.site()) ? position.findCheckpoint(scope.site()) : null;
        // In a recreated copy, the group can start on a clamped translation of this site's own checkpoint.
        setLocalCheckpoint(
                position,
                own != null
                        ? own.withVersion(internVersion(version))
                        : new Checkpoint(internVersion(version), converted.position(), commit.metadata()));
        recovery.resumeRecovery(position);
    }

    /** Treats the unconverted commit as an outdated translation, because another replicator made it. */
    public void discardForeignCommit(PositionState position) {
        position.discardUnconvertedCommits();
        position.markCommitOutdated();
        position.setLineage(
                CheckpointVersion.joinLineages(position.mergeVersions().getCandidates(scope.site())));
        activeSites.setLastActiveSite(position.group, false);
        positionsToExport.add(position);
        markChanged(position);
    }

    /** Applies the expiry or deletion of the committed offset, which {@link #confirmTopic} completes. */
    public void applyRemoval(PositionState position, long timestampMs) {
        position.recordRemoval(timestampMs, minOffsetLifetimeMs);
        restarts.recordRemoval(position);
        groupsToSeed.add(position.group);
        position.group.clearFormerSubscription();
        recovery.discardTranslation(position);
        boolean own = position.hasOwnCommit() || isCurrentSource(position);
        // Only the removals that follow show whether a translation has expired, or was deleted with its group.
        position.setRemovalPending(
                position.isRemovalPending() || own || (position.isImported() && findFinalCheckpoint(position) != null));
        if (!position.isRemovalPending()) {
            position.setLineage(null);
        }
        removedCommits.addCommit(position);
        position.discardUnconvertedCommits();
        position.clearDisplacement();
        position.clearConflictEvidence();
        setUnclamped(position, null);
        setCommittedOffset(position, PositionState.NO_OFFSET, "", false);
        if (own && !(position.hasCheckpoints() && scope.isCopyName(position.partition.topic()))) {
            retireRemovedOffset(position);
        }
    }

    /**
     * Returns whether {@code offsets} converts for the current incarnation of the topic. That also reveals why an offset
     * was removed: if its copy was deleted, the checkpoint remains and is translated for the new copy.
     */
    public boolean confirmTopic(PositionState position, OffsetTranslator offsets) {
        boolean wasPending = position.isTopicCheckPending() || position.isRemovalPending();
        if (!wasPending && position.getLocalTopicId() != null) {
            return true;
        }
        Uuid topicId = scope.findLocalTopicId(position.partition);
        if (topicId == null
                || !position.confirmTopic(offsets)
                || !removedCommits.tryConvertCommit(position, topicId, offsets)) {
            return false;
        }
        if (position.isRemovalPending()
                && (position.getLocalTopicId() == null || topicId.equals(position.getLocalTopicId()))) {
            retireRemovedOffset(position);
        }
        if (position.isRemovalPending()) {
            position.setSeedDue(false);
        }
        position.setRemovalPending(false);
        boolean corrected = !topicId.equals(position.getLocalTopicId()) && recreations.correctFirstCommit(position);
        position.setLocalTopicId(topicId);
        requestStore(position);
        // The caller holds the replaced version, and is run again with the new one.
        return !corrected;
    }

    /** Where the group last ran, the retirement supersedes the commits of its former sites, which may be unreachable. */
    private void retireRemovedOffset(PositionState position) {
        position.setRemovalPending(false);
        position.setLineage(null);
        groupsToSeed.add(position.group);
        boolean deleted = position.isOwnCommitRemoved()
                || isCurrentSource(position)
                || position.isSeedDue()
                || position.isTranslationDeleted()
                || isRemovedWithOwnCommits(position);
        Checkpoint last = deleted ? findFinalCheckpoint(position) : null;
        if (last != null) {
            activeSites.recordFinalDeletion(position.group);
        }
        if (last != null
                && position.getCheckpoints().stream()
                        .anyMatch(other -> !other.getSite().equals(scope.site()))) {
            retireKnownRuns(position, last, position.group.commitTimestampMs);
        }
        retireLocalCheckpoint(position, /* deleted= */ last != null);
    }

    /** Retires {@code last} in a version that supersedes all others. The group last committed here at {@code timeMs}. */
    void retireKnownRuns(PositionState position, Checkpoint last, long timeMs) {
        CheckpointVersion version = createSupersedingVersion(position)
                .withDetails(last.version().details().withLastCommitTime(timeMs));
        setLocalCheckpoint(position, last.withVersion(internVersion(version.toRetired())));
    }

    private boolean isCurrentSource(PositionState position) {
        return position.mergeVersions().winners().stream()
                .anyMatch(winner -> winner.site().equals(scope.site()) && !winner.passive());
    }

    /** Returns whether this site has lost all of its own commits of the group, or of the position's topic. */
    private boolean isRemovedWithOwnCommits(PositionState removed) {
        if (!removed.group.hasOwnCommit()) {
            return true;
        }
        List<PositionState> positions = removed.group.positions.values().stream()
                .filter(position -> position.partition.topic().equals(removed.partition.topic()))
                .toList();
        return positions.stream().noneMatch(PositionState::hasOwnCommit)
                && positions.stream()
                        .anyMatch(position ->
                                position.isRemoved() && (position.isOwnCommitRemoved() || isCurrentSource(position)));
    }

    /** Returns the current commit or seed if the group last ran at this site; otherwise null. */
    private @Nullable Checkpoint findFinalCheckpoint(PositionState position) {
        if (!activeSites.mayBeLastActiveSite(position.group)) {
            return null;
        }
        MergeResult merge = position.mergeVersions();
        return merge.getKind() == CheckpointVersion.Kind.SEED
                ? position.findCheckpoint(merge.winners().get(0).site())
                : merge.findCurrentCommit(position.getCheckpoints());
    }

    /** Applies the consequences of {@code merge} that do not depend on offsets. */
    public void applyMerge(PositionState position, MergeResult merge) {
        if (merge.getKind() == CheckpointVersion.Kind.RETIRED) {
            // A third site can receive this before the deletion that caused it, and must not take it for an expiry.
            retireWithCommitTime(position, activeSites.findDeletedRunEndMs(merge));
        }
        if (merge.isIndependent()) {
            position.clearConflictEvidence();
            setUnclamped(position, null);
            withdrawFromConflict(position, merge);
        }
        countSeed(position, merge);
    }

    private void countSeed(PositionState position, MergeResult merge) {
        if (merge.getKind() == CheckpointVersion.Kind.SEED) {
            addSeed(position, merge.winners().get(0).passive());
        } else if (!seededPositions.isEmpty() && seededPositions.remove(position)) {
            inferredSeedPositions.remove(position);
        }
    }

    private void addSeed(PositionState position, boolean inferred) {
        seededPositions.add(position);
        if (inferred) {
            inferredSeedPositions.add(position);
        } else {
            inferredSeedPositions.remove(position);
        }
    }

    public void applySubscription(GroupState group, String key, @Nullable Subscription subscription) {
        group.setSubscription(key, subscription);
        subscriptionsToStore.add(new SubscriptionKey(group, key));
        groupsToSeed.add(group);
        for (PositionState position : group.positions.values()) {
            if (position.getUnclamped() != null && position.isImported()) {
                // A successor cannot translate again under the new members, and would lose the clamped position.
                requireStore(position);
            }
            if (position.isDisplaced()) {
                position.clearDisplacement();
                requestStore(position);
            }
            positionsToTranslate.add(position);
        }
    }

    /** Merges a checkpoint of another site. */
    public void mergeCheckpoint(PositionState position, Checkpoint received) {
        importedChanges.addPosition(position);
        replaceCheckpoint(
                position,
                recovery.recoverRemoteCheckpoint(position, received, position.findCheckpoint(received.getSite())));
    }

    /** {@code previous} would be translated without another topic check, and one per advance could postpone that forever. */
    private boolean advancesWaitingCheckpoint(PositionState position, @Nullable Checkpoint previous, Checkpoint next) {
        return previous != null
                && previous.version().equals(next.version())
                && previous.position().topicId().equals(next.position().topicId())
                && (positionsToTranslate.contains(position) || position.isWaiting());
    }

    void replaceCheckpoint(PositionState position, Checkpoint checkpoint) {
        Checkpoint previous = position.findCheckpoint(checkpoint.getSite());
        if (checkpoint.equals(previous)) {
            return;
        }
        if (position.getCommittedOffset() == PositionState.NO_OFFSET
                && !position.isTopicCheckPending()
                && !advancesWaitingCheckpoint(position, previous, checkpoint)) {
            requestTopicCheck(position);
        }
        CheckpointVersion version = checkpoint.version();
        if (previous == null || !previous.version().equals(version)) {
            if (position.lacksRewind(version.lineage())) {
                position.setClampedEndOffset(0);
                setUnclamped(position, null);
            }
            storeVersion(position, version);
            groupsToSeed.add(position.group);
            position.group.versionImportNanos = clock.getNanoTime();
        }
        CheckpointVersion own = position.hasOwnCommit() ? position.findVersion(scope.site()) : null;
        if (position.getCommittedOffset() != PositionState.NO_OFFSET
                && (own != null || position.lacksRewind(version.lineage()))
                && version.kind() == CheckpointVersion.Kind.COMMIT
                && !version.passive()
                && !ActiveSiteTracker.addsOnlyCommitTime(previous, checkpoint)) {
            long nowMs = clock.getCurrentTimeMillis();
            position.getOrCreateOverlap(nowMs)
                    .recordRemoteChange(
                            previous == null ? null : previous.version(),
                            version,
                            own != null && position.hasConsumer(nowMs)
                                    ? nowMs - TimeUnit.SECONDS.toMillis(own.getRun())
                                    : 0,
                            scope.groups().maxOverlap().toMillis(),
                            nowMs);
        }
        // A site's first checkpoint after the loss may predate the rewind.
        if (previous != null
                || !recovery.isUnconfirmed(position)
                || recovery.mayHaveLowered(position, version.lineage())) {
            position.clearRewindCheckpointLoss();
        }
        position.putCheckpoint(checkpoint);
        if (!version.site().equals(scope.site())) {
            activeSites.recordRemoteChange(position, previous, checkpoint);
        }
        markChanged(position);
    }

    public void setLocalCheckpoint(PositionState position, Checkpoint checkpoint) {
        Checkpoint previous = position.findCheckpoint(checkpoint.getSite());
        if (previous == null || !previous.version().equals(checkpoint.version())) {
            storeVersion(position, checkpoint.version());
        }
        if (previous == null
                || previous.version().getRun() != checkpoint.version().getRun()) {
            presumedSeeds.removeSeed(position);
        }
        position.putLocalCheckpoint(checkpoint);
        position.group.exportNanos = clock.getNanoTime();
        positionsToExport.add(position);
        requestStore(position);
        positionsToTranslate.add(position);
    }

    public void retireLocalCheckpoint(PositionState position) {
        retireLocalCheckpoint(position, /* deleted= */ false);
    }

    /** If the group was {@code deleted} where it last ran, the retirement has the time of its last commit. */
    public void retireLocalCheckpoint(PositionState position, boolean deleted) {
        retireWithCommitTime(
                position, deleted && position.group.isLastActiveSite() ? position.group.commitTimestampMs : 0);
    }

    private void retireWithCommitTime(PositionState position, long timeMs) {
        position.discardUnconvertedCommits();
        Checkpoint local = position.findCheckpoint(scope.site());
        if (local != null && local.version().kind() != CheckpointVersion.Kind.RETIRED) {
            CheckpointVersion version =
                    local.version().withDetails(local.version().details().withLastCommitTime(timeMs));
            setLocalCheckpoint(position, local.withVersion(internVersion(version.toRetired())));
        }
    }

    /** Makes the committed offset this site's checkpoint, because it is in use here and its source cannot supply it. */
    public void adoptCommittedOffset(PositionState position) {
        List<CheckpointVersion> known = position.getVersions();
        Lineage lineage = position.getLineage();
        if (lineage == null
                || position.lacksRewind(CheckpointVersion.joinLineages(known))
                || known.stream().anyMatch(CheckpointVersion::declaresConflict)) {
            exportCommittedOffset(position, createSupersedingVersion(position));
            return;
        }
        // A rewind would lower the commits of a site that is cut off.
        withholdExport(position);
        exportCommittedOffset(
                position,
                internVersion(CheckpointVersion.startRun(known, scope.site(), lineage, clock.getCurrentTimeMillis())));
    }

    /** Makes the last commit a rewind if the group's record filters replay the records below its clamped checkpoint. */
    public void applyReplayEnd(PositionState position, long replayEndOffset) {
        position.finishReplayCheck();
        Lineage lineage = position.getLineage();
        if (lineage != null
                && replayEndOffset >= position.getClampedEndOffset()
                && !position.mergeVersions().isIndependent()) {
            withholdExport(position);
            exportCommittedOffset(
                    position,
                    internVersion(CheckpointVersion.createRewind(
                            position.getVersions(), scope.site(), lineage, clock.getCurrentTimeMillis())));
            setUnclamped(position, null);
        }
    }

    void exportCommittedOffset(PositionState position, CheckpointVersion version) {
        String metadata = position.getCheckpoints().stream()
                .map(Checkpoint::metadata)
                .filter(text -> text.hashCode() == position.getMetadataHash())
                .findFirst()
                .orElse("");
        position.addCommit(
                new PositionState.LocalCommit(
                        version,
                        position.getCommittedOffset(),
                        OriginPosition.UNKNOWN_EPOCH,
                        metadata,
                        clock.getCurrentTimeMillis()),
                true);
        setCommittedOffset(position, position.getCommittedOffset(), metadata, false);
    }

    /** Ends a conflict: the position that this site holds, its own or the lowest, supersedes all others. */
    public void resolveConflict(PositionState position) {
        Checkpoint current = position.findCheckpoint(position.getSource());
        if (current != null
                && position.getUnconvertedCommit() == null
                && position.mergeVersions().isConflict()) {
            setLocalCheckpoint(
                    position,
                    new Checkpoint(createSupersedingVersion(position), current.position(), current.metadata()));
            position.setLineage(CheckpointVersion.joinLineages(position.getVersions()));
        }
    }

    /** Returns the version of a seed, which is committed at this site too if it is {@code inferred}. */
    public CheckpointVersion createSeedVersion(PositionState position, boolean inferred) {
        List<CheckpointVersion> known = position.getVersions();
        long nowMs = clock.getCurrentTimeMillis();
        CheckpointVersion version = known.isEmpty()
                ? CheckpointVersion.startRun(known, scope.site(), Lineage.ROOT, nowMs)
                : CheckpointVersion.createAfter(known, scope.site(), Set.of(), nowMs);
        addSeed(position, inferred);
        position.setSeedDue(false);
        return internVersion(version.toSeed(inferred, nowMs));
    }

    /** Queues a seed whose conversion looks up the log end. */
    public void addLogEndSeed(PositionState position, CheckpointVersion version) {
        position.addCommit(
                new PositionState.LocalCommit(
                        version, Long.MAX_VALUE, OriginPosition.UNKNOWN_EPOCH, "", clock.getCurrentTimeMillis()),
                true);
        markChanged(position);
    }

    /** Records for how long no checkpoints of {@code site} have been imported, or null if they arrive. */
    public void setSilence(String site, @Nullable Long silenceMs) {
        if (silenceMs == null) {
            if (silenceStartsMs.remove(site) != null) {
                activeSites.recordReturn(site);
            }
        } else if (!silenceStartsMs.containsKey(site)) {
            long startMs = clock.getCurrentTimeMillis() - silenceMs;
            silenceStartsMs.put(site, startMs);
            if (presumedSeeds.hasTopics(startMs)) {
                groupsToSeed.addAll(groups.values());
            }
        }
    }

    /** See {@link ActiveSiteTracker#exportLastCommitTimes}. */
    public void exportLastCommitTimes() {
        activeSites.exportLastCommitTimes();
    }

    /** Records that the local clock is {@code offsetMs} ahead of that of {@code site}. */
    public void setClockOffset(String site, long offsetMs) {
        activeSites.setClockOffset(site, offsetMs);
    }

    /** Returns the time of the last import from {@code site} if it is silent, otherwise the maximum. */
    long getSilenceStartMs(String site) {
        return silenceStartsMs.getOrDefault(site, Long.MAX_VALUE);
    }

    boolean hasSilentSite() {
        return scope.configuredSites().stream().anyMatch(silenceStartsMs::containsKey);
    }

    public int getSeedCount() {
        return seededPositions.size();
    }

    public int getInferredSeedCount() {
        return inferredSeedPositions.size();
    }

    public long getCurrentTimeMillis() {
        return clock.getCurrentTimeMillis();
    }

    /**
     * Delays the export until the version is stored, because a replay would not derive it. If it were exported and then
     * lost, a site that received it would keep it, and the others would never supersede it.
     */
    void withholdExport(PositionState position) {
        position.addUnstoredVersions(1);
        versionsToStore.add(position);
    }

    /** Returns the position of {@code checkpoint} in a version of this site that supersedes all others. */
    Checkpoint createSupersedingCheckpoint(PositionState position, Checkpoint checkpoint) {
        return checkpoint.withVersion(internVersion(createSupersedingVersion(position)
                .withDetails(checkpoint.version().details().withLastCommitTime(0))));
    }

    private CheckpointVersion createSupersedingVersion(PositionState position) {
        withholdExport(position);
        return internVersion(CheckpointVersion.createAfter(
                position.getVersions(), scope.site(), Set.of(), clock.getCurrentTimeMillis()));
    }

    /** The positions of one commit get equal versions, which then share an instance. */
    public CheckpointVersion internVersion(CheckpointVersion version) {
        if (lastVersion == null || !lastVersion.equals(version)) {
            lastVersion = version;
        }
        return lastVersion;
    }

    /** Returns the task to run once the changes so far are durable. */
    public Runnable takeStoreCompletionTask() {
        List<PositionState> required = List.copyOf(requiredStores);
        versionUnstored = false;
        requiredStores.clear();
        List<PositionState> positions = List.copyOf(versionsToStore);
        versionsToStore.clear();
        return () -> {
            positions.forEach(position -> position.addUnstoredVersions(-1));
            positionsToExport.addAll(positions);
            required.forEach(position -> position.addRequiredStores(-1));
            positionsToTranslate.addAll(required);
        };
    }

    public void setUnclamped(PositionState position, @Nullable OriginPosition unclamped) {
        if (!Objects.equals(position.getUnclamped(), unclamped)) {
            position.setUnclamped(unclamped);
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
