package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.config.GroupSubscription;
import io.sitemirror.worker.kafka.PartitionMaps;
import io.sitemirror.worker.position.core.FastPath;
import io.sitemirror.worker.position.core.Group;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.GroupListener;
import io.sitemirror.worker.position.core.GroupMachine;
import io.sitemirror.worker.position.core.GroupSettings;
import io.sitemirror.worker.position.shell.ShardLimits.Limit;
import io.sitemirror.worker.position.shell.TrackedQueue.Purpose;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The groups of one shard. It applies events to them, and queues the work that those cause. */
final class GroupTable implements GroupListener {
    /** Names one part of a group's subscription. */
    record SubscriptionKey(TrackedGroup group, String key) {}

    final Map<String, TrackedGroup> groups = new LinkedHashMap<>();
    final TrackedQueue positionsToConvert = new TrackedQueue(Purpose.CONVERT);
    final TrackedQueue positionsToExport = new TrackedQueue(Purpose.EXPORT);
    final TrackedQueue positionsToPlan = new TrackedQueue(Purpose.PLAN);
    final TrackedQueue unclampedToStore = new TrackedQueue(Purpose.STORE_UNCLAMPED);
    final Set<TrackedGroup> groupsToSeed = new LinkedHashSet<>();
    final Set<String> topicsToSeed = new LinkedHashSet<>();
    final Set<TrackedGroup> factsToStore = new LinkedHashSet<>();
    final Set<TrackedGroup.Block> blocksToStore = new LinkedHashSet<>();
    final Set<SubscriptionKey> subscriptionsToStore = new LinkedHashSet<>();

    /** The mirrored positions in applications' open transactions, with the time since when, oldest first. */
    final Map<TrackedPosition, Long> openCommitsSinceNanos = new LinkedHashMap<>();

    /** The groups with a change that must be stored at once. */
    final Set<TrackedGroup> groupsAwaitingStore = new LinkedHashSet<>();

    final ClampedAdvances clampedAdvances;
    final KnownTopics knownTopics;
    final Scheduler clock;
    final ShardLimits limits;

    private final Map<TopicPartition, List<TrackedPosition>> positionsByPartition = PartitionMaps.createMap();
    private final Map<GroupSettings, GroupSettings> sharedSettings = new HashMap<>();
    private final LookupWaiters waiters;

    private final Consumer<TrackedPosition> onRemoved;
    private MirrorScope scope;
    private long offsetRetentionMs = GroupSettings.DEFAULT_OFFSET_RETENTION_MS;
    private boolean groupsRefused;

    /** The last group that was admitted beyond a limit, in order to report it. */
    private @Nullable TrackedGroup reportedGroup;

    /** The changes that the current event has reported for any position. */
    private int reportedChanges;

    GroupTable(
            MirrorScope scope,
            Scheduler clock,
            LookupWaiters waiters,
            HeapBudget heap,
            Consumer<TrackedPosition> onRemoved) {
        this.scope = scope;
        this.clock = clock;
        this.waiters = waiters;
        limits = new ShardLimits(heap);
        this.onRemoved = onRemoved;
        clampedAdvances = new ClampedAdvances(positionsToPlan::addAll, clock);
        knownTopics = new KnownTopics(this::getScope, clock::getCurrentTimeMillis);
    }

    /** Removes and returns all elements, in time proportional to their number and not to the set's capacity. */
    static <T> List<T> drainSet(Set<T> queue) {
        List<T> elements = queue.isEmpty() ? List.of() : List.copyOf(queue);
        elements.forEach(queue::remove);
        return elements;
    }

    /** Returns the mask of all changes that {@code event} caused in the group's positions. */
    int applyEvent(TrackedGroup group, GroupEvent event) {
        reportedChanges = 0;
        GroupMachine.applyEvent(group, event, this);
        return reportedChanges;
    }

    MirrorScope getScope() {
        return scope;
    }

    int getPositionCount() {
        return limits.getPositionCount();
    }

    Set<TopicPartition> getPartitions() {
        return positionsByPartition.keySet();
    }

    List<TrackedPosition> getPositions(TopicPartition partition) {
        return positionsByPartition.getOrDefault(partition, List.of());
    }

    /** Applies {@code newScope} and evaluates the positions that it can affect. */
    void changeScope(MirrorScope newScope, Set<String> changedTopics) {
        knownTopics.recordChange(newScope, changedTopics);
        boolean configChanged = !newScope.groups().equals(scope.groups())
                || !Objects.equals(newScope.config().flows(), scope.config().flows())
                || !newScope.configuredSites().equals(scope.configuredSites());
        MirrorScope formerScope = scope;
        scope = newScope;
        if (configChanged) {
            evaluateAllGroups();
            return;
        }
        topicsToSeed.addAll(changedTopics);
        for (String topic : changedTopics) {
            int partitionCount = Math.max(formerScope.countPartitions(topic), scope.countPartitions(topic));
            for (int index = 0; index < partitionCount; index++) {
                for (TrackedPosition position : getPositions(new TopicPartition(topic, index))) {
                    invalidatePosition(position);
                    positionsToExport.add(position.group.factsEntry);
                    positionsToExport.add(position);
                    groupsToSeed.add(position.group);
                }
            }
        }
    }

