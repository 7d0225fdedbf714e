package io.sitemirror.worker.position.state;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.runtime.Scheduler;

/** Decides whether a group consumes at this site, which protects its offsets from translations. */
public final class ActivityDetector {
    private static final long CONVERSION_TIMEOUT_MS = 3_000;

    /** Kafka's default for every group protocol. */
    private static final int DEFAULT_SESSION_TIMEOUT_MS = 45_000;

    /** Covers the coordinator's load, after which the session timeouts begin. */
    private static final long MEMBER_REMOVAL_MARGIN_MS = 15_000;

    private final Scheduler clock;
    private int minMemberLeaderEpoch = -1;
    private long restartTimeMs;

    public ActivityDetector(Scheduler clock) {
        this.clock = clock;
    }

    /**
     * Presumes that the members of a group that has moved away are dead, unless it has a record with at least {@code
     * leaderEpoch}, until the coordinator has removed dead members itself. A coordinator's failover during a takeover looks like a site's restart too.
     */
    public void setLastRestart(int leaderEpoch, long timeMs) {
        restartTimeMs = timeMs;
        minMemberLeaderEpoch = leaderEpoch;
    }

    /** Returns whether the group reads the partition at this site. */
    public boolean isActive(PositionState position) {
        return position.getOpenCommitCount() > 0 || hasRunningClient(position);
    }

    /** Returns whether the group has members or commits here, apart from an open transaction. */
    public boolean hasRunningClient(PositionState position) {
        long nowMs = clock.getCurrentTimeMillis();
        return hasMembers(position)
                || position.getHistory().hasRecentCommit(nowMs)
                || (position.hasOwnCommit()
                        && !isPresumedDead(position)
                        && position.getHistory().isPeriodicCommitExpected(nowMs));
    }

    /** Returns whether the group uses the committed offset at this site, even if the partition is idle. */
    public boolean isOffsetInUse(PositionState position) {
        return isActive(position)
                || (position.group.isLastActiveSite()
                        && (position.isImported() ? !position.isSeedPresumed() : isRetiredElsewhere(position))
                        && position.group.hasOffsetOfLocalRun());
    }

    /**
     * Returns whether the members have been silent since the group ran at another site at {@code remoteTimeMs}, and the
     * coordinator may yet remove them as dead.
     */
    public boolean mayHaveOnlyDeadMembers(PositionState position, long remoteTimeMs) {
        GroupState group = position.group;
        return hasMembers(position)
                && !group.isLastActiveSite()
                && position.getOpenCommitCount() == 0
                && group.commitTimestampMs < remoteTimeMs
                && isWithinSessionTimeout(group, remoteTimeMs);
    }

    /** An active group still gets a position that it lacks, because a restart without one would skip records. */
    public boolean isProtected(PositionState position, CheckpointVersion.Kind kind) {
        boolean fillsGap = position.getCommittedOffset() == PositionState.NO_OFFSET
                && kind != CheckpointVersion.Kind.RETIRED
                && position.getOpenCommitCount() == 0;
        return !fillsGap && (isActive(position) || awaitsLastConversion(position));
    }

    /** An ambiguous rewind is reported only if the further commit that it replaces has become a checkpoint. */
    private boolean awaitsLastConversion(PositionState position) {
        PositionState.LocalCommit commit = position.getUnconvertedCommit();
        return commit != null
                && Math.abs(clock.getCurrentTimeMillis() - commit.timestampMs()) < CONVERSION_TIMEOUT_MS
                && position.getVersions().stream()
                        .anyMatch(version -> version.details().ambiguousRewind());
    }

    public boolean hasMembers(PositionState position) {
        return !isPresumedDead(position) && position.isSubscribed();
    }

    private static boolean isRetiredElsewhere(PositionState position) {
        return position.lacksRewind(CheckpointVersion.joinLineages(position.getVersions()));
    }

    /** A displaced commit is passive, so it no longer shows a successor that the group has moved away. */
    private boolean isPresumedDead(PositionState position) {
        return position.group.leaderEpoch < minMemberLeaderEpoch
                && (position.group.hasMovedAway() || position.isDisplaced())
                && isWithinSessionTimeout(position.group, restartTimeMs);
    }

    private boolean isWithinSessionTimeout(GroupState group, long startTimeMs) {
        Subscription classic = group.subscriptions.get(GroupRecord.SubscriptionChange.CLASSIC_KEY);
        long sessionTimeoutMs = Math.max(DEFAULT_SESSION_TIMEOUT_MS, classic == null ? 0 : classic.sessionTimeoutMs());
        return startTimeMs != 0
                && Math.abs(clock.getCurrentTimeMillis() - startTimeMs) < sessionTimeoutMs + MEMBER_REMOVAL_MARGIN_MS;
    }
}
