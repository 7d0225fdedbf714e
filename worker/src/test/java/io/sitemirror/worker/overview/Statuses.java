package io.sitemirror.worker.overview;

import io.sitemirror.worker.status.CatchUpStatus;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.SiteStatus;
import java.util.List;
import java.util.Map;

/** Creates the status of a site with one worker. */
final class Statuses {
    private Statuses() {}

    /** Each origin of {@code lagsMs} has that lag and checkpoint age. */
    static SiteStatus createStatus(String site, Map<String, Long> lagsMs, String... unreachableSites) {
        return createStatus(site, lagsMs, Map.of(), unreachableSites);
    }

    static SiteStatus createStatus(
            String site, Map<String, Long> lagsMs, Map<String, Integer> problemCounts, String... unreachableSites) {
        List<String> origins = lagsMs.keySet().stream().sorted().toList();
        return new SiteStatus(
                site,
                List.of(new SiteStatus.Worker("a:1", true, true)),
                origins.stream()
                        .map(origin -> new SiteStatus.Flow(
                                origin, 1, 1, 0, 0, 0, 7L, 0, lagsMs.get(origin), 0.0, new CatchUpStatus(0, 0, 0), 0))
                        .toList(),
                origins.stream()
                        .map(origin -> new CheckpointStatus(origin, 1, 0, 0, 0, lagsMs.get(origin), true))
                        .toList(),
                origins.stream()
                        .map(origin -> new SiteStatus.Peer(
                                origin, List.of(unreachableSites).contains(origin) ? 0 : 1, 0, 0, null, List.of()))
                        .toList(),
                List.of(),
                problemCounts,
                List.of(),
                Map.of());
    }
}
