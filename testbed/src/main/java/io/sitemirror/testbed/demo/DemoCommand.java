package io.sitemirror.testbed.demo;

import static io.sitemirror.testbed.launcher.Testbed.HARBOR;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.bench.ExperimentOptions;
import io.sitemirror.testbed.bench.GatewayRun;
import io.sitemirror.testbed.bench.Measurement;
import io.sitemirror.testbed.bench.NorthOutage;
import io.sitemirror.testbed.bench.Report;
import io.sitemirror.testbed.bench.SiteFaults;
import io.sitemirror.testbed.bench.SurvivorFill;
import io.sitemirror.testbed.checker.MeasurementWindow;
import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the main job on three local sites: a link outage, a worker crash, a dark site, failover and failback. */
@Command(
        name = "demo",
        description =
                "Mirror three local sites through a link outage, a worker crash and a site failure, and check every promise. The default --scale is 0.02; below 8 cores, the default load has the same bytes in fewer records.")
public final class DemoCommand implements Callable<Integer> {
    private static final double DEFAULT_SCALE = 0.02;
    private static final double MAX_SMALL_JVM_SCALE = 0.05;
    private static final Duration SURVIVOR_LAG = Duration.ofSeconds(4);

    private static final int MIN_CORE_COUNT_FOR_DEFAULT_LOAD = 8;

    /** Requests cost the CPU time, and bytes fill the budget. */
    private static final Map<String, Object> SMALL_MACHINE_OPTIONS = Map.of(
            "--scale",
            DEFAULT_SCALE,
            "--record-size",
            100_000,
            "--partitions",
            4,
            "--groups",
            18,
            "--worker-yaml",
            "replication: {shards: 2}");

    @Mixin
    ExperimentOptions options = new ExperimentOptions();

    @Option(names = "--outage", paramLabel = "DURATION", description = "Length of Harbor's link outage. Default: 20s.")
    Duration outageDuration = Duration.ofSeconds(20);

    @Option(
            names = "--step-interval",
            paramLabel = "DURATION",
            description = "Undisturbed time between the steps. Default: 8s.")
    Duration stepInterval = Duration.ofSeconds(8);

    @Spec
    CommandSpec spec;

    @Override
    public Integer call() throws InterruptedException, IOException {
        options.getLoad().setDefaultScale(DEFAULT_SCALE);
        reduceDefaultLoadOnSmallMachine();
        options.getLoad().validate();

        if (options.getWorkerCount() < 2) {
            throw new IllegalArgumentException("demo kills a worker, so it needs --workers 2 or more");
        }
        double scale = options.getLoad().getScale();
        options.setDefaultBudget(
                Math.round(Math.max(scale, DEFAULT_SCALE) * ExperimentOptions.BIXBY_BUDGET_BITS_PER_SECOND));
        options.setGatewayCount(options.supportsGateways() ? 1 : 0);
        JvmProfile profile = scale <= MAX_SMALL_JVM_SCALE ? JvmProfile.SMALL : JvmProfile.BENCHMARK;
        return Experiment.runOnTestbed(options, profile, this::runScenario)
                .print(spec.commandLine().getOut(), options.isJson());
    }

    private void reduceDefaultLoadOnSmallMachine() {
        if (Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT_FOR_DEFAULT_LOAD
                && Stream.concat(SMALL_MACHINE_OPTIONS.keySet().stream(), Stream.of("--rate", "--broker-property"))
                        .noneMatch(spec.commandLine().getParseResult()::hasMatchedOption)) {
            spec.commandLine()
                    .getErr()
                    .println("Fewer than " + MIN_CORE_COUNT_FOR_DEFAULT_LOAD
                            + " cores are available; using a lighter load: " + new TreeMap<>(SMALL_MACHINE_OPTIONS));
            SMALL_MACHINE_OPTIONS.forEach((name, value) -> spec.findOption(name).setValue(value));
            options.setTestbedCustomizer(builder -> builder.brokerProperty("offsets.topic.num.partitions", "2")
                    .brokerProperty("transaction.state.log.num.partitions", "1"));
        }
    }

