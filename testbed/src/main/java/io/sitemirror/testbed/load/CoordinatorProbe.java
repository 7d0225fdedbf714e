package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.GroupHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds when each group's coordinator answers again after an outage of its site. It runs on the observer's event loop. */
final class CoordinatorProbe {
    private static final class OffsetsPartition {
        final List<GroupHistory> groups;
        boolean probeInFlight;
        boolean answering = true;

        OffsetsPartition(List<GroupHistory> groups) {
            this.groups = groups;
        }
    }

    private final LoadContext context;
    private final int site;
    private final GroupOffsetClient client;
    private final List<OffsetsPartition> partitions = new ArrayList<>();
    private final Set<GroupHistory> unavailableGroups = ConcurrentHashMap.newKeySet();
    /** An outage is announced before the fault, so an answer is a return only after all coordinators have failed. */
    private boolean siteFailed;

    CoordinatorProbe(LoadContext context, int site, GroupOffsetClient client) {
        this.context = context;
        this.site = site;
        this.client = client;
    }

    boolean isAvailable(GroupHistory group) {
        return !unavailableGroups.contains(group);
    }

    /** May be called from any thread. */
    boolean areAllAvailable() {
        return unavailableGroups.isEmpty();
    }

    void sendProbes() {
        if (partitions.isEmpty()) {
            client.groupByOffsetsPartition(context.checker.getGroups())
                    .forEach(groups -> partitions.add(new OffsetsPartition(groups)));
        }
        boolean outage = context.checker.getOutages().hasCoordinatorOutage(site);
        siteFailed = outage && (siteFailed || partitions.stream().noneMatch(partition -> partition.answering));
        for (OffsetsPartition partition : partitions) {
            if (!partition.probeInFlight && (!partition.answering || (outage && !siteFailed))) {
                partition.probeInFlight = true;
                client.fetchOffsets(
                        partition.groups.subList(0, 1), false, offsets -> recordResult(partition, !offsets.isEmpty()));
            }
        }
    }

    private void recordResult(OffsetsPartition partition, boolean answered) {
        partition.probeInFlight = false;
        if (answered == partition.answering) {
            return;
        }
        partition.answering = answered;
        if (!answered) {
            unavailableGroups.addAll(partition.groups);
            return;
        }
        for (GroupHistory group : partition.groups) {
            if (siteFailed) {
                group.recordCoordinatorReturn(site, context.clock.getTimeMs());
            }
            unavailableGroups.remove(group);
        }
    }
}
