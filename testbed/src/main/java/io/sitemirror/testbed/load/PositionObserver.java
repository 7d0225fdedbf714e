package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.GroupHistory;
import io.sitemirror.testbed.checker.PartitionHistory;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fetches, at one site, the positions of every group that consumes elsewhere. It runs on the site's event loop. Requests
 * are limited per coordinator, so a failed broker delays only the observations of its own groups.
 */
final class PositionObserver {

    private static final int MAX_GROUPS_IN_FLIGHT_PER_COORDINATOR = 1_600;
    /** A fetch that takes longer may be waiting for a failed broker, whose successor only new metadata names. */
    private static final int SLOW_FETCH_MS = 500;

    private record Fetch(int coordinator, int sentMs) {}

    private final LoadContext context;
    private final int site;
    private final GroupOffsetClient client;
    private final LogEndChecker logEnds;
    private final CoordinatorProbe coordinators;
    private final Map<GroupHistory, Fetch> fetches = new HashMap<>();
    private final Int2IntOpenHashMap inFlightCounts = new Int2IntOpenHashMap();
    private int nextGroupIndex;

    PositionObserver(LoadContext context, int site, GroupOffsetClient client, LogEndChecker logEnds) {
        this.context = context;
        this.site = site;
        this.client = client;
        this.logEnds = logEnds;
        coordinators = new CoordinatorProbe(context, site, client);
    }

    boolean areCoordinatorsAvailable() {
        return coordinators.areAllAvailable();
    }

    void fetchDuePositions() {
        coordinators.sendProbes();
        int nowMs = context.clock.getTimeMs();
        List<GroupHistory> groups = context.checker.getGroups();
        Map<Integer, List<GroupHistory>> batches = new HashMap<>();
        int firstDeferredIndex = -1;
        boolean slow = false;
        for (int count = 0; count < groups.size(); count++) {
            int index = (nextGroupIndex + count) % groups.size();
            GroupHistory group = groups.get(index);
            if (!group.isObservationDue(site, nowMs) || !coordinators.isAvailable(group)) {
                continue;
            }
            int coordinator = client.findCoordinator(group);
            Fetch pending = fetches.get(group);
            if (pending != null && pending.coordinator() == coordinator) {
                slow |= nowMs - pending.sentMs() > SLOW_FETCH_MS;
            } else if (inFlightCounts.get(coordinator) < MAX_GROUPS_IN_FLIGHT_PER_COORDINATOR) {
                inFlightCounts.addTo(coordinator, 1);
                batches.computeIfAbsent(coordinator, unused -> new ArrayList<>())
                        .add(group);
            } else if (firstDeferredIndex < 0) {
                firstDeferredIndex = index;
            }
        }
        nextGroupIndex = Math.max(0, firstDeferredIndex);
        if (slow) {
            client.refreshCoordinators();
        }
        batches.forEach((coordinator, dueGroups) -> GroupOffsetClient.splitIntoRequests(dueGroups)
                .forEach(batch -> fetchPositions(batch, new Fetch(coordinator, nowMs))));
    }

    private void fetchPositions(List<GroupHistory> batch, Fetch fetch) {
        batch.forEach(group -> fetches.put(group, fetch));
        client.fetchOffsets(batch, false, result -> {
            inFlightCounts.addTo(fetch.coordinator(), -batch.size());
            int nowMs = context.clock.getTimeMs();
            checkUnreadPositions(result);
            for (GroupHistory group : batch) {
                long[] offsets = result.get(group);
                // A former coordinator's answer is older than that of the fetch that has replaced this one.
                if (fetches.remove(group, fetch) && offsets != null) {
                    group.recordObservation(site, offsets, fetch.sentMs(), nowMs);
                }
            }
        });
    }

    /** Compares positions that the reader has not reached with the end offsets, before the copies can catch up. */
    private void checkUnreadPositions(Map<GroupHistory, long[]> positions) {
        Map<PartitionHistory, Long> unreadOffsets = new HashMap<>();
        positions.forEach((group, offsets) -> {
            for (int index = 0; index < offsets.length; index++) {
                PartitionHistory partition = group.getPartitions().get(index);
                if (offsets[index] > partition.getReadOffset(site)) {
                    unreadOffsets.merge(partition, offsets[index], Math::max);
                }
            }
        });
        logEnds.checkPositions(unreadOffsets);
    }
}
