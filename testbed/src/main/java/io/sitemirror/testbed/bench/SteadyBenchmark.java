package io.sitemirror.testbed.bench;

import static io.sitemirror.testbed.bench.Measurement.BROKERS;
import static io.sitemirror.testbed.bench.Measurement.WORKERS;

import io.sitemirror.testbed.bench.HarborLink.Direction;
import io.sitemirror.testbed.checker.LagSample;
import io.sitemirror.testbed.launcher.Testbed;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "steady", description = "Copy lag, CPU, memory and link bytes without faults.")
final class SteadyBenchmark extends Benchmark {
    private static final Duration TRANSITION = Duration.ofSeconds(3);

    @Option(names = "--duration", paramLabel = "DURATION", description = "Length of the measurement. Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Option(
            names = "--no-cpu-breakdown",
            description = "Omit the 30 s that separate the CPU for records from that for positions and for the load.")
    boolean noCpuBreakdown;

    @Override
    void measure(Experiment experiment, Report report) throws InterruptedException {
        experiment.getWorkload().startLagProbes();
        experiment.runFor(TRANSITION);
        experiment.printStep("Measuring for " + duration.toSeconds() + " s");
        int startMs = experiment.getTimeMs();
        Measurement steady = Measurement.measureFor(experiment, duration);
        // Harbor's link carries four flows, each with one of the three sites' records.
        double harborPayloadBytes = steady.getCounts().payloadBytes() * (options.load.hasSingleOrigin() ? 1 : 4.0 / 3);
        report.put("copy_lag_p50_ms", steady.getCopyLagsMs(Testbed.SITES, 50));
        report.put("copy_lag_p99_ms", steady.getCopyLagsMs(Testbed.SITES, 99));
        report.put(
                "copy_lag_max_ms",
                experiment.getSamplesSince(startMs).stream()
                        .mapToInt(LagSample::maxLagMs)
                        .max()
                        .orElse(0));
        report.put("worker_cpu_us_per_record", getWorkerMicrosPerCopy(steady));
        report.put("worker_cores", steady.getCores(WORKERS));
        report.put("worker_rss_mb", steady.getMaxWorkerRssMegabytes());
        report.put(
                "link_bytes_per_payload_byte",
                (steady.getWireBytes(Direction.TO_HARBOR) + steady.getWireBytes(Direction.FROM_HARBOR))
                        / harborPayloadBytes);
        report.put("broker_cores", steady.getCores(BROKERS));
        steady.reportLoad(report);
        if (experiment.hasTestbed() && !noCpuBreakdown) {
            measureRecordCpu(experiment, report);
        }
    }

    /** Leaves only the producers running, and compares CPU use with the links up and with all links cut. */
    private static void measureRecordCpu(Experiment experiment, Report report) throws InterruptedException {
        experiment.printStep("Measuring CPU without commits and readers");
        experiment.getWorkload().setCommitsPaused(true);
        experiment.runFor(TRANSITION);
        experiment.getWorkload().setReadersPaused(true);
        Measurement mirroring = Measurement.measureFor(experiment, LOAD_PERIOD);

        experiment.printStep("Measuring broker CPU with all links cut");
        SiteFaults faults = new SiteFaults(experiment);
        List<String> cutSites = List.of(Testbed.NORTH, Testbed.HARBOR);
        cutSites.forEach(faults::cutSite);
        experiment.runFor(TRANSITION);
        Measurement producing = Measurement.measureFor(experiment, LOAD_PERIOD);
        experiment.getWorkload().setReadersPaused(false);
        cutSites.forEach(faults::healSite);
        // Lag is unknown until the readers have resumed.
        experiment.runFor(TRANSITION);
        experiment.waitUntilCopiesAreCurrent();
        experiment.getWorkload().setCommitsPaused(false);

        report.put("worker_cpu_us_per_record_without_positions", getWorkerMicrosPerCopy(mirroring));
        report.put("broker_cores_for_mirroring", mirroring.getCores(BROKERS) - producing.getCores(BROKERS));
    }

    private static double getWorkerMicrosPerCopy(Measurement measurement) {
        long copyCount = measurement.getCounts().savedRecords() * (Testbed.SITES.size() - 1);
        return measurement.getCores(WORKERS) * measurement.getSeconds() * 1e6 / copyCount;
    }
}
