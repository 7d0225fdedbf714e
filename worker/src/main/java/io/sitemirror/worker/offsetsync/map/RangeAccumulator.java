package io.sitemirror.worker.offsetsync.map;

import java.util.ArrayList;
import java.util.List;

/** Merges records, in copy order, into a bounded list of ranges. A record that extends a range allocates nothing. */
public final class RangeAccumulator {
    /** Copying resumes at the end of an epoch if an unclean election loses the later ones. */
    private static final int RETAINED_EPOCH_END_COUNT = 4;

    private final List<OffsetRange> ranges;
    private final int maxRangeCount;
    private long emptyFromOffset;
    /** The current length of the last range, or 0 if that range must not be extended. */
    private long openRecordCount;
    // Where the last range ends at the origin. Reading that from the list would cost three cache misses per record.
    private int openLeaderEpoch;
    private long nextOriginOffset;

    /** Continues after {@code initialRanges}; the copy has no record from {@code emptyFromOffset} to the next one added. */
    public RangeAccumulator(List<OffsetRange> initialRanges, long emptyFromOffset, int maxRangeCount) {
        this.ranges = new ArrayList<>(initialRanges);
        this.emptyFromOffset = emptyFromOffset;
        this.maxRangeCount = maxRangeCount;
    }

    /**
     * Reduces {@code ranges} to {@code maxRangeCount}. The newest half is kept. Of the others, the range that leaves the
     * shortest unmapped interval relative to its age is removed first, so their spacing grows geometrically with lag.
     */
    static void evictRanges(List<OffsetRange> ranges, int maxRangeCount) {
        while (ranges.size() > maxRangeCount) {
            long endOffset = ranges.get(ranges.size() - 1).getCopyEndOffset();
            int evictedIndex = 0;
            double minCost = Double.MAX_VALUE;
            int oldestEpochEndIndex = findOldestRetainedEpochEnd(ranges);
            for (int index = 1; index < ranges.size() - maxRangeCount / 2; index++) {
                long unmappedFromOffset = ranges.get(index - 1).getCopyEndOffset();
                double cost = (double) (ranges.get(index + 1).copyOffset() - unmappedFromOffset)
                        / (double) (endOffset - unmappedFromOffset);
                if (cost < minCost && (index < oldestEpochEndIndex || !endsEpoch(ranges, index))) {
                    minCost = cost;
                    evictedIndex = index;
                }
            }
            ranges.remove(evictedIndex);
        }
    }

    public void addRecord(long copyOffset, int originLeaderEpoch, long originOffset) {
        if (!extendsLastRange(copyOffset, originLeaderEpoch, originOffset)) {
            closeRange();
            ranges.add(new OffsetRange(emptyFromOffset, copyOffset, originOffset, 1, originLeaderEpoch));
            evictRanges(ranges, maxRangeCount);
        }
        openRecordCount++;
        openLeaderEpoch = originLeaderEpoch;
        nextOriginOffset = originOffset + 1;
        emptyFromOffset = copyOffset + 1;
    }

    /** Makes the next record start a new range. */
    void closeRange() {
        updateLastRange();
        openRecordCount = 0;
    }

    /** Leaves the offsets from the last record up to {@code copyOffset} unmapped. */
    void skipTo(long copyOffset) {
        closeRange();
        emptyFromOffset = copyOffset;
    }

    /** Returns the copy offset after the last record. */
    public long getEmptyFromOffset() {
        return emptyFromOffset;
    }

    public int getRangeCount() {
        return ranges.size();
    }

    public List<OffsetRange> getRanges() {
        updateLastRange();
        return List.copyOf(ranges);
    }

    private boolean extendsLastRange(long copyOffset, int originLeaderEpoch, long originOffset) {
        return openRecordCount > 0
                && copyOffset == emptyFromOffset
                && originLeaderEpoch == openLeaderEpoch
                && originOffset == nextOriginOffset;
    }

    private void updateLastRange() {
        int lastIndex = ranges.size() - 1;
        if (openRecordCount > 0 && ranges.get(lastIndex).recordCount() != openRecordCount) {
            ranges.set(lastIndex, ranges.get(lastIndex).withRecordCount(openRecordCount));
        }
    }

    private static int findOldestRetainedEpochEnd(List<OffsetRange> ranges) {
        int index = ranges.size() - 1;
        for (int count = 0; index > 0 && count < RETAINED_EPOCH_END_COUNT; ) {
            index--;
            count += endsEpoch(ranges, index) ? 1 : 0;
        }
        return index;
    }

    private static boolean endsEpoch(List<OffsetRange> ranges, int index) {
        return ranges.get(index).originLeaderEpoch() != ranges.get(index + 1).originLeaderEpoch();
    }
}
