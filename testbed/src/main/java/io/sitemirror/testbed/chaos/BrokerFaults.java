package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.SiteCluster;
import io.sitemirror.testbed.checker.FailureScope;
import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.OutageLog;
import io.sitemirror.testbed.launcher.Role;
import java.nio.file.Path;

/**
 * Faults of one broker. The checker's outage lasts from the failure until other brokers lead its partitions, or until it
 * resumes. The broker's return and the election of preferred leaders suspend no promise.
 */
final class BrokerFaults implements AutoCloseable {
    /** Shorter than the default {@code broker.session.timeout.ms}, so that no failover happens. */
    private static final int MAX_SHORT_PAUSE_MS = 6_000;

    /** Longer than the bound of P5, so that a worker that waits for the replaced broker causes a violation. */
    private static final int MAX_PAUSE_AFTER_FAILOVER_MS = 15_000;

    /** A broker that gets SIGBUS for a memory-mapped index on a full disk does not always exit. */
    private static final int FULL_DISK_EXIT_TIMEOUT_MS = 10_000;

    private final FaultContext context;
    private final SiteCluster cluster;

    BrokerFaults(FaultContext context) {
        this.context = context;
        cluster = new SiteCluster(context.experiment, context.site);
    }

    void injectFault(FaultKind kind, MemoryDisks disks) throws InterruptedException {
        int broker = switch (kind) {
            case KILL_COORDINATOR, PAUSE_COORDINATOR -> cluster.findWorkerGroupCoordinator();
            case KILL_CONTROLLER, PAUSE_CONTROLLER -> cluster.findController();
            // Only one broker per site keeps its data in a tmpfs, and no other fault replaces that disk.
            case FULL_DISK -> 0;
            case EMPTY_DISK ->
                context.random.nextInt(1, context.testbed.getOptions().brokerCount());
            default -> context.random.nextInt(context.testbed.getOptions().brokerCount());
        };
        switch (kind) {
            case PAUSE_BROKER, PAUSE_COORDINATOR, PAUSE_CONTROLLER -> pauseBroker(broker);
            case EMPTY_DISK -> restartBroker(broker, () -> context.testbed.wipeBroker(context.site, broker));
            case FULL_DISK -> fillDisk(broker, disks);
            default -> restartBroker(broker, () -> {});
        }
    }

    @Override
    public void close() {
        cluster.close();
    }

    private void restartBroker(int broker, Runnable beforeStart) throws InterruptedException {
        beginFailover("SIGKILL to", broker);
        context.testbed.killBroker(context.site, broker);
        cluster.waitUntilFenced(broker);
        endFailover();
        beforeStart.run();
        context.testbed.startBroker(context.site, broker);
        restoreLeaders(broker);
    }

    private void pauseBroker(int broker) throws InterruptedException {
        beginFailover("SIGSTOP to", broker);
        context.testbed.pauseBroker(context.site, broker);
        if (context.random.nextInt(4) == 0) {
            context.waitRandomTime(1_000, MAX_SHORT_PAUSE_MS);
            endFailover();
        } else {
            cluster.waitUntilFenced(broker);
            endFailover();
            context.waitRandomTime(0, MAX_PAUSE_AFTER_FAILOVER_MS);
        }
        context.printStep("SIGCONT to broker " + broker);
        context.testbed.resumeBroker(context.site, broker);
        restoreLeaders(broker);
    }

    private void fillDisk(int broker, MemoryDisks disks) throws InterruptedException {
        Path dataDirectory = context.testbed.getBrokerDataDirectory(context.site, broker);
        if (!disks.isMounted(dataDirectory)) {
            restartBroker(broker, () -> {
                context.testbed.wipeBroker(context.site, broker);
                disks.mountDisk(dataDirectory);
            });
            // A coordinator whose disk fails while it is loading serves an empty state, which is fatal to stock
            // producers.
            context.waitRandomTime(3_000, 5_000);
        }
        beginFailover("filling the disk of", broker);
        disks.removeFreeSpace(dataDirectory);
        int deadlineMs = context.experiment.getTimeMs() + FULL_DISK_EXIT_TIMEOUT_MS;
        context.waitUntil("the broker exits", () -> !isRunning(broker) || context.experiment.getTimeMs() > deadlineMs);
        restartBroker(broker, () -> disks.restoreFreeSpace(dataDirectory));
    }

    private boolean isRunning(int broker) {
        return context.testbed.getProcessUsage().stream()
                .anyMatch(process -> process.role() == Role.BROKER
                        && process.site().equals(context.site)
                        && process.index() == broker);
    }

    private void restoreLeaders(int broker) throws InterruptedException {
        cluster.restoreLeaders();
        context.printStep("broker " + broker + " leads its partitions again");
    }

    private void beginFailover(String action, int broker) throws InterruptedException {
        HistoryChecker checker = context.experiment.getChecker();
        int site = checker.getSites().indexOf(context.site);
        // The failover of a broker with a full disk has begun before it is killed.
        if (checker.getOutages().getBeginMs(OutageLog.Kind.BROKER, site) == OutageLog.NEVER) {
            FailureScope scope = context.experiment.getWorkload().describeBroker(site, broker);
            checker.beginFailover(scope, context.experiment.getTimeMs());
        }
        context.printStep(action + " broker " + broker);
    }

    private void endFailover() {
        context.printStep("the broker outage has ended");
        context.endOutage(OutageLog.Kind.BROKER);
    }
}
