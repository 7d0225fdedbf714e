package io.sitemirror.testbed.checker;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What one producer wrote through gateways, and what each group received through them. Records are numbered from 0, and record
 * {@code n} goes to partition {@code n % partitionCount} of the active site. Thread-safe.
 */
public final class GatewayHistory {
    /**
     * The counts of a finished run. Skips and repeats are summed over the groups.
     *
     * @param duplicatedWriteCount the records that are stored at two origins, whose second delivery is no repeat
     */
    public record Result(
            long writeCount,
            long lostWriteCount,
            long duplicatedWriteCount,
            long skippedCount,
            long repeatedCount,
            long maxRepeatedCountPerGroup) {}

    /** One group's view. */
    public final class Group {
        private final String groupId;
        private final BitSet received = new BitSet();
        private final Map<Integer, BitSet> receivedByOrigin = new HashMap<>();
        private final int[] progressTimesMs = new int[partitionCount];
        private long repeatedCount;
        private int maxPauseMs;

        private Group(String groupId) {
            this.groupId = groupId;
            Arrays.fill(progressTimesMs, NEVER);
        }

        /** Records a delivery from the origin in {@code slot}. {@code sequence} is negative if the record is not the producer's. */
        public synchronized void recordDelivery(int slot, int partition, int sequence, int nowMs) {
            if (sequence < 0 || sequence % partitionCount != partition) {
                violations.add(
                        sequence < 0 ? ViolationKind.RECORD_CORRUPTED : ViolationKind.RECORD_IN_WRONG_PARTITION,
                        1,
                        nowMs,
                        () -> groupId + " received record " + sequence + " from partition " + partition + " of slot "
                                + slot);
                return;
            }
            BitSet fromOrigin = receivedByOrigin.computeIfAbsent(slot, unused -> new BitSet());
            repeatedCount += fromOrigin.get(sequence) ? 1 : 0;
            fromOrigin.set(sequence);
            if (!received.get(sequence)) {
                received.set(sequence);
                if (progressTimesMs[partition] != NEVER) {
                    maxPauseMs = Math.max(maxPauseMs, nowMs - progressTimesMs[partition]);
                }
                progressTimesMs[partition] = nowMs;
            }
        }

        private synchronized int getOldestProgressMs() {
            return Arrays.stream(progressTimesMs).min().orElseThrow();
        }

        private synchronized int takeMaxPauseMs(int nowMs) {
            int pauseMs = Math.max(maxPauseMs, nowMs - getOldestProgressMs());
            maxPauseMs = 0;
            return pauseMs;
        }

        private synchronized BitSet findMissing(BitSet expected) {
            BitSet missing = (BitSet) expected.clone();
            missing.andNot(received);
            return missing;
        }

        private synchronized long getRepeatedCount() {
            return repeatedCount;
        }
    }

    private static final int NEVER = -1;

    private final List<Group> groups = new CopyOnWriteArrayList<>();
    private final BitSet acknowledged = new BitSet();
    private final Violations violations;
    private final int partitionCount;
    private int firstCheckedSequence;

    GatewayHistory(Violations violations, int partitionCount) {
        this.violations = violations;
        this.partitionCount = partitionCount;
    }

    public Group addGroup(String groupId) {
        Group group = new Group(groupId);
        groups.add(group);
        return group;
    }

    /** Groups start at the end of the log, so only the records from {@code sequence} on must reach them. */
    public synchronized void startChecking(int sequence) {
        firstCheckedSequence = sequence;
    }

    /** {@code failure} is null for an acknowledgement. */
    public synchronized void recordWrite(int sequence, @Nullable Exception failure, int nowMs) {
        if (failure == null) {
            acknowledged.set(sequence);
        } else {
            violations.add(
                    ViolationKind.WRITE_FAILED,
                    1,
                    nowMs,
                    () -> "record " + sequence + " through a gateway: " + failure);
        }
    }

    /** Returns whether each group has received a new record of each partition at or after {@code timeMs}. */
    public boolean hasProgressedSince(int timeMs) {
        return groups.stream().allMatch(group -> group.getOldestProgressMs() >= timeMs);
    }

    /** Returns the longest time without a new record in any partition of any group, since the last call. */
    public int takeMaxPauseMs(int nowMs) {
        return groups.stream()
                .mapToInt(group -> group.takeMaxPauseMs(nowMs))
                .max()
                .orElse(0);
    }

    public synchronized BitSet getAcknowledged() {
        return selectChecked(acknowledged);
    }

    public boolean haveAllReceived(BitSet sequences) {
        return groups.stream().allMatch(group -> group.findMissing(sequences).isEmpty());
    }

    /** Reports the violations. {@code storedByOrigin} has the records that a direct consumer reads from each site's own topic. */
    public synchronized Result finish(Collection<BitSet> storedByOrigin, int nowMs) {
        BitSet stored = new BitSet();
        storedByOrigin.forEach(stored::or);
        BitSet lost = (BitSet) acknowledged.clone();
        lost.andNot(stored);
        violations.add(
                ViolationKind.WRITE_LOST,
                lost.cardinality(),
                nowMs,
                () -> "no site holds record " + lost.nextSetBit(0) + ", which a gateway acknowledged");
        long skippedCount = 0;
        for (Group group : groups) {
            BitSet skipped = group.findMissing(selectChecked(stored));
            skippedCount += skipped.cardinality();
            violations.add(
                    ViolationKind.CONSUMER_SKIPPED_RECORDS,
                    skipped.cardinality(),
                    nowMs,
                    () -> group.groupId + " did not receive " + skipped.cardinality()
                            + " records through the gateways, between " + skipped.nextSetBit(0) + " and "
                            + (skipped.length() - 1));
        }
        LongSummaryStatistics repeats =
                groups.stream().mapToLong(Group::getRepeatedCount).summaryStatistics();
        return new Result(
                acknowledged.cardinality(),
                lost.cardinality(),
                storedByOrigin.stream().mapToLong(BitSet::cardinality).sum() - stored.cardinality(),
                skippedCount,
                repeats.getSum(),
                repeats.getMax());
    }

    private BitSet selectChecked(BitSet sequences) {
        BitSet checked = (BitSet) sequences.clone();
        checked.clear(0, firstCheckedSequence);
        return checked;
    }
}
