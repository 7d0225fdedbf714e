package io.sitemirror.testbed.bench;

import static io.sitemirror.testbed.checker.OutageLog.NEVER;

import io.sitemirror.testbed.checker.FailureScope;
import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.LagSample;
import io.sitemirror.testbed.checker.MeasurementWindow;
import io.sitemirror.testbed.checker.OutageLog.Kind;
import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.testbed.load.BrokerProbe;
import io.sitemirror.testbed.load.LoadOptions;
import io.sitemirror.testbed.load.StableOffsetProbe;
import io.sitemirror.testbed.load.TransactionTimes;
import io.sitemirror.testbed.load.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Measures one failure through Kafka's client protocol alone, so that it can be injected at any time and from anywhere. */
final class FailureObserver {
    /** How long transactions are timed after a site has returned without workers. */
    static final Duration BASELINE_DURATION = Duration.ofSeconds(30);

    private static final int FAILURE_DETECTION_MS = 1_000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(Monitor.SAMPLE_INTERVAL_MS);

    /** A copy has resumed once it has more than the {@code savedCount} records that its origin had when the site failed. */
    private record InterruptedCopy(PartitionHistory partition, int target, int savedCount) {}

    private final Experiment experiment;
    private final HistoryChecker checker;
    private final Workload workload;
    private final Failure failure;
    private final int site;
    private final Map<String, Double> figures = new LinkedHashMap<>();

    FailureObserver(Experiment experiment, Failure failure) {
        this.experiment = experiment;
        this.failure = failure;
        checker = experiment.getChecker();
        workload = experiment.getWorkload();
        site = failure.site();
    }

    /** Runs {@code startInjection} once the probes are ready, and returns the figures when mirroring has recovered. */
    Map<String, Double> measureFailure(Runnable startInjection) throws InterruptedException {
        FailureScope scope = failure.phase().hasFailover()
                ? workload.describeBroker(site, failure.brokerId())
                : FailureScope.ofSite(site);
        MeasurementWindow window = checker.startWindow(scope);
        // The transaction that the fault interrupts can have begun before the phase.
        int startMs = experiment.getTimeMs() - FAILURE_DETECTION_MS;
        if (failure.phase().omitsWorkers()) {
            checker.beginOutage(Kind.LINK, site, experiment.getTimeMs());
        }
        try (BrokerProbe brokers = workload.startBrokerProbe(site)) {
            switch (failure.phase()) {
                case BROKER_KILL, BROKER_PAUSE -> observeFailover(startInjection, brokers, scope);
                case ROLLING_RESTART -> startInjection.run();
                case WORKER_LOSS -> observeOffsets(startInjection);
                case SITE_RETURN, SITE_RETURN_WITHOUT_WORKERS -> startMs = observeReturn(startInjection, brokers);
            }
        }
        waitUntil("the phase ends", failure::isRepaired);
        if (failure.phase().omitsWorkers()) {
            checker.endOutage(Kind.LINK, site, experiment.getTimeMs());
        }
        int currentMs = experiment.waitUntilCopiesAreCurrent();
        waitUntilAgeStopsGrowing(window);
        window.stop();

        boolean baseline = failure.phase() == Failure.Phase.SITE_RETURN_WITHOUT_WORKERS;
        int endMs = baseline ? startMs + (int) BASELINE_DURATION.toMillis() : experiment.getTimeMs();
        TransactionTimes transactions = workload.getTransactionTimes(site);
        figures.put("transaction_max_s", transactions.getMaxDurationMs(startMs, endMs) / 1e3);
        if (baseline || failure.phase() == Failure.Phase.SITE_RETURN) {
            figures.put("first_transaction_s", transactions.getFirstEndDelayMs(startMs) / 1e3);
        }
        if (failure.phase() == Failure.Phase.SITE_RETURN) {
            int recoveryMs = RecoveryBenchmark.findRecoveryMs(
                    experiment.getSamplesSince(startMs), currentMs, LagSample::maxLagMs);
            figures.put("copies_current_s", (recoveryMs - startMs) / 1e3);
        }
        if (!failure.phase().omitsWorkers()) {
            putMirroringFigures(window, scope);
        }
        return figures;
    }

    private void putMirroringFigures(MeasurementWindow window, FailureScope scope) {
        double groupCount = checker.getGroups().size();
        figures.put("checkpoint_age_max_s", window.getMaxCheckpointAgeMs() / 1e3);
        figures.put("unaffected_checkpoint_age_max_s", window.getMaxUnaffectedCheckpointAgeMs() / 1e3);
        figures.put(
                "affected_group_ratio",
                checker.getGroups().stream().filter(scope::affectsGroup).count() / groupCount);
        figures.put(
                "affected_offsets_group_ratio",
                checker.getGroups().stream().filter(scope.groups()).count() / groupCount);
        figures.put("delayed_group_ratio", window.getDelayedGroupCount() / groupCount);
        figures.putIfAbsent("copy_stall_max_s", window.getMaxLagMs() / 1e3);
    }

