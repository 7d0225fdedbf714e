package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Positions in copies that hold a lost tail or adopted records. Each open bug has a control without its trigger. */
class OpenOriginHistoryBugsTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);
    private static final int BACKUP_END_INDEX = 20;

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite harbor = mesh.getSite("harbor");
    private final CopyingSite east = mesh.getSite("east");

    @BeforeEach
    void createTopic() {
        mesh.sites.forEach(site -> site.feedValidatesEpoch = true);
        north.addPartition(PARTITION.topic());
        north.producedTopics.clear();
    }

    @Test
    void restoreKeepsTheGapOfARaisedStart() {
        restoreAfterRaisedStart();

        assertThat(fetchIndex(east)).isEqualTo(BACKUP_END_INDEX);
    }

    @Test
    void commitAtARestoredOriginKeepsTheGapOfARaisedStart() {
        int endIndex = restoreAfterRaisedStart();

        runConsumer(north, endIndex);

        KnownBug.expectFailure(
                "restore-drops-gap-of-raised-start",
                "but was: " + endIndex,
                () -> assertThat(fetchIndex(east)).isEqualTo(BACKUP_END_INDEX));
    }

    @Test
    void copyFollowsAGroupThatHasReadTheLostTail() {
        restoreAfterReadingTail();
        int endIndex = produceRecords(100);

        runConsumer(north, endIndex);

        assertThat(fetchIndex(east)).isEqualTo(endIndex);
    }

    @Test
    void copyFollowsAGroupThatFirstCommitsItsRestoredOffset() {
        restoreAfterReadingTail();
        runConsumer(north, BACKUP_END_INDEX);
        int endIndex = produceRecords(100);

        runConsumer(north, endIndex);

        KnownBug.expectFailure(
                "idle-commit-at-restored-origin-rewinds",
                "but was: " + BACKUP_END_INDEX,
                () -> assertThat(fetchIndex(east)).isEqualTo(endIndex));
    }

    @Test
    void firstCommitAmongAdoptedRecordsReachesTheOrigin() {
        adoptRecordsAtEast();

        runConsumer(east, 60, 0);

        assertThat(fetchIndex(north)).isEqualTo(60);
    }

    @Test
    void commitAmongAdoptedRecordsReachesTheOriginAfterAMove() {
        adoptRecordsAtEast();
        runConsumer(north, 10);
        assertThat(fetchIndex(east)).isEqualTo(10);

        runConsumer(east, 60, 0);

        KnownBug.expectFailure(
                "commit-among-adopted-records-is-lost",
                "but was: 10",
                () -> assertThat(fetchIndex(north)).isEqualTo(60));
    }

    /** Returns the index up to which the group has read the replacement at Harbor. */
    private int restoreAfterRaisedStart() {
        int tailEndIndex = produceRecords(30);
        Runnable restore = commitAndBackUpNorth();
        NumberedLog copy = harbor.findLog(PARTITION);
        copy.log.deleteRecordsBefore(copy.getEntry(tailEndIndex - 1).offset());
        mesh.advanceSeconds(14);
        runConsumer(harbor, tailEndIndex);
        restore.run();
        int endIndex = produceRecords(30) - 10;
        runConsumer(harbor, endIndex);
        return endIndex;
    }

    private void restoreAfterReadingTail() {
        int tailEndIndex = produceRecords(40);
        Runnable restore = commitAndBackUpNorth();
        runConsumer(north, tailEndIndex);
        restore.run();
    }

    /** Returns the task that restores the backup. */
    private Runnable commitAndBackUpNorth() {
        runConsumer(north, BACKUP_END_INDEX);
        SimulatedLog stateLog = north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long stateEndOffset = stateLog.getEndOffset();
        long commitsEndOffset =
                north.coordinator.getLog(GroupRecord.TOPIC, GROUP).getEndOffset();
        return () -> {
            north.stopSite();
            north.coordinator.truncateLog(GROUP, commitsEndOffset);
            stateLog.truncate(stateEndOffset);
            north.findLog(PARTITION).truncateTail(BACKUP_END_INDEX);
            north.restoreWorkers();
            mesh.advanceSeconds(30);
        };
    }

    private void adoptRecordsAtEast() {
        north.findLog(PARTITION).appendRecords(200);
        east.adoptCopy(PARTITION);
        assertThat(List.of(north, east))
                .map(site -> site.findLog(PARTITION).getEndIndex())
                .containsOnly(200);
        mesh.advanceSeconds(30);
    }

    /** Waits until {@code count} new records are copied, and returns the end index. */
    private int produceRecords(int count) {
        north.findLog(PARTITION).appendRecords(count);
        mesh.advanceSeconds(30);
        int endIndex = north.findLog(PARTITION).getEndIndex();
        assertThat(mesh.sites)
                .map(site -> site.findLog(PARTITION).getEndIndex())
                .containsOnly(endIndex);
        return endIndex;
    }

    private void runConsumer(CopyingSite site, int index) {
        runConsumer(site, index, 1);
    }

    /** A member joins at {@code site}, commits the position before record {@code index}, and leaves. */
    private void runConsumer(CopyingSite site, int index, int leaveDelaySeconds) {
        NumberedLog log = site.findLog(PARTITION);
        site.coordinator.setSubscribedTopics(GROUP, List.of(log.partition.topic()));
        mesh.advanceSeconds(1);
        site.coordinator.commitOffset(
                GROUP,
                log.partition,
                new OffsetAndMetadata(
                        log.toOffset(index), Optional.of(log.getEntry(index - 1).leaderEpoch()), ""));
        mesh.advanceSeconds(leaveDelaySeconds);
        site.coordinator.setSubscribedTopics(GROUP, List.of());
        mesh.advanceSeconds(30);
    }

    private int fetchIndex(CopyingSite site) {
        NumberedLog log = site.findLog(PARTITION);
        return log.toIndex(site.coordinator.fetchOffset(GROUP, log.partition).offset());
    }
}
