package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.bench.HarborLink.Direction;
import io.sitemirror.testbed.checker.LagSample;
import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.load.PayloadEntropy;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "recovery",
        description = "Time from the return of Harbor's link until every copy is within 1 s of its origin.")
final class RecoveryBenchmark extends Benchmark {
    private static final int PLOT_MARGIN_MS = 10_000;
    private static final Duration WORKER_KILL_DELAY = Duration.ofSeconds(2);
    private static final String PRIORITY_TOPIC_PATTERN = ".*0-v1";

    @Option(names = "--outage", paramLabel = "DURATION", description = "Length of the outage. Default: 120s.")
    Duration outageDuration = Duration.ofMinutes(2);

    @Option(
            names = "--plot",
            paramLabel = "FILE",
            description = "Write an SVG plot of backlog, link rate and checkpoint age.")
    @Nullable
    Path plotFile;

    @Option(
            names = "--north-outage",
            paramLabel = "URL",
            description =
                    "With --sites: after the recovery, move North's groups away during an outage of North, and back once the worker at URL is ready.")
    @Nullable
    URI northWorkerUri;

    @Option(
            names = "--priority-topics",
            description = "Give every tenth topic a higher priority, and report when those are current.")
    boolean priorityTopics;

    @Option(names = "--kill-worker", description = "Kill one of Harbor's workers 2 s into the backlog. It stays down.")
    boolean killWorker;

    /** Returns the shortest possible recovery, or NaN if the compressed live rate alone fills the budget. */
    static double computeLimitSeconds(
            double outageSeconds, double liveRate, double compressionRatio, double budgetRate) {
        double compressedRate = liveRate / compressionRatio;
        return compressedRate < budgetRate
                ? outageSeconds * compressedRate / (budgetRate - compressedRate)
                : Double.NaN;
    }

    @Override
    void prepareOptions() {
        requireOutageSource();
        if (killWorker && (!sites.isEmpty() || options.getWorkerCount() < 2)) {
            throw new IllegalArgumentException(
                    "--kill-worker needs a testbed with --workers 2 or more; with --sites, kill the worker yourself");
        }
        if (priorityTopics) {
            if (!sites.isEmpty() || !options.workerYaml.isBlank()) {
                throw new IllegalArgumentException(
                        "--priority-topics cannot be combined with --sites or --worker-yaml");
            }
            options.workerYaml = "topics: {rules: [{pattern: '" + PRIORITY_TOPIC_PATTERN + "', priority: 10}]}";
        }
        if (northWorkerUri != null && (sites.isEmpty() || !"http".equals(northWorkerUri.getScheme()))) {
            throw new IllegalArgumentException(
                    "--north-outage needs --sites and a URL of the form http://HOST:PORT, but is " + northWorkerUri);
        }
        if (plotFile != null && !Files.isDirectory(plotFile.toAbsolutePath().resolveSibling(""))) {
            throw new IllegalArgumentException("The directory of --plot " + plotFile + " does not exist");
        }
    }

