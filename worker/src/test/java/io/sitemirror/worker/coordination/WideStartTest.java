package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.budget.LinkBudgets;
import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.link.netty.NettyTransport;
import io.sitemirror.worker.link.pacing.LinkPacers;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.SystemClockScheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.TestAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts the transport, membership and budget of many workers, with TLS on loopback and one seed per site. Each has the
 * reserve that one of 60 workers per site has on a budget of 400 Mbit/s.
 */
class WideStartTest {
    private static final int WORKERS_PER_SITE = 12;
    private static final int BUDGET_MBIT = 400 * WORKERS_PER_SITE / 60;
    private static final List<String> SITES = List.of("north", "east", "harbor");
    private static final String LOOPBACK = "127.0.0.1";
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private record Worker(String site, ObservableValue<MirrorConfig> config, NettyTransport transport) {}

    private final TestThreadScheduler scheduler = new TestThreadScheduler();
    private final List<Worker> workers = new ArrayList<>();
    private final Set<Worker> leasedWorkers = ConcurrentHashMap.newKeySet();
    private final List<Membership> memberships = new ArrayList<>();
    private final Map<String, Integer> seedPorts = new HashMap<>();
    private final Map<String, SimulatedGroupCoordinator> coordinators = new HashMap<>();
    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @AfterEach
    void closeTransports() {
        workers.parallelStream().forEach(worker -> worker.transport.close());
    }

    @Test
    void everyWorkerLearnsAllSitesAndObtainsALease() throws IOException, InterruptedException {
        bindTransports();
        workers.forEach(this::startWorker);

        scheduler.runUntil(() -> leasedWorkers.size() == workers.size() && countInformedWorkers() == workers.size());

        assertThat(countInformedWorkers()).isEqualTo(workers.size());
        assertThat(leasedWorkers.size()).as("workers with a lease").isEqualTo(workers.size());
    }

    private long countInformedWorkers() {
        return memberships.stream()
                .filter(membership -> membership.getAssignments().get().size() == SITES.size())
                .count();
    }

    private void bindTransports() throws IOException {
        TestAuthority authority = new TestAuthority();
        for (String site : SITES) {
            Path siteDirectory = Files.createDirectory(directory.resolve(site));
            TestAuthority.writeBundle(siteDirectory, authority);
            authority.issueCertificate(siteDirectory, site);
            ObservableValue<MirrorConfig> config = new ObservableValue<>(createConfig(site));
            for (int index = 0; index < WORKERS_PER_SITE; index++) {
                NettyTransport transport =
                        NettyTransport.start(site, config, new HostPort(LOOPBACK, 0), new ProblemRegistry());
                workers.add(new Worker(site, config, transport));
                seedPorts.putIfAbsent(site, transport.getPort());
            }
        }
    }

    private void startWorker(Worker worker) {
        worker.config.set(createConfig(worker.site));
        WorkerInfo self = new WorkerInfo(new HostPort(LOOPBACK, worker.transport.getPort()), random.nextLong());
        ProblemRegistry problems = new ProblemRegistry();
        Membership membership = new GroupMembership(
                new WorkerContext(
                        worker.site,
                        self,
                        worker.config,
                        scheduler,
                        worker.transport,
                        problems,
                        () -> WarmUp.FULL_CAPACITY_PERCENT,
                        () -> false,
                        Set::of,
                        ProbeRoute.create(List::of)),
                new InMemorySiteRegistry(worker.site),
                coordinators
                        .computeIfAbsent(worker.site, site -> new SimulatedGroupCoordinator(scheduler.timers, random))
                        .createClient(self.address(), scheduler),
                () -> {});
        memberships.add(membership);
        LinkPacers pacers = worker.transport.getPacers();
        LinkBudgets.start(worker.site, worker.config, worker.transport, pacers, membership, problems);
        pacers.getScheduler().execute(() -> {
            // Until its first assignment, a worker would assume a smaller site and thus a larger reserve.
            pacers.setWorkerCount(WORKERS_PER_SITE);
            pacers.getScheduler().scheduleRepeatedly(Duration.ofMillis(100), () -> {
                if (pacers.getPacer("uplink").getRate() > 0) {
                    leasedWorkers.add(worker);
                }
            });
        });
    }

    /** Nothing is dialed before every site has its seed port. */
    private MirrorConfig createConfig(String localSite) {
        StringBuilder yaml = new StringBuilder("""
                tls: {ca: ca.pem, certificate: site.pem, key: site-key.pem}
                links: {uplink: {site: harbor, peers: [north, east], budget: %dMbit}}
                sites:
                """.formatted(BUDGET_MBIT));
        for (String site : SITES) {
            int unusedPort = 1 + SITES.indexOf(site);
            yaml.append("  %s: {bootstrap.servers: '%s:%d', workers: ['%2$s:%4$d']}%n"
                    .formatted(site, LOOPBACK, unusedPort, seedPorts.getOrDefault(site, unusedPort)));
        }
        return ConfigReader.parse(yaml.toString(), directory.resolve(localSite).resolve("sitemirror.yaml"), localSite);
    }

    /** Runs the memberships and the simulated coordinators on the test's thread, in real time. */
    private static final class TestThreadScheduler implements SystemClockScheduler {
        private final ManualScheduler timers = new ManualScheduler();
        private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

        void runUntil(BooleanSupplier condition) throws InterruptedException {
            long startNanos = getNanoTime();
            while (!condition.getAsBoolean() && timers.getNanoTime() < TIMEOUT.toNanos()) {
                for (Runnable task = tasks.poll(2, TimeUnit.MILLISECONDS); task != null; task = tasks.poll()) {
                    timers.execute(task);
                }
                // A starved thread lets the timers fall behind, as a real event loop does.
                timers.advanceTime(Duration.ofNanos(Math.min(getNanoTime() - startNanos, 20_000_000)));
                startNanos = getNanoTime();
            }
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable task) {
            return timers.schedule(delay, task);
        }
    }
}
