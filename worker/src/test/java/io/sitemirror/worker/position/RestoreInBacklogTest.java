package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** North is backed up offline, and restored before any copy has a later record. Both histories continue in leader epoch 1. */
class RestoreInBacklogTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private int backupEndIndex;

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 60", "true, 0", "true, 60"})
    void groupThatFirstCommitsAfterTheBackupPassesNoNewRecord(boolean seeded, int workerDelaySeconds) {
        north.addPartition(PARTITION.topic());
        north.addPartition(PARTITION.topic());
        if (seeded) {
            mesh.advanceSeconds(5);
            north.coordinator.commitOffset(
                    GROUP, new TopicPartition("orders", 1), new OffsetAndMetadata(1, Optional.of(0), ""));
        }
        Runnable restore = backUpNorth();
        commitLogEnd();

        restore.run();
        resumeCopying(workerDelaySeconds);

        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(backupEndIndex);
    }

    @ParameterizedTest
    @CsvSource({"north, false", "east, false", "north, true"})
    void originWhoseBackupHasNoRecordOfThePartitionPassesNoNewRecord(String siteName, boolean streams) {
        north.addPartition(PARTITION.topic());
        north.producedTopics.clear();
        mesh.sites.forEach(site -> site.feedValidatesEpoch = true);
        Runnable restore = backUpNorth();
        NumberedLog origin = north.findLog(PARTITION);
        origin.appendRecords(20);
        resumeCopying(0);
        NumberedLog log = mesh.getSite(siteName).findLog(PARTITION);
        assertThat(log.getEndIndex()).isEqualTo(20);
        mesh.getSite(siteName)
                .coordinator
                .commitOffset(
                        GROUP,
                        log.partition,
                        new OffsetAndMetadata(log.toOffset(15), Optional.of(log.log.getLeaderEpoch()), ""));
        mesh.advanceSeconds(12);
        mesh.sites.forEach(site -> site.feedStalled = !streams);

        restore.run();
        origin.appendRecords(40);
        north.restoreWorkers();
        mesh.advanceSeconds(15);

        assertThat(fetchIndex(north)).isZero();
    }
    /** Harbor's copy ends before the backup does. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordFilterDropsNoNewRecord(boolean runsAtHarbor) throws Exception {
        CopyingSite harbor = mesh.getSite("harbor");
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(8);
        harbor.feedStalled = true;
        Runnable restore = backUpNorth();
        long backupEndOffset = north.findLog(PARTITION).log.getEndOffset();
        commitLogEnd();
        assertThat(harbor.readUnclampedOffset(GROUP)).isGreaterThan(backupEndOffset);
        if (runsAtHarbor) {
            harbor.coordinator.setSubscribedTopics(GROUP, List.of("north.orders"));
        }

        restore.run();
        north.restoreWorkers();
        mesh.advanceSeconds(15);

        assertThat(harbor.readUnclampedOffset(GROUP)).as("unclamped offset").isEqualTo(backupEndOffset);
    }

    @Test
    void clampedPositionFollowsTheCopyAfterARestartWithoutARestore() {
        north.addPartition(PARTITION.topic());
        backUpNorth();
        int committedIndex = commitLogEnd();

        north.stopSite();
        north.findLog(PARTITION).log.electLeader();
        resumeCopying(0);

        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(committedIndex);
    }

    @Test
    void positionPassesNoNewRecordIfAnElectionPrecedesTheFirstWorker() {
        north.addPartition(PARTITION.topic());
        Runnable restore = backUpNorth();
        commitLogEnd();
        int clampedIndex = fetchIndex(mesh.getSite("harbor"));
        assertThat(clampedIndex).isBetween(1, backupEndIndex);

        restore.run();
        mesh.advanceSeconds(60);
        north.findLog(PARTITION).log.electLeader();
        resumeCopying(0);

        assertThat(mesh.sites).map(this::fetchIndex).containsOnly(backupEndIndex);
    }

    @Test
    void positionOfACutOffThirdSitePassesNoNewRecord() {
        CopyingSite east = mesh.getSite("east");
        north.addPartition(PARTITION.topic());
        Runnable restore = backUpNorth();
        east.feedStalled = false;
        mesh.advanceSeconds(20);
        NumberedLog copy = east.findLog(PARTITION);
        int index = copy.getEndIndex();
        east.coordinator.commitOffset(
                GROUP, copy.partition, new OffsetAndMetadata(copy.toOffset(index), Optional.of(0), ""));
        east.feedStalled = true;
        mesh.advanceSeconds(12);

        restore.run();
        north.restoreWorkers();
        mesh.getSite("harbor").feedStalled = false;
        mesh.advanceSeconds(60);

        assertThat(fetchIndex(mesh.getSite("harbor"))).as("record index").isEqualTo(backupEndIndex);
    }

    /** Returns the task that restores the backup. */
    private Runnable backUpNorth() {
        mesh.advanceSeconds(15);
        mesh.sites.forEach(site -> site.feedStalled = true);
        mesh.advanceSeconds(3);
        north.stopSite();
        NumberedLog origin = north.findLog(PARTITION);
        SimulatedLog stateLog = north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long stateEndOffset = stateLog.getEndOffset();
        long commitsEndOffset =
                north.coordinator.getLog(GroupRecord.TOPIC, GROUP).getEndOffset();
        long originEndOffset = origin.log.getEndOffset();
        backupEndIndex = origin.getEndIndex();
        Runnable restoreHistories = north.backUpHistories();
        origin.log.electLeader();
        north.restoreWorkers();
        return () -> {
            north.stopSite();
            north.coordinator.truncateLog(GROUP, commitsEndOffset);
            stateLog.truncate(stateEndOffset);
            origin.restoreBackup(originEndOffset);
            restoreHistories.run();
        };
    }

    private int commitLogEnd() {
        mesh.advanceSeconds(20);
        NumberedLog origin = north.findLog(PARTITION);
        int index = origin.getEndIndex();
        north.coordinator.commitOffset(
                GROUP, origin.partition, new OffsetAndMetadata(origin.toOffset(index), Optional.of(1), ""));
        mesh.advanceSeconds(12);
        return index;
    }

    private void resumeCopying(int workerDelaySeconds) {
        mesh.advanceSeconds(workerDelaySeconds);
        north.restoreWorkers();
        mesh.sites.forEach(site -> site.feedStalled = false);
        mesh.advanceSeconds(60);
    }

    private int fetchIndex(CopyingSite site) {
        NumberedLog log = site.findLog(PARTITION);
        return log.toIndex(site.coordinator.fetchOffset(GROUP, log.partition).offset());
    }
}
