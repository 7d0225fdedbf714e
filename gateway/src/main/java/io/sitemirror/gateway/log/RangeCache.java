package io.sitemirror.gateway.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ranges of one log that were read last. An empty range stands for a position between two records. Thread-safe. */
final class RangeCache {
    private static final int MAX_RANGE_COUNT = 64;

    /** The most recently added range is last. */
    private final List<OffsetRange> ranges = new ArrayList<>(2);

    /** The last interval of local offsets that was found to have no record. */
    private long emptyStartOffset;

    private long emptyEndOffset;

    synchronized void setEmptyInterval(long startOffset, long endOffset) {
        emptyStartOffset = startOffset;
        emptyEndOffset = endOffset;
    }

    synchronized boolean isKnownEmpty(long startOffset, long endOffset) {
        return emptyStartOffset <= startOffset && endOffset <= emptyEndOffset;
    }

    synchronized void addRange(OffsetRange range) {
        OffsetRange merged = range;
        for (int index = ranges.size() - 1; index >= 0; index--) {
            OffsetRange other = ranges.get(index);
            if (other.getShift() == range.getShift()
                    && other.localEpoch() == range.localEpoch()
                    && other.localOffset() <= range.getLocalEnd()
                    && range.localOffset() <= other.getLocalEnd()) {
                long start = Math.min(other.localOffset(), range.localOffset());
                long end = Math.max(other.getLocalEnd(), range.getLocalEnd());
                merged = new OffsetRange(start, start + range.getShift(), end - start, range.localEpoch());
                ranges.remove(index);
                break;
            }
        }
        if (ranges.size() == MAX_RANGE_COUNT) {
            ranges.remove(0);
        }
        ranges.add(merged);
    }

    /** Returns a range that includes the local offsets from {@code firstOffset} through {@code lastOffset}, or null. */
    synchronized @Nullable OffsetRange findByLocalOffsets(long firstOffset, long lastOffset) {
        for (int index = ranges.size() - 1; index >= 0; index--) {
            OffsetRange range = ranges.get(index);
            if (range.localOffset() <= firstOffset && lastOffset < range.getLocalEnd()) {
                return range;
            }
        }
        return null;
    }

    /** Of the ranges that include {@code position} or end at it, returns the one with its highest local offset, or null. */
    synchronized @Nullable OffsetRange findByPosition(long position) {
        OffsetRange result = null;
        for (OffsetRange range : ranges) {
            if (range.virtualOffset() <= position
                    && position <= range.getVirtualEnd()
                    && (result == null || range.getShift() < result.getShift())) {
                result = range;
            }
        }
        return result;
    }
}
