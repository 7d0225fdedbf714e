package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.worker.offsetsync.map.OffsetRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The known ranges on both sides of a consumer's position. They are the same range if the position is inside it.
 *
 * @param previous the last range with a record that the consumer has read
 * @param next the first range with a record that the consumer has not read
 */
record RangeSplit(@Nullable OffsetRange previous, @Nullable OffsetRange next) {
    /** Finds the split by binary search. */
    static RangeSplit find(List<OffsetRange> ranges, SplitQuery query) {
        int low = 0;
        int high = ranges.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            OffsetRange range = ranges.get(middle);
            long offset = query.getBoundary(range);
            if (offset >= range.getCopyEndOffset()) {
                low = middle + 1;
            } else if (offset <= range.copyOffset()) {
                high = middle;
            } else {
                return new RangeSplit(range, range);
            }
        }
        return new RangeSplit(low == 0 ? null : ranges.get(low - 1), low == ranges.size() ? null : ranges.get(low));
    }

    /** Returns the first offset between the two ranges that may hold an unmapped record. */
    long getUnmappedStartOffset(long logStartOffset) {
        return previous == null ? logStartOffset : Math.max(logStartOffset, previous.getCopyEndOffset());
    }

    /** Returns the end of the unmapped offsets, which is at most their start if there are none. */
    long getUnmappedEndOffset() {
        return next == null ? 0 : next.emptyFromOffset();
    }

    /** Combines two splits at the same position, taking the nearer range on each side. */
    RangeSplit narrow(RangeSplit other) {
        boolean otherPreviousIsNearer = previous == null
                || (other.previous != null && other.previous.getCopyEndOffset() > previous.getCopyEndOffset());
        boolean otherNextIsNearer =
                next != null && other.next != null && other.next.emptyFromOffset() < next.emptyFromOffset();
        return new RangeSplit(otherPreviousIsNearer ? other.previous : previous, otherNextIsNearer ? other.next : next);
    }
}
