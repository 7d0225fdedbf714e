package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.MeasurementWindow;
import io.sitemirror.testbed.checker.OutageLog;
import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.Testbed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What all benchmarks share: the options, the warm-up, the checkpoint age and the report. */
abstract class Benchmark implements Callable<Integer> {
    /** One period of the load's bursts and two commit intervals: the shortest interval with the mean load. */
    static final Duration LOAD_PERIOD = Duration.ofSeconds(10);

    static final Duration EXTERNAL_OUTAGE_TIMEOUT = Duration.ofHours(2);

    @Mixin
    ExperimentOptions options = new ExperimentOptions();

    @Option(
            names = "--warm-up",
            paramLabel = "DURATION",
            description = "Time under load before measuring. Default: 30s.")
    Duration warmUp = Duration.ofSeconds(30);

    @Option(
            names = "--sites",
            paramLabel = "SITE=HOST:PORT",
            split = ",",
            description = "Use the already mirrored clusters north, east and harbor instead of a testbed.")
    Map<String, String> sites = new LinkedHashMap<>();

    @Option(
            names = "--outage-file",
            paramLabel = "FILE",
            description = "With --sites: a file to which you append 'begin|end link|site|PHASE SITE' for each outage.")
    @Nullable
    Path outageFile;

    @Spec
    CommandSpec spec;

    @Override
    public Integer call() throws InterruptedException, IOException {
        options.load.validate();
        if (!sites.isEmpty() && !sites.keySet().equals(Set.copyOf(Testbed.SITES))) {
            throw new IllegalArgumentException("--sites must name " + Testbed.SITES + ", but names " + sites.keySet());
        }
        prepareOptions();

        Report report = sites.isEmpty()
                ? Experiment.runOnTestbed(options, JvmProfile.BENCHMARK, this::runScenario)
                : Experiment.runOnSites(options, sites, outageFile, this::runScenario);
        return report.print(spec.commandLine().getOut(), options.json);
    }

    /** Applies the scenario's defaults, and throws {@link IllegalArgumentException} for options that it cannot use. */
    void prepareOptions() {}

    /** Runs the scenario on the warmed-up load and adds its figures to {@code report}. */
    abstract void measure(Experiment experiment, Report report) throws InterruptedException, IOException;

    void requireOutageSource() {
        if (!sites.isEmpty() && outageFile == null) {
            throw new IllegalArgumentException("bench " + spec.name() + " with --sites needs --outage-file");
        }
    }

    /** The start and end of an outage. */
    record Outage(int beginMs, int endMs) {}

    /** Cuts Harbor's link for {@code duration}, or waits for an external outage of it; returns as the link returns. */
    static Outage runHarborOutage(Experiment experiment, Duration duration) throws InterruptedException {
        if (experiment.hasTestbed()) {
            experiment.printStep("Cutting Harbor's link for " + duration.toSeconds() + " s");
            SiteFaults faults = new SiteFaults(experiment);
            faults.cutSite(Testbed.HARBOR);
            int beginMs = experiment.getTimeMs();
            experiment.runFor(duration);
            experiment.printStep("Healing Harbor's link");
            return new Outage(beginMs, faults.healSite(Testbed.HARBOR));
        }
        experiment.printStep("Waiting for 'begin link harbor' and 'end link harbor' in the outage file");
        OutageLog outages = experiment.getChecker().getOutages();
        int harbor = experiment.getChecker().getSites().indexOf(Testbed.HARBOR);
        experiment.waitUntil(
                "the outage begins",
                EXTERNAL_OUTAGE_TIMEOUT,
                () -> outages.getBeginMs(OutageLog.Kind.LINK, harbor) != OutageLog.NEVER);
        int beginMs = outages.getBeginMs(OutageLog.Kind.LINK, harbor);
        experiment.waitUntil(
                "the outage ends",
                EXTERNAL_OUTAGE_TIMEOUT,
                () -> outages.getEndMs(OutageLog.Kind.LINK, harbor) != OutageLog.NEVER);
        return new Outage(beginMs, outages.getEndMs(OutageLog.Kind.LINK, harbor));
    }

    private void runScenario(Experiment experiment, Report report) throws InterruptedException, IOException {
        report.put("scenario", spec.name());
        report.put("replicator", experiment.hasTestbed() ? options.replicator.toString() : "external");
        report.put("scale", options.load.getScale());
        report.put("payload", options.load.getPayload());
        report.put("seed", Long.toString(options.load.getSeed()));
        experiment.startLoad(warmUp, report);
        putCheckpointFigures(experiment.getChecker().startWindow(), report);
        measure(experiment, report);
    }

    void putCheckpointFigures(MeasurementWindow window, Report report) {
        report.putFinal("checkpoint_age_p50_s", () -> window.getCheckpointAgeMs(50) / 1e3);
        report.putFinal("checkpoint_age_p99_s", () -> window.getCheckpointAgeMs(99) / 1e3);
        boolean hasGroups = options.load.getGroupCount() > 0;
        report.putFinal("checkpoint_age_max_s", () -> hasGroups ? window.getMaxCheckpointAgeMs() / 1e3 : Double.NaN);
        report.putFinal(
                "checkpoint_age_confirmed_max_s",
                () -> hasGroups ? window.getMaxConfirmedCheckpointAgeMs() / 1e3 : Double.NaN);
        report.putFinal(
                "checker_lateness_max_s", () -> hasGroups ? window.getMaxObservationLatenessMs() / 1e3 : Double.NaN);
        report.putFinal(
                "translation_error_max", () -> hasGroups ? (double) window.getMaxTranslationError() : Double.NaN);
        report.putFinalText("translation_error_position", window::getMaxTranslationErrorPosition);
        report.putFinal(
                "late_clamp_distance_max", () -> hasGroups ? (double) window.getMaxLateClampDistance() : Double.NaN);
    }
}
