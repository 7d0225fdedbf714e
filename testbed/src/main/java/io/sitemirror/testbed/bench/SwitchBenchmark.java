package io.sitemirror.testbed.bench;

import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;

import java.time.Duration;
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

    @Override
    void prepareOptions() {
        if (!sites.isEmpty() || memberCount < GROUP_SIZE || memberCount % GROUP_SIZE != 0) {
            throw new IllegalArgumentException(
                    "bench switch needs its own testbed, and --members must be a positive multiple of " + GROUP_SIZE);
        }
        options.setGatewayCount(1);
        options.setTestbedCustomizer(testbed -> testbed.automaticSwitch(!manualSwitch));
    }

    @Override
    void measure(Experiment experiment, Report report) throws InterruptedException {
        int partitionRate = Math.max(1, Math.min(MAX_PARTITION_RATE, MAX_DELIVERY_RATE / memberCount));
        Measurement measurement = new Measurement(experiment);
        try (GatewayRun run =
                new GatewayRun(experiment, memberCount / GROUP_SIZE, GROUP_SIZE, GROUP_SIZE * partitionRate)) {
            run.startChecking();
            experiment.runFor(LOAD_PERIOD.multipliedBy(2));
            report.put("steady_pause_max_s", run.takeMaxPauseSeconds());

            experiment.printStep("Killing all of North; the route then moves to East");
            new SiteFaults(experiment).stopSite(NORTH);
            measureSwitch(experiment, run, EAST, report, "");
            NorthOutage.runAfterStop(experiment, LOAD_PERIOD, report);
            report.put("site_return_pause_max_s", run.takeMaxPauseSeconds());

            experiment.printStep("Switching the route back to North");
            measureSwitch(experiment, run, NORTH, report, "failback_");
            run.finish(report, "");
        }
        measurement.stop();
        measurement.reportLoad(report);
    }

    /** Members read on from their positions in memory before they rejoin, so the pause is taken after both. */
    private void measureSwitch(Experiment experiment, GatewayRun run, String site, Report report, String fieldPrefix)
            throws InterruptedException {
        int startMs = experiment.getTimeMs();
        if (manualSwitch || site.equals(NORTH)) {
            experiment.getTestbed().switchRoute(site, false);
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
