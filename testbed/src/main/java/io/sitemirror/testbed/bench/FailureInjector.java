package io.sitemirror.testbed.bench;

import static io.sitemirror.testbed.launcher.Testbed.NORTH;

import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.load.StableOffsetProbe;
import java.time.Duration;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Injects and repairs the failures of {@code bench failures} at North of a local testbed, as an operator does elsewhere. */
final class FailureInjector {
    /** Longer than the bound of P5, so that a worker that waits for the replaced broker causes a violation. */
    private static final Duration DOWNTIME_AFTER_FAILOVER = Duration.ofSeconds(12);
    /** Long enough for a fetch of all groups, and shorter than the eviction of a silent worker. */
    private static final Duration WORKER_PAUSE = Duration.ofMillis(600);

    private static final int MAX_PAUSE_COUNT = 30;

    private final Experiment experiment;
    private final Testbed testbed;
    private final Duration outage;

    FailureInjector(Experiment experiment, Duration outage) {
        this.experiment = experiment;
        this.outage = outage;
        testbed = experiment.getTestbed();
    }

    /** Spreads the leaders, which a site's return leaves on one broker, and selects the last broker that is not the active controller. */
    Failure planFailure(Failure.Phase phase) throws InterruptedException {
        try (SiteCluster cluster = new SiteCluster(experiment, NORTH)) {
            cluster.restoreLeaders();
            experiment.runFor(Duration.ofSeconds(3));
            int broker = testbed.getOptions().getBrokerCount(NORTH) - 1;
            return new Failure(
                    phase, Testbed.SITES.indexOf(NORTH), broker == cluster.findController() ? broker - 1 : broker);
        }
    }

    void startInjection(Failure failure) {
        Thread thread = new Thread(
                () -> {
                    try (SiteCluster cluster = new SiteCluster(experiment, NORTH)) {
                        injectFailure(failure, cluster);
                        failure.repair().complete(true);
                    } catch (InterruptedException | RuntimeException e) {
                        failure.repair().completeExceptionally(e);
                    }
                },
                "failure-injector");
        thread.setDaemon(true);
        thread.start();
    }

    private void injectFailure(Failure failure, SiteCluster cluster) throws InterruptedException {
        switch (failure.phase()) {
            case BROKER_KILL -> failBroker(cluster, failure.brokerId(), testbed::killBroker, testbed::startBroker);
            case BROKER_PAUSE -> failBroker(cluster, failure.brokerId(), testbed::pauseBroker, testbed::resumeBroker);
            case ROLLING_RESTART -> {
                for (int broker = 0; broker < testbed.getOptions().getBrokerCount(NORTH); broker++) {
                    experiment.printStep("  Restarting broker " + broker);
                    testbed.stopBroker(NORTH, broker);
                    testbed.startBroker(NORTH, broker);
                    cluster.restoreLeaders();
                }
            }
            case WORKER_LOSS -> killWorkersInTransaction();
            case SITE_RETURN, SITE_RETURN_WITHOUT_WORKERS -> {
                testbed.stopSite(NORTH);
                experiment.runFor(outage);
                if (failure.phase().omitsWorkers()) {
                    testbed.startBrokers(NORTH);
                    experiment.runFor(FailureObserver.BASELINE_DURATION.plusSeconds(2));
                }
                testbed.startSite(NORTH);
            }
        }
    }

    private void failBroker(
            SiteCluster cluster, int broker, ObjIntConsumer<String> fault, ObjIntConsumer<String> repair)
            throws InterruptedException {
        fault.accept(NORTH, broker);
        cluster.waitUntilFenced(broker);
        experiment.runFor(DOWNTIME_AFTER_FAILOVER);
        experiment.printStep("  Broker " + broker + " returns");
        repair.accept(NORTH, broker);
        cluster.restoreLeaders();
    }

    /** Pauses all workers until a pause leaves an offset transaction open, which is the worst time for their death. */
    private void killWorkersInTransaction() throws InterruptedException {
        try (StableOffsetProbe offsets =
                experiment.getWorkload().startStableOffsetProbe(Testbed.SITES.indexOf(NORTH))) {
            for (int pauseCount = 1; pauseCount <= MAX_PAUSE_COUNT; pauseCount++) {
                signalWorkers(testbed::pauseWorker);
                experiment.runFor(WORKER_PAUSE);
                if (!offsets.areAllAvailable()) {
                    break;
                }
                signalWorkers(testbed::resumeWorker);
                // The delay varies, so that it is not in step with the workers' timers.
                experiment.runFor(Duration.ofMillis(30L * pauseCount));
            }
            signalWorkers(testbed::killWorker);
            experiment.runFor(WORKER_PAUSE);
            experiment.waitUntil(
                    "all offsets are available without workers", Experiment.STEP_TIMEOUT, offsets::areAllAvailable);
        }
        testbed.startWorkers(NORTH);
    }

    private void signalWorkers(ObjIntConsumer<String> signal) {
        IntStream.range(0, testbed.getOptions().workerCount()).forEach(index -> signal.accept(NORTH, index));
    }
}
