package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.MeasurementWindow;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "suite", description = "Run several scenarios on one testbed, with one start-up and one warm-up.")
final class SuiteBenchmark extends Benchmark {
    @Option(
            names = "--scenarios",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "steady,recovery,takeover,positions",
            description = "A subset of ${DEFAULT-VALUE}. They run in that order.")
    List<String> scenarioNames = new ArrayList<>();

    @Option(names = "--duration", paramLabel = "DURATION", description = "For steady and positions. Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Option(names = "--no-cpu-breakdown", description = "For steady.")
    boolean noCpuBreakdown;

    @Option(names = "--outage", paramLabel = "DURATION", description = "For recovery. Default: 120s.")
    Duration outageDuration = Duration.ofMinutes(2);

    @Option(names = "--kill-worker", description = "For recovery. The worker stays down in later scenarios.")
    boolean killWorker;

    private final Map<String, Benchmark> scenarios = new LinkedHashMap<>();

    @Override
    void prepareOptions() {
        if (!sites.isEmpty()) {
            throw new IllegalArgumentException("bench suite needs its own testbed and does not accept --sites");
        }
        SteadyBenchmark steady = new SteadyBenchmark();
        steady.duration = duration;
        steady.noCpuBreakdown = noCpuBreakdown;
        RecoveryBenchmark recovery = new RecoveryBenchmark();
        recovery.outageDuration = outageDuration;
        recovery.killWorker = killWorker;
        PositionsBenchmark positions = new PositionsBenchmark();
        positions.duration = duration;
        scenarios.put("steady", steady);
        scenarios.put("recovery", recovery);
        scenarios.put("takeover", new TakeoverBenchmark());
        // This one is last, because it leaves the producers paused.
        scenarios.put("positions", positions);
        if (!scenarios.keySet().containsAll(scenarioNames)) {
            throw new IllegalArgumentException(
                    "--scenarios must be a subset of " + scenarios.keySet() + ", but is " + scenarioNames);
        }
        if (killWorker && scenarioNames.contains("takeover")) {
            throw new IllegalArgumentException(
                    "--kill-worker needs --scenarios without takeover, which requires all workers");
        }
        scenarios.keySet().retainAll(scenarioNames);
        for (Benchmark scenario : scenarios.values()) {
            scenario.options = options;
            scenario.prepareOptions();
        }
    }

    @Override
    void measure(Experiment experiment, Report report) throws InterruptedException, IOException {
        for (Map.Entry<String, Benchmark> scenario : scenarios.entrySet()) {
            Report section = report.addSection(scenario.getKey());
            MeasurementWindow window = experiment.getChecker().startWindow();
            scenario.getValue().measure(experiment, section);
            window.stop();
            putCheckpointFigures(window, section);
        }
    }
}
