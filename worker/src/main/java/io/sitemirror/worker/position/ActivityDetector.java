package io.sitemirror.worker.position;

import io.sitemirror.worker.position.model.Generation;
import io.sitemirror.worker.runtime.Scheduler;

/** Decides whether a group consumes at this site, which protects its offsets from translations. */
final class ActivityDetector {
    private final Scheduler clock;
    private int minMemberLeaderEpoch = -1;

    ActivityDetector(Scheduler clock) {
        this.clock = clock;
    }

    /** Presumes that members are dead unless their group has a record with at least {@code leaderEpoch}. */
    void setMinMemberLeaderEpoch(int leaderEpoch) {
        minMemberLeaderEpoch = leaderEpoch;
    }

    /** Returns whether the group reads the partition at this site. */
    boolean isActive(PositionState position) {
        long nowMs = clock.getCurrentTimeMillis();
        return hasMembers(position)
                || position.openCommitCount > 0
                || position.history.hasRecentCommit(nowMs)
                || (position.hasOwnCommit()
                        && !isPresumedDead(position.group)
                        && position.history.isPeriodicCommitExpected(nowMs));
    }

    /** An active group still gets a position that it lacks, because a restart without one would skip records. */
    boolean isProtected(PositionState position, Generation.Kind kind) {
        boolean fillsGap = position.committedOffset == PositionState.NO_OFFSET
                && kind == Generation.Kind.COMMIT
                && position.openCommitCount == 0;
        return !fillsGap && isActive(position);
    }

    boolean hasMembers(PositionState position) {
        return !isPresumedDead(position.group) && position.isSubscribed();
    }

    private boolean isPresumedDead(GroupState group) {
        return group.leaderEpoch < minMemberLeaderEpoch;
    }
}
