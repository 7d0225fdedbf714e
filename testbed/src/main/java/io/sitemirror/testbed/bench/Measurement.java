package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.MeasurementWindow;
import io.sitemirror.testbed.launcher.ProcessUsage;
import io.sitemirror.testbed.launcher.Role;
import io.sitemirror.testbed.load.LoadCounts;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Load, lag and resource use over one interval. Without a testbed, resource and link figures are NaN. */
public final class Measurement {
    static final Predicate<ProcessUsage> WORKERS =
            usage -> usage.role() == Role.WORKER || usage.role() == Role.CHECKPOINT_WORKER;
    static final Predicate<ProcessUsage> BROKERS = usage -> usage.role() == Role.BROKER;

    private record Snapshot(
            int timeMs,
            LoadCounts counts,
            List<ProcessUsage> processes,
            Map<HarborLink.Direction, Double> wireBytes,
            Duration ownCpuTime) {
        static Snapshot take(Experiment experiment) {
            HarborLink link = experiment.getLink();
            Map<HarborLink.Direction, Double> wireBytes = new EnumMap<>(HarborLink.Direction.class);
            if (link != null) {
                for (HarborLink.Direction direction : HarborLink.Direction.values()) {
                    wireBytes.put(direction, (double) link.getWireBytes(direction));
                }
            }
            return new Snapshot(
                    experiment.getTimeMs(),
                    experiment.getWorkload().getCounts(),
                    experiment.hasTestbed() ? experiment.getTestbed().getProcessUsage() : List.of(),
                    wireBytes,
                    ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO));
        }
    }

    private final Experiment experiment;
    private final MeasurementWindow window;
    private final Snapshot start;
    private Snapshot end;

    /** Starts the interval. */
    public Measurement(Experiment experiment) {
        this.experiment = experiment;
        window = experiment.getChecker().startWindow();
        start = Snapshot.take(experiment);
        end = start;
    }

    static Measurement measureFor(Experiment experiment, Duration duration) throws InterruptedException {
        Measurement measurement = new Measurement(experiment);
        experiment.runFor(duration);
        measurement.stop();
        return measurement;
    }

    public void stop() {
        window.stop();
        end = Snapshot.take(experiment);
    }

    /** Adds the achieved rates to {@code report}. */
    public void reportLoad(Report report) {
        LoadCounts counts = getCounts();
        report.put(
                "load_records_per_s_per_site",
                counts.savedRecords()
                        / getSeconds()
                        / experiment.getChecker().getSites().size());
        report.put("load_commits_per_s", counts.savedCommits() / getSeconds());
        report.put("load_changed_positions_per_s", counts.changedPositions() / getSeconds());
        report.put(
                "load_and_checker_cores",
                end.ownCpuTime().minus(start.ownCpuTime()).toMillis() / 1e3 / getSeconds());
        report.setLoadSustained(counts.isSustained());
    }

    MeasurementWindow getWindow() {
        return window;
    }

    double getSeconds() {
        return (end.timeMs() - start.timeMs()) / 1e3;
    }

    LoadCounts getCounts() {
        return end.counts().subtract(start.counts());
    }

    /** Returns the mean number of cores used by the matching processes that ran at the end of the interval. */
    double getCores(Predicate<ProcessUsage> filter) {
        Map<Long, Long> startNanos = new HashMap<>();
        start.processes().forEach(usage -> startNanos.put(usage.pid(), usage.cpuNanos()));
        long cpuNanos = end.processes().stream()
                .filter(filter)
                .mapToLong(usage -> usage.cpuNanos() - startNanos.getOrDefault(usage.pid(), 0L))
                .sum();
        return end.processes().isEmpty() ? Double.NaN : cpuNanos / 1e9 / getSeconds();
    }

    /** Returns the largest resident set of any worker at the end of the interval. */
    double getMaxWorkerRssMegabytes() {
        return end.processes().stream()
                .filter(WORKERS)
                .mapToDouble(usage -> usage.rssBytes() / 1e6)
                .max()
                .orElse(Double.NaN);
    }

    double getWireBytes(HarborLink.Direction direction) {
        return end.wireBytes().getOrDefault(direction, Double.NaN)
                - start.wireBytes().getOrDefault(direction, Double.NaN);
    }

    double getMegabitsPerSecond(HarborLink.Direction direction) {
        return getWireBytes(direction) * Byte.SIZE / 1e6 / getSeconds();
    }

    /** Returns the rate of the busier direction of Harbor's link. */
    double getMaxMegabitsPerSecond() {
        return Math.max(
                getMegabitsPerSecond(HarborLink.Direction.TO_HARBOR),
                getMegabitsPerSecond(HarborLink.Direction.FROM_HARBOR));
    }

    /** Returns a percentile of the copy lag of each flow among {@code sites}, by {@code ORIGIN->TARGET}. */
    Map<String, Double> getCopyLagsMs(List<String> sites, double percentile) {
        List<String> allSites = experiment.getChecker().getSites();
        Map<String, Double> lagsMs = new LinkedHashMap<>();
        for (String origin : sites) {
            for (String target : sites) {
                if (!origin.equals(target)) {
                    lagsMs.put(
                            origin + "->" + target,
                            window.getCopyLagMs(allSites.indexOf(origin), allSites.indexOf(target), percentile));
                }
            }
        }
        return lagsMs;
    }
}