    @Override
    void measure(Experiment experiment, Report report) throws InterruptedException, IOException {
        experiment.getWorkload().startLagProbes();
        experiment.getWorkload().setPreciseLag(priorityTopics || outageDuration.compareTo(LOAD_PERIOD) < 0);
        Measurement total = new Measurement(experiment);
        Outage outage = runHarborOutage(experiment, outageDuration);
        long backlog = experiment.getLastSample().backlog();
        Measurement recovery = new Measurement(experiment);
        if (killWorker) {
            experiment.runFor(WORKER_KILL_DELAY);
            experiment.printStep("Sending SIGKILL to Harbor's worker 0");
            experiment.getTestbed().killWorker(Testbed.HARBOR, 0);
        }
        if (priorityTopics) {
            waitUntilPriorityTopicsAreCurrent(experiment);
            report.put("priority_recovery_s", (experiment.getTimeMs() - outage.endMs()) / 1e3);
        }
        int currentMs = experiment.waitUntilCopiesAreCurrent();
        double recoverySeconds = (currentMs - outage.endMs()) / 1e3;
        recovery.stop();
        total.stop();

        double outageSeconds = (outage.endMs() - outage.beginMs()) / 1e3;
        double budgetMegabits = options.getBudgetBitsPerSecond() / 1e6;
        // Each direction of Harbor's link carries two flows, each with one of the three sites' records.
        double linkShare = options.load.hasSingleOrigin() ? 1 : 2.0 / 3;
        double liveMegabits = total.getCounts().payloadBytes()
                * 8
                / 1e6
                / total.getSeconds()
                * options.load.getShardCount()
                * linkShare;
        double compressionRatio = PayloadEntropy.measureStreamRatio(options.load);
        double toHarborMegabits = recovery.getMegabitsPerSecond(Direction.TO_HARBOR);
        double fromHarborMegabits = recovery.getMegabitsPerSecond(Direction.FROM_HARBOR);
        report.put("outage_s", outageSeconds);
        report.put("backlog_records", (double) backlog);
        report.put("recovery_s", recoverySeconds);
        int harbor = experiment.getChecker().getSites().indexOf(Testbed.HARBOR);
        List<LagSample> samples = experiment.getSamplesSince(outage.endMs());
        report.put(
                "recovery_inbound_s",
                (findRecoveryMs(
                                        samples,
                                        currentMs,
                                        sample -> sample.inboundLagsMs().get(harbor))
                                - outage.endMs())
                        / 1e3);
        report.put(
                "recovery_outbound_s",
                (findRecoveryMs(
                                        samples,
                                        currentMs,
                                        sample -> sample.outboundLagsMs().get(harbor))
                                - outage.endMs())
                        / 1e3);
        report.put("recovery_per_outage", recoverySeconds / outageSeconds);
        report.put(
                "recovery_limit_s", computeLimitSeconds(outageSeconds, liveMegabits, compressionRatio, budgetMegabits));
        report.put("payload_compression_ratio", compressionRatio);
        report.put("budget_mbit_s", budgetMegabits);
        report.put("link_utilization", (toHarborMegabits + fromHarborMegabits) / 2 / budgetMegabits);
        report.put("link_utilization_to_harbor", toHarborMegabits / budgetMegabits);
        report.put("link_utilization_from_harbor", fromHarborMegabits / budgetMegabits);
        reportLinkPhases(experiment.getLink(), outage, recoverySeconds, report);
        report.put("north_east_lag_p99_ms", recovery.getCopyLagsMs(List.of(Testbed.NORTH, Testbed.EAST), 99));
        report.put("worker_cores", recovery.getCores(Measurement.WORKERS));
        report.put("worker_rss_mb", recovery.getMaxWorkerRssMegabytes());
        report.put("broker_cores", recovery.getCores(Measurement.BROKERS));
        total.reportLoad(report);
        if (plotFile != null) {
            experiment.runFor(Duration.ofMillis(PLOT_MARGIN_MS));
            Files.writeString(
                    plotFile, new RecoveryPlot(experiment, outage, outage.beginMs() - PLOT_MARGIN_MS).renderSvg());
        }
        if (northWorkerUri != null) {
            experiment.printStep("All copies are current " + recoverySeconds + " s after the link returned");
            NorthOutage.runOnSites(experiment, northWorkerUri, report);
        }
    }

    /** Returns the time of the first sample from which one direction stayed current until {@code endMs}. */
    static int findRecoveryMs(List<LagSample> samples, int endMs, ToIntFunction<LagSample> lagMs) {
        int recoveryMs = endMs;
        for (LagSample sample : samples) {
            if (sample.timeMs() < endMs) {
                recoveryMs = lagMs.applyAsInt(sample) > Experiment.CURRENT_LAG_MS
                        ? endMs
                        : Math.min(recoveryMs, sample.timeMs());
            }
        }
        return recoveryMs;
    }

    private void reportLinkPhases(@Nullable HarborLink link, Outage outage, double recoverySeconds, Report report) {
        if (link == null) {
            return;
        }
        for (Direction direction : Direction.values()) {
            LinkPhases phases = LinkPhases.fromSeries(
                    link.getTraffic(direction, outage.endMs()),
                    recoverySeconds,
                    options.getBudgetBitsPerSecond() / 8.0);
            report.put("link_ramp_s_" + direction.label, phases.rampSeconds());
            report.put("link_backlog_utilization_" + direction.label, phases.utilization());
            report.put("link_tail_s_" + direction.label, phases.tailSeconds());
        }
    }

    private void waitUntilPriorityTopicsAreCurrent(Experiment experiment) throws InterruptedException {
        List<PartitionHistory> partitions = experiment.getChecker().getPartitions().stream()
                .filter(partition -> partition
                        .getTopicPartition(partition.getOrigin())
                        .topic()
                        .matches(PRIORITY_TOPIC_PATTERN))
                .toList();
        experiment.waitUntil(
                "the priority topics are current",
                outageDuration.plusMinutes(1),
                () -> partitions.stream().allMatch(partition -> isCurrent(partition, experiment.getTimeMs())));
    }

    private static boolean isCurrent(PartitionHistory partition, int nowMs) {
        return IntStream.range(0, Testbed.SITES.size())
                .allMatch(site ->
                        site == partition.getOrigin() || partition.getLagMs(site, nowMs) <= Experiment.CURRENT_LAG_MS);
    }
}
