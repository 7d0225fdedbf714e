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

    /** The sender of {@code facts} may have evicted the group already, so that its new start would conflict with the former run. */
    void evictRestartedGroup(ReplicatedGroup facts) {
        TrackedGroup group = table.groups.get(facts.getGroup());
        if (group != null
                && sinceNanos.containsKey(group)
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
            evictGroup(oldest.getKey());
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
            table.applyEvent(group, new GroupEvent.Evicted());
        }
    }

    private boolean isUnusedLocally(TrackedGroup group) {
        return group.isUnused(table.clock.getCurrentTimeMillis())
                && group.subscriptions.isEmpty()
                && group.equals(table.groups.get(group.getName()));
    }

    /** No site exports an excluded group. */
    private boolean isUnusedEverywhere(TrackedGroup group) {
        MirrorScope scope = table.getScope();
        return group.unusedSites.contains(scope.site())
                && (!group.isIncluded() || group.unusedSites.containsAll(scope.configuredSites()));
    }

    private static boolean isChanging(TrackedPosition position) {
        return position.openCommitCount > 0
                || (position.group.isIncluded() && position.group.needsConversion(position.index));
    }
}
