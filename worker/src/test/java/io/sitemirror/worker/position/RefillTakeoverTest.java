package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** The workers fail directly after they have committed a group's own position, clamped, in a recreated copy. */
class RefillTakeoverTest extends CommitScenario {
    @Test
    void startOnThatOffsetLowersNoOtherSite() {
        commitAndWait(east, 200);
        mesh.advanceSeconds(12);
        east.setEndOffset(ORIGIN, 30);
        recreateCopyAtEast();
        for (int step = 0; step < 1_000 && east.fetchPosition(GROUP, ORIGIN) < 0; step++) {
            mesh.simulation.advanceTime(Duration.ofMillis(10));
        }
        east.killWorkers();
        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(30);

        east.joinGroup(GROUP, List.of(ORIGIN));
        east.setEndOffset(ORIGIN, 50);
        commitAndWait(east, 40);
        restartWorkers(east);
        assertPositions(200, 40, 200);

        east.leaveGroup(GROUP);
        east.setEndOffset(ORIGIN, 1_000);
        mesh.advanceSeconds(10);
        assertPositions(200, 200, 200);
    }

    private void recreateCopyAtEast() {
        TopicCatalog catalog = east.catalog.get();
        Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
        RemoteTopic copy = copies.remove("north.orders");
        east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), Map.copyOf(copies), Map.of()));
        east.coordinator.commitOffset(GROUP, east.getPartition(ORIGIN), null);
        mesh.advanceSeconds(5);
        copies.put("north.orders", new RemoteTopic(copy.origin(), "north.orders", new Uuid(2, 2), 1, 1 << 20, true));
        east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), copies, Map.of()));
    }
}
