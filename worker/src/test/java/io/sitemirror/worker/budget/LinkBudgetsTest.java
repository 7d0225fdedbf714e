package io.sitemirror.worker.budget;

import static io.sitemirror.worker.budget.SimulatedLink.BUDGET;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.budget.SimulatedLink.Worker;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The leases cover 62.5% of this budget, and the reserves 25%. */
    @Test
    void backlogsWithALeaseAlsoUseTheirReserves() {
        link = new SimulatedLink(1, 1, ofMillis(90));
        link.config.set(SimulatedLink.createConfig("4Mbit"));
        link.workers.forEach(worker -> worker.data.startBacklog());

        link.simulation.advanceTime(ofSeconds(30));

        assertThat(link.inboundWire.getRecentRate(ofSeconds(10))).isGreaterThan(0.78 * 500_000);
        assertThat(link.inboundWire.getPeakRate()).isLessThanOrEqualTo(500_000);
    }

    /** Each worker last saw itself as its site's only member, and the reserves are a quarter of this budget. */
    @Test
    void evictedWorkersThatKeepRunningStayWithinASmallBudget() {
        link = new SimulatedLink(1, 1, ofMillis(90));
        link.config.set(TestConfigs.parse("""
                sites:
                  north: {bootstrap.servers: "north:1", workers: ["north:11"]}
                  east: {bootstrap.servers: "east:1", workers: ["east:11"]}
                  harbor: {bootstrap.servers: "harbor:1", workers: ["harbor:11", "harbor:12", "harbor:13"]}
                tls: {enabled: false}
                links: {uplink: {site: harbor, peers: [north, east], budget: 4Mbit}}
                """));
        for (int count = 0; count < 3; count++) {
            if (count > 0) {
                link.harbor.evictMember(link.harbor.members.get(0));
                link.harbor.startWorker();
            }
            link.harbor.members.get(0).control.startBacklog();
            link.simulation.advanceTime(ofSeconds(10));
        }

        assertThat(link.outboundWire.getPeakRate()).isBetween(400_000L, 500_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workerWithoutAPathToTheLeaderGetsALease(boolean atOwnerSite) {
        Worker worker = (atOwnerSite ? link.harbor : link.north).members.get(1);
        worker.followReachability(link.network);
        link.network.cut(
                worker.getSelf().address(), link.harbor.members.get(0).getSelf().address());
        link.simulation.advanceTime(ofSeconds(10));

        worker.data.startBacklog();
        link.simulation.advanceTime(ofMillis(500));

        assertThat(link.measureUtilization(worker.site.wire, ofSeconds(10))).isGreaterThan(0.95);
    }

    @Test
    void endsUnequalBacklogsTogether() {
        SimulatedLoad small = link.north.members.get(0).data;
        SimulatedLoad large = link.east.members.get(0).data;
        small.addBytes(3 * BUDGET);
        large.addBytes(6 * BUDGET);
        link.simulation.advanceTime(ofMillis(500));

        assertThat(link.measureUtilization(link.inboundWire, ofMillis(8_500))).isGreaterThan(0.96);
        assertThat(small.getQueuedBytes()).isPositive();
        link.simulation.advanceTime(ofSeconds(1));
        assertThat(small.getQueuedBytes() + large.getQueuedBytes()).isZero();
    }

    @Test
    void reassignsTheShareOfABacklogThatCannotBeSent() {
        link.east.members.get(0).data.addBlockedBacklog(1L << 40);
        link.east.members.get(0).data.setSteadyRate(0.1 * BUDGET, link.random);
        link.north.members.get(0).data.startBacklog();
        link.simulation.advanceTime(ofSeconds(2));

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(10))).isGreaterThan(0.95);
    }

    @Test
    void keepsTheShareOfTheOnlyBacklogThroughFrequentPauses() {
        Worker worker = link.north.members.get(0);
        worker.data.startBacklog();
        link.simulation.scheduleRepeatedly(ofMillis(150), () -> {
            worker.process.pause();
            link.simulation.schedule(ofMillis(45), worker.process::resume);
        });
        link.simulation.advanceTime(ofSeconds(10));

        assertThat(worker.pacer.getRate()).isGreaterThan((long) (0.95 * BUDGET));
    }

    @Test
    void followsARisingLoadDuringAnotherBacklog() {
        SimulatedLoad steady = link.east.members.get(0).data;
        steady.setSteadyRate(0.1 * BUDGET, link.random);
        link.north.members.get(0).data.startBacklog();
        link.simulation.advanceTime(ofSeconds(10));

        steady.setSteadyRate(0.3 * BUDGET, link.random);
        steady.pollMaxDelay();
        link.simulation.advanceTime(ofSeconds(10));

        assertThat(steady.pollMaxDelay()).isLessThan(ofMillis(500));
    }

    @Test
    void keepsHalfTheRatesThroughABrokerFailoverWhileASiteIsDark() {
        link.north.members.forEach(worker -> worker.process.kill());
        startBacklogs();
        link.simulation.advanceTime(ofSeconds(4));

        link.harbor.coordinatorOutageCount++;
        link.simulation.advanceTime(ofSeconds(2));
        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(15))).isGreaterThan(0.48);
        assertThat(link.outboundWire.getRecentRate(ofSeconds(15)) / BUDGET).isGreaterThan(0.48);

        link.harbor.coordinatorOutageCount--;
        link.simulation.advanceTime(ofMillis(500));
        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(1))).isGreaterThan(0.97);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysWithinTheBudgetWhileEachOfTwoLeadersHasOnePeerSite(boolean generationsRestart) {
        List<Worker> oldWorkers = List.copyOf(link.harbor.members);
        link.north.members.forEach(worker -> link.network.cut(
                worker.getSelf().address(), oldWorkers.get(0).getSelf().address()));
        link.east.members.forEach(worker -> worker.directoryUnreachable = true);
        startBacklogs();
        link.simulation.advanceTime(ofSeconds(5));

        oldWorkers.forEach(link.harbor::evictMember);
        if (generationsRestart) {
            link.harbor.deleteGroup();
        }
        link.harbor.startWorker().data.startBacklog();
        link.simulation.advanceTime(ofSeconds(30));

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(1))).isGreaterThan(0.97);
        assertThat(link.measureUtilization(link.outboundWire, ofSeconds(1))).isGreaterThan(0.97);
    }

    @Test
    void evictedWorkerOfAPeerSiteDoesNotEndTheAuthorityOfTheOldLeader() {
        Worker evicted = link.north.members.get(2);
        link.north.evictMember(evicted);
        startBacklogs();
        link.workers.forEach(worker -> worker.directoryUnreachable = !worker.equals(evicted));

        List.copyOf(link.harbor.members).forEach(link.harbor::evictMember);
        link.harbor.startWorker().data.startBacklog();

        assertThat(link.measureUtilization(link.outboundWire, ofSeconds(10))).isBetween(0.97, 1.0);
    }

    @Test
    void staysWithinTheBudgetWhenAllWorkersAreReplacedButKeepRunning() {
        startBacklogs();
        link.workers.forEach(worker -> worker.directoryUnreachable = true);

        for (SimulatedLink.Site site : link.sites) {
            site.deleteGroup();
            site.startWorker().data.startBacklog();
        }
        link.simulation.advanceTime(ofSeconds(3));

        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(10))).isBetween(0.97, 1.0);
    }

    @Test
    void doesNotMistakeARestartedGenerationForAnEviction() {
        Worker leader = link.harbor.members.get(0);
        leader.directoryUnreachable = true;
        link.north.members.forEach(worker -> worker.process.kill());
        link.north.deleteGroup();
        Worker restarted = link.north.startWorker();
        startBacklogs();

        link.network.cut(restarted.getSelf().address(), leader.getSelf().address());
        link.simulation.advanceTime(ofSeconds(4));

        assertThat(restarted.pacer.getRate()).isPositive();
        assertThat(link.measureUtilization(link.inboundWire, ofSeconds(1))).isBetween(0.97, 1.0);
    }

    @Test
    void changesRatesSoonAfterTheFailureOfTheLeaderWhileASiteIsDark() {
        link.north.members.forEach(worker -> worker.process.kill());
        link.simulation.advanceTime(ofSeconds(7));

        killWorker(link.harbor.members.get(0));
        link.east.startWorker().data.startBacklog();
        link.simulation.advanceTime(ofMillis(2_200));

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

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void keepsGrantingWhileTheCoordinatorOfAnySiteIsUnavailable(int siteIndex) {
        link.sites.get(siteIndex).coordinatorOutageCount++;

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