    void setOffsetRetentionMs(long retentionMs) {
        if (retentionMs != offsetRetentionMs) {
            offsetRetentionMs = retentionMs;
            evaluateAllGroups();
        }
    }

    /** Gives every group its current settings, and queues all of its work. */
    void evaluateAllGroups() {
        sharedSettings.clear();
        groups.values().forEach(this::updateSettings);
    }

    void updateSettings(TrackedGroup group) {
        group.writesOutput = writesOutput(group.getName());
        group.listTracked().forEach(position -> position.prepared = false);
        applyEvent(
                group,
                new GroupEvent.SettingsChanged(
                        createSettings(group.getName(), group.isShareGroup() || group.rehearsal)));
        if (group.writesOutput) {
            group.listTracked().forEach(PipelineTracker::sampleCurrentCheckpoint);
        }
    }

    TrackedGroup getOrCreateGroup(String name) {
        return groups.computeIfAbsent(name, unused -> {
            limits.addCounts(1, 0);
            TrackedGroup group = new TrackedGroup(this, name, createSettings(name, false), clock);
            group.writesOutput = writesOutput(name);
            chargeNames(group);
            return group;
        });
    }

    /** Returns null for a new group if the shard or the worker has too many. */
    @Nullable
    TrackedGroup findOrCreateGroup(String name) {
        TrackedGroup group = groups.get(name);
        Limit limit = group == null ? limits.findGroupLimit() : null;
        if (limit == null) {
            return group == null ? getOrCreateGroup(name) : group;
        }
        limits.recordRefusal(limit);
        if ((reportedGroup == null || reportedGroup.exceededSizeLimit == null) && scope.includesGroup(name)) {
            groupsRefused = true;
            reportedGroup = getOrCreateGroup(name);
            reportSizeLimit(reportedGroup, "This and further new groups are not mirrored, because " + limit.cause);
        }
        return null;
    }

    /** Returns whether a limit has refused a group that should be mirrored. */
    boolean hasRefusedGroups() {
        return groupsRefused;
    }

    /** Returns null for a new position that exceeds a limit. */
    @Nullable
    TrackedPosition findOrCreatePosition(TrackedGroup group, TopicPartition partition) {
        TrackedPosition position = group.findTracked(partition);
        if (position != null) {
            return position;
        }
        Limit limit = checkPositionLimit(group, 0);
        if (limit != null) {
            limits.recordRefusal(limit);
            return null;
        }
        applyEvent(group, new GroupEvent.PositionOpened(PartitionMaps.internPartition(partition)));
        return track(group, group.findIndex(partition));
    }

    /** Returns whether {@code group} may get a position beyond {@code addedCount} new ones, and reports the limit if not. */
    boolean admitsPosition(TrackedGroup group, int addedCount) {
        return checkPositionLimit(group, addedCount) == null;
    }

    void discardSubscriptions(TrackedGroup group) {
        group.subscriptions.keySet().forEach(key -> subscriptionsToStore.add(new SubscriptionKey(group, key)));
        group.subscriptions.clear();
        chargeNames(group);
    }

    /** Updates the heap budget after a change of the group's subscriptions or facts. */
    void chargeNames(TrackedGroup group) {
        long bytes = group.estimateNameBytes();
        limits.addBytes(bytes - group.chargedNameBytes);
        group.chargedNameBytes = bytes;
    }

    void requestEvaluation(TrackedPosition position) {
        if (!position.removed) {
            position.prefetched = false;
            positionsToPlan.add(position);
            if (position.group.needsConversion(position.index)) {
                positionsToConvert.add(position);
            }
        }
    }

    /** Evaluates {@code position} without the fast path, because any earlier result of the catalog or a lookup may be wrong. */
    void invalidatePosition(TrackedPosition position) {
        position.prepared = false;
        position.invalidated = true;
        requestEvaluation(position);
    }

    /** Suspends a position until the offset translator reports a change of its partition. */
    void suspendPosition(TrackedPosition position) {
        waiters.addPosition(position);
    }

    void resumePosition(TrackedPosition position) {
        if (!position.removed && position.clamped && !position.group.needsConversion(position.index)) {
            clampedAdvances.addPosition(position);
        } else if (!position.removed
                && position.prepared
                && FastPath.findPendingCommit(position.group, position.index) != null) {
            // An advance on the fast path changes no plan.
            positionsToConvert.add(position);
        } else {
            requestEvaluation(position);
        }
    }

