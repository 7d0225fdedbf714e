package io.sitemirror.worker.position.state;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.proto.StoredPositionBlock;

/**
 * What the application's commits of one position at this site reveal about its consumer. One that uses {@code
 * assign()} is visible by nothing else. Times are this site's wall clock; they never order commits.
 */
public final class CommitHistory {
    /** Exceeds the default auto-commit interval of 5 s, and leaves time to translate within 10 s after a move. */
    static final long ACTIVITY_TIMEOUT_MS = 7_000;

    private static final long MIN_SLOW_INTERVAL_MS = 6_000;
    private static final long MAX_SLOW_INTERVAL_MS = 3_600_000;
    private static final long MIN_INTERVAL_TOLERANCE_MS = 1_000;
    private static final long INTERVAL_TOLERANCE_DIVISOR = 10;
    private static final int DISREGARDED_COUNT_FOR_CONFLICT = 2;
    private static final int MAX_CONSECUTIVE_RESET_COUNT = 4;

    private long offset = PositionState.NO_OFFSET;
    private long timeMs;

    /** The timestamp of the last commit's record. Unlike {@link #timeMs}, it does not depend on when that was read. */
    private long timestampMs;

    /** How many more changes of the offset may lack a leader epoch before the consumer is taken to commit none. */
    private int remainingResetCount;

    /** How many more changes of the offset may be an operator's corrections of the one that replaced a translation. */
    private int remainingCorrectionCount;

    /** The time between the last two commits if it is a slow interval, otherwise 0. */
    private int slowIntervalMs;

    /** Whether the interval before that was the same, within the tolerance. */
    private boolean periodic;

    /** How many translations the consumer has disregarded since it may last have moved. */
    private int disregardedCount;

    /** Returns the application's last committed offset, which a translation may have replaced since. */
    public long getOffset() {
        return offset;
    }

    public long getTimeMs() {
        return timeMs;
    }

    /** Returns whether the consumer commits leader epochs, so that a commit without one is an operator's reset. */
    public boolean hasLeaderEpoch() {
        return remainingResetCount > 0;
    }

    public boolean hasSlowInterval() {
        return slowIntervalMs > 0;
    }

    public boolean hasRecentCommit(long nowMs) {
        return Math.abs(nowMs - timeMs) < ACTIVITY_TIMEOUT_MS;
    }

    /** Returns whether the consumer commits at a slow, regular interval and has not missed a commit. */
    public boolean isPeriodicCommitExpected(long nowMs) {
        return periodic
                && Math.abs(nowMs - timeMs) < slowIntervalMs + Math.min(2 * getToleranceMs(), ACTIVITY_TIMEOUT_MS);
    }

    /** Returns whether a commit with the record timestamp {@code newTimestampMs} is that of a running consumer. */
    boolean isRunningAt(long newTimestampMs) {
        long newTimeMs = timeMs + (newTimestampMs - timestampMs);
        return hasRecentCommit(newTimeMs) || isPeriodicCommitExpected(newTimeMs);
    }

    /** Returns whether {@code commit} changes the offset or the evidence that the consumer commits leader epochs. */
    boolean isChangedBy(GroupRecord.OffsetCommit commit) {
        return commit.offset() != offset
                || (commit.leaderEpoch() >= 0 && remainingResetCount != MAX_CONSECUTIVE_RESET_COUNT);
    }

    /** Records a commit. The interval of a group that {@code hasMembers} is not needed, and is not measured. */
    public void recordCommit(GroupRecord.OffsetCommit commit, long newTimestampMs, long newTimeMs, boolean hasMembers) {
        long intervalMs = newTimestampMs - timestampMs;
        boolean slow = !hasMembers && intervalMs >= MIN_SLOW_INTERVAL_MS && intervalMs <= MAX_SLOW_INTERVAL_MS;
        periodic = slow && hasSlowInterval() && Math.abs(intervalMs - slowIntervalMs) <= getToleranceMs();
        slowIntervalMs = slow ? (int) intervalMs : 0;
        if (commit.leaderEpoch() >= 0) {
            remainingResetCount = MAX_CONSECUTIVE_RESET_COUNT;
        } else if (commit.offset() != offset) {
            remainingResetCount = Math.max(0, remainingResetCount - 1);
        }
        if (commit.offset() != offset) {
            remainingCorrectionCount = Math.max(0, remainingCorrectionCount - 1);
        }
        offset = commit.offset();
        timeMs = newTimeMs;
        timestampMs = newTimestampMs;
    }

    /** Records that the consumer disregarded a translation, and returns whether that proves a conflict. */
    public boolean recordDisregardedTranslation() {
        disregardedCount = Math.min(disregardedCount + 1, DISREGARDED_COUNT_FOR_CONFLICT);
        return disregardedCount == DISREGARDED_COUNT_FOR_CONFLICT;
    }

    void recordReplacedTranslation() {
        remainingCorrectionCount = MAX_CONSECUTIVE_RESET_COUNT - 1;
    }

    /** Returns whether all commits since the last translation may have been resets. */
    boolean followsTranslation() {
        return remainingCorrectionCount > 0;
    }

    public void clearDisregardedTranslations() {
        disregardedCount = 0;
    }

    /** Records that the next commit may be that of another consumer. */
    public void recordDeparture() {
        timeMs = 0;
        timestampMs = 0;
        slowIntervalMs = 0;
        periodic = false;
        clearDisregardedTranslations();
    }

    public void writeTo(StoredPositionBlock.Position.Builder stored) {
        stored.setCommitTimeMs(timeMs)
                .setCommitTimestampDeltaMs(timestampMs - timeMs)
                .setSlowIntervalMs(slowIntervalMs)
                .setPeriodic(periodic)
                .setRemainingCorrectionCount(remainingCorrectionCount)
                .setRemainingResetCount(remainingResetCount)
                .setOverrideCount(disregardedCount)
                .setApplicationOffsetDelta(offset - stored.getCommittedOffset());
    }

    public void readFrom(StoredPositionBlock.Position stored) {
        timeMs = stored.getCommitTimeMs();
        timestampMs = timeMs + stored.getCommitTimestampDeltaMs();
        slowIntervalMs = stored.getSlowIntervalMs();
        periodic = stored.getPeriodic();
        remainingCorrectionCount = stored.getRemainingCorrectionCount();
        remainingResetCount = stored.getRemainingResetCount();
        disregardedCount = stored.getOverrideCount();
        offset = stored.getCommittedOffset() + stored.getApplicationOffsetDelta();
    }

    private long getToleranceMs() {
        return Math.max(MIN_INTERVAL_TOLERANCE_MS, slowIntervalMs / INTERVAL_TOLERANCE_DIVISOR);
    }
}
