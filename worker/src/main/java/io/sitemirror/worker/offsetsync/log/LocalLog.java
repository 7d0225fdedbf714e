package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.LocalPosition;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a translator knows about a local partition's log: its start, end and leader epoch history. Each value is looked
 * up on first use, and all are discarded when the leader epoch changes, because only then can a log be truncated.
 */
public final class LocalLog {
    /** The result of a query whose lookup is in progress. */
    public static final long PENDING = -1;

    /** An offset is beyond the log end if it stays so for this long, which leaves time for a metadata update. */
    private static final long BEYOND_END_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long AWAITED_OFFSET_EXPIRY_NANOS =
            Duration.ofMinutes(1).toNanos();

    /** A refresh of the log start that takes longer than this leaves the start unknown. */
    private static final long START_REFRESH_TIMEOUT_NANOS =
            Duration.ofMillis(400).toNanos();

    /** Receives the changes of a log. */
    public interface Listener {
        /** A pending query may now have a result. */
        void onLookupComplete();

        /** Earlier translations may be wrong. */
        void onInvalidation();
    }

    private final PartitionReader reader;
    private final LeaderEpochs leaderEpochs;
    private final Duration endLookupDelay;
    private final Listener listener;
    /** A null value marks a lookup in progress. */
    private final Map<Integer, @Nullable LogPosition> epochEnds = new HashMap<>();
    /** The offsets above {@code endOffset} that were queried, with the time of the first query. */
    private final Long2LongMap awaitedOffsets = new Long2LongOpenHashMap(0);

    private int leaderEpoch = -1;
    private int maxQueriedEpoch = -1;
    private int maxCheckedEpoch = -1;
    private long startOffset = PENDING;
    private long minTranslatedOffset = Long.MAX_VALUE;
    private long endOffset;
    private long startLookupNanos;
    private long finishedStartLookupNanos;
    private long endLookupNanos;
    private boolean startLookupPending;
    private boolean startRefreshScheduled;
    private boolean startAwaited;
    private boolean endLookupPending;
    private boolean endLookedUp;
    private boolean endRequested;

    /** {@code endLookupDelay} is the time for which queries are collected before the log end is looked up. */
    public LocalLog(PartitionReader reader, LeaderEpochs leaderEpochs, Duration endLookupDelay, Listener listener) {
        this.reader = reader;
        this.leaderEpochs = leaderEpochs;
        this.endLookupDelay = endLookupDelay;
        this.listener = listener;
        this.endLookupNanos = reader.getNanoTime();
    }

    /** Returns whether the leader epoch and the log start are known. The other queries require that. */
    public boolean isLoaded() {
        return leaderEpoch >= 0 && startOffset != PENDING;
    }

    public int getLeaderEpoch() {
        return leaderEpoch;
    }

    /** See {@link LeaderEpochs#findElectionPolicy}. */
    LeaderEpochs.@Nullable ElectionPolicy findElectionPolicy() {
        return leaderEpochs.findElectionPolicy(reader.getPartition());
    }

    public long getStartOffset() {
        return startOffset;
    }

    /** Returns the log start, or {@link #PENDING} while the leader does not answer. Refreshes it for the next call. */
    public long findRecentStartOffset() {
        if (!startRefreshScheduled) {
            // The timeout must not start during the caller's task, which may inspect thousands of groups.
            startRefreshScheduled = true;
            reader.schedule(Duration.ZERO, () -> {
                startRefreshScheduled = false;
                refreshStartOffset();
            });
        }
        return startLookupPending && reader.getNanoTime() - startLookupNanos > START_REFRESH_TIMEOUT_NANOS
                ? PENDING
                : startOffset;
    }

    /** Like {@link #findRecentStartOffset()}, but is content with a finished lookup that started after {@code nanoTime}. */
    public long findRecentStartOffset(long nanoTime) {
        return startOffset != PENDING && finishedStartLookupNanos - nanoTime > 0
                ? startOffset
                : findRecentStartOffset();
    }

