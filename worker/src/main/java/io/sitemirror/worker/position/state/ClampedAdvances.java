package io.sitemirror.worker.position.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Paces the commits that only follow a growing copy. A request names one group, so a group's clamped positions wait
 * together, and join any translation of the group that is planned in the meantime. Each transaction takes a share
 * of the waiting groups, oldest first.
 */
public final class ClampedAdvances {
    private static final int MIN_GROUP_COUNT = 32;

    /** In a backlog every group waits, and committing all in each transaction would slow the copy down. */
    private static final int TRANSACTIONS_PER_ROUND = 3;

    private final Map<GroupState, List<PositionState>> batches = new LinkedHashMap<>();
    private final PositionQueue positionsToTranslate;
    private boolean skipNextRelease;

    public ClampedAdvances(PositionQueue positionsToTranslate) {
        this.positionsToTranslate = positionsToTranslate;
    }

    public void addPosition(PositionState position) {
        batches.computeIfAbsent(position.group, unused -> new ArrayList<>()).add(position);
    }

    public void releaseGroup(GroupState group) {
        List<PositionState> positions = batches.remove(group);
        if (positions != null) {
            positionsToTranslate.addAll(positions);
        }
    }

    /** Keeps the waiting groups out of the next transaction, because each of them can cause another abort. */
    public void skipNextRelease() {
        skipNextRelease = true;
    }

    /** Releases the share of the transaction that is being planned. */
    public void releaseGroups() {
        int groupCount = skipNextRelease ? 0 : Math.max(MIN_GROUP_COUNT, batches.size() / TRANSACTIONS_PER_ROUND);
        skipNextRelease = false;
        batches.keySet().stream().limit(groupCount).toList().forEach(this::releaseGroup);
    }
}
