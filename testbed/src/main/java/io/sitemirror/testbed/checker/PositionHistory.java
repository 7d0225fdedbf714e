package io.sitemirror.testbed.checker;

import static io.sitemirror.testbed.checker.HistoryChecker.MAX_CHECKPOINT_AGE_MS;
import static io.sitemirror.testbed.checker.OutageLog.NEVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One group's commits for one origin partition, and what {@code OffsetFetch} returned at the other sites, as record
 * counts. The owning {@link GroupHistory} guards it.
 *
 * <p>The age of a target's position is the time since it could first have been higher: the latest of the first higher
 * commit, the end of the last outage and, for a clamped position, the arrival of the next record at the target. A
 * position is assumed unchanged until the observation that shows the change, so each age is an upper bound. P5
 * applies to the age without the failovers of brokers that had a replica of the position's offsets or data partition.
 *
 * <p>If the target stores unclamped positions, each commit must also be stored or translated within the same bound,
 * whenever its records arrive.
 */
final class PositionHistory {
    static final int ABSENT = -1;

    private static final int MIN_COMMIT_COUNT = 3;
    private static final int MAX_COMMIT_COUNT = 32;

    /** A record that reaches the target this soon after a commit does not make the commit count as clamped. */
    private static final int CLAMP_THRESHOLD_MS = 1_000;

    private static final class Commit {
        final int recordCount;

        /** {@code NEVER} for a commit that may reach the targets but need not: unacknowledged, or before a move. */
        int acknowledgedMs = NEVER;

        int pendingSiteMask;

        Commit(int recordCount, int pendingSiteMask) {
            this.recordCount = recordCount;
            this.pendingSiteMask = pendingSiteMask;
        }
    }

    private final RunState run;
    private final GroupHistory group;
    private final PartitionHistory partition;
    private final List<Commit> commits = new ArrayList<>(MIN_COMMIT_COUNT + 1);
    private final long[] observedOffsets;
    private final int[] observedCounts;
    private final int[] observedSinceMs;
    /** By site, the highest origin offset that it has stored as the unclamped position. */
    private final long[] unclampedOffsets;

    /** By site, the highest record count that {@code OffsetFetch} has returned. */
    private final int[] heldCounts;

    /** The group can commit its last start position again, which other sites may then take for a rewind. */
    private int resumedCount = Integer.MAX_VALUE;

    private int exactSiteMask;
    private int lateClampSiteMask;
    private int highestCount;

    PositionHistory(RunState run, GroupHistory group, PartitionHistory partition) {
        this.run = run;
        this.group = group;
        this.partition = partition;
        observedOffsets = new long[run.sites.size()];
        observedCounts = new int[run.sites.size()];
        observedSinceMs = new int[run.sites.size()];
        unclampedOffsets = new long[run.sites.size()];
        heldCounts = new int[run.sites.size()];
        Arrays.fill(observedOffsets, ABSENT);
        Arrays.fill(observedCounts, ABSENT);
    }

    /** Records a commit before it is sent, and returns whether it changes the position. */
    boolean recordCommit(int site, int recordCount) {
        if (!commits.isEmpty() && commits.get(commits.size() - 1).recordCount == recordCount) {
            return false;
        }
        while (commits.size() >= MIN_COMMIT_COUNT
                && (commits.get(0).pendingSiteMask | commits.get(1).pendingSiteMask) == 0) {
            commits.remove(0);
        }
        if (commits.size() == MAX_COMMIT_COUNT) {
            // The oldest commits determine the age, and the newest ones are the values that can still arrive.
            commits.remove(MAX_COMMIT_COUNT / 4);
        }
        commits.add(new Commit(recordCount, ((1 << observedCounts.length) - 1) & ~(1 << site)));
        highestCount = Math.max(highestCount, recordCount);
        return true;
    }

    void recordAcknowledgement(int nowMs) {
        Commit commit = commits.get(commits.size() - 1);
        if (commit.pendingSiteMask != 0) {
            commit.acknowledgedMs = Math.min(commit.acknowledgedMs, nowMs);
        }
    }

