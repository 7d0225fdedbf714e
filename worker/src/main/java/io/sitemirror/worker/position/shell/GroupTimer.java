package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.position.core.GroupEvent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** Visits all groups of a shard once per refresh interval, a few at a time. */
final class GroupTimer {
    private static final int MIN_GROUPS_PER_STEP = 4;

    /** A pass takes no more transactions than this, which last about ten minutes. */
    private static final int MAX_STEP_COUNT = 1_000;

    private final Queue<TrackedGroup> remainingGroups = new ArrayDeque<>();
    private final GroupTable table;
    private long startTimeMs;

    GroupTimer(GroupTable table) {
        this.table = table;
        startTimeMs = table.clock.getCurrentTimeMillis();
    }

    /** Returns when the last pass started. */
    long getStartTimeMs() {
        return startTimeMs;
    }

    void setStartTimeMs(long timeMs) {
        startTimeMs = timeMs;
    }

    /** Continues the current pass, or starts one if the last is older than {@code interval}. */
    void runStep(Duration interval, boolean hasOutage) {
        long nowMs = table.clock.getCurrentTimeMillis();
        if (remainingGroups.isEmpty() && Math.abs(nowMs - startTimeMs) >= interval.toMillis()) {
            startTimeMs = nowMs;
            remainingGroups.addAll(table.groups.values());
        }
        int groupCount = Math.max(MIN_GROUPS_PER_STEP, table.groups.size() / MAX_STEP_COUNT);
        for (int count = 0; count < groupCount && !remainingGroups.isEmpty(); count++) {
            TrackedGroup group = remainingGroups.remove();
            // The timer would remove a position that has nothing but an open commit.
            if (group.listTracked().stream()
                    .noneMatch(position -> position.openCommitCount > 0 && position.getCommittedOffset() < 0)) {
                table.groupsToSeed.add(group);
                table.applyEvent(group, new GroupEvent.TimerExpired(nowMs, hasOutage));
            }
        }
    }
}
