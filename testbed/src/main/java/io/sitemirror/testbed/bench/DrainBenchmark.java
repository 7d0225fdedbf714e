package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.LagSample;
import io.sitemirror.testbed.load.LoadCounts;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "drain", description = "Throughput of copying Harbor's backlog without a budget or a link rate limit.")
final class DrainBenchmark extends Benchmark {

    @Option(
            names = "--outage",
            paramLabel = "DURATION",
            description = "Length of the outage that builds the backlog. Default: 60s.")
    Duration outageDuration = Duration.ofMinutes(1);

    @Override
    void prepareOptions() {
        requireOutageSource();
        options.setDefaultBudget(0);
    }

    @Override
    void measure(Experiment experiment, Report report) throws InterruptedException {
        experiment.getWorkload().setPreciseLag(true);
        Measurement filling = new Measurement(experiment);
        Outage outage = runHarborOutage(experiment, outageDuration);
        experiment.getWorkload().setProducersPaused(true);
        experiment.getWorkload().setCommitsPaused(true);
        long backlog = experiment.getLastSample().backlog();
        filling.stop();
        Measurement draining = new Measurement(experiment);
        experiment.waitUntilCopiesAreCurrent();
        draining.stop();
        experiment.getWorkload().setCommitsPaused(false);

        List<LagSample> samples = experiment.getSamplesSince(outage.endMs());
        double recordRate = 0.8
                * backlog
                / (findCrossingSeconds(samples, 0.1 * backlog) - findCrossingSeconds(samples, 0.9 * backlog));
        LoadCounts counts = filling.getCounts();
        double megabytesPerRecord = counts.payloadBytes() / 1e6 / counts.savedRecords();
        report.put("backlog_records", (double) backlog);
        report.put("drain_s", draining.getSeconds());
        report.put("records_per_s", recordRate);
        report.put("mb_per_s", recordRate * megabytesPerRecord);
        report.put(
                "mb_per_s_per_core",
                backlog * megabytesPerRecord / draining.getSeconds() / draining.getCores(Measurement.WORKERS));
        report.put("worker_cores", draining.getCores(Measurement.WORKERS));
        report.put("worker_rss_mb", draining.getMaxWorkerRssMegabytes());
        report.put("broker_cores", draining.getCores(Measurement.BROKERS));
        filling.reportLoad(report);
    }

    /** Returns the interpolated time at which the backlog first fell to {@code backlog}, or NaN. */
    static double findCrossingSeconds(List<LagSample> samples, double backlog) {
        for (int index = 1; index < samples.size(); index++) {
            LagSample before = samples.get(index - 1);
            LagSample after = samples.get(index);
            if (before.backlog() > backlog && after.backlog() <= backlog) {
                double fraction = (before.backlog() - backlog) / (before.backlog() - after.backlog());
                return (before.timeMs() + fraction * (after.timeMs() - before.timeMs())) / 1e3;
            }
        }
        return Double.NaN;
    }
}
