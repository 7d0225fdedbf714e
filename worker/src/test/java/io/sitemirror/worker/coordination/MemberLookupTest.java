package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.coordination.SimulatedDeployment.Site;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** New workers join a group whose members have all failed. The session timeout is 6 s. */
class MemberLookupTest {
    private final SimulatedDeployment deployment = new SimulatedDeployment(1);

    @Test
    void replacementAtAnotherAddressEvictsKilledWorkers() {
        Site north = deployment.addSite("north", 3);
        deployment.waitUntilConverged();

        north.getRunningWorkers().forEach(worker -> worker.process().kill());
        north.startWorker(3);

        assertThat(deployment.waitUntilConverged()).isLessThan(Duration.ofMillis(1_500));
    }

    @Test
    void workerAtTheSameAddressRemovesItsPredecessorBeforeItJoins() {
        Site north = deployment.addSite("north", 3);
        deployment.waitUntilConverged();

        north.getRunningWorkers().forEach(worker -> worker.process().kill());
        north.startWorker(0);

        assertThat(deployment.waitUntilConverged()).isLessThan(Duration.ofMillis(1_500));
        assertThat(north.coordinator.getStableReplacementCount()).isZero();
    }

    @Test
    void newWorkersThatHearEachOtherEvictAPausedWorker() {
        Site north = deployment.addSite("north", 1);
        deployment.waitUntilConverged();

        north.getWorker(0).process().pause();
        north.startWorker(1);
        north.startWorker(2);

        assertThat(deployment.waitUntilConverged()).isLessThan(Duration.ofMillis(3_500));
    }

    @Test
    void newWorkerEvictsTheOnlyOtherWorkerIfThatIsIsolated() {
        Site north = deployment.addSite("north", 1);
        deployment.waitUntilConverged();

        north.coordinator.setIsolated(north.getAddress(0), true);
        north.startWorker(1);
        deployment.advanceMillis(3_500);

        assertThat(north.getWorker(1).getAssignment("north").workers())
                .containsExactly(north.getWorker(1).membership().getSelf());
    }
}
