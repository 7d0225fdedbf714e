package io.sitemirror.worker.position.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Paces the commits that only follow a growing copy. A request names one group, so a group's clamped positions wait
 * together, for longer if more groups wait, and join any translation of the group that is planned in the meantime.
 */
public final class ClampedAdvances {
    private static final long DELAY_PER_GROUP_NANOS = Duration.ofMillis(30).toNanos();
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(1_500).toNanos();

    private record Batch(long startNanos, List<PositionState> positions) {}

    private final Map<GroupState, Batch> batches = new LinkedHashMap<>();
    private final PositionQueue positionsToTranslate;
    private long pauseEndNanos = Long.MIN_VALUE;

    public ClampedAdvances(PositionQueue positionsToTranslate) {
        this.positionsToTranslate = positionsToTranslate;
    }

    public void addPosition(PositionState position, long nowNanos) {
        batches.computeIfAbsent(position.group, unused -> new Batch(nowNanos, new ArrayList<>()))
                .positions()
                .add(position);
    }

    public void releaseGroup(GroupState group) {
        Batch batch = batches.remove(group);
        if (batch != null) {
            positionsToTranslate.addAll(batch.positions());
        }
    }

    /** Lets no group become due for the maximum delay. */
    public void pauseReleases(long nowNanos) {
        pauseEndNanos = nowNanos + MAX_DELAY_NANOS;
    }

    public void releaseDueGroups(long nowNanos) {
        long delayNanos = Math.min(batches.size() * DELAY_PER_GROUP_NANOS, MAX_DELAY_NANOS);
        while (!batches.isEmpty() && nowNanos >= pauseEndNanos) {
            Map.Entry<GroupState, Batch> oldest = batches.entrySet().iterator().next();
            if (nowNanos - oldest.getValue().startNanos() < delayNanos) {
                return;
            }
            releaseGroup(oldest.getKey());
        }
    }
}
