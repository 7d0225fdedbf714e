package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedNetwork;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sites whose workers run the production {@link GroupMembership} in virtual time. */
final class SimulatedDeployment {
    private static final Duration STEP = Duration.ofMillis(10);
    private static final MirrorConfig THREE_SITES = TestConfigs.createThreeSites("");

    record Worker(SimulatedProcess process, GroupMembership membership, ProblemRegistry problems) {
        HostPort getAddress() {
            return membership.getSelf().address();
        }

        @Nullable
        SiteAssignment getAssignment(String site) {
            return membership.getAssignments().get().get(site);
        }
    }

    final ManualScheduler simulation = new ManualScheduler();
    final SimulatedNetwork network = new SimulatedNetwork(simulation);
    final Random random;
    private final List<Site> sites = new ArrayList<>();

    SimulatedDeployment(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        network.setDelay("north", "harbor", Duration.ofMillis(45));
    }

    Site addSite(String name, int workerCount) {
        Site site = new Site(name);
        sites.add(site);
        IntStream.range(0, workerCount).forEach(site::startWorker);
        return site;
    }

    void advanceMillis(long durationMs) {
        simulation.advanceTime(Duration.ofMillis(durationMs));
    }

    /** Waits until every running worker knows, for each site, one assignment with exactly its running workers. */
    Duration waitUntilConverged() {
        Duration elapsed = Duration.ZERO;
        while (!sites.stream().allMatch(this::isConverged)) {
            simulation.advanceTime(STEP);
            elapsed = elapsed.plus(STEP);
            if (elapsed.toMinutes() > 0) {
                throw new AssertionError("The assignments did not converge within a minute");
            }
        }
        return elapsed;
    }

    private boolean isConverged(Site site) {
        List<Worker> workers = site.getRunningWorkers();
        SiteAssignment assignment = workers.isEmpty() ? null : workers.get(0).getAssignment(site.name);
        return assignment != null
                && assignment.workers().size() == workers.size()
                && workers.stream()
                        .allMatch(worker -> assignment
                                .workers()
                                .contains(worker.membership().getSelf()))
                && sites.stream()
                        .flatMap(observer -> observer.getRunningWorkers().stream())
                        .allMatch(worker -> assignment.equals(worker.getAssignment(site.name)));
    }

    final class Site {
        final SimulatedGroupCoordinator coordinator = new SimulatedGroupCoordinator(simulation, random);
        final ObservableValue<MirrorConfig> config = new ObservableValue<>(THREE_SITES);

        /** By worker index, how long a probe waits for the shards' threads. If negative, it cannot start. */
        IntUnaryOperator probeDelayMs = index -> 0;

        /** By worker index. */
        IntFunction<Set<Integer>> reachableBrokerIds = index -> Set.of(0, 1, 2);

        int backlogWorkerIndex = -1;

        private final Map<Integer, Worker> workers = new TreeMap<>();
        private final String name;
        InMemorySiteRegistry registry;

        private Site(String name) {
            this.name = name;
            registry = new InMemorySiteRegistry(name + "-cluster");
        }

        /** Starts a worker in place of any with the same index. Worker 0 has the site's seed address. */
        void startWorker(int index) {
            startWorker(index, () -> WarmUp.FULL_CAPACITY_PERCENT);
        }

        void startWorker(int index, IntSupplier capacityPercent) {
            startWorker(index, capacityPercent, config);
        }

        void startWorker(int index, IntSupplier capacityPercent, ObservableValue<MirrorConfig> workerConfig) {
            Optional.ofNullable(workers.get(index))
                    .ifPresent(previous -> previous.process().kill());
            WorkerInfo self = new WorkerInfo(getAddress(index), random.nextLong());
            SimulatedProcess process = new SimulatedProcess(simulation, Duration.ofMinutes(random.nextInt(-60, 60)));
            WorkerContext context = new WorkerContext(
                    name,
                    self,
                    workerConfig,
                    process,
                    network.addWorker(name, self.address(), process),
                    new ProblemRegistry(),
                    capacityPercent,
                    () -> index == backlogWorkerIndex,
                    () -> reachableBrokerIds.apply(index),
                    onDone -> {
                        int delayMs = probeDelayMs.applyAsInt(index);
                        if (delayMs >= 0) {
                            process.schedule(Duration.ofMillis(delayMs), onDone);
                        }
                        return delayMs >= 0;
                    });
            workers.put(
                    index,
                    new Worker(
                            process,
                            new GroupMembership(
                                    context,
                                    registry,
                                    coordinator.createClient(self.address(), process),
                                    process::kill),
                            context.problems()));
            advanceMillis(random.nextInt(250));
        }

        HostPort getAddress(int index) {
            HostPort seed = Objects.requireNonNull(THREE_SITES.sites().get(name))
                    .workers()
                    .get(0);
            return new HostPort(seed.host(), seed.port() + 100 * index);
        }

        Worker getWorker(int index) {
            return Objects.requireNonNull(workers.get(index));
        }

        List<Worker> getRunningWorkers() {
            return workers.values().stream()
                    .filter(worker ->
                            !worker.process().isKilled() && !worker.process().isPaused())
                    .toList();
        }

        SiteAssignment getAssignment() {
            return Objects.requireNonNull(getRunningWorkers().get(0).getAssignment(name));
        }
    }
}