    void close() {
        limits.close();
        groups.clear();
        getPartitions().forEach(partition -> waiters.removeWaiters(this, partition));
    }

    @Override
    public void onChange(Group changed, int index, int changes) {
        TrackedGroup group = (TrackedGroup) changed;
        if ((changes & STORE_AT_ONCE) != 0) {
            groupsAwaitingStore.add(group);
        }
        if ((changes & SEED) != 0) {
            groupsToSeed.add(group);
        }
        if (index == GROUP_INDEX) {
            applyGroupChanges(group, changes);
        } else {
            reportedChanges |= changes;
            applyPositionChanges(track(group, index), changes);
        }
    }

    /** Returns the handle of the position at {@code index}, which is created if the position is new. */
    TrackedPosition track(TrackedGroup group, int index) {
        TrackedPosition position = group.findTracked(index);
        if (position == null) {
            position = new TrackedPosition(group, index, PartitionMaps.internPartition(group.getPartition(index)));
            group.addTracked(position);
            limits.addCounts(0, 1);
            positionsByPartition
                    .computeIfAbsent(position.partition, unused -> new ArrayList<>(1))
                    .add(position);
        }
        return position;
    }

    private void applyGroupChanges(TrackedGroup group, int changes) {
        if ((changes & STORE) != 0) {
            factsToStore.add(group);
            chargeNames(group);
        }
        if ((changes & EXPORT) != 0) {
            positionsToExport.add(group.factsEntry);
        }
        if ((changes & REMOVED) != 0 && group.subscriptions.isEmpty() && groups.remove(group.getName(), group)) {
            limits.addCounts(-1, 0);
            limits.addBytes(-group.chargedNameBytes);
            group.exceededSizeLimit = null;
            groupsToSeed.remove(group);
            factsToStore.add(group);
        }
    }

    private void applyPositionChanges(TrackedPosition position, int changes) {
        int extraBytes = (changes & REMOVED) == 0 ? position.estimateExtraBytes() : 0;
        limits.addBytes(extraBytes - position.chargedBytes);
        position.chargedBytes = extraBytes;
        if ((changes & STORE) != 0) {
            blocksToStore.add(position.group.assignBlock(position));
        }
        if ((changes & EXPORT) != 0) {
            position.group.exportNanos = clock.getNanoTime();
            positionsToExport.add(position);
        }
        if ((changes & PLAN) != 0) {
            position.prefetched = false;
            positionsToPlan.add(position);
        }
        if ((changes & CONVERT) != 0) {
            positionsToConvert.add(position);
        }
        if ((changes & CHECK_TOPIC) != 0) {
            position.topicCheckNanos = clock.getNanoTime();
        }
        if ((changes & STORE_UNCLAMPED) != 0) {
            unclampedToStore.add(position);
        }
        if ((changes & REMOVED) != 0) {
            removePosition(position);
        }
    }

    private void removePosition(TrackedPosition position) {
        onRemoved.accept(position);
        position.removed = true;
        position.group.removeTracked(position);
        limits.addCounts(0, -1);
        positionsByPartition.computeIfPresent(position.partition, (partition, positions) -> {
            positions.remove(position);
            return positions.isEmpty() ? null : positions;
        });
        if (!positionsByPartition.containsKey(position.partition)) {
            waiters.removeWaiters(this, position.partition);
        }
    }

    private @Nullable Limit checkPositionLimit(TrackedGroup group, int addedCount) {
        // The group that reports the group limit has lost its first record.
        Limit limit =
                group.equals(reportedGroup) ? limits.findGroupLimit() : limits.findPositionLimit(group, addedCount);
        if (limit != null && !group.equals(reportedGroup)) {
            reportSizeLimit(group, "Further positions of this group are not mirrored, because " + limit.cause);
        }
        return limit;
    }

    private void reportSizeLimit(TrackedGroup group, String description) {
        if (group.findExceededLimit() == null) {
            groupsToSeed.add(group);
        }
        group.exceededSizeLimit = description;
    }

    private boolean writesOutput(String name) {
        return scope.groups()
                .findSubscription(name)
                .filter(GroupSubscription::writesOutput)
                .isPresent();
    }

    private GroupSettings createSettings(String name, boolean excluded) {
        GroupSettings settings = new GroupSettings(
                scope.site(),
                scope.includesGroup(name) && !excluded,
                scope.findOwner(name),
                scope.config().listOneWayTargets(scope.site()),
                scope.groups().maxOverlap().toMillis(),
                scope.groups()
                        .findActivityTimeout(name)
                        .map(Duration::toMillis)
                        .orElse(GroupSettings.DEFAULT_ACTIVITY_TIMEOUT_MS),
                offsetRetentionMs,
                scope.startsAtLatest(name),
                scope.groups().copiesMetadata(name));
        return sharedSettings.computeIfAbsent(settings, unused -> settings);
    }
}
