package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whether a commit without a leader epoch is a reset depends neither on which owner reads it, nor on when. */
class ResetDetectionTest extends PositionScenario {
    private int groupCount;

    @BeforeEach
    void startConsumerWithoutLeaderEpoch() {
        for (long offset = 110; offset <= 160; offset += 10) {
            commitWithoutLeaderEpoch(north, offset);
            mesh.advanceSeconds(5);
        }
    }

    @Test
    void replayedAdvanceAfterUnchangedCommitsIsNoReset() {
        repeatCommit(160);
        commitWithoutLeaderEpoch(north, 160);
        forceSnapshot();
        commitWithoutLeaderEpoch(north, 165);
        mesh.advanceSeconds(2);
        north.stopSite();

        moveToEastAndRestoreNorth();
        assertPositions(184, 184, 184);
    }

    @Test
    void earlyRewindIsNotRepeatedWhenTheGroupFirstCommitsALeaderEpoch() {
        for (long offset : new long[] {500, 20}) {
            north.coordinator.resetOffset("other", north.getPartition(ORIGIN), offset);
            mesh.advanceSeconds(10);
        }

        east.commitPosition("other", ORIGIN, 90);
        mesh.advanceSeconds(15);

        assertThat(mesh.sites).map(site -> site.fetchPosition("other", ORIGIN)).containsOnly(90L);
    }

    @Test
    void advanceThatIsReadLateIsNoReset() {
        mesh.isolateSite(north);
        north.workers.forEach(worker -> worker.process.pause());
        commitWithoutLeaderEpoch(north, 165);
        mesh.advanceSeconds(3);
        north.restoreWorkers();

        moveToEastAndRestoreNorth();
        assertPositions(184, 184, 184);
    }

    @Test
    void replayedResetAfterAnUnchangedCommitWithALeaderEpochIsARewind() {
        commitWithoutLeaderEpoch(north, 170);
        forceSnapshot();
        north.commitPosition(GROUP, ORIGIN, 170);
        forceSnapshot();
        north.killWorkers();
        east.commitPosition(GROUP, ORIGIN, 500);
        commitWithoutLeaderEpoch(north, 200);

        mesh.restoreAll();
        mesh.advanceSeconds(15);
        assertPositions(200, 200, 200);
    }

    private void repeatCommit(long originOffset) {
        for (int round = 0; round < 5; round++) {
            commitWithoutLeaderEpoch(north, originOffset);
            mesh.advanceSeconds(5);
        }
    }

    /** The first commit of a group is stored at once. The two groups cover both shards. */
    private void forceSnapshot() {
        north.commitPosition("audit-" + groupCount++, ORIGIN, 1);
        north.commitPosition("audit-" + groupCount++, ORIGIN, 1);
        mesh.advanceSeconds(2);
    }

    private void moveToEastAndRestoreNorth() {
        commitWithoutLeaderEpoch(east, 184);
        mesh.advanceSeconds(10);
        mesh.restoreAll();
        mesh.advanceSeconds(10);
    }

    private static void commitWithoutLeaderEpoch(SimulatedSite site, long originOffset) {
        site.coordinator.commitOffset(
                GROUP, site.getPartition(ORIGIN), new OffsetAndMetadata(originOffset + site.getShift(ORIGIN)));
    }
}