    /** Returns the log start at {@code nanoTime} or later, or {@link #PENDING}. An older one would hide a deletion. */
    public long findStartSince(long nanoTime) {
        if (!prefetchStartSince(nanoTime)) {
            return startOffset;
        }
        startAwaited = true;
        return PENDING;
    }

    /** Starts the lookup of {@link #findStartSince}, and returns whether it is pending. */
    public boolean prefetchStartSince(long nanoTime) {
        boolean pending = finishedStartLookupNanos - nanoTime < 0;
        if (pending) {
            refreshStartOffset();
        }
        return pending;
    }

    /** Returns the last known log start, and reports an invalidation when a later one passes {@code offset}. */
    public long watchStartOffset(long offset) {
        minTranslatedOffset = Math.min(minTranslatedOffset, Math.max(offset, startOffset));
        return startOffset;
    }

    /** Applies a metadata update. If the leader epoch changed, cancels the reader's operations and returns true. */
    public boolean updateLeaderEpoch() {
        int currentEpoch = leaderEpochs.getLeaderEpoch(reader.getPartition());
        if (currentEpoch == leaderEpoch) {
            if (maxCheckedEpoch < maxQueriedEpoch) {
                maxCheckedEpoch = maxQueriedEpoch;
                listener.onLookupComplete();
            }
            return false;
        }
        leaderEpoch = currentEpoch;
        discardLookups();
        return true;
    }

    /** Cancels the reader's operations, and looks up everything again. */
    public void discardLookups() {
        reader.cancelOperations();
        epochEnds.clear();
        awaitedOffsets.clear();
        startOffset = PENDING;
        endOffset = 0;
        endLookedUp = false;
        startLookupPending = false;
        startRefreshScheduled = false;
        startAwaited = false;
        endLookupPending = false;
        refreshStartOffset();
    }

    /** Returns whether the metadata is recent enough to judge {@code epoch}, and requests an update if it is not. */
    public boolean checkLeaderEpoch(int epoch) {
        if (epoch <= Math.max(leaderEpoch, maxCheckedEpoch)) {
            return true;
        }
        maxQueriedEpoch = Math.max(maxQueriedEpoch, epoch);
        leaderEpochs.requestUpdate();
        return false;
    }

    public void requestMetadataUpdate() {
        leaderEpochs.requestUpdate();
    }

    public void refreshStartOffset() {
        if (startLookupPending || leaderEpoch < 0) {
            return;
        }
        startLookupPending = true;
        startLookupNanos = reader.getNanoTime();
        if (startOffset == PENDING) {
            reader.lookUpLogStart(this::applyStartOffset);
        } else {
            reader.pollOffset(LogReader.EARLIEST_TIMESTAMP, offset -> offset != startOffset, this::applyStartOffset);
        }
    }

    /** Leaves the log start unknown until a later lookup, which confirms the topic ID only of a change. */
    public void reloadStartOffset() {
        long knownOffset = startOffset;
        startOffset = PENDING;
        if (knownOffset != PENDING && !startLookupPending) {
            startLookupPending = true;
            startLookupNanos = reader.getNanoTime();
            reader.pollOffset(LogReader.EARLIEST_TIMESTAMP, offset -> offset != knownOffset, this::applyStartOffset);
        }
    }

    private void applyStartOffset(long offset) {
        reader.recordConfirmedEpoch(leaderEpoch);
        startLookupPending = false;
        finishedStartLookupNanos = startLookupNanos;
        boolean notified = offset != startOffset || startAwaited;
        startAwaited = false;
        startOffset = offset;
        if (offset > minTranslatedOffset) {
            minTranslatedOffset = Long.MAX_VALUE;
            listener.onInvalidation();
        } else if (notified) {
            listener.onLookupComplete();
        }
    }

