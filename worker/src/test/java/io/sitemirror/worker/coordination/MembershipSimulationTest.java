package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.coordination.SimulatedDeployment.Site;
import io.sitemirror.worker.coordination.SimulatedDeployment.Worker;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.Seeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Durations are in virtual time and include the announcement to a site with a round trip of 90 ms. */
class MembershipSimulationTest {
    private static final int WORKER_COUNT = 3;

    private final SimulatedDeployment deployment = new SimulatedDeployment(1);

    @Test
    void recoversFromRandomFaultsAndThenEvictsWithinTheBounds() {
        Seeds.runAll(seed -> {
            SimulatedDeployment run = new SimulatedDeployment(seed);
            Site north = run.addSite("north", WORKER_COUNT);
            run.addSite("harbor", 1);
            for (int step = 0; step < 6; step++) {
                injectFault(run, north, run.random.nextInt(WORKER_COUNT));
                run.advanceMillis(run.random.nextBoolean() ? run.random.nextInt(30) : run.random.nextInt(4_000));
            }
            repairFaults(run, north);
            run.advanceMillis(12_000);
            assertThat(run.waitUntilConverged()).isZero();
            SiteAssignment before = north.getAssignment();
            run.advanceMillis(3_500);
            assertThat(north.coordinator.getGeneration()).isEqualTo(before.generation());

            Worker stoppedWorker = north.getWorker(run.random.nextInt(WORKER_COUNT));
            long maxDelayMs = stopWorker(run, stoppedWorker);
            assertThat(run.waitUntilConverged()).isLessThanOrEqualTo(Duration.ofMillis(maxDelayMs));
            assertThat(ShardAssignorTest.findPreviousOwnersOfMovedShards(before, north.getAssignment()))
                    .containsOnly(stoppedWorker.membership().getSelf());
        });
    }

    @Test
    void fiftyWorkersRecoverFromFiveSimultaneousCrashes() {
        Site north = startSite(50);
        north.getRunningWorkers().stream()
                .sorted(Comparator.comparingLong(
                        worker -> worker.membership().getSelf().incarnation()))
                .limit(5)
                .forEach(ringNeighbor -> ringNeighbor.process().kill());
        int generation = north.coordinator.getGeneration();

        assertThat(deployment.waitUntilConverged()).isLessThan(Duration.ofSeconds(1));
        assertThat(north.coordinator.getGeneration()).isEqualTo(generation + 1);
    }

    @Test
    void coordinatorFailoverCausesNoRebalance() {
        Site north = startSite(WORKER_COUNT);
        SiteAssignment before = north.getAssignment();
        north.coordinator.setAvailable(false);
        deployment.advanceMillis(20_000);
        assertThat(north.getWorker(0).problems().getProblems())
                .extracting(Problem::kind)
                .contains("worker_group_unavailable");
        north.coordinator.setAvailable(true);
        deployment.advanceMillis(20_000);

        assertThat(north.getAssignment()).isEqualTo(before);
        assertThat(north.getWorker(0).problems().getProblems())
                .extracting(Problem::kind)
                .doesNotContain("worker_group_unavailable");
    }

    @Test
    void observersDoNotCountTheirOwnPause() {
        Site north = startSite(WORKER_COUNT);
        SiteAssignment before = north.getAssignment();
        List<Worker> workers = north.getRunningWorkers();
        workers.forEach(worker -> worker.process().pause());
        deployment.advanceMillis(4_000);
        for (Worker worker : workers) {
            worker.process().resume();
            deployment.advanceMillis(500);
        }
        deployment.advanceMillis(20_000);

        assertThat(north.getAssignment()).isEqualTo(before);
    }

    @Test
    void workersThatCannotReachEachOtherStopEvicting() {
        Site north = startSite(WORKER_COUNT);
        int generation = north.coordinator.getGeneration();
        deployment.network.cut(
                north.getWorker(0).getAddress(), north.getWorker(1).getAddress());
        deployment.advanceMillis(120_000);

        assertThat(north.getAssignment().workers()).hasSize(WORKER_COUNT);
        assertThat(north.coordinator.getGeneration()).isBetween(generation + 1, generation + 4);
        assertThat(north.getWorker(0).problems().getProblems())
                .extracting(Problem::kind)
                .contains("worker_unreachable");
    }

    @Test
    void workerCutOffFromItsBrokersLearnsThatItLostItsShards() {
        Site north = startSite(WORKER_COUNT);
        Worker isolated = north.getWorker(2);
        north.coordinator.setIsolated(isolated.getAddress(), true);
        deployment.advanceMillis(3_500);

        assertThat(north.getAssignment().workers())
                .doesNotContain(isolated.membership().getSelf());
        assertThat(isolated.getAssignment("north")).isEqualTo(north.getAssignment());
    }

