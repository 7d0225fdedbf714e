package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.bench.ExperimentOptions;
import io.sitemirror.testbed.bench.GatewayRun;
import io.sitemirror.testbed.bench.Measurement;
import io.sitemirror.testbed.bench.Report;
import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.MeasurementWindow;
import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.launcher.TestbedOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Injects seeded random faults into three replicated sites under load, and checks every promise. */
@Command(
        name = "chaos",
        description =
                "Inject random faults into three local sites under load, and check every promise. The default --scale is 0.01."
                        + " --seed also selects the faults, the kind of load and the site that runs Kafka 3.9.")
public final class ChaosCommand implements Callable<Integer> {
    private static final double DEFAULT_SCALE = 0.01;
    private static final int NODES_PER_SITE = 3;
    private static final int FAULTS_PER_MOVE_ROUND = 100;
    private static final Duration WARM_UP = Duration.ofSeconds(12);

    /** A shorter run has too few restarts to recover the CPU time that creating the archives takes. */
    private static final int MIN_FAULT_COUNT_FOR_ARCHIVES = 20;

    @Mixin
    ExperimentOptions options = new ExperimentOptions();

    @Mixin
    MoveRounds moves = new MoveRounds();

    @Option(names = "--faults", paramLabel = "N", description = "Number of faults. Default: one of each kind.")
    int faultCount;

    @Option(
            names = "--kinds",
            paramLabel = "KIND",
            split = " *, *",
            splitSynopsisLabel = ",",
            description = "Kinds of fault. Default: ${COMPLETION-CANDIDATES}.")
    Set<FaultKind> kinds = EnumSet.allOf(FaultKind.class);

    @Option(
            names = "--gateways",
            paramLabel = "N",
            description =
                    "Gateways, which are killed and switched under their own clients during every round; 0 for none. Default: 2.")
    @Nullable
    Integer gatewayCount;

    @Option(names = "--keep-going", description = "Continue after a round in which a promise was violated.")
    boolean keepGoing;

    @Option(
            names = "--recovery-intervals",
            description = "Leave the workers 3 to 5 s between their faults, and spare one worker in a rebalance storm.")
    boolean recoveryIntervals;

    @Spec
    CommandSpec spec;

    @Override
    public Integer call() throws InterruptedException, IOException {
        prepareLoad(options);
        options.getLoad().useShortRequestTimeout();
        options.setDefaultNodeCounts(NODES_PER_SITE, NODES_PER_SITE);
        if (options.getWorkerCount() < 2) {
            throw new IllegalArgumentException("chaos needs --workers 2 or more");
        }
        if (options.getBrokerCount() < NODES_PER_SITE
                && kinds.stream().anyMatch(kind -> kind.getScope() == FaultKind.Scope.BROKER)) {
            throw new IllegalArgumentException("chaos needs --brokers 3 or more, or --kinds without broker faults");
        }
        if (faultCount < 1 && spec.commandLine().getParseResult().hasMatchedOption("--faults")) {
            throw new IllegalArgumentException("--faults must be at least 1, but is " + faultCount);
        }

        options.setGatewayCount(Objects.requireNonNullElse(gatewayCount, options.supportsGateways() ? 2 : 0));
        options.setTestbedCustomizer(testbed -> testbed.workerIsolation(true)
                .automaticSwitch(true)
                .brokerVersion(getOldestVersionSite(), TestbedOptions.OLDEST_BROKER_VERSION)
                // With old timestamps, brokers then forget the workers' producers between most batches.
                .brokerProperty("producer.id.expiration.check.interval.ms", "1000"));
        try (MemoryDisks disks = new MemoryDisks()) {
            return Experiment.runOnTestbed(
                            options, JvmProfile.SMALL, (experiment, report) -> runScenario(experiment, disks, report))
                    .print(spec.commandLine().getOut(), options.isJson());
        }
    }

    /** Applies the default scale, the seed's kind of records, and a budget in proportion to the load. */
    static void prepareLoad(ExperimentOptions options) {
        options.getLoad().setDefaultScale(DEFAULT_SCALE);
        options.getLoad().validate();
        options.getLoad().selectVariantBySeed();
        options.setDefaultBudget(Math.round(Math.max(options.getLoad().getScale(), DEFAULT_SCALE)
                * ExperimentOptions.BIXBY_BUDGET_BITS_PER_SECOND));
    }

    private int getFaultCount() {
        return faultCount > 0 ? faultCount : kinds.size();
    }

    private String getOldestVersionSite() {
        return Testbed.SITES.get(Math.floorMod(options.getLoad().getSeed(), Testbed.SITES.size()));
    }

