package io.sitemirror.testbed.bench;

import static io.sitemirror.testbed.bench.Measurement.BROKERS;
import static io.sitemirror.testbed.bench.Measurement.WORKERS;

import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.load.LoadOptions;
import io.sitemirror.testbed.load.Workload;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "positions",
        description = "Checkpoint age, traffic, CPU and translation error; then all of North's groups move at once.")
final class PositionsBenchmark extends Benchmark {
    private static final Duration PROCESSING_DELAY = Duration.ofSeconds(14);
    private static final Duration TRANSITION = Duration.ofSeconds(2);

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "Length of the measurement under the full load. Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Override
    void measure(Experiment experiment, Report report) throws InterruptedException {
        experiment.printStep("Measuring for " + duration.toSeconds() + " s");
        Measurement loaded = Measurement.measureFor(experiment, duration);
        report.put("checkpoint_age_p99_full_load_s", loaded.getWindow().getCheckpointAgeMs(99) / 1e3);
        loaded.reportLoad(report);

        experiment.printStep("Moving North's groups to East and Harbor");
        int moveStartMs = experiment.getTimeMs();
        report.putMove("move", experiment.moveGroups(Testbed.NORTH, List.of(Testbed.EAST, Testbed.HARBOR)));
        report.put("move_s", (experiment.getTimeMs() - moveStartMs) / 1e3);
        experiment.runFor(LOAD_PERIOD);
        experiment.printStep("Moving them back");
        report.putMove("move_back", experiment.moveGroups(Testbed.NORTH, List.of(Testbed.NORTH)));
        measurePositionCost(experiment, report);
    }

    /**
     * The link is encrypted, so its byte counts cannot be split by content. Instead the groups fall behind, the
     * producers pause, and everything that the replicator does while the groups catch up is due to positions.
     */
    private static void measurePositionCost(Experiment experiment, Report report) throws InterruptedException {
        Workload workload = experiment.getWorkload();
        experiment.printStep("Measuring advancing positions without records");
        workload.setProcessingDelay(PROCESSING_DELAY);
        experiment.runFor(
                PROCESSING_DELAY.plusMillis(LoadOptions.COMMIT_INTERVAL_MS).minus(TRANSITION));
        workload.setProducersPaused(true);
        experiment.runFor(TRANSITION);
        Measurement advancing = Measurement.measureFor(experiment, LOAD_PERIOD);

        experiment.printStep("Measuring idle groups");
        workload.removeProcessingDelays();
        experiment.runFor(TRANSITION.plusMillis(LoadOptions.COMMIT_INTERVAL_MS));
        Measurement idle = Measurement.measureFor(experiment, Duration.ofMillis(LoadOptions.COMMIT_INTERVAL_MS));

        int siteCount = Testbed.SITES.size();
        report.put("checkpoint_mbit_s", advancing.getMaxMegabitsPerSecond());
        report.put("checkpoint_positions_per_s", advancing.getCounts().changedPositions() / advancing.getSeconds());
        report.put("checkpoint_idle_mbit_s", idle.getMaxMegabitsPerSecond());
        report.put("worker_cores_per_site_for_positions", advancing.getCores(WORKERS) / siteCount);
        report.put("worker_cores_per_site_for_idle_groups", idle.getCores(WORKERS) / siteCount);
        report.put(
                "broker_cores_per_site_for_positions",
                (advancing.getCores(BROKERS) - idle.getCores(BROKERS)) / siteCount);
    }
}
