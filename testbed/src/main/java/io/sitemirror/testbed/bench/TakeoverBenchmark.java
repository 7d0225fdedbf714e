package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.MeasurementWindow;
import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.testbed.launcher.Testbed;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.IsolationLevel;
import picocli.CommandLine.Command;

@Command(
        name = "takeover",
        description = "Stalls and duplicates when Harbor's workers are killed, paused and restarted in turn.")
final class TakeoverBenchmark extends Benchmark {
    private static final String SITE = Testbed.HARBOR;
    private static final Duration STALL_DETECTION = Duration.ofSeconds(3);
    private static final int STALL_THRESHOLD_MS = 1_000;

    private int maxStallMs;

    @Override
    void prepareOptions() {
        options.workerCount = Objects.requireNonNullElse(options.workerCount, 3);
        if (!sites.isEmpty() || options.workerCount < 2) {
            throw new IllegalArgumentException(
                    "bench takeover needs its own testbed with --workers 2 or more; with --sites, stop a worker during bench steady and read copy_lag_max_ms");
        }
    }

    @Override
    void measure(Experiment experiment, Report report) throws InterruptedException {
        Testbed testbed = experiment.getTestbed();
        HistoryChecker checker = experiment.getChecker();
        experiment.getWorkload().setPreciseLag(true);
        experiment.runFor(STALL_DETECTION);
        Measurement total = new Measurement(experiment);

        MeasurementWindow window = checker.startWindow();
        runStep(experiment, "Sending SIGKILL to worker 0", () -> testbed.killWorker(SITE, 0));
        report.put("sigkill", summarizeStalls(checker, window));

        window = checker.startWindow();
        runStep(experiment, "Starting worker 0", () -> testbed.startWorker(SITE, 0));
        report.put("rejoin", summarizeStalls(checker, window));

        window = checker.startWindow();
        runStep(experiment, "Sending SIGSTOP to worker 1", () -> testbed.pauseWorker(SITE, 1));
        experiment.runFor(STALL_DETECTION);
        runStep(experiment, "Sending SIGCONT to the replaced worker 1", () -> testbed.resumeWorker(SITE, 1));
        report.put("sigstop", summarizeStalls(checker, window));

        window = checker.startWindow();
        for (int index = 0; index < options.getWorkerCount(); index++) {
            int workerIndex = index;
            runStep(experiment, "Restarting worker " + index + " with SIGTERM", () -> {
                testbed.stopWorker(SITE, workerIndex);
                testbed.startWorker(SITE, workerIndex);
            });
        }
        report.put("rolling_restart", summarizeStalls(checker, window));

        total.stop();
        report.put("stall_max_s", maxStallMs / 1e3);
        report.putFinal("duplicate_count", () -> (double) checker.getDuplicateCount(IsolationLevel.READ_UNCOMMITTED));
        report.putFinal("duplicate_count_read_committed", () ->
                (double) checker.getDuplicateCount(IsolationLevel.READ_COMMITTED));
        total.reportLoad(report);
    }

    private static void runStep(Experiment experiment, String description, Runnable fault) throws InterruptedException {
        experiment.printStep(description);
        fault.run();
        experiment.runFor(STALL_DETECTION);
        experiment.waitUntilCopiesAreCurrent();
        experiment.runFor(STALL_DETECTION);
    }

    /** With three or more workers, the median partition of the site's flows belongs to a worker without a fault. */
    private Map<String, Double> summarizeStalls(HistoryChecker checker, MeasurementWindow window) {
        window.stop();
        int site = checker.getSites().indexOf(SITE);
        IntArrayList stallsMs = new IntArrayList();
        int otherFlowsStallMs = 0;
        for (PartitionHistory partition : checker.getPartitions()) {
            for (int target = 0; target < checker.getSites().size(); target++) {
                if ((target == site) != (partition.getOrigin() == site)) {
                    stallsMs.add(window.getMaxLagMs(partition, target));
                } else {
                    otherFlowsStallMs = Math.max(otherFlowsStallMs, window.getMaxLagMs(partition, target));
                }
            }
        }
        stallsMs.sort(null);
        maxStallMs = Math.max(maxStallMs, Math.max(stallsMs.topInt(), otherFlowsStallMs));
        Map<String, Double> summary = new LinkedHashMap<>();
        summary.put("stall_max_s", stallsMs.topInt() / 1e3);
        summary.put("stall_median_s", stallsMs.getInt(stallsMs.size() / 2) / 1e3);
        summary.put(
                "stalled_partition_ratio",
                (double) stallsMs.intStream()
                                .filter(stallMs -> stallMs > STALL_THRESHOLD_MS)
                                .count()
                        / stallsMs.size());
        summary.put("other_flows_stall_max_s", otherFlowsStallMs / 1e3);
        summary.put("checkpoint_age_max_s", window.getMaxCheckpointAgeMs() / 1e3);
        return summary;
    }
}
