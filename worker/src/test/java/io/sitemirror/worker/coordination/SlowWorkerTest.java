package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.coordination.SimulatedDeployment.Site;
import io.sitemirror.worker.coordination.SimulatedDeployment.Worker;
import io.sitemirror.worker.testing.SimulatedProcess;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement by {@link ShardWeight} in a site of three workers. Worker 0 is the slow one, and the group's first member. */
class SlowWorkerTest {
    private static final int WORKER_COUNT = 3;
    private static final int NORMAL_DELAY_MS = 5;
    private static final int BUSY_DELAY_MS = 30;
    private static final int SLOW_DELAY_MS = 300;
    private static final int STARVED_DELAY_MS = 2_000;
    private static final int NO_DESCRIPTOR = -1;

    /** Leaves half of the promised checkpoint age for the takeover. */
    private static final int MAX_HANDOVER_SECONDS = 5;

    private final SimulatedDeployment deployment = new SimulatedDeployment(1);
    private final Site north = deployment.addSite("north", WORKER_COUNT);
    private final Worker slowWorker = north.getWorker(0);
    private SiteAssignment initial;

    @BeforeEach
    void startWithNormalWorkers() {
        deployment.waitUntilConverged();
        runWorkers(60, index -> NORMAL_DELAY_MS);
        initial = getAssignment();
    }

    @Test
    void slowWorkerHandsOverShardsOfEveryPoolAndRegainsThemAfterItsRecovery() {
        runWorkers(15, this::getDelayWithOneSlowWorker);

        SiteAssignment relieved = getAssignment();
        ShardPools.getOwners(relieved).forEach((pool, owners) -> {
            if (!pool.equals(ShardPools.LEADER)) {
                assertThat(getShare(owners)).as(pool).isBetween(0.1, 0.26);
            }
        });
        assertThat(ShardAssignorTest.findPreviousOwnersOfMovedShards(initial, relieved))
                .containsExactly(slowWorker.membership().getSelf());
        assertThat(relieved.leader()).isEqualTo(initial.leader());

        runWorkers(300, this::getDelayWithOneSlowWorker);
        assertThat(getAssignment()).isEqualTo(relieved);

        runWorkers(50, index -> NORMAL_DELAY_MS);
        assertThat(getSourceShare()).isGreaterThan(0.3);
    }

    @ParameterizedTest
    @ValueSource(ints = {STARVED_DELAY_MS, Integer.MAX_VALUE, NO_DESCRIPTOR})
    void workerThatBarelyWorksLeavesAlthoughItSendsHeartbeats(int delayMs) {
        runWorkers(MAX_HANDOVER_SECONDS, index -> index == 0 ? delayMs : NORMAL_DELAY_MS);
        SiteAssignment relieved = getAssignment();

        assertThat(relieved.workers()).doesNotContain(slowWorker.membership().getSelf());
        assertThat(slowWorker.getAssignment("north")).isEqualTo(relieved);
        deployment.advanceMillis(600_000);
        assertThat(getAssignment()).isEqualTo(relieved);
    }