    /** A failover lasts from the broker's last answer until it is fenced. A silence that ends before that is one too. */
    private void observeFailover(Runnable startInjection, BrokerProbe brokers, FailureScope scope)
            throws InterruptedException {
        int broker = failure.brokerId();
        startInjection.run();
        while (true) {
            BooleanSupplier silent =
                    () -> experiment.getTimeMs() - brokers.getLastAnswerMs(broker) > FAILURE_DETECTION_MS;
            waitUntil("broker " + broker + " fails", () -> silent.getAsBoolean() || failure.isRepaired());
            if (failure.isRepaired()) {
                figures.put("failover_s", Double.NaN);
                return;
            }
            int beginMs = brokers.getLastAnswerMs(broker);
            checker.beginFailover(scope, beginMs);
            waitUntil(
                    "broker " + broker + " is fenced",
                    () -> brokers.getFenceMs(broker) != NEVER || !silent.getAsBoolean() || failure.isRepaired());
            int fenceMs = Math.max(beginMs, brokers.getFenceMs(broker));
            checker.endOutage(Kind.BROKER, site, Math.min(fenceMs, experiment.getTimeMs()));
            if (fenceMs != NEVER) {
                figures.put("failover_s", (fenceMs - beginMs) / 1e3);
                experiment.printStep("  Broker " + broker + " is fenced");
                return;
            }
        }
    }

    private void observeOffsets(Runnable startInjection) throws InterruptedException {
        try (StableOffsetProbe offsets = workload.startStableOffsetProbe(site)) {
            startInjection.run();
            waitUntil("the workers have restarted", failure::isRepaired);
            figures.put("offsets_unavailable_max_s", offsets.getMaxUnavailableMs() / 1e3);
        }
    }

    /** Returns the time at which all of the site's brokers answered again. */
    private int observeReturn(Runnable startInjection, BrokerProbe brokers) throws InterruptedException {
        checker.beginOutage(Kind.SITE, site, experiment.getTimeMs());
        checker.beginOutage(Kind.COORDINATOR, site, experiment.getTimeMs());
        startInjection.run();
        waitUntil("all brokers have failed", () -> brokers.hasSiteFailed() && !workload.areCoordinatorsAvailable(site));
        List<InterruptedCopy> copies = failure.phase().omitsWorkers() ? new ArrayList<>() : listInterruptedCopies();
        waitUntil("all brokers answer", () -> brokers.getReturnMs() != NEVER);
        int returnMs = brokers.getReturnMs();
        checker.endOutage(Kind.SITE, site, returnMs);
        experiment.printStep("  All brokers answer");
        IntSummaryStatistics stallsMs = new IntSummaryStatistics();
        experiment.waitUntil(
                "all coordinators answer and all partitions copy", Experiment.STEP_TIMEOUT, POLL_INTERVAL, () -> {
                    int nowMs = experiment.getTimeMs();
                    if (checker.getOutages().hasCoordinatorOutage(site) && workload.areCoordinatorsAvailable(site)) {
                        checker.endOutage(Kind.COORDINATOR, site, nowMs);
                        figures.put("coordinator_load_s", (nowMs - returnMs) / 1e3);
                    }
                    copies.removeIf(copy -> copy.partition().getEndSequence(copy.target()) > copy.savedCount());
                    int lagMs = copies.stream()
                            .mapToInt(copy -> copy.partition().getLagMs(copy.target(), nowMs))
                            .max()
                            .orElse(0);
                    stallsMs.accept(Math.min(lagMs, nowMs - returnMs));
                    // The site's own partitions have nothing to copy until its producer has resumed.
                    double producingMs = nowMs
                            - returnMs
                            - workload.getTransactionTimes(site).getFirstEndDelayMs(returnMs);
                    return !checker.getOutages().hasCoordinatorOutage(site)
                            && lagMs <= Experiment.CURRENT_LAG_MS
                            && producingMs > 3 * Experiment.CURRENT_LAG_MS;
                });
        if (!failure.phase().omitsWorkers()) {
            figures.put("copy_stall_max_s", stallsMs.getMax() / 1e3);
        }
        return returnMs;
    }

    private List<InterruptedCopy> listInterruptedCopies() {
        List<InterruptedCopy> copies = new ArrayList<>();
        for (PartitionHistory partition : checker.getPartitions()) {
            for (int target = 0; target < checker.getSites().size(); target++) {
                if ((target == site) != (partition.getOrigin() == site)) {
                    copies.add(new InterruptedCopy(partition, target, partition.getAcknowledgedCount()));
                }
            }
        }
        return copies;
    }

    private void waitUntilAgeStopsGrowing(MeasurementWindow window) throws InterruptedException {
        AtomicLong previousAgeMs = new AtomicLong(-1);
        experiment.waitUntil(
                "checkpoint age stops growing",
                Experiment.STEP_TIMEOUT,
                Duration.ofMillis(LoadOptions.COMMIT_INTERVAL_MS),
                () -> previousAgeMs.getAndSet(window.getMaxCheckpointAgeMs()) == previousAgeMs.get());
    }

    /** Waits for the injector, and throws if it has failed. */
    private void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
        experiment.waitUntil(
                description, Benchmark.EXTERNAL_OUTAGE_TIMEOUT, () -> failure.isRepaired() || condition.getAsBoolean());
        experiment.waitUntil(
                description, Experiment.STEP_TIMEOUT, () -> !failure.isRepaired() || condition.getAsBoolean());
    }
}
