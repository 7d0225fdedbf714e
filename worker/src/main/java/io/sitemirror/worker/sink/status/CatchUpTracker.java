package io.sitemirror.worker.sink.status;

import io.sitemirror.worker.status.CatchUpStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Finds the partitions of one flow that delay the site's readiness. */
public final class CatchUpTracker {
    private static final long LAGGING_THRESHOLD_MS = 10_000;
    private static final long CURRENT_THRESHOLD_MS = 5_000;

    /** The time within which a partition that joins current ones, by a handover or as a new topic, must catch up. */
    private static final long JOIN_TIMEOUT_MS = 3_000;

    /** The progress of one copy. */
    public interface Partition {
        /** Returns whether the copy has been complete at some time since this worker took it over. */
        boolean hasCaughtUp();

        /** Returns the latest time at which the copy was complete, or that of the takeover if there is none. */
        long getCaughtUpNanos();

        /** Returns the origin offset up to which the copy is complete, or -1 if it is unknown. */
        long getCopiedOffset();
    }

    private Map<Partition, Long> laggingOffsets = Map.of();
    private boolean hasCurrentPartition;
    private long changeNanos;

    public CatchUpTracker(long nowNanos) {
        changeNanos = nowNanos;
    }

    public CatchUpStatus updateStatus(List<? extends Partition> partitions, long nowNanos) {
        Map<Partition, Long> offsets = new HashMap<>();
        long joiningCount = 0;
        for (Partition partition : partitions) {
            if (isLagging(partition, nowNanos)) {
                offsets.put(partition, partition.getCopiedOffset());
            } else if (!partition.hasCaughtUp()) {
                joiningCount++;
            }
        }
        if (!offsets.equals(laggingOffsets)) {
            changeNanos = nowNanos;
        }
        laggingOffsets = offsets;
        hasCurrentPartition = offsets.size() < partitions.size();
        return new CatchUpStatus(offsets.size(), TimeUnit.NANOSECONDS.toMillis(nowNanos - changeNanos), joiningCount);
    }

    private boolean isLagging(Partition partition, long nowNanos) {
        long lagMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - partition.getCaughtUpNanos());
        boolean wasLagging = laggingOffsets.containsKey(partition);
        return partition.hasCaughtUp()
                ? lagMs > (wasLagging ? CURRENT_THRESHOLD_MS : LAGGING_THRESHOLD_MS)
                : (wasLagging || !hasCurrentPartition || lagMs > JOIN_TIMEOUT_MS);
    }
}
