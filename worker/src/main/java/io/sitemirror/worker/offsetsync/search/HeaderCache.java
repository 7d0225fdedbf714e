package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.offsetsync.log.CopiedBatchFilter;
import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.offsetsync.map.RangeAccumulator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;

/** The ranges of one copy that its offset map omits and that were read from headers, one window at a time. */
public final class HeaderCache {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);
    private static final Comparator<OffsetRange> COPY_ORDER = Comparator.comparingLong(OffsetRange::copyOffset);

    /** Bounds the ranges in all caches of one translator by evicting the oldest window. */
    public static final class Budget {
        private record Window(HeaderCache cache, OffsetRange first, OffsetRange last, int rangeCount) {}

        private static final int RECENT_RANGES_PER_CACHED_RANGE = 6;

        final RecentRanges.Budget recentRanges;
        private final Queue<Window> windows = new ArrayDeque<>();
        private final int maxRangeCount;
        private final int maxWindowRangeCount;
        private int rangeCount;

        public Budget(int maxRangeCount, int maxWindowRangeCount) {
            this.maxRangeCount = maxRangeCount;
            this.maxWindowRangeCount = maxWindowRangeCount;
            recentRanges =
                    new RecentRanges.Budget(RECENT_RANGES_PER_CACHED_RANGE * maxRangeCount, maxWindowRangeCount / 2);
        }

        private void addWindow(HeaderCache cache, List<OffsetRange> ranges) {
            windows.add(new Window(cache, ranges.get(0), ranges.get(ranges.size() - 1), ranges.size()));
            rangeCount += ranges.size();
            while (rangeCount > maxRangeCount) {
                Window oldest = windows.remove();
                rangeCount -= oldest.rangeCount();
                oldest.cache().getSublist(oldest.first(), oldest.last()).clear();
                oldest.cache().ranges.trimToSize();
            }
        }
    }

    private final ArrayList<OffsetRange> ranges = new ArrayList<>(0);
    private final PartitionReader reader;
    private final LocalLog log;
    private final Budget budget;

    private boolean loading;
    private long minUnknownOffset = Long.MAX_VALUE;
    private long maxUnknownOffset = -1;

    HeaderCache(PartitionReader reader, LocalLog log, Budget budget) {
        this.reader = reader;
        this.log = log;
        this.budget = budget;
    }

    List<OffsetRange> getRanges() {
        return ranges;
    }

    /** Discards all ranges. The reader's operations must have been cancelled. */
    void clear() {
        ranges.clear();
        loading = false;
        minUnknownOffset = Long.MAX_VALUE;
        maxUnknownOffset = -1;
    }

    /** Returns whether the ranges may omit a batch in the given offsets because its producer is not identified. */
    boolean hasUnknownBatch(long startOffset, long endOffset) {
        return Math.max(startOffset, minUnknownOffset) < Math.min(endOffset, maxUnknownOffset + 1);
    }

    boolean isLoading() {
        return loading;
    }

    /** Reads the headers around {@code probeOffset}, an unmapped offset of {@code split}. No read may be in progress. */
    void loadWindow(RangeSplit split, long probeOffset, OffsetMap map, Runnable onFinished) {
        loading = true;
        OffsetRange next = Objects.requireNonNull(split.next());
        int margin = budget.maxWindowRangeCount / 8;
        long startOffset = Math.max(split.getUnmappedStartOffset(log.getStartOffset()), probeOffset - margin);
        WindowLoader loader = new WindowLoader(startOffset, probeOffset + margin, next, map, onFinished);
        CopiedBatchFilter filter = new CopiedBatchFilter(() -> map);
        reader.scanHeaders(startOffset, next.emptyFromOffset(), log.getLeaderEpoch(), filter, loader);
    }

    /** Returns a view of the ranges that start from {@code first} up to and including {@code last}. */
    private List<OffsetRange> getSublist(OffsetRange first, OffsetRange last) {
        int firstIndex = Collections.binarySearch(ranges, first, COPY_ORDER);
        int lastIndex = Collections.binarySearch(ranges, last, COPY_ORDER);
        return ranges.subList(firstIndex < 0 ? ~firstIndex : firstIndex, lastIndex < 0 ? ~lastIndex : lastIndex + 1);
    }

    private final class WindowLoader implements PartitionReader.HeaderListener {
        private final RangeAccumulator accumulator;
        private final long minEndOffset;
        private final OffsetRange next;
        private final OffsetMap map;
        private final Runnable onFinished;

        WindowLoader(long startOffset, long minEndOffset, OffsetRange next, OffsetMap map, Runnable onFinished) {
            this.accumulator = new RangeAccumulator(List.of(), startOffset, budget.maxWindowRangeCount);
            this.minEndOffset = minEndOffset;
            this.next = next;
            this.map = map;
            this.onFinished = onFinished;
        }

        @Override
        public void onUnknownBatch(long copyOffset) {
            minUnknownOffset = Math.min(minUnknownOffset, copyOffset);
            maxUnknownOffset = Math.max(maxUnknownOffset, copyOffset);
        }

        @Override
        public boolean onHeader(long copyOffset, OriginHeader header) {
            int segmentIndex = map.findSegmentIndex(copyOffset);
            if (segmentIndex >= 0
                    && !header.topicId().equals(map.getSegmentEnd(segmentIndex).topicId())) {
                // The map was rebuilt before this record's producer was identified, and lacks its segment.
                onUnknownBatch(copyOffset);
                return true;
            }

            accumulator.addRecord(copyOffset, header.leaderEpoch(), header.offset());
            return accumulator.getRangeCount() < budget.maxWindowRangeCount;
        }

        @Override
        public boolean shouldFetch(long nextOffset) {
            return nextOffset < minEndOffset || accumulator.getRangeCount() == 0;
        }

        @Override
        public void onComplete(long nextOffset) {
            List<OffsetRange> window = new ArrayList<>(accumulator.getRanges());
            if (nextOffset >= next.emptyFromOffset()) {
                window.add(next.withEmptyFromOffset(accumulator.getEmptyFromOffset()));
            }
            List<OffsetRange> replaced = getSublist(window.get(0), window.get(window.size() - 1));
            replaced.clear();
            replaced.addAll(window);
            budget.addWindow(HeaderCache.this, window);
            finishLoading();
        }

        @Override
        public void onLogChanged() {
            log.refreshStartOffset();
            reader.schedule(RETRY_BACKOFF, this::finishLoading);
        }

        private void finishLoading() {
            loading = false;
            onFinished.run();
        }
    }
}
