package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.coordination.SimulatedDeployment.Site;
import io.sitemirror.worker.status.CatchUpStatus;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.WorkerSample;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpTest {
    private final SimulatedDeployment deployment = new SimulatedDeployment(3);
    private final AtomicInteger capacityPercent = new AtomicInteger();

    @Test
    void joiningWorkerReceivesShardsAsItsCapacityGrows() {
        Site north = startColdWorkerBeside(2);
        List<Integer> shardCounts = new ArrayList<>(List.of(countPositionShards(north, 2)));
        for (int percent : List.of(5, 40, 100)) {
            SiteAssignment before = north.getAssignment();
            capacityPercent.set(percent);
            deployment.advanceMillis(500);
            shardCounts.add(countPositionShards(north, 2));
            assertThat(ShardAssignorTest.findPreviousOwnersOfMovedShards(north.getAssignment(), before))
                    .containsOnly(north.getWorker(2).membership().getSelf());
        }

        assertThat(shardCounts).containsExactly(0, 1, 7, 16);
    }

    @Test
    void coldWorkerTakesOverFromFailedWorkers() {
        Site north = startColdWorkerBeside(2);

        north.getWorker(0).process().kill();
        deployment.waitUntilConverged();
        assertThat(countPositionShards(north, 2)).isEqualTo(12);

        north.getWorker(1).process().kill();
        deployment.waitUntilConverged();
        assertThat(countPositionShards(north, 2)).isEqualTo(50);
    }

    @Test
    void workersThatStartTogetherShareEquallyWithoutFurtherRebalances() {
        Site north = deployment.addSite("north", 0);
        north.startWorker(0, capacityPercent::get);
        north.startWorker(1, capacityPercent::get);
        deployment.waitUntilConverged();
        SiteAssignment initial = north.getAssignment();

        capacityPercent.set(100);
        deployment.advanceMillis(1_000);

        assertThat(countPositionShards(north, 1)).isEqualTo(25);
        assertThat(north.getAssignment()).isEqualTo(initial);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 10, 500, 15000",
        "4000, 10, 500, 19000",
        "0, 10, 3000, 24000",
        "0, 9, 500, 48000",
        "0, 10, 99000, 48000"
    })
    void stepsLastUntilTheWorkerHasCaughtUpOrTimeOut(
            long assignedAfterMs, int activeCount, long ageMs, long expectedMs) {
        WarmUp warmUp = new WarmUp();
        long uptimeMs = 0;
        while (warmUp.getCapacityPercent() < 100 && uptimeMs < 100_000) {
            uptimeMs += WarmUp.SAMPLE_INTERVAL.toMillis();
            warmUp.addSample(
                    new WorkerSample(
                            uptimeMs,
                            List.of(new FlowStatus(
                                    "east", 10, activeCount, 0, 0, 0, 0, 0, 0, false, 0, new CatchUpStatus(0, 0, 0))),
                            List.of(new CheckpointStatus("east", 0, 0, 0, 0, ageMs, true)),
                            List.of(),
                            List.of()),
                    uptimeMs > assignedAfterMs);
        }

        assertThat(uptimeMs).isEqualTo(expectedMs);
    }

    private Site startColdWorkerBeside(int warmWorkerCount) {
        Site north = deployment.addSite("north", warmWorkerCount);
        deployment.waitUntilConverged();
        north.startWorker(warmWorkerCount, capacityPercent::get);
        deployment.waitUntilConverged();
        return north;
    }

    private static int countPositionShards(Site site, int workerIndex) {
        return Collections.frequency(
                site.getAssignment().positionOwners(),
                site.getWorker(workerIndex).membership().getSelf());
    }
}
