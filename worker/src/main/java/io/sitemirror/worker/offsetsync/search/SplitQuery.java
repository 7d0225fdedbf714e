package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.map.OffsetRange;

/** A consumer's position in either coordinate system, which splits a copy's records into read and unread ones. */
sealed interface SplitQuery {
    long NO_PROBE = -1;

    /** Returns the copy offset below which the consumer has read the records of {@code range}. */
    long getBoundary(OffsetRange range);

    /** Returns the unmapped offset whose header narrows {@code split} most, or {@link #NO_PROBE} if it is exact. */
    long findProbeOffset(RangeSplit split, long logStartOffset);

    /** A position in the copy. Only the record before it is needed. */
    record AtCopyOffset(long offset) implements SplitQuery {
        @Override
        public long getBoundary(OffsetRange range) {
            return offset;
        }

        @Override
        public long findProbeOffset(RangeSplit split, long logStartOffset) {
            long startOffset = split.getUnmappedStartOffset(logStartOffset);
            long endOffset = Math.min(offset, split.getUnmappedEndOffset());
            // The distance doubles with each read that finds only a compaction gap.
            return startOffset < endOffset ? Math.max(startOffset, endOffset - 1 - (offset - endOffset)) : NO_PROBE;
        }
    }

    /**
     * An origin position within one segment. The consumer has not read the records at or above its offset, nor those of
     * a later leader epoch: if such a record has a lower offset, it has replaced a lost one.
     */
    record AtOriginPosition(OriginPosition position, long segmentStartOffset, long segmentEndOffset)
            implements SplitQuery {
        /** Keeps probes this fraction of the unmapped interval away from its ends, which bounds their number. */
        private static final double MIN_PROBE_FRACTION = 1.0 / 8;

        @Override
        public long getBoundary(OffsetRange range) {
            boolean laterEpoch = position.leaderEpoch() >= 0 && range.originLeaderEpoch() > position.leaderEpoch();
            long readCount = (laterEpoch || position.offset() <= range.originOffset())
                    ? 0
                    : Math.min(range.recordCount(), position.offset() - range.originOffset());
            return Math.max(segmentStartOffset, Math.min(segmentEndOffset, range.copyOffset() + readCount));
        }

        @Override
        public long findProbeOffset(RangeSplit split, long logStartOffset) {
            long startOffset = split.getUnmappedStartOffset(logStartOffset);
            long length = split.getUnmappedEndOffset() - startOffset;
            return length > 0
                    ? startOffset + (long) (interpolateFraction(split, logStartOffset) * (double) length)
                    : NO_PROBE;
        }

        private double interpolateFraction(RangeSplit split, long logStartOffset) {
            OffsetRange previous = split.previous();
            OffsetRange next = split.next();
            if (previous == null
                    || next == null
                    || previous.getCopyEndOffset() < logStartOffset
                    || previous.getOriginEndOffset() >= next.originOffset()) {
                return 0.5;
            }
            double fraction = (double) (position.offset() - previous.getOriginEndOffset())
                    / (double) (next.originOffset() - previous.getOriginEndOffset());
            return Math.max(MIN_PROBE_FRACTION, Math.min(1 - MIN_PROBE_FRACTION, fraction));
        }
    }
}