    /** Returns a translation at or above the log start, and invalidates it when the log start passes it. */
    public LocalPosition createPosition(long offset, LocalPosition.Kind kind) {
        if (offset >= watchStartOffset(offset)) {
            return new LocalPosition(offset, kind);
        }
        return new LocalPosition(startOffset, kind == LocalPosition.Kind.EXACT ? LocalPosition.Kind.RAISED : kind);
    }

    /** Returns the log's largest epoch up to the past epoch {@code epoch} and its end, or null if that is pending. */
    @Nullable
    public LogPosition findEpochEnd(int epoch) {
        if (!epochEnds.containsKey(epoch)) {
            epochEnds.put(epoch, null);
            reader.lookUpEpochEnd(epoch, end -> {
                epochEnds.put(epoch, new LogPosition(Math.min(epoch, end.leaderEpoch()), Math.max(0, end.offset())));
                listener.onLookupComplete();
            });
        }
        return epochEnds.get(epoch);
    }

    /** Returns whether the log is known to extend to {@code offset}. */
    public boolean hasReached(long offset) {
        return offset <= endOffset;
    }

    /** Returns the lower of {@code offset} and the log end, or {@link #PENDING}. */
    public long clampToEnd(long offset) {
        if (hasReached(offset)) {
            return offset;
        }
        awaitedOffsets.putIfAbsent(offset, reader.getNanoTime());
        if (isBeyondEnd(awaitedOffsets.get(offset))) {
            return endOffset;
        }
        scheduleEndLookup();
        return PENDING;
    }

    /** Returns the log end at {@code nanoTime} or later, or {@link #PENDING}. */
    public long findEndSince(long nanoTime) {
        if (endLookedUp && endLookupNanos - nanoTime >= 0) {
            return endOffset;
        }
        endRequested = true;
        scheduleEndLookup();
        return PENDING;
    }

    /** Records that the log extends at least to {@code offset}. */
    public void advanceEndOffset(long offset) {
        endOffset = Math.max(endOffset, offset);
    }

    private void expireAwaitedOffsets() {
        if (!awaitedOffsets.isEmpty()) {
            long nowNanos = reader.getNanoTime();
            awaitedOffsets
                    .long2LongEntrySet()
                    .removeIf(entry -> entry.getLongKey() <= endOffset
                            || (isBeyondEnd(entry.getLongValue())
                                    && nowNanos - entry.getLongValue() > AWAITED_OFFSET_EXPIRY_NANOS));
        }
    }

    private boolean isBeyondEnd(long firstQueryNanos) {
        return endLookupNanos - firstQueryNanos >= BEYOND_END_DELAY_NANOS
                && reader.getNanoTime() - endLookupNanos < BEYOND_END_DELAY_NANOS;
    }

    private void scheduleEndLookup() {
        if (endLookupPending) {
            return;
        }
        endLookupPending = true;
        // Aligned deadlines let the lookups of all partitions share one request per broker.
        long delayNanos = endLookupDelay.toNanos() - Math.floorMod(reader.getNanoTime(), endLookupDelay.toNanos() / 2);
        reader.schedule(Duration.ofNanos(delayNanos), this::lookUpEnd);
    }

    private void lookUpEnd() {
        expireAwaitedOffsets();
        if (awaitedOffsets.isEmpty() && !endRequested) {
            endLookupPending = false;
            // advanceEndOffset may have answered the pending queries.
            listener.onLookupComplete();
            return;
        }
        endRequested = false;
        long requestNanos = reader.getNanoTime();
        reader.lookUpEpochEnd(leaderEpoch, end -> {
            endLookupPending = false;
            endLookupNanos = requestNanos;
            endLookedUp = true;
            advanceEndOffset(end.offset());
            expireAwaitedOffsets();
            if (awaitedOffsets.values().longStream().anyMatch(queryNanos -> queryNanos - requestNanos < 0)) {
                // The log may have continued in a leader epoch that the cache lacks.
                leaderEpochs.requestUpdate();
            }
            listener.onLookupComplete();
        });
    }
}
