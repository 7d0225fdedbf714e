package io.sitemirror.worker.budget;

import static io.sitemirror.worker.budget.SimulatedLink.BUDGET;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.budget.SimulatedLink.Worker;
import io.sitemirror.worker.status.Problem;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Single scenarios in virtual time, at a round trip of 90 ms. */
class LinkBudgetsTest {
    private SimulatedLink link = startLink(3);

    @AfterEach
    void checkBudget() {
        assertThat(link.inboundWire.getPeakRate()).isLessThanOrEqualTo(BUDGET);
        assertThat(link.outboundWire.getPeakRate()).isLessThanOrEqualTo(BUDGET);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 0.15", "3, 0.6", "50, 0", "50, 0.15"})
    void givesTheUnusedBudgetToOneBacklog(int workersPerSite, double steadyLoad) {
        link = startLink(workersPerSite);
        startSteadyLoad(steadyLoad);

        link.north.members.get(1).data.startBacklog();
        link.simulation.advanceTime(ofMillis(500));

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(1))).isGreaterThan(0.95);
        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(10))).isGreaterThan(0.955);
    }

    @ParameterizedTest
    @CsvSource({"0.15, 0", "0.6, 10"})
    void doesNotDelaySteadyTraffic(double steadyLoad, int maxDelayMillis) {
        startSteadyLoad(steadyLoad);
        link.workers.forEach(worker -> worker.data.pollMaxDelay());

        link.simulation.advanceTime(ofSeconds(20));

        assertThat(link.workers)
                .allSatisfy(
                        worker -> assertThat(worker.data.pollMaxDelay()).isLessThanOrEqualTo(ofMillis(maxDelayMillis)));
    }

    @Test
    void reassignsTheShareOfAFinishedBacklog() {
        startBacklogs();

        link.east.members.forEach(worker -> worker.data.setSteadyRate(0.025 * BUDGET, link.random));
        link.simulation.advanceTime(ofMillis(400));

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(1))).isGreaterThan(0.95);
    }

    @Test
    void reassignsTheShareOfAnEvictedWorker() {
        startBacklogs();

        killWorker(link.north.members.get(1));
        link.simulation.advanceTime(ofMillis(1_400));

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(1))).isGreaterThan(0.97);
    }

    @Test
    void keepsRatesThroughTheFailureOfTheLeader() {
        startBacklogs();

        killWorker(link.harbor.members.get(0));

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(2))).isGreaterThan(0.97);
        assertThat(link.outboundWire.getRecentRate(ofSeconds(2)) / BUDGET).isGreaterThan(0.64);
        assertThat(link.measureUtilization(link.outboundWire, ofSeconds(1))).isGreaterThan(0.97);
    }

    @Test
    void keepsRatesThroughTheFailureOfTheLeaderWhileASiteIsDark() {
        link.north.members.forEach(worker -> worker.process.kill());
        startBacklogs();
        link.simulation.advanceTime(ofSeconds(4));

        killWorker(link.harbor.members.get(0));

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(10))).isGreaterThan(0.97);
    }

    @Test
    void keepsGrantingWhileAllCoordinatorsAreUnavailable() {
        link.sites.forEach(site -> site.coordinatorOutageCount++);

        startBacklogs();

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(10))).isGreaterThan(0.97);
        assertThat(link.measureUtilization(link.outboundWire, ofSeconds(10))).isGreaterThan(0.97);
    }

    @Test
    void fillsTheBudgetSoonAfterAnOutage() {
        List<String> peers = List.of("north", "east");
        Worker worker = link.north.members.get(0);
        peers.forEach(peer -> link.network.cut("harbor", peer));
        startBacklogs();
        link.simulation.advanceTime(ofSeconds(20));
        assertThat(worker.problems.getProblems()).extracting(Problem::kind).containsExactly("budget_lease_missing");

        link.network.healAll();
        link.simulation.advanceTime(ofMillis(700));

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(1))).isGreaterThan(0.97);
        assertThat(worker.problems.getProblems()).isEmpty();
    }

    @Test
    void lendsTheRateOfOtherWorkersToControlTraffic() {
        link.east.members.forEach(worker -> worker.data.startBacklog());
        link.simulation.advanceTime(ofSeconds(2));
        SimulatedLoad control = link.north.members.get(0).control;

        control.addBytes(5_000_000);
        link.simulation.advanceTime(ofSeconds(2));

        assertThat(control.getQueuedBytes()).isZero();
    }

    @Test
    void sendsControlTrafficWithoutALeader() {
        startBacklogs();
        link.harbor.members.get(0).process.kill();
        link.simulation.advanceTime(ofSeconds(7));
        SimulatedLoad control = link.north.members.get(0).control;

        control.addBytes(100_000);

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(4))).isLessThan(0.01);
        assertThat(control.getQueuedBytes()).isZero();
    }

    @Test
    void appliesAChangedBudget() {
        startBacklogs();

        link.config.set(SimulatedLink.createConfig("40Mbit"));
        link.simulation.advanceTime(ofMillis(300));
        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(1))).isBetween(0.095, 0.1);

        link.config.set(SimulatedLink.createConfig("400Mbit"));
        link.simulation.advanceTime(ofMillis(300));
        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(1))).isGreaterThan(0.97);
    }

    private static SimulatedLink startLink(int workersPerSite) {
        SimulatedLink link = new SimulatedLink(1, workersPerSite, ofMillis(90));
        link.simulation.advanceTime(ofSeconds(3));
        return link;
    }

    private void startSteadyLoad(double budgetFraction) {
        for (SimulatedLink.Site site : List.of(link.north, link.east)) {
            site.members.forEach(worker ->
                    worker.data.setSteadyRate(budgetFraction * BUDGET / 2 / site.members.size(), link.random));
        }
        link.simulation.advanceTime(ofSeconds(3));
    }

    private void startBacklogs() {
        link.workers.forEach(worker -> worker.data.startBacklog());
        link.simulation.advanceTime(ofSeconds(3));
    }

    private void killWorker(Worker worker) {
        worker.process.kill();
        link.simulation.advanceTime(ofMillis(500));
        worker.site.evictMember(worker);
    }
}
