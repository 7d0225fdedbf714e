package io.sitemirror.worker.position;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.WorkerInfo;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only the path between the two workers that own a group's shard at two sites is broken. */
class BrokenWorkerPathTest extends PositionScenario {
    @BeforeEach
    void followReachability() {
        Stream.of(north, east, harbor)
                .flatMap(site -> site.workers.stream())
                .forEach(worker -> worker.membership.followReachability(mesh.network));
    }

    @Test
    void checkpointPassesABrokenPath() {
        mesh.network.cut(findOwnerAddress(north), findOwnerAddress(harbor));
        north.commitPosition(GROUP, ORIGIN, 200);
        mesh.advanceSeconds(10);
        assertPositions(200, 200, 200);

        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertPositions(200, 200, 200);
    }

    private static HostPort findOwnerAddress(SimulatedSite site) {
        List<WorkerInfo> owners = site.workers.get(0).mirror.getOwners(site.name);
        return owners.get(ClampedPosition.getGroupPartition(GROUP, owners.size()))
                .address();
    }
}
