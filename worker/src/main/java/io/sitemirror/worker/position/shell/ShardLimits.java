package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.position.store.HeapLimitException;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of the {@link HeapBudget}, and its limits on groups and positions.
 *
 * <p>A limit that has refused a record stays in force until the shard is loaded again. Otherwise a later record could add
 * a part of the group, and seeds would replace the offsets of the refused part.
 */
final class ShardLimits {
    private static final int MAX_GROUP_COUNT = 50_000;
    private static final int MAX_POSITION_COUNT = 500_000;

    /** A group gets this many positions even if other groups have exhausted the shard's limit. */
    private static final int GUARANTEED_POSITION_COUNT = 100;

    /** The part of a limit that must have become free, so that the next refusal does not follow a reload at once. */
    private static final double RELOAD_MARGIN = 0.1;

    enum Limit {
        HEAP("the worker's groups fill its heap. More workers or a larger heap raise that limit."),
        GROUP_COUNT("one partition of __consumer_offsets is limited to " + MAX_GROUP_COUNT + " groups."),
        POSITION_COUNT("one partition of __consumer_offsets is limited to " + MAX_POSITION_COUNT + " positions.");

        final String cause;

        Limit(String cause) {
            this.cause = cause;
        }
    }

    private final HeapBudget heap;
    private int groupCount;
    private int positionCount;
    private long usedBytes;
    private long loadingBytes;
    private long clampedBytes;

    /** Whether the shard has used more heap, or has left a row in a decoder, since the last check. */
    private boolean grown;

    private boolean heapLimitReached;
    private boolean groupLimitReached;
    private boolean positionLimitReached;

    /** The worker's usage at the last refusal of records or seeds for lack of heap, or 0. */
    private long refusalHeapBytes;

    ShardLimits(HeapBudget heap) {
        this.heap = heap;
    }

    int getPositionCount() {
        return positionCount;
    }

    /** Adds the counts, which are negative after a removal. */
    void addCounts(int addedGroupCount, int addedPositionCount) {
        groupCount += addedGroupCount;
        positionCount += addedPositionCount;
        addBytes(HeapBudget.estimateBytes(addedGroupCount, addedPositionCount));
    }

    void addBytes(long bytes) {
        if (bytes != 0) {
            grown |= bytes > 0;
            usedBytes += bytes;
            heap.addGroupBytes(bytes);
        }
    }

    /** Returns the limit that forbids another group, or null. */
    @Nullable
    Limit findGroupLimit() {
        if (heapLimitReached || heap.isExhausted(0)) {
            return Limit.HEAP;
        }
        return groupLimitReached || groupCount >= MAX_GROUP_COUNT ? Limit.GROUP_COUNT : null;
    }

    /** Returns the limit that forbids a position of {@code group} beyond {@code addedCount} new ones, or null. */
    @Nullable
    Limit findPositionLimit(TrackedGroup group, int addedCount) {
        if (heapLimitReached || heap.isExhausted(addedCount)) {
            refusalHeapBytes = heapLimitReached ? refusalHeapBytes : heap.getUsedBytes();
            return Limit.HEAP;
        }
        boolean reached = positionLimitReached || positionCount + addedCount >= MAX_POSITION_COUNT;
        return reached && group.getPositionCount() + addedCount >= GUARANTEED_POSITION_COUNT
                ? Limit.POSITION_COUNT
                : null;
    }

    /** Records that {@code limit} has refused a record of the log or of another site. */
    void recordRefusal(Limit limit) {
        grown = true;
        if (limit == Limit.HEAP && !heapLimitReached) {
            heapLimitReached = true;
            refusalHeapBytes = heap.getAdmissionLimitBytes();
        }
        groupLimitReached |= limit == Limit.GROUP_COUNT;
        positionLimitReached |= limit == Limit.POSITION_COUNT;
    }

    /** Returns whether a reload would admit something that this shard has refused. */
    boolean hasRegainedRoom() {
        long marginBytes = (long) (heap.getAdmissionLimitBytes() * RELOAD_MARGIN);
        return heap.getUsedBytes() + marginBytes <= refusalHeapBytes
                || (groupLimitReached && groupCount <= MAX_GROUP_COUNT * (1 - RELOAD_MARGIN))
                || (positionLimitReached && positionCount <= MAX_POSITION_COUNT * (1 - RELOAD_MARGIN));
    }

    /** Throws unless {@code bytes} more of the stored state fit. Its records no longer count as loading. */
    void requireRoomToRestore(long bytes) {
        setLoadingBytes(0);
        if (usedBytes + bytes > 0 && !heap.canRestore(bytes)) {
            throw new HeapLimitException(usedBytes + bytes);
        }
    }

    /** Charges what the stores hold, and throws if that or any other growth since the last call does not fit. */
    void checkGrowth(long newLoadingBytes, long newClampedBytes) {
        boolean loading = newLoadingBytes > loadingBytes;
        setLoadingBytes(newLoadingBytes);
        addBytes(newClampedBytes - clampedBytes);
        clampedBytes = newClampedBytes;
        boolean exceeded = (loading && !heap.canRestore(0)) || (grown && heap.isOverdrawn());
        grown = false;
        if (exceeded) {
            throw new HeapLimitException(usedBytes + loadingBytes);
        }
    }

    void close() {
        setLoadingBytes(0);
        addBytes(-usedBytes);
        positionCount = 0;
    }

    private void setLoadingBytes(long bytes) {
        if (bytes != loadingBytes) {
            heap.addLoadingBytes(bytes - loadingBytes);
            loadingBytes = bytes;
        }
    }
}
