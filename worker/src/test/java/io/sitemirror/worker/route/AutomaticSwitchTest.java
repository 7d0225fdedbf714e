package io.sitemirror.worker.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedNetwork;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.testing.StaticMembership;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.admin.TopicAppender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Three sites with two workers each, on a simulated network. Connected sites copy each other's generations. */
class AutomaticSwitchTest {
    private final ManualScheduler simulation = new ManualScheduler();
    private final SimulatedNetwork network = new SimulatedNetwork(simulation);
    private final ObservableValue<MirrorConfig> config = new ObservableValue<>(createConfig("switch: automatic"));
    private final ObservableValue<Map<String, SiteAssignment>> assignments = new ObservableValue<>(Map.of());
    private final Site north = new Site("north");
    private final Site east = new Site("east");
    private final Site harbor = new Site("harbor");
    private final List<Site> sites = List.of(north, east, harbor);

    AutomaticSwitchTest() {
        network.setDelay("north", "harbor", Duration.ofMillis(90));
        network.setDelay("east", "harbor", Duration.ofMillis(90));
        simulation.scheduleRepeatedly(Duration.ofSeconds(2), () -> sites.forEach(Site::copyRoutes));
        advanceSeconds(15);
    }

    @Test
    void leavesADarkSiteAfterTheTimeoutAndReportsThatUntilAnOperatorSwitches() {
        north.processes.forEach(SimulatedProcess::kill);
        north.available = false;
        advanceSeconds(9);
        assertThat(east.getRoute().generation()).isEqualTo(1);

        advanceSeconds(3);
        assertThat(east.getRoute().activeSite()).isEqualTo("east");
        assertThat(east.clearedRoutes).containsExactly(east.getRoute());
        advanceSeconds(30);
        assertThat(harbor.getRoute()).isEqualTo(east.getRoute());
        assertThat(east.problems.getProblems()).map(Problem::kind).containsExactly("route_switched");

        east.storeRoute(east.getRoute().createSuccessor("east", List.of(), 0));
        advanceSeconds(1);
        assertThat(east.problems.getProblems()).isEmpty();
    }

    @Test
    void leavesASiteWhoseWorkersHaveNoBrokerAndDoesNotFailBack() {
        north.available = false;
        advanceSeconds(12);
        assertThat(north.problems.hasProblem("route_election_failed")).isTrue();

        north.available = true;
        advanceSeconds(60);
        assertThat(sites).allMatch(site -> site.getRoute().generation() == 2);
        assertThat(north.getRoute().activeSite()).isEqualTo("east");
    }

    @Test
    void staysWhileAnotherWorkerAnswersForAFailedLeader() {
        north.processes.get(0).pause();
        advanceSeconds(60);

        assertThat(sites).allMatch(site -> site.getRoute().generation() == 1);
    }

    @Test
    void passesOverASiteThatGatewaysRefuse() {
        east.refused = true;
        advanceSeconds(31);
        north.available = false;
        advanceSeconds(15);

        assertThat(east.getRoute().activeSite()).isEqualTo("harbor");
    }

    @Test
    void electedSiteChecksItsRefusalAgain() {
        east.refused = true;
        north.available = false;
        advanceSeconds(60);

        assertThat(east.getRoute().generation()).isEqualTo(1);
    }

    @Test
    void voteWaitsForThePreferredSitesNewLeader() {
        north.available = false;
        advanceSeconds(5);
        east.processes.get(0).kill();
        advanceSeconds(8);
        east.setLeader(1);
        advanceSeconds(15);

        assertThat(harbor.getRoute().activeSite()).isEqualTo("east");
    }

    @Test
    void siteThatCannotStoreItsVoteElectsNoSite() {
        harbor.writable = false;
        north.available = false;
        advanceSeconds(60);

        assertThat(east.getRoute().generation()).isEqualTo(1);
    }

    @Test
    void followsTheConfiguredModeAndTimeout() {
        config.set(createConfig("switch: manual"));
        north.available = false;
        advanceSeconds(60);
        config.set(createConfig("switch: Automatic, failure-timeout: 30s"));
        advanceSeconds(29);
        assertThat(east.getRoute().generation()).isEqualTo(1);

        advanceSeconds(5);
        assertThat(east.getRoute().generation()).isEqualTo(2);
    }

    @Test
    void healthySitesOpenNoFurtherConnections() {
        int dialCount = network.getDialCount("harbor", "north");
        advanceSeconds(60);

        assertThat(network.getDialCount("harbor", "north")).isEqualTo(dialCount);
    }

