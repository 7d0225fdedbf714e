package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.launcher.Testbed;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "failures",
        description = "Checkpoint age and copy stalls while North's brokers fail, and when North returns."
                + " --brokers applies to North only (default: 3), and the default --scale is 0.05.")
final class FailuresBenchmark extends Benchmark {
    private static final double DEFAULT_SCALE = 0.05;
    private static final int REPLICATION_FACTOR = 3;

    @Option(
            names = "--phases",
            paramLabel = "PHASE",
            split = " *, *",
            splitSynopsisLabel = ",",
            description = "Phases to run, in this order; one may repeat. Default: ${COMPLETION-CANDIDATES}.")
    List<Failure.Phase> phases = List.of(Failure.Phase.values());

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "Undisturbed time before the phases. Default: 20s.")
    Duration duration = Duration.ofSeconds(20);

    @Option(names = "--outage", paramLabel = "DURATION", description = "How long North stays dark. Default: 20s.")
    Duration outageDuration = Duration.ofSeconds(20);

    @Override
    public Integer call() throws InterruptedException, IOException {
        options.load.setDefaultScale(DEFAULT_SCALE);
        return super.call();
    }

    @Override
    void prepareOptions() {
        requireOutageSource();
        options.setDefaultNodeCounts(REPLICATION_FACTOR, options.getWorkerCount());
        if (options.getBrokerCount() < REPLICATION_FACTOR || options.load.getGroupCount() == 0) {
            throw new IllegalArgumentException("bench failures needs --brokers 3 or more, and at least one group");
        }
        options.setTestbedCustomizer(testbed -> testbed.singleBrokerSites(Testbed.EAST, Testbed.HARBOR));
        options.load.enableTransactions();
        options.load.useShortRequestTimeout();
    }

    @Override
    void measure(Experiment experiment, Report report) throws InterruptedException {
        experiment.getChecker().enablePreciseAge();
        experiment.getWorkload().setPreciseLag(true);
        // Observations that are already scheduled have the longer interval.
        experiment.runFor(Duration.ofSeconds(2));
        try (ConnectionSampler connections = new ConnectionSampler(experiment)) {
            Measurement undisturbed = Measurement.measureFor(experiment, duration);
            Map<String, Double> figures = new LinkedHashMap<>();
            figures.put("checkpoint_age_max_s", undisturbed.getWindow().getMaxCheckpointAgeMs() / 1e3);
            figures.put("copy_stall_max_s", undisturbed.getWindow().getMaxLagMs() / 1e3);
            figures.put("broker_connections_max", connections.getMaxCount());
            putPhase(experiment, report, "undisturbed", figures);
            undisturbed.reportLoad(report);
            runPhases(experiment, report);
            report.put("broker_connections_max", connections.getMaxCount());
        }
    }

    private void runPhases(Experiment experiment, Report report) throws InterruptedException {
        Map<Failure.Phase, Integer> runCounts = new EnumMap<>(Failure.Phase.class);
        Map<Failure.Phase, Double> maxTransactionSeconds = new EnumMap<>(Failure.Phase.class);
        for (Failure.Phase phase : phases) {
            Failure failure;
            Map<String, Double> figures;
            if (experiment.hasTestbed()) {
                FailureInjector injector = new FailureInjector(experiment, outageDuration);
                failure = injector.planFailure(phase);
                experiment.printStep("Starting " + phase);
                figures =
                        new FailureObserver(experiment, failure).measureFailure(() -> injector.startInjection(failure));
            } else {
                failure = waitForAnnouncement(experiment);
                figures = new FailureObserver(experiment, failure)
                        .measureFailure(() -> experiment.printStep("Ready for " + failure.phase()));
            }
            int runCount = runCounts.merge(failure.phase(), 1, Integer::sum);
            putPhase(experiment, report, failure.phase() + (runCount == 1 ? "" : "_" + runCount), figures);
            maxTransactionSeconds.merge(
                    failure.phase(), figures.getOrDefault("transaction_max_s", Double.NaN), Math::max);
        }
        report.put(
                "transaction_slowdown",
                maxTransactionSeconds.getOrDefault(Failure.Phase.SITE_RETURN, Double.NaN)
                        / maxTransactionSeconds.getOrDefault(Failure.Phase.SITE_RETURN_WITHOUT_WORKERS, Double.NaN));
    }

    private static Failure waitForAnnouncement(Experiment experiment) throws InterruptedException {
        experiment.printStep("Waiting for 'begin PHASE SITE' in the outage file");
        Queue<Failure> failures = experiment.getAnnouncedFailures();
        experiment.waitUntil("a phase begins", EXTERNAL_OUTAGE_TIMEOUT, () -> !failures.isEmpty());
        return failures.remove();
    }

    private static void putPhase(Experiment experiment, Report report, String name, Map<String, Double> figures) {
        report.put(name, figures);
        experiment.printStep(name + " " + report.formatFigure(name));
        experiment.getChecker().drainRecentViolations().forEach(experiment::printStep);
    }
}
