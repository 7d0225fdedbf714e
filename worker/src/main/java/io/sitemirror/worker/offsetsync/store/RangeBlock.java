package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.offsetsync.map.OffsetRange;
import java.util.List;

/**
 * Consecutive ranges of a compacted copy, in copy order and not empty.
 *
 * @param sequence counts the blocks of the copy
 * @param localLeaderEpoch the copy's log had these ranges in this leader epoch or a later one
 */
record RangeBlock(long sequence, int localLeaderEpoch, List<OffsetRange> ranges) {
    static final int MAX_RANGE_COUNT = 512;

    /** A key holds a block's slot in one byte. */
    static final int MAX_SLOT_COUNT = 256;

    OffsetRange getLastRange() {
        return ranges.get(ranges.size() - 1);
    }
}
