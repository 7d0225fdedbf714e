package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.GroupHistory;
import io.sitemirror.testbed.checker.PartitionHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Fetches, at one site, the positions of every group that consumes elsewhere. It runs on the site's event loop. */
final class PositionObserver {
    private static final int MAX_GROUPS_PER_REQUEST = 200;
    private static final int MAX_GROUPS_IN_FLIGHT = 1_600;

    private final LoadContext context;
    private final int site;
    private final GroupOffsetClient client;
    private final LogEndChecker logEnds;
    private final Set<GroupHistory> groupsInFlight = new HashSet<>();
    private int nextGroupIndex;

    PositionObserver(LoadContext context, int site, GroupOffsetClient client, LogEndChecker logEnds) {
        this.context = context;
        this.site = site;
        this.client = client;
        this.logEnds = logEnds;
    }

    void fetchDuePositions() {
        if (context.checker.getOutages().isDark(site)) {
            return;
        }
        int nowMs = context.clock.getTimeMs();
        List<GroupHistory> groups = context.checker.getGroups();
        Map<Integer, List<GroupHistory>> batches = new HashMap<>();
        for (int count = 0; count < groups.size() && groupsInFlight.size() < MAX_GROUPS_IN_FLIGHT; count++) {
            GroupHistory group = groups.get(nextGroupIndex);
            nextGroupIndex = (nextGroupIndex + 1) % groups.size();
            if (group.isObservationDue(site, nowMs) && groupsInFlight.add(group)) {
                int coordinator = client.findCoordinator(group);
                List<GroupHistory> batch = batches.computeIfAbsent(coordinator, unused -> new ArrayList<>());
                batch.add(group);
                if (batch.size() == MAX_GROUPS_PER_REQUEST) {
                    batches.remove(coordinator);
                    fetchPositions(batch);
                }
            }
        }
        batches.values().forEach(this::fetchPositions);
    }

    private void fetchPositions(List<GroupHistory> batch) {
        client.fetchOffsets(batch, false, result -> {
            batch.forEach(groupsInFlight::remove);
            int nowMs = context.clock.getTimeMs();
            checkUnreadPositions(result);
            result.forEach((group, offsets) -> group.recordObservation(site, offsets, nowMs));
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
