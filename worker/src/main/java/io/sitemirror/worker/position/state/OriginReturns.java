package io.sitemirror.worker.position.state;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/**
 * The offsets that groups had in copies when the origin returned from a silence. If it was restored, its new commits can arrive
 * before a copy has found the divergence, and its new records before the loss of its former commits is known.
 */
public final class OriginReturns {
    /** Bounds the memory. A copy finds a divergence only when its stream resumes, which its own site's faults can delay. */
    private static final long RETENTION_MS = 3_600_000;

    /** An origin shows which commits it has lost directly after its return. A later loss has another cause. */
    private static final long MAX_LOSS_DELAY_MS = 30_000;

    private static final class Origin {
        final Object2LongMap<PositionState> groupOffsets = new Object2LongOpenHashMap<>();
        boolean silent;
        boolean recent;
        long silentTimeMs;
    }

    private final Map<String, Origin> origins = new HashMap<>();

    public void updateSite(String site, boolean silent, long nowMs) {
        Origin origin = silent ? origins.computeIfAbsent(site, unused -> new Origin()) : origins.get(site);
        if (origin == null) {
            return;
        }
        // The first checkpoints after a silence are merged before its end is reported.
        if (silent && !origin.silent) {
            origin.groupOffsets.clear();
        }
        origin.silent = silent;
        if (silent) {
            origin.silentTimeMs = nowMs;
        } else if (Math.abs(nowMs - origin.silentTimeMs) > RETENTION_MS) {
            origins.remove(site);
        }
        origin.recent = Math.abs(nowMs - origin.silentTimeMs) <= MAX_LOSS_DELAY_MS;
    }

    /** Records that a checkpoint of {@code site} is about to be merged or translated. */
    public void recordOffset(PositionState position, String site) {
        Origin origin = origins.isEmpty() ? null : origins.get(site);
        if (origin != null) {
            origin.groupOffsets.putIfAbsent(position, position.getReachedOffset());
        }
    }

    /** Discards the earlier offset, because the group has committed here. */
    public void discardOffset(PositionState position) {
        origins.values().forEach(origin -> origin.groupOffsets.removeLong(position));
    }

    /** Returns the offset that the group had reached when {@code site} lost a commit. */
    public long getOffsetBeforeLoss(PositionState position, String site) {
        Origin origin = origins.get(site);
        long offset = origin != null && origin.recent ? getReachedOffset(position, site) : PositionState.NO_OFFSET;
        return offset == PositionState.NO_OFFSET ? position.getReachedOffset() : offset;
    }

    /** Returns the offset that the group had reached before the recent return of {@code site}, or else its current one. */
    public long getReachedOffset(PositionState position, String site) {
        Origin origin = origins.isEmpty() || !position.isImported() ? null : origins.get(site);
        long offset = position.getReachedOffset();
        return origin == null ? offset : Math.min(offset, origin.groupOffsets.getOrDefault(position, offset));
    }
}
