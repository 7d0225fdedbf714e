package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Imports that are late but continue are no outage. */
class LateImportTest extends PositionScenario {
    private static final TopicPartition UNRELATED = new TopicPartition("harbor.audit", 0);

    @Test
    void unrelatedTopicIsSeededOnlyOnceTheImportsStop() {
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 200);
        mesh.network.setDelay("north", "east", Duration.ofMillis(2_200));
        mesh.advanceSeconds(20);

        SeedingTest.addCopies(east, "audit");
        for (long position = 201; position <= 220; position++) {
            commitAndWait(north, position);
        }
        assertThat(east.coordinator.fetchOffset(GROUP, UNRELATED)).isNull();

        north.stopSite();
        mesh.advanceSeconds(15);
        assertThat(east.coordinator.fetchOffset(GROUP, UNRELATED)).isNotNull();
    }

    /** Each site has several shards per worker, and only the offsets partition of the group has no leader. */
    @Test
    void stalledCoordinatorSeedsNoUnrelatedTopic() {
        for (SimulatedSite site : mesh.sites) {
            int shardCount = site.createAssignment().positionOwners().size();
            site.killWorkers();
            IntStream.range(shardCount, 6).forEach(unused -> site.addShard());
        }
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 200);

        north.coordinator.getLog(GroupRecord.TOPIC, GROUP).setHealth(SimulatedLog.Health.LEADERLESS);
        mesh.advanceSeconds(3);
        SeedingTest.addCopies(east, "audit");
        mesh.advanceSeconds(20);

        assertThat(east.fetchPosition(GROUP, ORIGIN)).isEqualTo(200);
        assertThat(east.coordinator.fetchOffset(GROUP, UNRELATED)).isNull();
    }
}