    private void runScenario(Experiment experiment, Report report) throws InterruptedException {
        MeasurementWindow wholeRun = experiment.getChecker().startWindow();
        report.putFinal("checkpoint_age_max_s", () -> wholeRun.getMaxCheckpointAgeMs() / 1e3);
        report.putFinal("translation_error_max", () -> (double) wholeRun.getMaxTranslationError());
        report.putFinal("late_clamp_distance_max", () -> (double) wholeRun.getMaxLateClampDistance());
        experiment.startLoad(stepInterval, report);
        Measurement measurement = new Measurement(experiment);
        SiteFaults faults = new SiteFaults(experiment);
        try (GatewayRun gateway = options.supportsGateways() ? new GatewayRun(experiment) : null) {
            runLinkOutage(experiment, faults, report);
            runSiteOutage(experiment, gateway, report);
        }
        measurement.stop();
        measurement.reportLoad(report);
    }

    private void runSiteOutage(Experiment experiment, @Nullable GatewayRun gateway, Report report)
            throws InterruptedException {
        if (gateway != null) {
            gateway.startChecking();
        }
        experiment.printStep("Cutting Harbor's link for " + SURVIVOR_LAG.toSeconds()
                + " s, and killing all of North before it returns");
        CompletableFuture<Void> northDark = new CompletableFuture<>();
        CompletableFuture<Void> routeSwitch = northDark.thenRunAsync(() -> {
            if (gateway != null) {
                experiment.printStep("Running 'sitemirror switch --to east' for the gateway's clients");
                experiment.getTestbed().switchRoute(Testbed.EAST, false);
            }
        });
        SurvivorFill fill =
                SurvivorFill.loseSite(experiment, Testbed.NORTH, HARBOR, SURVIVOR_LAG, () -> northDark.complete(null));
        experiment.printStep("Harbor copied North's records from East: " + fill.describe());
        fill.addTo(report);
        TopicAdmin.getResult(routeSwitch);
        NorthOutage.runAfterStop(experiment, stepInterval, report);
        if (gateway != null) {
            gateway.waitForMembers(Testbed.EAST);
            double pauseSeconds = gateway.takeMaxPauseSeconds();
            experiment.printStep(String.format(
                    Locale.ROOT,
                    "The gateway's consumers moved to East without a restart; their longest pause was %.1f s",
                    pauseSeconds));
            report.put("gateway_pause_max_s", pauseSeconds);
            gateway.finish(report, "gateway_");
        }
    }

    private void runLinkOutage(Experiment experiment, SiteFaults faults, Report report) throws InterruptedException {
        experiment.printStep("Cutting Harbor's link for " + outageDuration.toSeconds() + " s; all sites keep writing");
        faults.cutSite(HARBOR);
        experiment.runFor(outageDuration);
        long backlog = experiment.getLastSample().backlog();
        experiment.printStep(String.format(Locale.ROOT, "Healing the link with a backlog of %,d records", backlog));
        int healMs = faults.healSite(HARBOR);
        experiment.waitUntil(
                "a fifth of the backlog is copied",
                outageDuration.plusMinutes(1),
                () -> experiment.getLastSample().backlog() <= 0.8 * backlog);
        experiment.printStep("Killing one of Harbor's workers during the backlog");
        experiment.getTestbed().killWorker(HARBOR, 0);
        double recoverySeconds = (experiment.waitUntilCopiesAreCurrent() - healMs) / 1e3;
        report.put("recovery_s", recoverySeconds);
        experiment.printStep(String.format(
                Locale.ROOT,
                "All copies are current %.1f s after the link returned; restarting the worker",
                recoverySeconds));
        experiment.getTestbed().startWorker(HARBOR, 0);
        experiment.runFor(stepInterval);
    }
}