    void recordObservation(int site, long offset, int connectedSinceMs, int nowMs) {
        if (offset == observedOffsets[site] && (exactSiteMask & (1 << site)) != 0 && !isPending(site)) {
            return;
        }
        // The reader may have reached the previous offset only since it was observed.
        int previousCount =
                observedOffsets[site] == ABSENT ? ABSENT : partition.getRecordCountAt(site, observedOffsets[site]);
        resolveCommits(site, previousCount, connectedSinceMs, observedSinceMs[site]);
        // Read before the count, which is only a lower bound until the reader has reached the offset.
        boolean countExact = offset != ABSENT && offset <= partition.getReadOffset(site);
        updateObservedOffset(site, offset, nowMs);
        int recordCount = observedCounts[site];
        heldCounts[site] = Math.max(heldCounts[site], recordCount);
        checkAge(site, Math.min(previousCount, recordCount), connectedSinceMs, nowMs);
        resolveCommits(site, recordCount, connectedSinceMs, nowMs);
        checkUnclampedAge(site, connectedSinceMs, nowMs);
        if (countExact && (exactSiteMask & (1 << site)) == 0) {
            measureTranslationError(site, recordCount, connectedSinceMs, nowMs);
        }
    }

    void recordUnclampedOffset(int site, long originOffset, int connectedSinceMs, int nowMs) {
        checkUnclampedAge(site, connectedSinceMs, nowMs);
        unclampedOffsets[site] = Math.max(unclampedOffsets[site], originOffset);
    }

    /**
     * Records the position from which the group resumes at {@code site}.
     *
     * @param lastExportMs the last time at which the group's previous site could export a commit
     */
    void recordMove(int site, long offset, MoveStatistics move, int lastExportMs, int nowMs) {
        if (offset == ABSENT && observedOffsets[site] == ABSENT && !commits.isEmpty()) {
            reportMissing(site, nowMs);
        }
        updateObservedOffset(site, offset, nowMs);
        if (offset != ABSENT) {
            int committedCount = highestCount;
            int heldCount = Math.min(heldCounts[site], resumedCount);
            partition.lookUpRecordCount(site, offset, recordCount -> {
                run.violations.add(
                        ViolationKind.POSITION_REGRESSED,
                        (long) heldCount - recordCount,
                        nowMs,
                        () -> describe(site) + " resumed after " + recordCount + " records, but had a position after "
                                + heldCount);
                move.skipCount.add(Math.max(0, recordCount - committedCount));
                move.repeatCount.add(Math.max(0, committedCount - recordCount));
            });
            int recordCount = observedCounts[site];
            resumedCount = recordCount;
            Commit commit = findFirstCommitAbove(recordCount);
            if (commit != null
                    && Math.min(lastExportMs, run.failovers.getCurrentBeginMs(group, partition, site))
                                    - commit.acknowledgedMs
                            > MAX_CHECKPOINT_AGE_MS
                    && nowMs - partition.getArrivalMs(site, recordCount) > MAX_CHECKPOINT_AGE_MS) {
                run.violations.add(
                        ViolationKind.REPEATS_BEYOND_CHECKPOINT,
                        1,
                        nowMs,
                        () -> describeStalePosition(site, recordCount, commit));
            }
            // Committing the imported position again is not a change, so the other sites need not receive it.
            recordCommit(site, Math.min(recordCount, committedCount));
        }
        for (Commit commit : commits) {
            commit.acknowledgedMs = NEVER;
            commit.pendingSiteMask = 0;
        }
    }

    boolean hasPosition(int site) {
        return observedOffsets[site] != ABSENT;
    }

    int getHighestCount() {
        return highestCount;
    }

    int getObservedCount(int site) {
        return observedCounts[site];
    }

    /** Returns whether {@code site} has not shown the latest acknowledged commit. */
    boolean isPending(int site) {
        return findFirstCommitAbove(observedCounts[site]) != null;
    }

    /** Returns whether the position at {@code site} lacks only the last commit, and is below the end of the copy. */
    boolean isOnlyLastCommitPending(int site) {
        return findFirstCommitAbove(observedCounts[site]) == commits.get(commits.size() - 1)
                && observedOffsets[site] < partition.getReadOffset(site);
    }

    /** Returns the age that the last observed position at {@code site} has at {@code nowMs}, without failovers. */
    int getAgeMs(int site, int connectedSinceMs, int nowMs) {
        Commit commit = findFirstCommitAbove(observedCounts[site]);
        return commit == null
                ? 0
                : Math.max(
                        0,
                        deductFailovers(
                                site, getAgeStartMs(commit, site, observedCounts[site], connectedSinceMs), nowMs));
    }

    /** Counts the commits that never arrived at {@code site}, with their current age. */
    void finish(int site, int connectedSinceMs, int nowMs) {
        if ((lateClampSiteMask & (1 << site)) != 0) {
            // A position that never advanced is not a clamp.
            recordTranslationError(site, observedCounts[site], getDistanceToCommit(observedCounts[site]), nowMs);
        }
        checkAge(site, observedCounts[site], connectedSinceMs, nowMs);
        // After a move the group can commit a value that the site has shown since before that commit.
        if (!isRewindPending(site)) {
            resolveCommits(site, observedCounts[site], connectedSinceMs, observedSinceMs[site]);
        }
        resolveCommits(site, Integer.MAX_VALUE, connectedSinceMs, nowMs);
    }

