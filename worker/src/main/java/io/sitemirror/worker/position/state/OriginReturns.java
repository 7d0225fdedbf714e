package io.sitemirror.worker.position.state;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/**
 * The offsets that groups had in copies when the origin returned from a silence. If it was restored, its new commits can arrive
 * before a copy has found the divergence, and are then translated into the lost tail.
 */
public final class OriginReturns {
    /** The origin validates the end of each copy when its stream resumes, directly after the return. */
    private static final long RETENTION_MS = 30_000;

    private static final class Origin {
        final Object2LongMap<PositionState> groupOffsets = new Object2LongOpenHashMap<>();
        boolean silent;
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
    }

    /** Records that a checkpoint of {@code site} is about to be merged. */
    public void recordCheckpoint(PositionState position, String site) {
        Origin origin = origins.isEmpty() ? null : origins.get(site);
        if (origin != null) {
            origin.groupOffsets.putIfAbsent(position, position.getReachedOffset());
        }
    }

    /** Returns the offset that the group had reached before the recent return of {@code site}, or else its current one. */
    public long getReachedOffset(PositionState position, String site) {
        Origin origin = origins.isEmpty() || !position.isImported() ? null : origins.get(site);
        long offset = position.getReachedOffset();
        return origin == null ? offset : Math.min(offset, origin.groupOffsets.getOrDefault(position, offset));
    }
}
