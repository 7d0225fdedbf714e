package io.sitemirror.worker.position;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A site loses the tail of its state topic, but none of its commits, and gets its checkpoint back from the other sites. */
class LostStateTailTest extends CommitScenario {
    /** The origin keeps its stored position. East never received the version that has the time of its last commit. */
    @Test
    void exportsEndAlthoughThePeersKnowAnOriginsRunWithDifferentDetails() {
        long stateEndOffset = commitAndStore(north, 200);
        commitAndWait(north, 300);
        commitAndWait(east, 400);
        mesh.isolateSite(east);
        mesh.advanceSeconds(10);
        assertPositions(400, 400, 400);

        north.killWorkers();
        getStateLog(north).truncate(stateEndOffset);
        mesh.restoreAll();
        mesh.advanceSeconds(30);

        assertThat(new SimulatedCommands(mesh, report -> {})
                        .describeGroup(north, GROUP)
                        .orElseThrow()
                        .getUnchangedMs())
                .isGreaterThan(15_000);
        assertPositions(400, 400, 400);
    }

    @Test
    void lostOverrideDoesNotHoldBackTheRunningGroupAfterARestart() {
        configureGroups("max-overlap: 20s");
        east.joinGroup(GROUP, List.of(ORIGIN));
        long stateEndOffset = commitAndStore(east, 500);
        commitWithoutLeaderEpoch(north, 20);
        for (long offset = 510; offset <= 620; offset += 10) {
            commitAndWait(east, offset);
        }
        assertPositions(620, 620, 620);

        east.stopSite();
        getStateLog(east).truncate(stateEndOffset);
        mesh.advanceSeconds(10);
        commitAndWait(east, 700);
        // Harbor returns the override before North's rewind arrives again.
        mesh.cutLink(north, east);
        restartWorkers(east);
        mesh.restoreAll();
        commitAndWait(east, 800);
        mesh.advanceSeconds(10);

        assertPositions(800, 800, 800);
    }

    @Test
    void rewindAfterALostOverrideDoesNotHoldBackTheRunningGroup() {
        configureGroups("max-overlap: 20s");
        east.joinGroup(GROUP, List.of(ORIGIN));
        long stateEndOffset = commitAndStore(east, 500);
        commitWithoutLeaderEpoch(north, 20);
        for (long offset = 510; offset <= 620; offset += 10) {
            commitAndWait(east, offset);
        }
        commitAndWait(east, 300);

        east.killWorkers();
        getStateLog(east).truncate(stateEndOffset);
        commitAndWait(east, 400);
        restartWorkers(east);
        commitAndWait(east, 410);

        assertPositions(410, 410, 410);
    }

    /** Without its state, East cannot tell that its commits continue the rewind. A restored site's would not. */
    @Test
    void commitsThatMayLackARegainedRewindAreReportedAsRewound() {
        long stateEndOffset = commitAndStore(east, 500);
        commitWithoutLeaderEpoch(north, 520);
        mesh.advanceSeconds(12);
        east.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 600);

        east.killWorkers();
        getStateLog(east).truncate(stateEndOffset);
        commitAndWait(east, 700);
        restartWorkers(east);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        List<FailoverReport> reports = new ArrayList<>();
        assertThat(new SimulatedCommands(mesh, reports::add).runFailover(harbor, GROUP, Duration.ofSeconds(10)))
                .isFalse();
        assertThat(reports.get(reports.size() - 1).groups().get(0).rewoundRecordCount())
                .isEqualTo(100);
        assertPositions(600, 600, 600);
    }

    /** East's replay begins before its first translation, so its commits have no start. */
    @Test
    void commitsThatMayLackARegainedRewindAreNoConflict() {
        long stateEndOffset = getStateLog(east).getEndOffset();
        north.commitPosition("billing-1", ORIGIN, 10);
        mesh.advanceSeconds(3);
        north.commitPosition("billing-1", ORIGIN, 50);
        north.coordinator.resetOffset("billing-1", north.getPartition(ORIGIN), 20);
        mesh.advanceSeconds(12);
        east.commitPosition("billing-1", ORIGIN, 60);
        mesh.advanceSeconds(2);

        east.killWorkers();
        getStateLog(east).truncate(stateEndOffset);
        east.commitPosition("billing-1", ORIGIN, 70);
        restartWorkers(east);
        mesh.advanceSeconds(10);

        assertThat(harbor.getProblemKinds()).doesNotContain("position_conflict");
    }

    /** The twin of a lost override: East's real rewind follows North's, so its version equals that of an override. */
    @Test
    void restoredSiteRegainsARewindThatResemblesAnOverride() {
        commitWithoutLeaderEpoch(north, 50);
        east.joinGroup(GROUP, List.of(ORIGIN));
        long stateEndOffset = commitAndStore(east, 500);
        long offsetsEndOffset =
                east.coordinator.getLog(GroupRecord.TOPIC, GROUP).getEndOffset();
        commitAndWait(east, 20);

        east.stopSite();
        east.coordinator.truncateLog(GROUP, offsetsEndOffset);
        getStateLog(east).truncate(stateEndOffset);
        mesh.advanceSeconds(10);
        commitAndWait(east, 510);
        restartWorkers(east);
        commitAndWait(east, 520);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertPositions(20, 20, 20);
    }

    /** North derives its rewind without East's, and then has two checkpoints that the lineage of its offset includes. */
    @Test
    void checkpointThatIsReturnedTwiceDoesNotUndoALaterRewind() {
        long stateEndOffset = commitAndStore(north, 200);
        commitWithoutLeaderEpoch(east, 150);
        mesh.advanceSeconds(10);
        commitAndWait(north, 300);
        north.killWorkers();
        getStateLog(north).truncate(stateEndOffset);
        north.commitPosition(GROUP, ORIGIN, 120);
        north.commitPosition("billing-1", ORIGIN, 1);
        north.coordinator.compactLog(GROUP);
        // East returns the checkpoint while the group counts as running at North, and Harbor afterwards.
        // The refusal keeps a translation from replacing the commit in between.
        mesh.cutLink(north, harbor);
        north.coordinator.unauthorizedGroups.add(GROUP);
        north.restoreWorkers();
        mesh.advanceSeconds(20);
        assertPositions(120, 120, 120);

        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertPositions(120, 120, 120);
    }

    @Test
    void compactedRewindSurvivesTheLossOfTheWholeState() {
        commitAndStore(north, 300);
        commitAndWait(east, 400);
        north.killWorkers();
        getStateLog(north).truncate(0);
        north.commitPosition(GROUP, ORIGIN, 120);

        compactAndRestoreWorkers(north);

        expectFailure("lost-site-state", "[400L, 400L, 400L]", () -> assertPositions(120, 120, 120));
    }

    /** Returns the end offset of the state log of {@code site} once it has the commit. */
    private long commitAndStore(SimulatedSite site, long offset) {
        commitAndWait(site, offset);
        mesh.advanceSeconds(12);
        return getStateLog(site).getEndOffset();
    }

    private static SimulatedLog getStateLog(SimulatedSite site) {
        return site.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
    }
}
