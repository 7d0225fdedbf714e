package io.sitemirror.worker.position;

import java.util.List;

/** A scenario that replaces the owners of position shards. */
abstract class CommitScenario extends PositionScenario {
    static List<PositionShard> getRunningShards(SimulatedSite site) {
        return site.workers.stream()
                .flatMap(worker -> worker.mirror.getRunningShards().stream())
                .toList();
    }

    void restartWorkers(SimulatedSite site) {
        site.killWorkers();
        site.restoreWorkers();
        mesh.advanceSeconds(5);
    }
}
