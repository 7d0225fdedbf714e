package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.coordination.SimulatedDeployment.Site;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Placement by {@link ShardWeight}, in a site of three workers whose CPU time follows their shards. */
class SlowWorkerTest {
    private static final int WORKER_COUNT = 3;
    private static final double NORMAL_AVAILABILITY = 0.7;
    private static final double SLOW_AVAILABILITY = 0.22;

    private final SimulatedDeployment deployment = new SimulatedDeployment(1);
    private final Site north = deployment.addSite("north", WORKER_COUNT);
    private double siteCoreCount = 4;
    private SiteAssignment initial;

    @BeforeEach
    void startWithNormalWorkers() {
        deployment.waitUntilConverged();
        runWorkers(20, index -> NORMAL_AVAILABILITY);
        initial = north.getAssignment();
    }

    @Test
    void slowWorkerHandsOverShardsOfEveryPoolAndRegainsThemAfterItsRecovery() {
        runWorkers(25, this::getAvailabilityWithOneSlowWorker);

        SiteAssignment relieved = north.getAssignment();
        WorkerInfo slowWorker = north.getWorker(0).membership().getSelf();
        ShardPools.getOwners(relieved).forEach((pool, owners) -> {
            if (!pool.equals(ShardPools.LEADER)) {
                assertThat(getShare(0, owners)).as(pool).isBetween(0.1, 0.26);
            }
        });
        assertThat(ShardAssignorTest.findPreviousOwnersOfMovedShards(initial, relieved))
                .containsExactly(slowWorker);
        assertThat(relieved.leader()).isEqualTo(initial.leader());

        runWorkers(300, this::getAvailabilityWithOneSlowWorker);
        assertThat(north.getAssignment()).isEqualTo(relieved);

        runWorkers(240, index -> NORMAL_AVAILABILITY);
        assertThat(getShare(0, north.getAssignment().sourceOwners())).isGreaterThan(0.3);
    }

    @Test
    void equallyOverloadedWorkersKeepTheirShards() {
        runWorkers(120, index -> SLOW_AVAILABILITY * (0.8 + 0.4 * deployment.random.nextDouble()));

        assertThat(north.getAssignment()).isEqualTo(initial);
    }

    @Test
    void slowMajorityKeepsItsShards() {
        runWorkers(60, index -> index == 0 ? NORMAL_AVAILABILITY : SLOW_AVAILABILITY);

        assertThat(north.getAssignment()).isEqualTo(initial);
    }

    @Test
    void shortSlowdownMovesNothing() {
        runWorkers(8, this::getAvailabilityWithOneSlowWorker);
        runWorkers(30, index -> NORMAL_AVAILABILITY);

        assertThat(north.getAssignment()).isEqualTo(initial);
    }

    @Test
    void slowWorkerWithLittleWorkKeepsItsShards() {
        siteCoreCount = 0.3;
        runWorkers(60, this::getAvailabilityWithOneSlowWorker);

        assertThat(north.getAssignment()).isEqualTo(initial);
    }

    @Test
    void peersThatAreWarmingUpAreNoReference() {
        north.startWorker(1, () -> 5);
        north.startWorker(2, () -> 5);
        deployment.waitUntilConverged();
        SiteAssignment restarted = north.getAssignment();

        runWorkers(60, this::getAvailabilityWithOneSlowWorker);

        assertThat(north.getAssignment()).isEqualTo(restarted);
    }

    @Test
    void workerThatIsSlowOnlyWithAFullShareRetriesRarely() {
        IntToDoubleFunction availability =
                index -> index == 0 && getShare(0, north.getAssignment().sourceOwners()) > 0.29
                        ? SLOW_AVAILABILITY
                        : NORMAL_AVAILABILITY;
        runWorkers(1_500, availability);
        int generation = north.getAssignment().generation();

        runWorkers(900, availability);

        assertThat(generation).isGreaterThan(initial.generation());
        assertThat(north.getAssignment().generation() - generation).isLessThanOrEqualTo(2);
    }

    private double getAvailabilityWithOneSlowWorker(int index) {
        return index == 0 ? SLOW_AVAILABILITY : NORMAL_AVAILABILITY;
    }

    private double getShare(int index, List<WorkerInfo> owners) {
        return (double) Collections.frequency(
                        owners, north.getWorker(index).membership().getSelf())
                / owners.size();
    }

    private void runWorkers(int seconds, IntToDoubleFunction availabilityByIndex) {
        for (int second = 0; second < seconds; second++) {
            for (int index = 0; index < WORKER_COUNT; index++) {
                double runNanos = 1e9
                        * siteCoreCount
                        * getShare(index, north.getAssignment().sourceOwners());
                double withheldNanos = runNanos / availabilityByIndex.applyAsDouble(index) - runNanos;
                north.cpuUsages.merge(index, new CpuUsage((long) runNanos, (long) withheldNanos), CpuUsage::add);
            }
            deployment.advanceMillis(1_000);
        }
    }
}
