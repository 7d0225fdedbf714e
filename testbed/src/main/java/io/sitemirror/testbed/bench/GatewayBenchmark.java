package io.sitemirror.testbed.bench;

import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static java.util.Objects.requireNonNull;

import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.ProcessUsage;
import io.sitemirror.testbed.launcher.Role;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.load.NumberedTopic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "gateway",
        description = "CPU time and added latency of a gateway under stock consumers, which check every record."
                + " It runs no other load, and --scale multiplies the record counts.")
final class GatewayBenchmark implements Callable<Integer> {
    private static final int SMALL_RECORD_COUNT = 500;
    private static final int SMALL_PASS_COUNT = 50;
    private static final int LARGE_RECORD_COUNT = 100_000;
    private static final int LATENCY_RECORD_COUNT = 3_000;
    private static final int SPARSE_RECORD_COUNT = 4_000;
    private static final int MIN_RECORD_COUNT = 200;

    @Mixin
    ExperimentOptions options = new ExperimentOptions();

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "Measured rounds, after one that warms up. Default: ${DEFAULT-VALUE}.")
    int roundCount = 3;

    @Spec
    CommandSpec spec;

    private final Map<String, List<Double>> samples = new TreeMap<>();

    @Override
    public Integer call() throws InterruptedException, IOException {
        options.load.validate();
        if (roundCount < 1) {
            throw new IllegalArgumentException("--rounds must be at least 1, but is " + roundCount);
        }
        options.setDefaultBudget(0);
        options.setDefaultNodeCounts(1, 1);
        options.setGatewayCount(1);
        Progress progress = Experiment.createProgress(options);
        return Experiment.runInTestbed(options, JvmProfile.BENCHMARK, progress, testbed -> measure(testbed, progress))
                .print(spec.commandLine().getOut(), options.json);
    }

    private Report measure(Testbed testbed, Progress progress) throws InterruptedException {
        Report report = new Report();
        report.put("scenario", spec.name());
        report.put("scale", options.load.getScale());
        try {
            runRounds(testbed, progress);
            // The lower of origin and copy, because a route's consumers read both.
            report.put(
                    "fetches_per_s_per_core",
                    Math.min(getMedian("origin_fetches_per_s_per_core"), getMedian("copy_fetches_per_s_per_core")));
            report.put(
                    "mb_per_s_per_core",
                    Math.min(getMedian("origin_mb_per_s_per_core"), getMedian("copy_mb_per_s_per_core")));
            report.put("sparse_fetches_per_s_per_core", getMedian("sparse_fetches_per_s_per_core"));
            report.put("added_latency_p99_ms", getMedian("added_latency_p99_ms"));
            samples.forEach((name, values) -> report.put(
                    "rounds_" + name,
                    new TreeMap<>(Map.of(
                            "min",
                            Collections.min(values),
                            "median",
                            getMedian(name),
                            "max",
                            Collections.max(values)))));
            report.setLoadSustained(true);
        } catch (IllegalStateException | KafkaException e) {
            report.setError(String.valueOf(e.getMessage()));
        }
        return report;
    }

    private void runRounds(Testbed testbed, Progress progress) throws InterruptedException {
        String brokers = testbed.getBootstrapServers(NORTH);
        String gateway = testbed.getGatewayServers(ListenerRole.CONSUMERS);
        progress.printStep("Writing the records at North");
        NumberedTopic large = NumberedTopic.create(brokers, "large");
        NumberedTopic small = NumberedTopic.create(brokers, "small");
        NumberedTopic live = NumberedTopic.create(brokers, "live");
        SparseTopic sparse = new SparseTopic(
                Stream.of(NORTH, EAST, HARBOR).map(testbed::getBootstrapServers).toList(), "sparse");
        sparse.createOrigins();
        large.writeBatches(scaleCount(LARGE_RECORD_COUNT));
        small.writeSingleRecords(SMALL_RECORD_COUNT);
        for (int round = 0; round <= roundCount; round++) {
            progress.printStep(round == 0 ? "Warming up" : "Round " + round + " of " + roundCount);
            // A switch empties the gateway's caches, so it reads the headers of the copy again.
            for (String site : List.of(EAST, NORTH)) {
                testbed.switchRoute(site, false);
                waitUntilServed(testbed, site);
                String kind = site.equals(NORTH) ? "origin" : "copy";
                long startNanos = getCpuNanos(testbed);
                int passCount = Math.max(2, (int) Math.round(SMALL_PASS_COUNT * options.load.getScale()));
                long fetchCount = small.readThroughGateway(gateway, passCount, 1);
                long middleNanos = getCpuNanos(testbed);
                large.readThroughGateway(gateway, 1, 1 << 20);
                long endNanos = getCpuNanos(testbed);
                if (round > 0) {
                    addSample(kind + "_fetches_per_s_per_core", fetchCount * 1e9 / (middleNanos - startNanos));
                    addSample(kind + "_records_per_fetch", (double) small.countRecords() * passCount / fetchCount);
                    addSample(
                            kind + "_mb_per_s_per_core",
                            large.countRecords() * 1e3 * NumberedTopic.RECORD_BYTES / (endNanos - middleNanos));
                }
            }
            NumberedTopic.Latencies latencies = live.measureLatencies(gateway, scaleCount(LATENCY_RECORD_COUNT));
            double sparseRate =
                    sparse.measureFetchRate(gateway, scaleCount(SPARSE_RECORD_COUNT), () -> getCpuNanos(testbed));
            if (round > 0) {
                addSample("sparse_fetches_per_s_per_core", sparseRate);
                addSample("direct_latency_p99_ms", latencies.directP99Ms());
                addSample("added_latency_p99_ms", latencies.gatewayP99Ms() - latencies.directP99Ms());
            }
        }
    }

    private int scaleCount(int count) {
        return Math.max(MIN_RECORD_COUNT, (int) Math.round(count * options.load.getScale()));
    }

    private void addSample(String name, double value) {
        samples.computeIfAbsent(name, unused -> new ArrayList<>()).add(value);
    }

    private double getMedian(String name) {
        List<Double> values =
                requireNonNull(samples.get(name)).stream().sorted().toList();
        return (values.get(values.size() / 2) + values.get((values.size() - 1) / 2)) / 2;
    }

    private static void waitUntilServed(Testbed testbed, String site) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + Experiment.STEP_TIMEOUT.toNanos();
        while (testbed.fetchGatewayStatus(0)
                .filter(status -> site.equals(status.activeSite()) && status.unreadyReason() == null)
                .isEmpty()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("The gateway does not serve " + site);
            }
            Thread.sleep(100);
        }
    }

    private static long getCpuNanos(Testbed testbed) {
        return testbed.getProcessUsage().stream()
                .filter(process -> process.role() == Role.GATEWAY)
                .mapToLong(ProcessUsage::cpuNanos)
                .sum();
    }
}
