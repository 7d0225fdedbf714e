package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.CheckpointVersion;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Observes other sites' commits of a position during one local run, to tell a move from independent consumers. It is
 * not stored, so a takeover restarts its timers.
 */
final class Overlap {
    /** Limits what one interval adds to an overlap, because it may span a link outage. */
    private static final int MIN_INTERVAL_COUNT = 4;

    private static final class RemoteRun {
        long durationMs;
        long intervalStartMs;
        boolean advancedLocally;
        int startCount;
        long secondStartMs;
    }

    private final Map<String, RemoteRun> runsBySite = new TreeMap<>();
    private long remoteChangeMs;

    Overlap(long nowMs) {
        remoteChangeMs = nowMs;
    }

    /** Records a changed checkpoint of another site, {@code localRunAgeMs} after the start of the local run. */
    void recordRemoteChange(
            @Nullable CheckpointVersion previous,
            CheckpointVersion version,
            long localRunAgeMs,
            long maxOverlapMs,
            long nowMs) {
        remoteChangeMs = nowMs;
        boolean known = runsBySite.containsKey(version.site());
        RemoteRun run = runsBySite.computeIfAbsent(version.site(), unused -> new RemoteRun());
        boolean starts = previous == null
                || (previous.getRun() != version.getRun()
                        && (previous.passive() || !version.isRewind() || version.legacyOverrideCount() != null));
        // In a young local run, the checkpoint may be a delayed one of a run that has ended.
        if (starts && localRunAgeMs >= maxOverlapMs && ++run.startCount == 2) {
            run.secondStartMs = nowMs;
        }
        if (starts || !known) {
            run.durationMs = 0;
        } else if (run.advancedLocally) {
            run.durationMs += Math.min(nowMs - run.intervalStartMs, maxOverlapMs / MIN_INTERVAL_COUNT);
        } else {
            return;
        }
        run.intervalStartMs = nowMs;
        run.advancedLocally = false;
    }

    /** Records a local advance, and adds the sites that consume independently to {@code independentSites}. */
    void recordLocalAdvance(long maxOverlapMs, long nowMs, Set<String> independentSites) {
        runsBySite.forEach((site, run) -> {
            run.advancedLocally = true;
            if (run.durationMs >= maxOverlapMs || (run.startCount >= 2 && nowMs - run.secondStartMs >= maxOverlapMs)) {
                independentSites.add(site);
            }
        });
    }

    long getRemoteChangeMs() {
        return remoteChangeMs;
    }
}
