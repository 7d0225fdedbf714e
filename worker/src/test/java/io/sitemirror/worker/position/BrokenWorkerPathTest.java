package io.sitemirror.worker.position;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.WorkerInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the path between the two workers that own a group's shard at two sites is broken. */
class BrokenWorkerPathTest extends PositionScenario {
    @Test
    void checkpointPassesABrokenPath() {
        mesh.network.cut(findOwnerAddress(north), findOwnerAddress(harbor));
        north.commitPosition(GROUP, ORIGIN, 200);
        mesh.advanceSeconds(10);
        long positionAtHarbor = harbor.fetchPosition(GROUP, ORIGIN);
        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(200);

        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertPositions(200, 200, 200);
        expectFailure(
                "broken-worker-path",
                "position at harbor after 10 s",
                () -> assertThat(positionAtHarbor)
                        .as("position at harbor after 10 s")
                        .isEqualTo(200));
    }

    private static HostPort findOwnerAddress(SimulatedSite site) {
        List<WorkerInfo> owners = site.workers.get(0).mirror.getOwners(site.name);
        return owners.get(ClampedPosition.getGroupPartition(GROUP, owners.size()))
                .address();
    }
}