    /** Each outage is one that the active site may survive, or is shorter than the timeout and a reconnection. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomMinorFaultsMoveNothing(int seed) {
        Random random = new Random(seed);
        for (int count = 0; count < 30; count++) {
            Site site = sites.get(random.nextInt(3));
            Site other = sites.get((sites.indexOf(site) + 1 + random.nextInt(2)) % 3);
            SimulatedProcess process = site.processes.get(random.nextInt(2));
            int kind = random.nextInt(4);
            switch (kind) {
                case 0 -> network.cutOneWay(site.name, other.name);
                case 1 -> process.pause();
                case 2 -> site.available = false;
                default -> sites.forEach(peer -> network.cut(site.name, peer == site ? "none" : peer.name));
            }
            simulation.advanceTime(Duration.ofMillis(random.nextInt(kind < 2 || site != north ? 30_000 : 8_000)));
            network.healAll();
            process.resume();
            site.available = true;
            simulation.advanceTime(Duration.ofMillis(2_000 + random.nextInt(3_000)));
        }

        assertThat(sites).allMatch(site -> site.getRoute().generation() == 1);
    }

    @Test
    void sitesAgreeAfterAnOperatorAndAMajorityHaveDecidedApart() {
        network.cut("north", "east");
        network.cut("north", "harbor");
        north.storeRoute(north.getRoute().createSuccessor("north", List.of(), simulation.getCurrentTimeMillis()));
        advanceSeconds(20);
        assertThat(north.getRoute()).isNotEqualTo(east.getRoute());

        network.healAll();
        advanceSeconds(60);
        assertThat(sites).allMatch(site -> site.getRoute().equals(east.clearedRoutes.get(0)));
    }

    private static IntStream listSeeds() {
        return IntStream.range(0, 10);
    }

    private static MirrorConfig createConfig(String settings) {
        return TestConfigs.createThreeSites("routes: {default: {sites: [north, east, harbor], " + settings + "}}");
    }

    private void advanceSeconds(int count) {
        simulation.advanceTime(Duration.ofSeconds(count));
    }

    private final class Site implements AutomaticSwitch.Brokers {
        final List<SimulatedProcess> processes = new ArrayList<>();
        final List<WorkerInfo> workers = new ArrayList<>();
        final List<Route> clearedRoutes = new ArrayList<>();
        final Map<String, byte[]> records = new HashMap<>();
        final ProblemRegistry problems = new ProblemRegistry();
        final String name;
        boolean available = true;
        boolean writable = true;
        boolean refused;

        Site(String name) {
            this.name = name;
            storeRoute(Route.createInitial("default", config.get()));
            IntStream.range(0, 2).forEach(this::startWorker);
            setLeader(0);
        }

        void setLeader(int index) {
            Map<String, SiteAssignment> next = new HashMap<>(assignments.get());
            next.put(name, new SiteAssignment(name, 1, workers, workers.get(index), List.of(), Map.of(), List.of()));
            assignments.set(next);
        }

        Route getRoute() {
            return RouteTable.fromRecords(records).decodeRoutes().get("default");
        }

        void storeRoute(Route route) {
            records.put(route.encodeKey(), route.encodeValue());
        }

        void copyRoutes() {
            sites.stream()
                    .filter(peer -> available && peer.available && network.areSitesConnected(name, peer.name))
                    .forEach(peer -> storeRoute(peer.getRoute()));
        }

        @Override
        public CompletableFuture<?> probeBroker() {
            return available ? CompletableFuture.allOf() : CompletableFuture.failedFuture(new TimeoutException());
        }

        @Override
        public Map<String, byte[]> readRecords() {
            if (!available) {
                throw new TimeoutException();
            }
            return Map.copyOf(records);
        }

        @Override
        public void appendRecords(List<TopicAppender.Entry> entries) {
            if (!available || !writable) {
                throw new TimeoutException();
            }
            entries.forEach(entry -> records.put(entry.key(), entry.value()));
        }

        @Override
        public void removeFormerMembers(Route route) {
            clearedRoutes.add(route);
        }

        @Override
        public boolean areRefusedByGateways() {
            return refused;
        }

        @Override
        public void releaseReader() {}

        private void startWorker(int index) {
            WorkerInfo worker = new WorkerInfo(new HostPort(name, 1 + index), 1);
            SimulatedProcess process = new SimulatedProcess(simulation, Duration.ZERO);
            StaticMembership membership = new StaticMembership(name, worker) {
                @Override
                public ObservableValue<Map<String, SiteAssignment>> getAssignments() {
                    return assignments;
                }
            };
            AutomaticSwitch automaticSwitch = new AutomaticSwitch(
                    name,
                    config,
                    membership,
                    this,
                    network.addWorker(name, worker.address(), process),
                    process,
                    problems);
            process.scheduleRepeatedly(AutomaticSwitch.CYCLE_INTERVAL, () -> {
                try {
                    automaticSwitch.runCycle();
                } catch (KafkaException e) {
                    automaticSwitch.reportFailure(e);
                }
            });
            workers.add(worker);
            processes.add(process);
        }
    }
}