    private void runScenario(Experiment experiment, MemoryDisks disks, Report report)
            throws InterruptedException, IOException {
        report.put("seed", Long.toString(options.getLoad().getSeed()));
        report.put("load", options.getLoad().describeVariant());
        report.put("oldest_kafka_site", getOldestVersionSite());
        if (kinds.contains(FaultKind.FULL_DISK)) {
            MemoryDisks.findMountFailure().ifPresent(failure -> {
                kinds.remove(FaultKind.FULL_DISK);
                experiment.printStep("Skipping " + FaultKind.FULL_DISK + ", because " + failure);
                report.put("full_disk_skipped", failure);
            });
        }
        HistoryChecker checker = experiment.getChecker();
        checker.enableOutageSampling();
        MeasurementWindow wholeRun = checker.startWindow();
        report.putFinal("checkpoint_age_max_s", () -> wholeRun.getMaxCheckpointAgeMs() / 1e3);
        report.putFinal("outstanding_count", () -> (double) checker.countOutstanding());
        report.putFinal("move_count", moves::getCompletedCount);
        experiment.startLoad(Duration.ZERO, report);
        try (GatewayRun gateways =
                experiment.getTestbed().getOptions().gatewayCount() > 0 ? new GatewayRun(experiment) : null) {
            runUnderLoad(experiment, disks, gateways, report);
            if (gateways != null) {
                gateways.finish(report, "gateway_");
            }
        }
    }

    private void runUnderLoad(Experiment experiment, MemoryDisks disks, @Nullable GatewayRun gateways, Report report)
            throws InterruptedException {
        if (gateways != null) {
            gateways.startChecking();
        }
        ConcurrentSteps.runAll(List.of(
                () -> experiment.runFor(WARM_UP),
                () -> moves.runRound(experiment, options.getLoad().getSeed())));
        if (getFaultCount() >= MIN_FAULT_COUNT_FOR_ARCHIVES) {
            experiment.printStep("Creating class-data sharing archives");
            experiment.getTestbed().createClassArchives();
        }
        Measurement measurement = new Measurement(experiment);
        RoundRunner runner = new RoundRunner(experiment, disks, !recoveryIntervals);
        GatewayFaults gatewayFaults =
                new GatewayFaults(experiment, gateways, options.getLoad().getSeed());
        try {
            runRounds(experiment, disks, runner, gatewayFaults, report);
        } finally {
            report.put("gateway_fault_counts", gatewayFaults.getFaultCounts());
            report.put("fault_count", runner.getFaultCount());
            report.put("fault_counts", runner.getFaultCounts());
            report.put("duration_s", experiment.getTimeMs() / 1e3);
        }
        if (gateways != null) {
            AutomaticSwitches.reportSwitches(
                    experiment,
                    Stream.concat(runner.getSiteFaults().stream(), moves.getSiteFaults().stream())
                            .toList(),
                    report);
        }
        measurement.stop();
        measurement.reportLoad(report);
    }

    /** These faults have their own plan and are not counted, so the moves do not change what a seed injects otherwise. */
    private void runMovesUnderWorkerFaults(Experiment experiment, MemoryDisks disks, long seed)
            throws InterruptedException {
        Set<FaultKind> workerKinds = kinds.stream()
                .filter(kind -> kind.getScope() == FaultKind.Scope.WORKERS)
                .collect(Collectors.toSet());
        List<List<Fault>> faults = new FaultPlan(seed, workerKinds, Integer.MAX_VALUE, true).planRound();
        RoundRunner runner = new RoundRunner(experiment, disks, !recoveryIntervals);
        ConcurrentSteps.runAll(List.of(() -> moves.runRound(experiment, seed), () -> runner.injectFaults(faults)));
        runner.waitForRecovery();
    }

    private void runRounds(
            Experiment experiment, MemoryDisks disks, RoundRunner runner, GatewayFaults gatewayFaults, Report report)
            throws InterruptedException {
        HistoryChecker checker = experiment.getChecker();
        DoubleSummaryStatistics convergenceSeconds = new DoubleSummaryStatistics();
        DoubleSummaryStatistics loadAverages = new DoubleSummaryStatistics();
        report.putFinal("convergence_max_s", convergenceSeconds::getMax);
        report.putFinal("system_load_average_mean", loadAverages::getAverage);
        report.putFinal("system_load_average_max", loadAverages::getMax);
        FaultPlan plan = new FaultPlan(options.getLoad().getSeed(), kinds, getFaultCount(), faultCount > 0);
        for (List<List<Fault>> round = plan.planRound(); !round.isEmpty(); round = plan.planRound()) {
            MeasurementWindow window = checker.startWindow();
            int previousFaultCount = runner.getFaultCount();
            List<List<Fault>> faults = round;
            gatewayFaults.injectDuring(() -> runner.injectFaults(faults));
            double seconds = runner.waitForRecovery() / 1e3;
            gatewayFaults.waitForRecovery();
            if (moves.isEnabled()
                    && runner.getFaultCount() / FAULTS_PER_MOVE_ROUND > previousFaultCount / FAULTS_PER_MOVE_ROUND) {
                runMovesUnderWorkerFaults(experiment, disks, options.getLoad().getSeed() + runner.getFaultCount());
            }
            window.stop();
            double loadAverage = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
            convergenceSeconds.accept(seconds);
            loadAverages.accept(loadAverage);
            experiment.printStep(String.format(
                    Locale.ROOT,
                    "%d faults at %.1f s (%s): copies current after %.1f s, checkpoint age %.1f s, load average %.0f",
                    runner.getFaultCount(),
                    experiment.getTimeMs() / 1e3,
                    FaultContext.getLogTime(),
                    seconds,
                    window.getMaxCheckpointAgeMs() / 1e3,
                    loadAverage));
            checker.drainRecentViolations().forEach(experiment::printStep);
            if (checker.getViolationCount() > 0 && !keepGoing) {
                return;
            }
        }
    }
}
