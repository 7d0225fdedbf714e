package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bugs that {@link PositionSimulation} has found around takeovers and deleted copies, as scripted histories. */
class TakeoverRaceTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite east = mesh.getSite("east");

    @BeforeEach
    void commitAtNorth() {
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(60);
        commitIndex(north, GROUP, 10);
        mesh.advanceSeconds(15);
        assertThat(mesh.sites).map(TakeoverRaceTest::fetchIndex).containsOnly(10);
    }

    /** The state partition is on the brokers of the offsets partition, so P5 allows their failover and 2 s. */
    @Test
    void rewindIsExportedSoonAfterTheFailoverOfATakeoversStatePartition() {
        north.killWorkers();
        commitIndex(north, GROUP, 5);
        north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).setHealth(SimulatedLog.Health.LEADERLESS);
        north.restoreWorkers();
        mesh.advanceSeconds(10);

        north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).setHealth(SimulatedLog.Health.WRITABLE);
        mesh.advanceSeconds(2);

        assertThat(fetchIndex(east)).isEqualTo(5);
    }

    @Test
    void commitIsTranslatedSoonAfterTheFailoverOfATakeoversStatePartition() {
        east.killWorkers();
        east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).setHealth(SimulatedLog.Health.LEADERLESS);
        east.restoreWorkers();
        commitIndex(north, GROUP, 20);
        mesh.advanceSeconds(10);

        east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).setHealth(SimulatedLog.Health.WRITABLE);
        mesh.advanceSeconds(2);

        assertThat(fetchIndex(east)).isEqualTo(20);
    }

    /** Each group's first commit precedes the deletion by another delay, so that one translation is in flight. */
    @Test
    void firstTranslationIsWithinACopyThatIsRecreatedMeanwhile() {
        List<Long> offsetsPastTheEnd = new ArrayList<>();
        east.coordinator.listener = (commit, logOffset, replacesOffset) -> {
            NumberedLog copy = east.findLog(PARTITION);
            if (copy != null && commit.offset() > copy.log.getEndOffset()) {
                offsetsPastTheEnd.add(commit.offset());
            }
        };
        for (int index = 0; index < 100; index++) {
            commitIndex(north, "group-" + index, 10);
            mesh.simulation.advanceTime(Duration.ofMillis(10L * index));
            east.deleteCopy("north.orders");
            east.reconcileTopics();
            mesh.advanceSeconds(4);
        }

        assertThat(offsetsPastTheEnd).as("offsets past the end").isEmpty();
    }

    /** East defers North's checkpoint because of its own recent commit, and its next snapshot is not due yet. */
    @Test
    void ageCoversADeferredCheckpointThatATakeoverHasLost() {
        commitIndex(east, GROUP, 15);
        mesh.advanceSeconds(2);
        commitIndex(north, GROUP, 16);
        mesh.advanceSeconds(1);
        commitIndex(east, GROUP, 17);
        commitIndex(north, GROUP, 30);
        mesh.advanceSeconds(5);
        mesh.isolateSite(east);
        east.killWorkers();
        east.restoreWorkers();
        mesh.advanceSeconds(15);

        long minAgeMs = fetchIndex(east) == 30 ? 0 : 20_000;
        assertThat(east.getReportedStatus())
                .as("age from north")
                .anyMatch(status -> status.source().equals("north") && status.ageMs() >= minAgeMs);
    }

    /** East's successor loads North's checkpoint 10, and cannot import its successor. */
    @Test
    void retentionPastAStoredCheckpointLowersNoSiteBeforeTheFirstImport() {
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        stateLog.setHealth(SimulatedLog.Health.LEADERLESS);
        commitIndex(north, GROUP, 30);
        mesh.advanceSeconds(3);
        east.killWorkers();
        stateLog.setHealth(SimulatedLog.Health.WRITABLE);
        NumberedLog copy = east.findLog(PARTITION);
        copy.log.deleteRecordsBefore(copy.toOffset(20));
        commitIndex(east, GROUP, 40);
        commitIndex(east, GROUP, 35);

        mesh.cutLink(east, north);
        east.restoreWorkers();
        mesh.advanceSeconds(10);

        assertThat(fetchIndex(mesh.getSite("harbor"))).isEqualTo(35);
    }

    private static int fetchIndex(CopyingSite site) {
        NumberedLog log = site.findLog(PARTITION);
        return log.toIndex(site.coordinator.fetchOffset(GROUP, log.partition).offset());
    }

    private static void commitIndex(CopyingSite site, String group, int index) {
        NumberedLog log = site.findLog(PARTITION);
        site.coordinator.commitOffset(
                group, log.partition, new OffsetAndMetadata(log.toOffset(index), Optional.of(0), ""));
    }
}
