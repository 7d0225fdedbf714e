package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

/** Moves that overlap, outrun their checkpoints or meet a rewind. */
class ConsumerMoveTest extends PositionScenario {
    @Test
    void otherSitesFollowAfterARollingMove() {
        joinGroupAt(north, east);
        for (int round = 1; round <= 8; round++) {
            north.commitPosition(GROUP, ORIGIN, 100 + 10L * round);
            commitAndWait(east, 95 + 10L * round);
        }
        north.leaveGroup(GROUP);
        commitAndWait(east, 400);
        assertPositions(400, 400, 400);
        assertThat(harbor.getProblemKinds()).isEmpty();
    }

    @Test
    void consumptionOnBothSidesOfALongCutEndsAtTheFurthestCommit() {
        mesh.isolateSite(harbor);
        joinGroupAt(north, harbor);
        for (int round = 1; round <= 80; round++) {
            if (round == 75) {
                mesh.restoreAll();
            }
            harbor.commitPosition(GROUP, ORIGIN, 100L + round);
            commitAndWait(north, 100 + 5L * round);
        }
        harbor.leaveGroup(GROUP);
        commitAndWait(north, 600);
        assertPositions(600, 600, 600);
    }

    @Test
    void trialRunDoesNotLowerTheCommitOfAnIsolatedSite() {
        commitAndWait(harbor, 200);
        mesh.advanceSeconds(8);
        mesh.isolateSite(harbor);
        commitAndWait(north, 237);
        commitAndWait(harbor, 900);
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertPositions(900, 900, 900);
    }

    @Test
    void startOnAClampedPositionLowersNoOtherSite() {
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        joinGroupAt(harbor);
        harbor.setEndOffset(ORIGIN, 300);
        commitAndWait(harbor, 250);
        mesh.advanceSeconds(10);
        assertPositions(500, 500, 250);
    }

    @Test
    void rewindAppliesAtASiteThatStopsSoonAfterIt() {
        joinGroupAt(east);
        commitAndWait(east, 200);
        commitAndWait(north, 20);
        commitAndWait(east, 300);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(10);
        assertPositions(20, 20, 20);
    }

    @Test
    void secondResetIsARewindAlthoughItIsAboveTheFirst() {
        commitAndWait(north, 200);
        resetAtNorthAndWait(20);
        commitAndWait(east, 300);
        resetAtNorthAndWait(50);
        mesh.advanceSeconds(10);
        assertPositions(50, 50, 50);
    }

    private void resetAtNorthAndWait(long originOffset) {
        north.coordinator.commitOffset(
                GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(originOffset + north.getShift(ORIGIN)));
        mesh.advanceSeconds(2);
    }

    @Test
    void siteThatKeepsAdvancingOverridesARewindAndReportsIt() {
        joinGroupAt(east);
        commitAndWait(east, 200);
        commitAndWait(north, 20);
        mesh.advanceSeconds(120);
        commitAndWait(east, 300);
        assertPositions(300, 300, 300);
        assertThat(east.getProblemKinds()).containsExactly("position_rewind_overridden");
    }

    @Test
    void secondStartWithoutAPositionIsAConflict() {
        mesh.isolateSite(east);
        north.commitPosition("other", ORIGIN, 100);
        east.commitPosition("other", ORIGIN, 700);
        mesh.advanceSeconds(2);
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertThat(mesh.sites).map(site -> site.fetchPosition("other", ORIGIN)).containsExactly(100L, 700L, 100L);
        assertThat(harbor.getProblemKinds()).containsExactly("position_conflict");
    }

    private static void joinGroupAt(SimulatedSite... sites) {
        Stream.of(sites).forEach(site -> site.joinGroup(GROUP, List.of(ORIGIN)));
    }
}
