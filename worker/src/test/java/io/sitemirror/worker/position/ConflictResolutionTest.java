package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.Verdict;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** {@code failover} keeps the target's position in a conflict only if that passes no unread record, or the operator accepts it. */
class ConflictResolutionTest extends TwoPartitionScenario {
    /** East's run has begun at the log end, so no site has read the records after North's commit. */
    @Test
    void furtherOfTwoFirstStartsIsRefusedUntilTheOperatorAcceptsIt() {
        startAtTwoSites(10, 900);

        assertRefusal(east, "north");
        assertPositions(BUSY, 10, 900, 10);

        assertThat(moveGroup(east, State.CONFLICT).state()).isEqualTo(State.CONFLICT_RESOLVED);
        assertPositions(BUSY, 900, 900, 900);
    }

    @Test
    void acceptedConflictIsASuccessOnlyOnceItIsResolved() {
        startAtTwoSites(10, 900);
        commitPosition(east, IDLE, 5);
        Cancellable commits =
                mesh.simulation.scheduleRepeatedly(Duration.ofSeconds(2), () -> commitPosition(north, BUSY, 10));
        mesh.advanceSeconds(10);
        assertThat(isAcceptedMoveReady(east)).isFalse();
        assertPositions(BUSY, 10, 900, 10);

        commits.cancel();

        assertThat(isAcceptedMoveReady(east)).isTrue();
        mesh.advanceSeconds(5);
        assertPositions(BUSY, 900, 900, 900);
    }

    @Test
    void lowerOfTwoFirstStartsWins() {
        startAtTwoSites(10, 900);

        assertThat(moveGroup(north).state()).isEqualTo(State.CONFLICT_RESOLVED);
        assertPositions(BUSY, 10, 10, 10);
    }

    @Test
    void thirdSiteResolvesTwoFirstStartsWithTheLowest() {
        startAtTwoSites(10, 900);

        assertThat(moveGroup(harbor).state()).isEqualTo(State.CONFLICT_RESOLVED);
        assertPositions(BUSY, 10, 10, 10);
    }

    @Test
    void rewindAfterTwoFirstStartsIsNotPassed() {
        startAtTwoSites(500, 900);
        commitPosition(east, BUSY, 20);
        mesh.advanceSeconds(15);

        assertRefusal(north, "east");
        moveGroup(east);
        assertPositions(BUSY, 20, 20, 20);
    }

    @Test
    void furtherOfTwoRunsWithACommonStartWins() {
        overlapTwoRuns();

        assertThat(moveGroup(north).state()).isEqualTo(State.CONFLICT_RESOLVED);
        assertPositions(BUSY, 507, 507, 507);
    }

    @Test
    void rewindInAConflictOfTwoRunsIsNotPassed() {
        overlapTwoRuns();
        runMembers(east, 20);

        assertRefusal(north, "east");
        assertPositions(BUSY, 507, 20, 20);
    }

    @Test
    void restartAfterADeletionDoesNotPassARunningSite() {
        runMembers(east, 50);
        joinGroup(north);
        commitPosition(north, BUSY, 100);
        mesh.advanceSeconds(10);
        east.coordinator.commitOffset(GROUP, getPartition(east, BUSY), null);
        mesh.advanceSeconds(5);
        runMembers(east, 900);
        leaveGroup(north);

        assertRefusal(east, "north");
        assertPositions(BUSY, 100, 900, 100);
    }

    /** The members have found no offset, and started at the log end. */
    @Test
    void runThatJoinedBeforeItsOffsetWasRestoredDoesNotPassTheFormerOne() {
        runMembers(north, 100);
        east.killWorkers();
        east.coordinator.commitOffset(GROUP, getPartition(east, BUSY), null);
        joinGroup(east);
        east.restoreWorkers();
        mesh.advanceSeconds(15);
        commitPosition(east, BUSY, 900);
        mesh.advanceSeconds(3);
        leaveGroup(east);

        assertRefusal(east, "north");
        assertPositions(BUSY, 100, 900, 100);
    }

    private void startAtTwoSites(long atNorth, long atEast) {
        mesh.isolateSite(north);
        commitPosition(north, BUSY, atNorth);
        commitPosition(east, BUSY, atEast);
        mesh.restoreAll();
        mesh.advanceSeconds(15);
    }

    private void overlapTwoRuns() {
        configure("groups: {max-overlap: 6s}");
        runMembers(north, 100);
        joinGroup(north);
        joinGroup(east);
        for (int round = 1; round <= 7; round++) {
            commitPosition(east, BUSY, 200 + round);
            commitPosition(north, BUSY, 500 + round);
            mesh.advanceSeconds(2);
        }
        leaveGroup(north);
        leaveGroup(east);
    }

    /** Returns whether {@code failover --accept conflict} exits with 0. */
    private boolean isAcceptedMoveReady(SimulatedSite target) {
        List<FailoverReport> reports = new ArrayList<>();
        MoveRequest request = SimulatedCommands.createResolution(GROUP, null);
        new SimulatedCommands(mesh, reports::add).runFailover(target, request, Duration.ofSeconds(20));
        return reports.get(reports.size() - 1).isReady(request.acceptedStates());
    }

    private void assertRefusal(SimulatedSite target, String lowerSite) {
        assertThat(moveGroup(target).findings())
                .contains(new Verdict.Finding(Verdict.Cause.CONFLICT_WOULD_SKIP, List.of(lowerSite), ""));
    }

    /** Returns the last report of a {@code failover}, which must not wait for its timeout. */
    private FailoverReport.Group moveGroup(SimulatedSite target, State... acceptedStates) {
        List<FailoverReport> reports = new ArrayList<>();
        long startMs = mesh.simulation.getCurrentTimeMillis();
        new SimulatedCommands(mesh, reports::add)
                .runFailover(
                        target,
                        new MoveRequest(MoveRequest.Mode.MOVE, GROUP, null, null, Set.of(acceptedStates)),
                        Duration.ofSeconds(60));
        assertThat(mesh.simulation.getCurrentTimeMillis() - startMs).isLessThan(30_000);
        mesh.advanceSeconds(10);
        return reports.get(reports.size() - 1).groups().get(0);
    }
}