    /** The start position of a move is in {@link #commits}, so each decrease there is the move itself or a rewind. */
    private boolean isRewindPending(int site) {
        return IntStream.range(1, commits.size())
                .anyMatch(index -> (commits.get(index).pendingSiteMask & (1 << site)) != 0
                        && commits.get(index).recordCount < commits.get(index - 1).recordCount);
    }

    private void updateObservedOffset(int site, long offset, int nowMs) {
        observedCounts[site] = offset == ABSENT ? ABSENT : partition.getRecordCountAt(site, offset);
        if (offset == observedOffsets[site]) {
            return;
        }
        observedOffsets[site] = offset;
        observedSinceMs[site] = nowMs;
        exactSiteMask &= ~(1 << site);
        lateClampSiteMask &= ~(1 << site);
        if (offset == ABSENT) {
            reportMissing(site, nowMs);
            return;
        }
        run.translatedPositionCount.increment();
        int committedCount = highestCount;
        partition.lookUpRecordCount(site, offset, recordCount -> {
            if (recordCount > committedCount) {
                recordTranslationError(site, recordCount, recordCount - committedCount, nowMs);
                run.violations.add(
                        ViolationKind.POSITION_SKIPS_RECORDS,
                        recordCount - committedCount,
                        nowMs,
                        () -> describe(site) + " has offset " + offset + ", after " + recordCount
                                + " records, but committed only " + committedCount);
            }
        });
    }

    private void reportMissing(int site, int nowMs) {
        run.violations.add(ViolationKind.POSITION_MISSING, 1, nowMs, () -> describe(site) + " has no position");
    }

    private void checkAge(int site, int recordCount, int connectedSinceMs, int nowMs) {
        Commit commit = findFirstCommitAbove(recordCount);
        if (commit == null) {
            return;
        }
        int startMs = getAgeStartMs(commit, site, recordCount, connectedSinceMs);
        recordAge(commit, site, recordCount, deductFailovers(site, startMs, nowMs), nowMs);
        recordWindowAge(site, nowMs - startMs);
    }

    private void recordWindowAge(int site, int ageMs) {
        for (MeasurementWindow window : run.windows) {
            window.recordPositionAge(group, partition, site, ageMs);
        }
    }

    /** Checks the first commit that {@code site} has neither translated nor stored as the unclamped position. */
    private void checkUnclampedAge(int site, int connectedSinceMs, int nowMs) {
        if (!run.unclampedPositionsRead || observedOffsets[site] == ABSENT || !isPending(site)) {
            return;
        }
        int origin = partition.getOrigin();
        if (observedOffsets[site] > partition.getReadOffset(site)
                || unclampedOffsets[site] > partition.getReadOffset(origin)) {
            // The record counts are unknown until the readers have reached these offsets.
            return;
        }
        int recordCount = Math.max(
                partition.getRecordCountAt(site, observedOffsets[site]),
                partition.getRecordCountAt(origin, unclampedOffsets[site]));
        Commit commit = findFirstCommitAbove(recordCount);
        if (commit == null) {
            return;
        }
        int startMs = Math.max(commit.acknowledgedMs, connectedSinceMs);
        int ageMs = deductFailovers(site, startMs, nowMs);
        recordWindowAge(site, nowMs - startMs);
        run.maxCheckpointAgeMs.accumulate(ageMs);
        if (ageMs > MAX_CHECKPOINT_AGE_MS && getAgeMs(site, connectedSinceMs, nowMs) <= MAX_CHECKPOINT_AGE_MS) {
            run.violations.add(
                    ViolationKind.CHECKPOINT_TOO_OLD,
                    1,
                    nowMs,
                    () -> "the unclamped position of " + describeStalePosition(site, recordCount, commit) + "; age "
                            + ageMs + " ms");
        }
    }

    /** Returns the time from {@code startMs} to {@code nowMs} in which no failover affected the position at {@code site}. */
    private int deductFailovers(int site, int startMs, int nowMs) {
        return nowMs - startMs - run.failovers.getOverlapMs(group, partition, site, startMs, nowMs);
    }

    private void recordAge(Commit commit, int site, int recordCount, int ageMs, int nowMs) {
        run.maxCheckpointAgeMs.accumulate(ageMs);
        run.recentCheckpointAgeMs.accumulate(ageMs);
        if (ageMs > MAX_CHECKPOINT_AGE_MS) {
            run.violations.add(
                    ViolationKind.CHECKPOINT_TOO_OLD,
                    1,
                    nowMs,
                    () -> describeStalePosition(site, recordCount, commit) + "; age " + ageMs + " ms");
        }
    }

