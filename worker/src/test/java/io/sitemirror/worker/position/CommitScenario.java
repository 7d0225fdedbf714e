package io.sitemirror.worker.position;

import java.util.List;

/** A scenario that runs and deletes groups, and replaces the owners of position shards. */
abstract class CommitScenario extends PositionScenario {
    static final List<String> ORIGINS = List.of(ORIGIN, "east");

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

    void runConsumer(SimulatedSite site, String origin, long offset) {
        site.joinGroup(GROUP, ORIGINS);
        site.commitPosition(GROUP, origin, offset);
        mesh.advanceSeconds(12);
        site.leaveGroup(GROUP);
        mesh.advanceSeconds(3);
    }

    void deleteGroup(SimulatedSite site) {
        SimulatedMesh.SITE_NAMES.stream()
                .filter(origin -> site.fetchPosition(GROUP, origin) >= 0)
                .forEach(origin -> site.coordinator.commitOffset(GROUP, site.getPartition(origin), null));
        mesh.advanceSeconds(2);
    }

    void commitWithoutLeaderEpoch(SimulatedSite site, long offset) {
        site.coordinator.resetOffset(GROUP, site.getPartition(ORIGIN), offset + site.getShift(ORIGIN));
        mesh.advanceSeconds(3);
    }

    /** The last batch is never compacted, so another group of the same shard commits first. */
    void compactAndRestoreWorkers(SimulatedSite site) {
        site.commitPosition("billing-1", ORIGIN, 1);
        site.coordinator.compactLog(GROUP);
        mesh.advanceSeconds(10);
        site.restoreWorkers();
        mesh.advanceSeconds(15);
    }
}
