package io.sitemirror.testbed.launcher;

import io.sitemirror.worker.config.BitRate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "up",
        description = "Start north, east and harbor, and return when they are ready.",
        sortOptions = false)
final class UpCommand implements Runnable {
    private static final int BENCHMARK_PROFILE_MIN_CORES = 8;

    @ParentCommand
    private TestbedCommand parent;

    @Option(
            names = "--brokers",
            paramLabel = "N",
            description = "Brokers per site (default: 1). 3 or more give replication factor 3.")
    private Optional<Integer> brokerCount;

    @Option(names = "--workers", paramLabel = "N", description = "Workers per site (default: 2).")
    private Optional<Integer> workerCount;

    @Option(
            names = "--gateways",
            paramLabel = "N",
            description = "Gateways of the route 'default', which starts at north (default: 0).")
    private int gatewayCount;

    @Option(names = "--manual-switch", description = "Move that route only with 'sitemirror switch'.")
    private boolean manualSwitch;

    @Option(
            names = "--budget",
            paramLabel = "RATE",
            description = "SiteMirror's budget on Harbor's link, or 'none' (default: 400Mbit).")
    private Optional<BitRate> budget;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "First of the consecutive ports to use (default: a free range).")
    private Optional<Integer> basePort;

    @Option(names = "--replicator", paramLabel = "R", description = "${COMPLETION-CANDIDATES} (default: sitemirror).")
    private Optional<Replicator> replicator;

    @Option(
            names = "--profile",
            paramLabel = "PROFILE",
            description = "JVM sizes: small or benchmark (default: benchmark with 8 or more cores).")
    private JvmProfile profile = Runtime.getRuntime().availableProcessors() >= BENCHMARK_PROFILE_MIN_CORES
            ? JvmProfile.BENCHMARK
            : JvmProfile.SMALL;

    @Option(
            names = "--broker-version",
            paramLabel = "SITE=VERSION",
            description = "A site's Kafka version (default: " + TestbedOptions.CURRENT_BROKER_VERSION + ").")
    private Map<String, String> brokerVersions = new HashMap<>();

    @Option(
            names = "--broker-property",
            paramLabel = "NAME=VALUE",
            description = "Override a property of every broker.")
    private Map<String, String> brokerProperties = new HashMap<>();

    @Option(names = "--broker-jvm-option", paramLabel = "OPTION", description = "Add a JVM option to every broker.")
    private List<String> brokerJvmOptions = new ArrayList<>();

    @Option(names = "--worker-jvm-option", paramLabel = "OPTION", description = "Add a JVM option to every worker.")
    private List<String> workerJvmOptions = new ArrayList<>();

    @Option(
            names = "--worker-build",
            paramLabel = "DIRECTORY",
            description = "Run the workers of another built checkout.")
    private Optional<Path> workerBuild;

    @Option(names = "--worker-yaml", paramLabel = "FILE", description = "YAML to merge into sitemirror.yaml.")
    private Optional<Path> workerYamlFile;

    @Option(
            names = "--worker-isolation",
            description = "Route workers' broker connections through the shaper, for cut-worker.")
    private boolean workerIsolation;

    @Option(
            names = "--mm2-checkpoint-tasks",
            paramLabel = "N",
            description = "MirrorMaker 2 checkpoint tasks per flow; 0 for none (default: 8).")
    private Optional<Integer> checkpointTaskCount;

    @Option(names = "--mm2-property", paramLabel = "NAME=VALUE", description = "Override a MirrorMaker 2 property.")
    private Map<String, String> mirrorMakerProperties = new HashMap<>();

    @Override
    public void run() {
        TestbedOptions.Builder builder = TestbedOptions.builder(parent.getDirectory())
                .jvmProfile(profile)
                .gatewayCount(gatewayCount)
                .automaticSwitch(!manualSwitch)
                .workerIsolation(workerIsolation);
        brokerCount.ifPresent(builder::brokerCount);
        workerCount.ifPresent(builder::workerCount);
        budget.map(BitRate::bitsPerSecond).ifPresent(builder::budgetBitsPerSecond);
        basePort.ifPresent(builder::basePort);
        replicator.ifPresent(builder::replicator);
        checkpointTaskCount.ifPresent(builder::checkpointTaskCount);
        workerYamlFile.map(UpCommand::readWorkerYaml).ifPresent(builder::workerYaml);
        brokerVersions.forEach(builder::brokerVersion);
        if (builder.build().getReplicationFactor(Testbed.NORTH) == 1) {
            // Only a follower fails on a full index: a leader rolls the segment first.
            builder.brokerProperty("log.index.size.max.bytes", TestbedOptions.SMALL_INDEX_BYTES);
        }
        workerBuild.ifPresent(builder::workerBuild);
        brokerProperties.forEach(builder::brokerProperty);
        mirrorMakerProperties.forEach(builder::mirrorMakerProperty);
        brokerJvmOptions.forEach(option -> builder.jvmOption(Role.BROKER, option));
        workerJvmOptions.forEach(option -> builder.jvmOption(Role.WORKER, option));
        TestbedOptions options = builder.build();

        System.err.println(
                "Starting three sites; logs are in " + options.directory().resolve("nodes"));
        TestbedLauncher.startTestbed(options, true);
        parent.getOutput()
                .println(Io.callUnchecked(
                                () -> Files.readString(new TestbedDirectory(options.directory()).getSitesFile()))
                        .strip());
    }

    static String readWorkerYaml(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read --worker-yaml " + file + ": " + e, e);
        }
    }
}
