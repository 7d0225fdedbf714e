package io.sitemirror.testbed.bench;

import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;

import io.sitemirror.testbed.launcher.GatewayRoute;
import io.sitemirror.testbed.launcher.Testbed;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "switch",
        description =
                "Pauses, skips and repeats of running stock clients when North goes dark and their route is switched.")
final class SwitchBenchmark extends Benchmark {
    private static final int GROUP_SIZE = 4;

    /** The interval between a partition's records is the resolution of the pause. */
    private static final int MAX_PARTITION_RATE = 10;

    /** Each delivery is a fetch, and the members run on the cores that they measure. */
    private static final int MAX_DELIVERY_RATE = 1_000;

    @Option(
            names = "--members",
            paramLabel = "N",
            description = "Consumers behind the gateway, in groups of " + GROUP_SIZE + ". Default: ${DEFAULT-VALUE}.")
    int memberCount = 32;

    @Option(
            names = "--manual-switch",
            description = "Run 'sitemirror switch' at once, instead of waiting for the automatic switch.")
    boolean manualSwitch;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description =
                    "With --sites: the configuration of a gateway of the route 'default', which runs on this machine with its default ports.")
    @Nullable
    Path configFile;

    @Override
    void prepareOptions() {
        if (memberCount < GROUP_SIZE || memberCount % GROUP_SIZE != 0) {
            throw new IllegalArgumentException(
                    "--members must be a positive multiple of " + GROUP_SIZE + ", but is " + memberCount);
        }
        if (sites.isEmpty() != (configFile == null)) {
            throw new IllegalArgumentException("bench switch needs both --sites and --config, or neither");
        }
        if (configFile != null
                && GatewayRoute.forLocalGateway(configFile).fetchStatus().isEmpty()) {
            throw new IllegalArgumentException("no gateway answers on this machine; start 'sitemirror gateway --config "
                    + configFile + " --route " + Testbed.ROUTE + "'");
        }
        requireOutageSource();
        options.setGatewayCount(1);
        options.setTestbedCustomizer(testbed -> testbed.automaticSwitch(!manualSwitch));
    }

    @Override
    void measure(Experiment experiment, Report report) throws InterruptedException {
        int partitionRate = Math.max(1, Math.min(MAX_PARTITION_RATE, MAX_DELIVERY_RATE / memberCount));
        GatewayRoute route = configFile == null
                ? GatewayRoute.forTestbed(experiment.getTestbed())
                : GatewayRoute.forLocalGateway(configFile);
        Measurement measurement = new Measurement(experiment);
        try (GatewayRun run = new GatewayRun(
                experiment,
                experiment.hasTestbed() ? experiment.getTestbed().getBootstrapServers() : sites,
                route,
                memberCount / GROUP_SIZE,
                GROUP_SIZE,
                GROUP_SIZE * partitionRate)) {
            run.startChecking();
            waitBeforeOutage(experiment);
            report.put("steady_pause_max_s", run.takeMaxPauseSeconds());
            if (experiment.hasTestbed()) {
                experiment.printStep("Killing all of North; the route then moves to East");
                new SiteFaults(experiment).stopSite(NORTH);
            }
            measureSwitch(experiment, run, route, EAST, report, "");
            endOutage(experiment, report);
            report.put("site_return_pause_max_s", run.takeMaxPauseSeconds());

            experiment.printStep("Switching the route back to North");
            measureSwitch(experiment, run, route, NORTH, report, "failback_");
            run.finish(report, "");
        }
        route.fetchStatus().ifPresent(status -> report.put("switch_count", status.generation() - 1));
        measurement.stop();
        measurement.reportLoad(report);
    }

    private static void waitBeforeOutage(Experiment experiment) throws InterruptedException {
        if (experiment.hasTestbed()) {
            experiment.runFor(LOAD_PERIOD.multipliedBy(2));
        } else {
            experiment.printStep("Waiting for 'begin site north' in the outage file");
            experiment.waitUntil("the outage of North begins", EXTERNAL_OUTAGE_TIMEOUT, () -> isNorthDark(experiment));
        }
    }

    private static void endOutage(Experiment experiment, Report report) throws InterruptedException {
        if (experiment.hasTestbed()) {
            NorthOutage.runAfterStop(experiment, LOAD_PERIOD, report);
        } else {
            experiment.printStep("Waiting for 'end site north' in the outage file");
            experiment.waitUntil("the outage of North ends", EXTERNAL_OUTAGE_TIMEOUT, () -> !isNorthDark(experiment));
            experiment.runFor(LOAD_PERIOD);
        }
    }

    private static boolean isNorthDark(Experiment experiment) {
        return experiment
                .getChecker()
                .getOutages()
                .isDark(experiment.getChecker().getSites().indexOf(NORTH));
    }

    /** A switch that fails makes the run fail, which still goes on to check the records. */
    private void measureSwitch(
            Experiment experiment, GatewayRun run, GatewayRoute route, String site, Report report, String fieldPrefix)
            throws InterruptedException {
        try {
            switchRoute(experiment, run, route, site, report, fieldPrefix);
        } catch (Experiment.StepTimeoutException | IllegalStateException e) {
            experiment.printStep(String.valueOf(e.getMessage()));
            report.setError(String.valueOf(e.getMessage()));
        }
    }

    /** Members read on from their positions in memory before they rejoin, so the pause is taken after both. */
    private void switchRoute(
            Experiment experiment, GatewayRun run, GatewayRoute route, String site, Report report, String fieldPrefix)
            throws InterruptedException {
        int startMs = experiment.getTimeMs();
        if (manualSwitch || site.equals(NORTH)) {
            route.switchTo(site, false);
        } else {
            experiment.waitUntil(
                    "the route has moved to " + site, Experiment.STEP_TIMEOUT, () -> site.equals(run.findActiveSite()));
        }
        report.put(fieldPrefix + "switch_s", (experiment.getTimeMs() - startMs) / 1e3);
        run.waitForMembers(site);
        report.put(fieldPrefix + "rejoin_max_s", (experiment.getTimeMs() - startMs) / 1e3);
        run.waitForProgress();
        experiment.runFor(Duration.ofSeconds(2));
        report.put(fieldPrefix + "pause_max_s", run.takeMaxPauseSeconds());
        experiment.printStep("All members have joined at %s after %s s; the longest pause was %s s"
                .formatted(
                        site,
                        report.formatFigure(fieldPrefix + "rejoin_max_s"),
                        report.formatFigure(fieldPrefix + "pause_max_s")));
    }
}
