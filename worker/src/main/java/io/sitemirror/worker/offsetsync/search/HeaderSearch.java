package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the queries that fall into a copy's unmapped offsets by reading headers, nearest to the head first.
 *
 * <p>Each query keeps its own split for as long as the caller repeats it. Callers repeat all queries of a partition
 * together, so with the window cache alone they would evict each other's windows forever.
 */
public final class HeaderSearch {
    private static final Duration NOTIFICATION_INTERVAL = Duration.ofMillis(100);
    private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(5);

    private static final class Search {
        final SplitQuery query;
        final long priority;
        RangeSplit split;
        boolean recentlyUsed;

        Search(SplitQuery query, RangeSplit split) {
            this.query = query;
            this.split = split;
            this.priority = split.getUnmappedEndOffset();
        }
    }

    private final Map<SplitQuery, Search> searches = new HashMap<>();
    private final Queue<Search> unresolved =
            new PriorityQueue<>(1, Comparator.comparingLong(search -> -search.priority));
    private final PartitionReader reader;
    private final LocalLog log;
    private final HeaderCache cache;
    private final RecentRanges recentRanges;
    private final Runnable onResolved;
    private OffsetMap latestMap = OffsetMap.EMPTY;
    private long notificationNanos;
    private boolean notificationPending;

    public HeaderSearch(PartitionReader reader, LocalLog log, HeaderCache.Budget budget, Runnable onResolved) {
        this.reader = reader;
        this.log = log;
        this.onResolved = onResolved;
        this.notificationNanos = reader.getNanoTime();
        this.cache = new HeaderCache(reader, log, budget);
        this.recentRanges = new RecentRanges(budget.recentRanges);
    }

    /** Keeps the ranges that later versions of {@code map}, which is valid for the current log, will evict. */
    public void retainRanges(OffsetMap map) {
        if (map.progress().ranges().size() > OffsetMap.MAX_RANGE_COUNT / 2) {
            recentRanges.addRanges(map.progress().ranges());
        }
    }

    /** Sets the searched map, which identifies foreign records with origin headers. */
    public void setMap(OffsetMap map) {
        latestMap = map;
    }

    /** Returns the exact split, given the offset map's {@code mappedSplit}, or null while headers are being read. */
    @Nullable
    RangeSplit resolveSplit(SplitQuery query, RangeSplit mappedSplit) {
        if (query.findProbeOffset(mappedSplit, log.getStartOffset()) == SplitQuery.NO_PROBE) {
            return mappedSplit;
        }
        Search search = searches.get(query);
        if (search == null) {
            RangeSplit split = mappedSplit.narrow(RangeSplit.find(recentRanges, query));
            if (query.findProbeOffset(split, log.getStartOffset()) == SplitQuery.NO_PROBE) {
                return split;
            }
            search = startSearch(query, split);
        }
        search.recentlyUsed = true;
        return query.findProbeOffset(search.split, log.getStartOffset()) == SplitQuery.NO_PROBE ? search.split : null;
    }

    boolean hasUnknownBatch(long startOffset, long endOffset) {
        return cache.hasUnknownBatch(startOffset, endOffset);
    }

    /** Discards all results. The reader's operations must have been cancelled. */
    public void clear() {
        searches.clear();
        unresolved.clear();
        cache.clear();
        recentRanges.clear();
    }

    private Search startSearch(SplitQuery query, RangeSplit mappedSplit) {
        if (searches.isEmpty()) {
            reader.schedule(EXPIRY_INTERVAL, this::expireSearches);
        }
        Search search = new Search(query, mappedSplit);
        searches.put(query, search);
        if (narrowSplit(search) != SplitQuery.NO_PROBE) {
            unresolved.add(search);
            continueSearches();
        }
        return search;
    }

    /** Narrows the split with the cached ranges, and returns the next offset to probe. */
    private long narrowSplit(Search search) {
        search.split = search.split.narrow(RangeSplit.find(cache.getRanges(), search.query));
        return search.query.findProbeOffset(search.split, log.getStartOffset());
    }

    private void continueSearches() {
        while (!unresolved.isEmpty() && !cache.isLoading()) {
            Search search = unresolved.element();
            long probeOffset = narrowSplit(search);
            if (probeOffset == SplitQuery.NO_PROBE) {
                unresolved.remove();
                notificationPending = true;
            } else {
                cache.loadWindow(search.split, probeOffset, latestMap, this::continueSearches);
            }
        }
        long nowNanos = reader.getNanoTime();
        if (notificationPending
                && (unresolved.isEmpty() || nowNanos - notificationNanos >= NOTIFICATION_INTERVAL.toNanos())) {
            notificationPending = false;
            notificationNanos = nowNanos;
            onResolved.run();
        }
    }

    private void expireSearches() {
        if (unresolved.removeIf(search -> !search.recentlyUsed)) {
            // A caller that still waits repeats its query.
            onResolved.run();
        }
        searches.values().removeIf(search -> !search.recentlyUsed);
        searches.values().forEach(search -> search.recentlyUsed = false);
        if (!searches.isEmpty()) {
            reader.schedule(EXPIRY_INTERVAL, this::expireSearches);
        }
    }
}
