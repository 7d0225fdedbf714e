package io.sitemirror.worker.position.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The advances of other sites during one local run, which tell a move from independent consumers.
 *
 * @param remoteChangeMs when a checkpoint of another site last changed
 */
public record Overlap(long remoteChangeMs, Map<String, RemoteRun> runsBySite) {
    /** Limits what one interval adds to an overlap, because it may span a link outage. */
    private static final int MIN_INTERVAL_COUNT = 4;

    /** A site that has advanced for {@code durationMs} while this one did, and last at {@code advanceMs}. */
    public record RemoteRun(long durationMs, long advanceMs, boolean followedLocally) {}

    static Overlap start(long timeMs) {
        return new Overlap(timeMs, Map.of());
    }

    Overlap addRemoteChange(long timeMs) {
        return new Overlap(timeMs, runsBySite);
    }

    Overlap addRemoteAdvance(String site, long timeMs, long maxOverlapMs) {
        RemoteRun run = runsBySite.get(site);
        if (run != null && !run.followedLocally) {
            return addRemoteChange(timeMs);
        }
        long durationMs = run == null || timeMs - run.advanceMs >= maxOverlapMs
                ? 0
                : run.durationMs + Math.min(timeMs - run.advanceMs, maxOverlapMs / MIN_INTERVAL_COUNT);
        Map<String, RemoteRun> runs = new HashMap<>(runsBySite);
        runs.put(site, new RemoteRun(durationMs, timeMs, false));
        return new Overlap(timeMs, Map.copyOf(runs));
    }

    Overlap addLocalAdvance() {
        Map<String, RemoteRun> runs = new HashMap<>(runsBySite);
        runs.replaceAll((site, run) -> new RemoteRun(run.durationMs, run.advanceMs, true));
        return new Overlap(remoteChangeMs, Map.copyOf(runs));
    }

    List<String> listIndependentSites(long maxOverlapMs) {
        return runsBySite.entrySet().stream()
                .filter(entry -> entry.getValue().durationMs >= maxOverlapMs)
                .map(Map.Entry::getKey)
                .toList();
    }
}
