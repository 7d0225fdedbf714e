package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.SimulatedDeployment.Site;
import io.sitemirror.worker.coordination.SimulatedDeployment.Worker;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults of one worker's connections in a wide site, in which every worker still reaches the group coordinator. */
class FalseEvictionTest {
    private static final int WORKER_COUNT = 30;

    private final SimulatedDeployment deployment = new SimulatedDeployment(4);
    private final Site north = deployment.addSite("north", WORKER_COUNT);

    @BeforeEach
    void waitUntilConverged() {
        deployment.waitUntilConverged();
        deployment.advanceMillis(1_000);
    }

    @Test
    void workerThatReceivesNothingDoesNotEvictTheWholeRing() {
        Worker isolated = north.getWorker(0);
        north.getRunningWorkers().forEach(worker -> deployment.network.cut(worker.getAddress(), isolated.getAddress()));

        deployment.advanceMillis(40_000);

        // It evicts its three successors once, and each of its three observers evicts it once.
        assertThat(north.coordinator.getEvictionCount()).isBetween(1, 6);
    }

    @Test
    void slowFirstConnectionsCauseNoEviction() {
        HostPort newAddress = north.getAddress(WORKER_COUNT);
        north.getRunningWorkers().forEach(worker -> deployment.network.cut(worker.getAddress(), newAddress));

        north.startWorker(WORKER_COUNT);
        deployment.advanceMillis(4_000);
        deployment.network.healAll();
        deployment.advanceMillis(10_000);

        assertThat(north.coordinator.getEvictionCount()).isZero();
        assertThat(north.getAssignment().workers()).hasSize(WORKER_COUNT + 1);
    }
}