    private void resolveCommits(int site, int recordCount, int connectedSinceMs, int arrivalMs) {
        for (Commit commit : commits) {
            if (commit.recordCount <= recordCount) {
                resolveCommit(commit, site, connectedSinceMs, arrivalMs);
            }
        }
    }

    private void resolveCommit(Commit commit, int site, int connectedSinceMs, int nowMs) {
        if ((commit.pendingSiteMask & (1 << site)) == 0) {
            return;
        }
        commit.pendingSiteMask &= ~(1 << site);
        int startMs = getAgeStartMs(commit, site, commit.recordCount - 1, connectedSinceMs);
        int ageMs = deductFailovers(site, startMs, nowMs);
        if (ageMs > run.maxCheckpointAgeMs.get()) {
            // A later commit can be older than the position, by up to CLAMP_THRESHOLD_MS.
            recordAge(commit, site, observedCounts[site], ageMs, nowMs);
        }
        if (ageMs >= 0) {
            for (MeasurementWindow window : run.windows) {
                window.recordCommitAge(nowMs - startMs);
                window.recordPositionAge(group, partition, site, nowMs - startMs);
            }
        }
    }

    /** Returns since when {@code commit} could have raised the position above {@code recordCount}, or NEVER. */
    private int getAgeStartMs(Commit commit, int site, int recordCount, int connectedSinceMs) {
        int startMs = Math.max(commit.acknowledgedMs, connectedSinceMs);
        int arrivalMs = recordCount == ABSENT ? 0 : partition.getArrivalMs(site, recordCount);
        if (arrivalMs - startMs <= CLAMP_THRESHOLD_MS) {
            return startMs;
        }
        // The threshold also applies after a failover, and after a site's start that follows the coordinator's return.
        int outageEndMs = run.failovers.getPreviousEndMs(group.getSite(), site, arrivalMs);
        if (arrivalMs != NEVER && arrivalMs - outageEndMs > CLAMP_THRESHOLD_MS) {
            outageEndMs = Math.max(run.outages.getLastEndMs(group.getSite()), run.outages.getLastEndMs(site));
        }
        return arrivalMs - outageEndMs <= CLAMP_THRESHOLD_MS ? Math.min(outageEndMs, arrivalMs) : arrivalMs;
    }

    /**
     * A position that equals no commit is an error unless it can be a clamp to an end of the copy. A clamp that is too
     * old violates P5, and its distance, which depends on the backlog, is reported separately.
     */
    private void measureTranslationError(int site, int recordCount, int connectedSinceMs, int nowMs) {
        int distance = getDistanceToCommit(recordCount);
        int arrivalMs = partition.getArrivalMs(site, recordCount);
        if (distance == 0) {
            exactSiteMask |= 1 << site;
        } else if (deductFailovers(site, Math.max(connectedSinceMs, arrivalMs), nowMs) > MAX_CHECKPOINT_AGE_MS) {
            Commit commit = findFirstCommitAbove(recordCount);
            if (commit != null
                    && commit.acknowledgedMs - partition.getMinArrivalMs(site, recordCount) <= MAX_CHECKPOINT_AGE_MS) {
                lateClampSiteMask |= 1 << site;
                run.windows.forEach(window -> window.recordLateClamp(distance));
            } else {
                recordTranslationError(site, recordCount, distance, nowMs);
            }
        }
    }

    private void recordTranslationError(int site, int recordCount, int distance, int nowMs) {
        for (MeasurementWindow window : run.windows) {
            window.recordTranslationError(
                    distance, () -> describe(site) + " is after " + recordCount + " records at " + nowMs / 1e3 + " s");
        }
    }

    private int getDistanceToCommit(int recordCount) {
        int distance = recordCount == 0 ? 0 : Math.max(0, highestCount - recordCount);
        for (Commit commit : commits) {
            if (commit.recordCount >= recordCount) {
                distance = Math.min(distance, commit.recordCount - recordCount);
            }
        }
        return distance;
    }

    private @Nullable Commit findFirstCommitAbove(int recordCount) {
        for (Commit commit : commits) {
            if (commit.recordCount > recordCount && commit.acknowledgedMs != NEVER) {
                return commit;
            }
        }
        return null;
    }

    private String describeStalePosition(int site, int recordCount, Commit commit) {
        return describe(site) + (recordCount == ABSENT ? " has no position" : " is after " + recordCount + " records")
                + ", but committed " + commit.recordCount + " at " + commit.acknowledgedMs / 1e3 + " s";
    }

    private String describe(int site) {
        return "group " + group.getGroupId() + " on " + partition.describe(site);
    }
}
