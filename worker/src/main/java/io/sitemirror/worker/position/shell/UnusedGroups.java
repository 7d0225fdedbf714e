package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.proto.ReplicatedGroup;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Evicts the deleted and expired groups of which no site has an offset left. A group's checkpoints outlast its offsets only so
 * that its restart supersedes the offsets of other sites.
 *
 * <p>No two sites evict at the same time, and one can fail in between. A site therefore stops sending a group's facts and
 * checkpoints as soon as the group is unused everywhere, and keeps the generation of {@code delete-group}, in which a new run
 * must start, until the checkpoints' retention ends.
 */
final class UnusedGroups {
    /** Lets every other site receive this one's report first. */
    private static final long EVICTION_DELAY_NANOS = Duration.ofMinutes(1).toNanos();

    private static final int MAX_EVICTIONS_PER_STEP = 200;

    /** The groups that are unused at all sites, with the time since when, oldest first. */
    private final Map<TrackedGroup, Long> sinceNanos = new LinkedHashMap<>();

    private final GroupTable table;
    private long outageNanos = Long.MIN_VALUE;

    UnusedGroups(GroupTable table) {
        this.table = table;
    }

    /** Records whether {@code group}, which may have changed, is unused at this site, and reports a change to the others. */
    void checkGroup(TrackedGroup group) {
        if (updateSite(group, table.getScope().site(), isUnusedLocally(group))) {
            table.positionsToExport.add(group.factsEntry);
        }
    }

    void recordReport(String sender, ReplicatedGroup facts) {
        TrackedGroup group = table.groups.get(facts.getGroup());
        if (group != null) {
            updateSite(group, sender, facts.getUnused());
        }
    }

    /** Returns whether every site has reported {@code group} as unused, and it has not been used here since. */
    static boolean isRetired(TrackedGroup group) {
        return !group.unusedSites.isEmpty() && isUnusedEverywhere(group) && isUnusedLocally(group);
    }

    /** Returns whether {@code delete-group} has removed the offsets of all sites, so that the group counts as new. */
    static boolean isDeletedEverywhere(TrackedGroup group) {
        return isDeleted(group) && isRetired(group);
    }

    /** The sender of {@code facts} may have evicted the group already, so that its new start would conflict with the former run. */
    void evictRestartedGroup(ReplicatedGroup facts) {
        TrackedGroup group = table.groups.get(facts.getGroup());
        if (group != null
                && isRetired(group)
                && !facts.getUnused()
                && !FactsCodec.decodeFacts(facts).hasPendingDeletion()) {
            evictGroup(group);
        }
    }

    /** Evicts the groups that are due. An outage restarts their delay. */
    void evictGroups(boolean hasOutage) {
        long nowNanos = table.clock.getNanoTime();
        outageNanos = hasOutage ? nowNanos : outageNanos;
        for (int count = 0; count < MAX_EVICTIONS_PER_STEP && !sinceNanos.isEmpty(); count++) {
            Map.Entry<TrackedGroup, Long> oldest =
                    sinceNanos.entrySet().iterator().next();
            if (nowNanos - Math.max(oldest.getValue(), outageNanos) < EVICTION_DELAY_NANOS) {
                return;
            }
            TrackedGroup group = oldest.getKey();
            if (group.isIncluded() && group.getFacts().generation() != 0) {
                // The timer removes the positions, which have no checkpoint left, and keeps the facts.
                table.applyEvent(group, new GroupEvent.TimerExpired(table.clock.getCurrentTimeMillis(), false));
                sinceNanos.remove(group);
            } else {
                evictGroup(group);
            }
        }
    }

    /** Returns whether the state of {@code site} has changed. */
    private boolean updateSite(TrackedGroup group, String site, boolean unused) {
        boolean changed = unused != group.unusedSites.contains(site);
        if (changed) {
            group.unusedSites = Stream.concat(
                            group.unusedSites.stream().filter(other -> !other.equals(site)),
                            unused ? Stream.of(site) : Stream.empty())
                    .toList();
            table.factsToStore.add(group);
        }
        if (isUnusedEverywhere(group)) {
            sinceNanos.putIfAbsent(group, table.clock.getNanoTime());
        } else {
            sinceNanos.remove(group);
        }
        return changed;
    }

    private void evictGroup(TrackedGroup group) {
        sinceNanos.remove(group);
        if (isUnusedLocally(group) && group.listTracked().stream().noneMatch(UnusedGroups::isChanging)) {
            table.discardSubscriptions(group);
            table.applyEvent(group, new GroupEvent.Evicted());
        }
    }

    /** Kafka keeps the record of an empty classic group after {@code delete-group} has removed its offsets. */
    private static boolean isUnusedLocally(TrackedGroup group) {
        return group.isUnused(group.owner.clock.getCurrentTimeMillis())
                && (group.subscriptions.isEmpty() || (isDeleted(group) && !group.isShareGroup()))
                && group.equals(group.owner.groups.get(group.getName()));
    }

    private static boolean isDeleted(TrackedGroup group) {
        return group.getFacts().generation() != 0 && group.getFacts().activeUntilMs() == 0;
    }

    /** No site exports an excluded group. */
    private static boolean isUnusedEverywhere(TrackedGroup group) {
        MirrorScope scope = group.owner.getScope();
        return group.unusedSites.contains(scope.site())
                && (!group.isIncluded() || group.unusedSites.containsAll(scope.configuredSites()));
    }

    private static boolean isChanging(TrackedPosition position) {
        return position.openCommitCount > 0
                || (position.group.isIncluded() && position.group.needsConversion(position.index));
    }
}