    @Test
    void workerThatAloneCannotReachABrokerGivesUpItsShardsUntilItCan() {
        Site north = startSite(WORKER_COUNT);
        WorkerInfo isolated = north.getWorker(2).membership().getSelf();
        north.reachableBrokerIds = index -> index == 2 ? Set.of(0, 2) : Set.of(0, 1, 2);
        deployment.advanceMillis(25_000);
        assertThat(ShardPools.getOwners(north.getAssignment()).values()).noneMatch(owners -> owners.contains(isolated));

        north.reachableBrokerIds = index -> Set.of(0, 1, 2);
        deployment.advanceMillis(25_000);
        assertThat(north.getAssignment().positionOwners()).contains(isolated);
    }

    @Test
    void brokerThatNoWorkerReachesMovesNoShard() {
        Site north = startSite(WORKER_COUNT);
        int generation = north.coordinator.getGeneration();
        north.reachableBrokerIds = index -> index == 2 ? Set.of(0, 2) : Set.of(0, 1, 2);
        deployment.advanceMillis(5_000);
        north.reachableBrokerIds = index -> Set.of(0, 2);
        deployment.advanceMillis(60_000);

        assertThat(north.coordinator.getGeneration()).isEqualTo(generation);
    }

    @Test
    void evictsAWorkerThatFailsAgainRightAfterItsReturn() {
        Site north = startSite(WORKER_COUNT);
        Worker worker = north.getWorker(2);
        worker.process().pause();
        deployment.advanceMillis(4_000);
        worker.process().resume();
        deployment.advanceMillis(1_000);
        assertThat(north.getAssignment().workers()).contains(worker.membership().getSelf());

        worker.process().pause();

        assertThat(deployment.waitUntilConverged()).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void repeatsALeaveRequestThatAFormerCoordinatorRejected() {
        Site north = startSite(WORKER_COUNT);
        north.coordinator.rejectNextRemoval();

        north.getWorker(2).membership().startLeaving();
        deployment.advanceMillis(500);

        assertThat(north.getAssignment().workers()).hasSize(WORKER_COUNT - 1);
    }

    @Test
    void restartedWorkerReplacesItsOldIncarnationWithoutAnObserver() {
        startSite(1).startWorker(0);

        assertThat(deployment.waitUntilConverged()).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void evictedWorkerNeverConfirmsItsOldAssignment() {
        Site north = startSite(WORKER_COUNT);
        Worker paused = north.getWorker(2);
        paused.process().pause();
        deployment.waitUntilConverged();
        int evictionGeneration = north.getAssignment().generation();
        List<SiteAssignment> confirmed = new ArrayList<>();
        paused.membership().confirmAssignment(Runnable::run, confirmed::add);
        paused.process().resume();
        deployment.waitUntilConverged();

        assertThat(confirmed).singleElement().matches(assignment -> assignment.generation() > evictionGeneration);
    }

    private Site startSite(int workerCount) {
        Site north = deployment.addSite("north", workerCount);
        deployment.waitUntilConverged();
        deployment.advanceMillis(1_000);
        return north;
    }

    private static void injectFault(SimulatedDeployment run, Site north, int index) {
        Worker worker = north.getWorker(index);
        switch (run.random.nextInt(9)) {
            case 0 -> worker.process().kill();
            case 1 -> worker.process().pause();
            case 2 -> north.startWorker(index);
            case 3 -> north.coordinator.setIsolated(worker.getAddress(), true);
            case 4 -> north.coordinator.setAvailable(false);
            case 5 -> north.coordinator.deleteGroup();
            case 6 ->
                run.network.cutOneWay(
                        worker.getAddress(),
                        north.getWorker((index + 1) % WORKER_COUNT).getAddress());
            case 7 -> run.network.cut("north", "harbor");
            default -> repairFaults(run, north);
        }
    }

    private static void repairFaults(SimulatedDeployment run, Site north) {
        run.network.healAll();
        north.coordinator.setAvailable(true);
        for (int index = 0; index < WORKER_COUNT; index++) {
            Worker worker = north.getWorker(index);
            north.coordinator.setIsolated(worker.getAddress(), false);
            worker.process().resume();
            if (worker.process().isKilled()) {
                north.startWorker(index);
            }
        }
    }

    /** Returns the time in milliseconds within which all other workers must know the new assignment. */
    private static long stopWorker(SimulatedDeployment run, Worker worker) {
        return switch (run.random.nextInt(3)) {
            case 0 -> {
                worker.process().kill();
                yield 1_000;
            }
            case 1 -> {
                worker.process().pause();
                yield 3_000;
            }
            default -> {
                worker.membership().startLeaving();
                run.advanceMillis(10);
                // A pause instead of an exit shows that the handover does not rely on refused connections.
                worker.process().pause();
                yield 290;
            }
        };
    }
}
