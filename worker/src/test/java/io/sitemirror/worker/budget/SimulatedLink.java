package io.sitemirror.worker.budget;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.pacing.LinkPacers;
import io.sitemirror.worker.link.pacing.Pacer;
import io.sitemirror.worker.link.pacing.Priority;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedNetwork;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.testing.StaticMembership;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.testing.WireRecorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Harbor's link with the production lease and pacing classes on each worker, and a model of each group coordinator. */
final class SimulatedLink {
    static final long BUDGET = 50_000_000;

    private static final String LINK_NAME = "uplink";
    private static final MirrorConfig CONFIG = createConfig("400Mbit");

    final ManualScheduler simulation = new ManualScheduler();
    final SimulatedNetwork network = new SimulatedNetwork(simulation);
    final ObservableValue<MirrorConfig> config = new ObservableValue<>(CONFIG);
    final WireRecorder inboundWire = new WireRecorder(simulation);
    final WireRecorder outboundWire = new WireRecorder(simulation);
    final Site north = new Site("north", inboundWire);
    final Site east = new Site("east", inboundWire);
    final Site harbor = new Site("harbor", outboundWire);
    final List<Site> sites = List.of(north, east, harbor);
    final List<Worker> workers = new ArrayList<>();
    final Random random;

    /** Removes a safeguard: coordinators then confirm any assignment. */
    boolean confirmsStaleAssignments;

    SimulatedLink(long seed, int workersPerSite, Duration roundTrip) {
        random = new Random(seed);
        for (Site site : sites) {
            for (int index = 0; index < workersPerSite; index++) {
                site.startWorker();
            }
        }
        network.setDelay(harbor.name, north.name, roundTrip.dividedBy(2));
        network.setDelay(harbor.name, east.name, roundTrip.dividedBy(2));
    }

    static MirrorConfig createConfig(String budget) {
        return TestConfigs.createThreeSites(
                "links: {%s: {site: harbor, peers: [north, east], budget: %s}}".formatted(LINK_NAME, budget));
    }

    /** Runs for {@code period}, and returns the fraction of {@link #BUDGET} that passed {@code wire}. */
    double measureUtilization(WireRecorder wire, Duration period) {
        simulation.advanceTime(period);
        return wire.getRecentRate(period) / BUDGET;
    }

    /** A worker group. Its oldest member leads. */
    final class Site {
        final List<Worker> members = new ArrayList<>();
        final String name;
        final WireRecorder wire;
        int coordinatorOutageCount;
        private int generation;
        private @Nullable SiteAssignment assignment;

        Site(String name, WireRecorder wire) {
            this.name = name;
            this.wire = wire;
        }

        Worker startWorker() {
            Worker worker = new Worker(
                    this,
                    Duration.ofMillis(random.nextInt()),
                    new WorkerInfo(new HostPort("worker", workers.size()), random.nextLong()));
            workers.add(worker);
            addMember(worker);
            return worker;
        }

        void addMember(Worker worker) {
            if (!members.contains(worker) && !worker.process.isKilled()) {
                members.add(worker);
                startGeneration();
            }
        }

        void evictMember(Worker worker) {
            if (members.remove(worker)) {
                startGeneration();
            }
        }

        /** Evicts all members. Kafka then deletes the empty group, which restarts its generations. */
        void deleteGroup() {
            List.copyOf(members).forEach(this::evictMember);
            generation = 0;
        }

        private void startGeneration() {
            generation++;
            List<WorkerInfo> infos = members.stream().map(Worker::getSelf).toList();
            assignment = infos.isEmpty()
                    ? null
                    : new SiteAssignment(name, generation, infos, infos.get(0), List.of(), Map.of(), List.of());
        }
    }

    /** A worker, whose view of the assignments lags and may skip generations. */
    final class Worker extends StaticMembership {
        final ProblemRegistry problems = new ProblemRegistry();
        final SimulatedProcess process;
        final Site site;
        final Pacer pacer;
        final SimulatedLoad data;
        final SimulatedLoad control;
        boolean coordinatorUnreachable;
        boolean directoryUnreachable;

        Worker(Site site, Duration clockOffset, WorkerInfo self) {
            super(site.name, self);
            this.site = site;
            process = new SimulatedProcess(simulation, clockOffset);
            LinkPacers pacers = new LinkPacers(site.name, process);
            config.subscribe(process, pacers::applyConfig);
            pacer = pacers.getPacer(LINK_NAME);
            data = new SimulatedLoad(process, pacer, site.wire, Priority.DATA);
            control = new SimulatedLoad(process, pacer, site.wire, Priority.CONTROL);
            process.scheduleRepeatedly(Duration.ofMillis(50 + random.nextInt(100)), this::refreshAssignments);
            LinkBudgets.start(
                    site.name, config, network.addWorker(site.name, self.address(), process), pacers, this, problems);
        }

        @Override
        public void confirmAssignment(Executor executor, Consumer<SiteAssignment> callback) {
            process.schedule(Duration.ofMillis(1 + random.nextInt(40)), () -> {
                SiteAssignment local = getAssignments().get().get(site.name);
                if (local != null
                        && (confirmsStaleAssignments || (canReachCoordinator() && local.equals(site.assignment)))) {
                    process.schedule(
                            Duration.ofMillis(random.nextInt(20)),
                            () -> executor.execute(() -> callback.accept(local)));
                } else {
                    confirmAssignment(executor, callback);
                }
            });
        }

        private boolean canReachCoordinator() {
            return !coordinatorUnreachable && site.coordinatorOutageCount == 0 && site.members.contains(this);
        }

        private void refreshAssignments() {
            Map<String, SiteAssignment> view = new TreeMap<>(getAssignments().get());
            for (Site source : sites) {
                if (source.assignment != null
                        && (source.equals(site) ? canReachCoordinator() : !directoryUnreachable)) {
                    view.put(source.name, source.assignment);
                }
            }
            if (!view.equals(getAssignments().get())) {
                getAssignments().set(view);
            }
        }
    }
}
