package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.launcher.Testbed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.function.BooleanSupplier;

/**
 * Injects the faults of one round at a time. The sites' worker faults start together, a few seconds after the previous ones have all
 * ended. Without that barrier, the takeovers at two sites can follow each other for longer than the bound of P5.
 */
final class RoundRunner {
    /** An outage restarts every checkpoint's age, so P5 can only fail if the next outage is at least this much later. */
    private static final int MIN_OUTAGE_INTERVAL_MS = HistoryChecker.MAX_CHECKPOINT_AGE_MS + 2_000;

    private static final int MIN_WORKER_FAULT_DELAY_MS = 3_000;
    private static final int MAX_FAULT_DELAY_MS = 5_000;

    private final Experiment experiment;
    private final MemoryDisks disks;
    private final boolean backToBack;
    private final List<AutomaticSwitches.SiteFault> siteFaults = new CopyOnWriteArrayList<>();
    private final Map<String, Double> faultCounts = new ConcurrentSkipListMap<>();

    RoundRunner(Experiment experiment, MemoryDisks disks, boolean backToBack) {
        this.backToBack = backToBack;
        this.experiment = experiment;
        this.disks = disks;
    }

    /** Returns the number of completed faults of each kind. */
    Map<String, Double> getFaultCounts() {
        return faultCounts;
    }

    List<AutomaticSwitches.SiteFault> getSiteFaults() {
        return siteFaults;
    }

    int getFaultCount() {
        return faultCounts.values().stream().mapToInt(Double::intValue).sum();
    }

    /** Runs {@code sequences} concurrently. */
    void injectFaults(List<List<Fault>> sequences) throws InterruptedException {
        Phaser barrier = new Phaser() {
            @Override
            protected boolean onAdvance(int phase, int partyCount) {
                return false;
            }
        };
        ConcurrentSteps.runAll(sequences.stream()
                .map(sequence -> createTask(sequence, barrier))
                .toList());
    }

    /**
     * Waits until the round's writes, copies and positions have all arrived, so that a later fault cannot hide a stall by
     * restarting a worker. Returns the milliseconds until the copies are current.
     */
    int waitForRecovery() throws InterruptedException {
        Testbed.SITES.forEach(site -> WorkerFaults.requireRunningWorkers(experiment.getTestbed(), site));
        int endMs = experiment.getTimeMs();
        Map<String, BooleanSupplier> conditions = experiment.getChecker().createProgressConditions();
        int convergenceMs = experiment.waitUntilCopiesAreCurrent() - endMs;
        int connectedSinceMs = experiment.getChecker().getOutages().getLastEndMs();
        experiment.runFor(Duration.ofMillis((long) connectedSinceMs + MIN_OUTAGE_INTERVAL_MS - experiment.getTimeMs()));
        for (Map.Entry<String, BooleanSupplier> condition : conditions.entrySet()) {
            experiment.waitUntil(condition.getKey(), Experiment.STEP_TIMEOUT, condition.getValue());
        }
        return convergenceMs;
    }

    private ConcurrentSteps.Step createTask(List<Fault> sequence, Phaser barrier) {
        return () -> {
            boolean registered = false;
            try {
                for (Fault fault : sequence) {
                    FaultContext context = new FaultContext(experiment, fault);
                    if (!backToBack && fault.kind().getScope() == FaultKind.Scope.WORKERS) {
                        if (!registered) {
                            barrier.register();
                            registered = true;
                        }
                        if (!fault.equals(sequence.get(0))) {
                            barrier.awaitAdvanceInterruptibly(barrier.arrive());
                        }
                    }
                    context.waitRandomTime(registered ? MIN_WORKER_FAULT_DELAY_MS : 0, MAX_FAULT_DELAY_MS);
                    long startMs = System.currentTimeMillis();
                    injectFault(fault, context);
                    if (fault.kind().disablesSite()) {
                        siteFaults.add(
                                new AutomaticSwitches.SiteFault(fault.site(), startMs, System.currentTimeMillis()));
                    }
                    faultCounts.merge(fault.kind().toString(), 1.0, Double::sum);
                }
            } finally {
                if (registered) {
                    barrier.arriveAndDeregister();
                }
            }
        };
    }

    private void injectFault(Fault fault, FaultContext context) throws InterruptedException {
        if (fault.kind().getScope() == FaultKind.Scope.WORKERS || fault.kind().getScope() == FaultKind.Scope.SITE) {
            WorkerFaults.requireRunningWorkers(context.testbed, context.site);
        }
        WorkerFaults workers = new WorkerFaults(context);
        NetworkFaults network = new NetworkFaults(context);

        switch (fault.kind()) {
            case KILL_WORKER -> workers.killWorker(workers.drawWorker());
            case PAUSE_WORKER -> workers.pauseWorker(workers.drawWorker());
            case ISOLATE_WORKER -> workers.isolateWorker(workers.drawWorker());
            case REBALANCE_STORM -> workers.runRebalanceStorm(!backToBack);
            case KILL_ALL_WORKERS -> workers.restartAllWorkers();
            case KILL_BUDGET_LEADER -> workers.killWorker(workers.findLeader());
            case PAUSE_BUDGET_LEADER -> workers.pauseWorker(workers.findLeader());
            case CUT_LINK -> network.runLinkOutage();
            case ONE_WAY_LINK -> network.runOneWayOutage();
            case FLAP_LINK -> network.flapLinks();
            case DARK_SITE -> network.runSiteOutage();
            case LOST_SITE -> network.loseSite();
            case CUT_PATH -> network.cutPath();
            case ISOLATED_START -> network.startWorkersInIsolation();
            default -> {
                try (BrokerFaults brokers = new BrokerFaults(context)) {
                    brokers.injectFault(fault.kind(), disks);
                }
            }
        }
    }
}
