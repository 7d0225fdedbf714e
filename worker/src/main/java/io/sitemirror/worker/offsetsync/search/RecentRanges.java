package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.worker.offsetsync.map.OffsetRange;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The latest ranges of a copy with dense gaps, kept after its offset map has evicted them. They translate the positions
 * of groups that lag by seconds without a read of headers.
 */
public final class RecentRanges extends AbstractList<OffsetRange> {
    /** The copy offset, the origin offset, and the remaining fields packed into one. */
    private static final int LONGS_PER_RANGE = 3;

    private static final int MAX_PACKED_LENGTH = 0xffff;

    /** The capacity that all copies of one translator share. */
    static final class Budget {
        private final int maxCapacityPerCopy;
        private int freeCapacity;

        Budget(int totalCapacity, int maxCapacityPerCopy) {
            this.maxCapacityPerCopy = maxCapacityPerCopy;
            freeCapacity = totalCapacity;
        }
    }

    private final Budget budget;
    private long[] fields = {};
    private int rangeCount;

    RecentRanges(Budget budget) {
        this.budget = budget;
    }

    /** Adds the new ranges of a map, except its last, which may still grow. */
    void addRanges(List<OffsetRange> mappedRanges) {
        long lastCopyOffset = rangeCount == 0 ? -1 : fields[(rangeCount - 1) * LONGS_PER_RANGE];
        int endIndex = mappedRanges.size() - 1;
        int startIndex = endIndex;
        while (startIndex > 0 && mappedRanges.get(startIndex - 1).copyOffset() > lastCopyOffset) {
            startIndex--;
        }
        for (int index = startIndex; index < endIndex; index++) {
            appendRange(mappedRanges.get(index));
        }
    }

    @Override
    public OffsetRange get(int index) {
        int fieldIndex = Objects.checkIndex(index, rangeCount) * LONGS_PER_RANGE;
        long packed = fields[fieldIndex + 2];
        return new OffsetRange(
                fields[fieldIndex] - ((packed >> Short.SIZE) & MAX_PACKED_LENGTH),
                fields[fieldIndex],
                fields[fieldIndex + 1],
                packed & MAX_PACKED_LENGTH,
                (int) (packed >> Integer.SIZE));
    }

    @Override
    public int size() {
        return rangeCount;
    }

    @Override
    public void clear() {
        budget.freeCapacity += fields.length / LONGS_PER_RANGE;
        fields = new long[0];
        rangeCount = 0;
    }

    /** An omitted range leaves unmapped offsets, which a header search resolves. */
    private void appendRange(OffsetRange range) {
        long emptyLength = range.copyOffset() - range.emptyFromOffset();
        if (Math.max(emptyLength, range.recordCount()) <= MAX_PACKED_LENGTH && ensureFreeSlot()) {
            int fieldIndex = rangeCount++ * LONGS_PER_RANGE;
            fields[fieldIndex] = range.copyOffset();
            fields[fieldIndex + 1] = range.originOffset();
            fields[fieldIndex + 2] = ((long) range.originLeaderEpoch() << Integer.SIZE)
                    | (emptyLength << Short.SIZE)
                    | range.recordCount();
        }
    }

    /** Grows the array if the budget allows, or else removes the oldest quarter. Returns false if there is no capacity. */
    private boolean ensureFreeSlot() {
        if (rangeCount * LONGS_PER_RANGE < fields.length) {
            return true;
        }
        int addedCapacity =
                Math.min(1 + rangeCount / 2, Math.min(budget.freeCapacity, budget.maxCapacityPerCopy - rangeCount));
        if (addedCapacity > 0) {
            budget.freeCapacity -= addedCapacity;
            fields = Arrays.copyOf(fields, (rangeCount + addedCapacity) * LONGS_PER_RANGE);
        } else {
            rangeCount = rangeCount * 3 / 4;
            System.arraycopy(
                    fields, fields.length - rangeCount * LONGS_PER_RANGE, fields, 0, rangeCount * LONGS_PER_RANGE);
        }
        return fields.length > 0;
    }
}
