package io.sitemirror.testbed.checker;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * What one consumer group committed and received, and its positions at the other sites.
 *
 * <p>Array parameters are parallel to {@link #getPartitions}, with {@link #ABSENT} for no value. A group has at most
 * one commit in flight.
 */
public final class GroupHistory {
    public static final int ABSENT = PositionHistory.ABSENT;

    private static final int FIRST_OBSERVATION_DELAY_MS = 600;
    private static final int MIN_OBSERVATION_INTERVAL_MS = 300;
    private static final int MAX_OBSERVATION_INTERVAL_MS = 1_000;
    private static final int PRECISE_OBSERVATION_INTERVAL_MS = 200;
    private static final int IDLE_OBSERVATION_INTERVAL_MS = 6_000;

    /** An observation just below the bound of P5 keeps the interval between observations from causing a violation. */
    private static final int LAST_OBSERVATION_AGE_MS = HistoryChecker.MAX_CHECKPOINT_AGE_MS - 150;

    private final RunState run;
    private final String groupId;
    private final List<PartitionHistory> partitions;
    private final PositionHistory[] positions;
    /** Empty until a position of the group is clamped. */
    private final Map<PartitionHistory, PositionHistory> positionsByPartition = new HashMap<>();

    private final int[] receivedCounts;
    private final AtomicIntegerArray coordinatorReturnsMs;
    private final AtomicIntegerArray nextObservationsMs;
    private volatile int site;
    private MoveStatistics lastMove = new MoveStatistics();
    private boolean receivesRecords;
    private int lastAcknowledgementMs;

    GroupHistory(RunState run, String groupId, int site, List<PartitionHistory> partitions) {
        this.run = run;
        this.groupId = groupId;
        this.site = site;
        this.partitions = List.copyOf(partitions);
        positions = partitions.stream()
                .map(partition -> new PositionHistory(run, this, partition))
                .toArray(PositionHistory[]::new);
        receivedCounts = new int[positions.length];
        coordinatorReturnsMs = new AtomicIntegerArray(run.sites.size());
        nextObservationsMs = new AtomicIntegerArray(run.sites.size());
        for (int target = 0; target < run.sites.size(); target++) {
            nextObservationsMs.set(target, OutageLog.NEVER);
        }
    }

    public String getGroupId() {
        return groupId;
    }

    public List<PartitionHistory> getPartitions() {
        return partitions;
    }

    /** Returns the site at which the group consumes. */
    public int getSite() {
        return site;
    }

    /** Records a commit before it is sent, and returns how many positions it changes. */
    public synchronized int recordCommit(int[] recordCounts) {
        int changedCount = 0;
        for (int index = 0; index < positions.length; index++) {
            if (recordCounts[index] != ABSENT && positions[index].recordCommit(site, recordCounts[index])) {
                changedCount++;
            }
        }
        return changedCount;
    }

    /** Records that {@code commitSite} acknowledged the last commit, which had {@code recordCounts}. */
    public synchronized void recordAcknowledgement(int commitSite, int[] recordCounts, int nowMs) {
        if (commitSite != site) {
            return;
        }
        for (int index = 0; index < positions.length; index++) {
            if (recordCounts[index] != ABSENT) {
                positions[index].recordAcknowledgement(nowMs);
            }
        }
        lastAcknowledgementMs = nowMs;
        scheduleObservations(nowMs);
    }

    void scheduleObservations(int nowMs) {
        for (int target = 0; target < nextObservationsMs.length(); target++) {
            nextObservationsMs.accumulateAndGet(target, nowMs + FIRST_OBSERVATION_DELAY_MS, Math::min);
        }
    }

    /** Records the first answer of the group's coordinator after an outage of {@code returnedSite}. */
    public void recordCoordinatorReturn(int returnedSite, int nowMs) {
        coordinatorReturnsMs.set(returnedSite, nowMs);
        scheduleObservations(nowMs);
    }

    /** Records that {@code target} has stored {@code originOffset} as the unclamped position of {@code partition}. */
    public synchronized void recordUnclampedOffset(
            int target, PartitionHistory partition, long originOffset, int nowMs) {
        if (positionsByPartition.isEmpty()) {
            IntStream.range(0, positions.length)
                    .forEach(index -> positionsByPartition.put(partitions.get(index), positions[index]));
        }
        PositionHistory position = positionsByPartition.get(partition);
        if (position != null && target != site) {
            position.recordUnclampedOffset(target, originOffset, getConnectedSinceMs(target), nowMs);
        }
    }

    /** Returns whether the positions at {@code target} should be fetched. */
    public boolean isObservationDue(int target, int nowMs) {
        return target != site && nextObservationsMs.get(target) <= nowMs;
    }

    /** Records the result of an {@code OffsetFetch} that was sent to {@code target} at {@code sentMs}. */
    public synchronized void recordObservation(int target, long[] offsets, int sentMs, int nowMs) {
        if (target == site) {
            return;
        }
        int connectedSinceMs = getConnectedSinceMs(target);
        int confirmedAgeMs = 0;
        for (int index = 0; index < positions.length; index++) {
            positions[index].recordObservation(target, offsets[index], connectedSinceMs, nowMs);
            confirmedAgeMs = Math.max(confirmedAgeMs, positions[index].getAgeMs(target, connectedSinceMs, sentMs));
        }
        int latenessMs = nowMs - Math.max(nextObservationsMs.get(target), connectedSinceMs);
        for (MeasurementWindow window : run.windows) {
            window.recordObservation(confirmedAgeMs, latenessMs);
        }
        // Translations continue during a broker outage, so P4 is sampled at the full rate.
        boolean mirroring = run.outageSampling
                || connectedSinceMs != OutageLog.NEVER
                || run.outages.hasBrokerOutage(site)
                || run.outages.hasBrokerOutage(target);
        int intervalMs = IDLE_OBSERVATION_INTERVAL_MS;
        boolean recent = nowMs - lastAcknowledgementMs < 2 * MAX_OBSERVATION_INTERVAL_MS;
        for (PositionHistory position : positions) {
            if (mirroring && position.isPending(target)) {
                intervalMs = Math.min(
                        intervalMs,
                        recent && position.isOnlyLastCommitPending(target)
                                ? MIN_OBSERVATION_INTERVAL_MS
                                : MAX_OBSERVATION_INTERVAL_MS);
                intervalMs = run.preciseAge ? Math.min(intervalMs, PRECISE_OBSERVATION_INTERVAL_MS) : intervalMs;
                int remainingMs = LAST_OBSERVATION_AGE_MS - position.getAgeMs(target, connectedSinceMs, nowMs);
                intervalMs = remainingMs > 0 ? Math.min(intervalMs, remainingMs) : intervalMs;
            }
        }
        nextObservationsMs.set(target, nowMs + intervalMs);
    }

    /**
     * Records that the group resumes at {@code target} from {@code offsets}. Commits made during a past outage must
     * have arrived, so the caller moves groups to a returning site only once it reports that it is ready.
     */
    public synchronized void recordMove(int target, long[] offsets, MoveStatistics move, int nowMs) {
        int lastExportMs = Math.min(nowMs, run.outages.getDisconnectedSinceMs(site, target));
        for (int index = 0; index < positions.length; index++) {
            positions[index].recordMove(target, offsets[index], move, lastExportMs, nowMs);
        }
        site = target;
        lastMove = move;
        move.groupCount.increment();
    }

    /** Records that the group's consumer received a record, and returns the record count of the position after it. */
    public synchronized int recordReceipt(int partitionIndex, int sequence, int nowMs) {
        receivesRecords = true;
        PartitionHistory partition = partitions.get(partitionIndex);
        int expectedCount = receivedCounts[partitionIndex];
        int countBefore = partition.toRecordCount(sequence);
        int countAfter = partition.toRecordCount(sequence + 1);
        if (countBefore > expectedCount) {
            reportSkip(partitionIndex, countBefore - expectedCount, nowMs);
        } else if (countBefore < expectedCount) {
            lastMove.consumerRepeatCount.increment();
        }
        receivedCounts[partitionIndex] = Math.max(expectedCount, countAfter);
        return countAfter;
    }

    /** Returns whether every other site has shown a position for each partition. */
    synchronized boolean hasAllPositions() {
        return IntStream.range(0, run.sites.size())
                .filter(target -> target != site)
                .allMatch(target -> Arrays.stream(positions).allMatch(position -> position.hasPosition(target)));
    }

    /** Returns a condition that holds once {@code target} shows the highest commits until now, or higher ones. */
    synchronized BooleanSupplier createTranslatedCondition(int target) {
        int[] expectedCounts = Arrays.stream(positions)
                .mapToInt(PositionHistory::getHighestCount)
                .toArray();
        return () -> hasReached(target, expectedCounts);
    }

    private synchronized boolean hasReached(int target, int[] recordCounts) {
        return target == site
                || IntStream.range(0, positions.length)
                        .allMatch(index -> positions[index].getObservedCount(target) >= recordCounts[index]);
    }

    /** Returns how many positions and records must still arrive before {@link #finish} can succeed. */
    synchronized long countOutstanding() {
        long outstandingCount = 0;
        for (int target = 0; target < run.sites.size(); target++) {
            outstandingCount += target == site ? 0 : countPending(target);
        }
        for (int index = 0; index < positions.length; index++) {
            outstandingCount += countUnreceived(index);
        }
        return outstandingCount;
    }

    synchronized void finish(int nowMs) {
        for (int index = 0; index < positions.length; index++) {
            reportSkip(index, countUnreceived(index), nowMs);
            for (int target = 0; target < run.sites.size(); target++) {
                if (target != site) {
                    positions[index].finish(target, getConnectedSinceMs(target), nowMs);
                }
            }
        }
    }

    private int getConnectedSinceMs(int target) {
        if (run.outages.getPathCutMs(site, target) != OutageLog.NEVER) {
            return OutageLog.NEVER;
        }
        return Math.max(
                run.outages.getConnectedSinceMs(site, coordinatorReturnsMs.get(site)),
                run.outages.getConnectedSinceMs(target, coordinatorReturnsMs.get(target)));
    }

    private int countPending(int target) {
        int pendingCount = 0;
        for (PositionHistory position : positions) {
            pendingCount += position.isPending(target) ? 1 : 0;
        }
        return pendingCount;
    }

    private int countUnreceived(int partitionIndex) {
        return receivesRecords
                ? Math.max(0, partitions.get(partitionIndex).getSavedRecordCount() - receivedCounts[partitionIndex])
                : 0;
    }

    private void reportSkip(int partitionIndex, int skipCount, int nowMs) {
        lastMove.consumerSkipCount.add(skipCount);
        run.violations.add(
                ViolationKind.CONSUMER_SKIPPED_RECORDS,
                skipCount,
                nowMs,
                () -> "group " + groupId + " did not receive " + skipCount + " records of "
                        + partitions.get(partitionIndex).describe(site) + " after record "
                        + receivedCounts[partitionIndex]);
    }
}