    @ParameterizedTest
    @CsvSource({"1000, 50", "1500, 50", "3000, 50", "3000, 200"})
    void repeatedlyPausedWorkerStaysOutUntilItKeepsUp(int pauseMs, int runMs) {
        runPauseCycles(slowWorker.process(), pauseMs, runMs, MAX_HANDOVER_SECONDS);
        SiteAssignment relieved = getAssignment();
        assertThat(relieved.workers()).doesNotContain(slowWorker.membership().getSelf());

        runPauseCycles(slowWorker.process(), pauseMs, runMs, 120);
        assertThat(getAssignment()).isEqualTo(relieved);

        deployment.advanceMillis(25_000);
        assertThat(getSourceShare()).isBetween(0.05, 0.15);
        deployment.advanceMillis(45_000);
        assertThat(getSourceShare()).isGreaterThan(0.3);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1_000, 4_000})
    void workerThatRunsNormallyBetweenPausesDoesNotInterruptEachTakeover(int runMs) {
        runPauseCycles(slowWorker.process(), 3_000, runMs, 10);
        SiteAssignment relieved = getAssignment();

        runPauseCycles(slowWorker.process(), 3_000, runMs, 120);

        assertThat(relieved.workers()).doesNotContain(slowWorker.membership().getSelf());
        assertThat(getAssignment()).isEqualTo(relieved);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 300, 1_000})
    void workersThatArePausedTogetherKeepTheirShards(int runMs) {
        List<Worker> workers = north.getRunningWorkers();
        for (int cycle = 0; cycle < 60; cycle++) {
            workers.forEach(worker -> worker.process().pause());
            deployment.advanceMillis(1_000);
            workers.forEach(worker -> worker.process().resume());
            deployment.advanceMillis(runMs);
        }

        assertThat(getAssignment()).isEqualTo(initial);
    }

    @Test
    void workerRegainsItsFullShareRightAfterOnePause() {
        runPauseCycles(slowWorker.process(), 30_000, 1_000, 1);

        assertThat(getSourceShare()).isGreaterThan(0.3);
    }

    @Test
    void slowWorkerTakesAllShardsWhenItsPeersFail() {
        runWorkers(10, index -> index == 0 ? STARVED_DELAY_MS : NORMAL_DELAY_MS);

        north.getWorker(1).process().kill();
        north.getWorker(2).process().kill();
        deployment.advanceMillis(2_000);
        SiteAssignment alone = north.getAssignment();

        assertThat(alone.workers()).containsExactly(slowWorker.membership().getSelf());
        deployment.advanceMillis(60_000);
        assertThat(north.getAssignment()).isEqualTo(alone);
    }

    @Test
    void repeatedlyPausedWorkerTakesAllShardsWhenItsPeersFail() {
        runPauseCycles(slowWorker.process(), 1_200, 50, 10);

        north.getWorker(1).process().kill();
        north.getWorker(2).process().kill();
        runPauseCycles(slowWorker.process(), 1_200, 50, 12);

        assertThat(north.getAssignment().workers())
                .containsExactly(slowWorker.membership().getSelf());
    }

    @ParameterizedTest
    @ValueSource(ints = {BUSY_DELAY_MS, SLOW_DELAY_MS, STARVED_DELAY_MS})
    void equallyOverloadedWorkersKeepTheirShards(int meanDelayMs) {
        runWorkers(600, index -> deployment.random.nextInt(2 * meanDelayMs));

        assertThat(getAssignment()).isEqualTo(initial);
    }

    @Test
    void workersThatAllLackDescriptorsKeepTheirShards() {
        runWorkers(60, index -> NO_DESCRIPTOR);

        assertThat(getAssignment()).isEqualTo(initial);
    }

    @Test
    void slowMajorityKeepsItsShards() {
        runWorkers(60, index -> index == 0 ? NORMAL_DELAY_MS : SLOW_DELAY_MS);

        assertThat(getAssignment()).isEqualTo(initial);
    }

    @Test
    void shortSlowdownMovesNothing() {
        runWorkers(8, this::getDelayWithOneSlowWorker);
        runWorkers(30, index -> NORMAL_DELAY_MS);

        assertThat(getAssignment()).isEqualTo(initial);
    }

    @Test
    void slowWorkerWithLittleWorkKeepsItsShards() {
        runWorkers(60, index -> index == 0 ? BUSY_DELAY_MS : 0);

        assertThat(getAssignment()).isEqualTo(initial);
    }

    @Test
    void peersThatAreWarmingUpAreNoReference() {
        north.startWorker(1, () -> 5);
        north.startWorker(2, () -> 5);
        deployment.waitUntilConverged();
        SiteAssignment restarted = getAssignment();

        runWorkers(120, this::getDelayWithOneSlowWorker);

        assertThat(getAssignment()).isEqualTo(restarted);
    }

    @Test
    void newWorkerPausesItsWarmUpWhileItIsSlowerThanItsPeers() {
        north.startWorker(0, () -> 5);
        GroupMembership newWorker = north.getWorker(0).membership();

        runWorkers(20, this::getDelayWithOneSlowWorker);
        assertThat(newWorker.isKeepingUp()).isFalse();

        runWorkers(5, index -> BUSY_DELAY_MS);
        assertThat(newWorker.isKeepingUp()).isTrue();
    }

    @Test
    void slowWorkerHandsOverShardsAfterARestartOfAllWorkers() {
        north.getRunningWorkers().forEach(worker -> worker.process().kill());
        for (int index = 0; index < WORKER_COUNT; index++) {
            north.startWorker(index, () -> 5);
        }
        deployment.waitUntilConverged();

        runPauseCycles(north.getWorker(0).process(), 70, 30, MAX_HANDOVER_SECONDS);

        assertThat(Collections.frequency(
                        getAssignment().positionOwners(),
                        north.getWorker(0).membership().getSelf()))
                .isBetween(1, 6);
    }

    @Test
    void starvedWorkerLeavesDuringItsTakeoverAlthoughSomeProbesStartOnTime() {
        north.startWorker(0);
        deployment.waitUntilConverged();
        north.probeDelayMs = index -> index == 0 ? 1_200 : NORMAL_DELAY_MS;

        runPauseCycles(north.getWorker(0).process(), 400, 2_000, MAX_HANDOVER_SECONDS - 1);

        assertThat(getAssignment().workers()).hasSize(WORKER_COUNT - 1);
    }

    @Test
    void firstImportDoesNotHandShardsOver() {
        north.startWorker(0);
        deployment.waitUntilConverged();
        SiteAssignment afterTakeover = getAssignment();

        runWorkers(50, index -> index == 0 ? STARVED_DELAY_MS : NORMAL_DELAY_MS);
        runWorkers(30, index -> NORMAL_DELAY_MS);

        assertThat(getAssignment()).isEqualTo(afterTakeover);
    }

    @Test
    void workerThatIsSlowOnlyWithAFullShareRetriesRarely() {
        IntUnaryOperator delayMs = index -> index == 0 && getSourceShare() > 0.29 ? SLOW_DELAY_MS : NORMAL_DELAY_MS;
        runWorkers(1_500, delayMs);
        int generation = getAssignment().generation();

        runWorkers(900, delayMs);

        assertThat(generation).isGreaterThan(initial.generation());
        assertThat(getAssignment().generation() - generation).isLessThanOrEqualTo(2);
    }

    @Test
    void busyWorkerEvictsItsOnlyPeerAndKeepsItsWeight() {
        deployment.addSite("harbor", 1);
        north.getWorker(2).process().kill();
        deployment.waitUntilConverged();
        runWorkers(30, index -> 500);

        slowWorker.process().pause();

        assertThat(deployment.waitUntilConverged()).isLessThan(Duration.ofSeconds(3));
        deployment.advanceMillis(10_000);
        slowWorker.process().resume();
        deployment.advanceMillis(8_000);
        assertThat(getSourceShare()).isEqualTo(0.5);
    }

    @ParameterizedTest
    @CsvSource({"600, 3", "2500, 2"})
    void loadThatFollowsOneShardDoesNotEmptyTheGroup(int delayMs, int minMemberCount) {
        north.probeDelayMs = index -> north.getAssignment()
                        .positionOwners()
                        .get(0)
                        .equals(north.getWorker(index).membership().getSelf())
                ? delayMs
                : BUSY_DELAY_MS;

        for (int second = 0; second < 600; second++) {
            deployment.advanceMillis(1_000);
            assertThat(getAssignment().workers()).hasSizeGreaterThanOrEqualTo(minMemberCount);
        }
    }

    @Test
    void longQueuesMoveNothingToASinglePeer() {
        north.getWorker(2).process().kill();
        deployment.waitUntilConverged();
        SiteAssignment survivors = getAssignment();

        runWorkers(120, index -> index == 0 ? 900 : NORMAL_DELAY_MS);

        assertThat(getAssignment()).isEqualTo(survivors);
    }

    @Test
    void slowProcessKeepsAQuarterOfItsShareAlthoughItsPeersAreBusy() {
        north.probeDelayMs = index -> index == 0 ? NORMAL_DELAY_MS : 150;
        runPauseCycles(slowWorker.process(), 70, 30, MAX_HANDOVER_SECONDS);
        SiteAssignment relieved = getAssignment();
        assertThat(getSourceShare()).isBetween(0.05, 0.15);

        runPauseCycles(slowWorker.process(), 70, 30, 120);

        assertThat(getAssignment()).isEqualTo(relieved);
    }

    @Test
    void recoveredWorkerWaitsForAPeersBacklogButNotForever() {
        runWorkers(15, this::getDelayWithOneSlowWorker);
        north.backlogWorkerIndex = 1;

        runWorkers(300, index -> NORMAL_DELAY_MS);
        assertThat(getSourceShare()).isLessThan(0.15);

        deployment.advanceMillis(30_000);
        assertThat(getSourceShare()).isGreaterThan(0.15);
    }

    @Test
    void workerThatHearsNobodyEvictsNobody() {
        deployment.addSite("harbor", 1);
        deployment.waitUntilConverged();
        deployment.network.cut("north", "harbor");
        for (int index = 1; index < WORKER_COUNT; index++) {
            deployment.network.cut(north.getAddress(index), slowWorker.getAddress());
        }

        deployment.advanceMillis(60_000);

        assertThat(north.coordinator.getEvictingInstances())
                .isNotEmpty()
                .doesNotContain(slowWorker.getAddress().toString());
    }

    private int getDelayWithOneSlowWorker(int index) {
        return index == 0 ? SLOW_DELAY_MS : BUSY_DELAY_MS;
    }

    private SiteAssignment getAssignment() {
        return Objects.requireNonNull(north.getWorker(1).getAssignment("north"));
    }

    private double getSourceShare() {
        return getShare(getAssignment().sourceOwners());
    }

    private double getShare(List<WorkerInfo> owners) {
        return (double) Collections.frequency(owners, slowWorker.membership().getSelf()) / owners.size();
    }

    private void runWorkers(int seconds, IntUnaryOperator delayMsByIndex) {
        north.probeDelayMs = delayMsByIndex;
        deployment.advanceMillis(1_000L * seconds);
    }

    private void runPauseCycles(SimulatedProcess process, int pauseMs, int runMs, int seconds) {
        for (int elapsedMs = 0; elapsedMs < 1_000 * seconds; elapsedMs += pauseMs + runMs) {
            process.pause();
            deployment.advanceMillis(pauseMs);
            process.resume();
            deployment.advanceMillis(runMs);
        }
    }
}
