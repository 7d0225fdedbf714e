package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.Replicator;
import io.sitemirror.testbed.launcher.Role;
import io.sitemirror.testbed.launcher.TestbedOptions;
import io.sitemirror.testbed.load.GatewayClients;
import io.sitemirror.testbed.load.LoadOptions;
import io.sitemirror.testbed.shaper.LinkShape;
import io.sitemirror.worker.config.BitRate;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command-line options of a testbed and its load. */
public final class ExperimentOptions {
    /** Harbor's budget at the full load. */
    public static final long BIXBY_BUDGET_BITS_PER_SECOND = 400_000_000;

    @Mixin
    LoadOptions load = new LoadOptions();

    @Option(names = "--replicator", paramLabel = "R", description = "sitemirror (default), mm2, mm2-eos or mm2-source.")
    Replicator replicator = Replicator.SITEMIRROR;

    @Option(
            names = "--budget",
            paramLabel = "RATE",
            description =
                    "Budget of Harbor's link; for MirrorMaker 2, its capacity. Default: 400Mbit, which demo and chaos scale with the load.")
    @Nullable
    BitRate budget;

    @Option(names = "--rtt", paramLabel = "DURATION", description = "Round trip of Harbor's link. Default: 90ms.")
    @Nullable
    Duration roundTrip;

    @Option(names = "--cross-traffic", paramLabel = "RATE", description = "Other traffic on Harbor's 1 Gbit/s link.")
    BitRate crossTraffic = new BitRate(0);

    @Option(names = "--brokers", paramLabel = "N", description = "Brokers per site. Default: 1, or 3 for chaos.")
    @Nullable
    Integer brokerCount;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Workers per site. Default: 2, or 3 for takeover and chaos.")
    @Nullable
    Integer workerCount;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description =
                    "Directory for logs and broker data. Default: a temporary one, which is kept only after a failure.")
    @Nullable
    Path directory;

    @Option(names = "--base-port", paramLabel = "P", description = "First port to use. Default: free ports.")
    int basePort;

    @Option(
            names = "--worker-yaml",
            paramLabel = "YAML",
            description = "Settings to merge into the workers' configuration.")
    String workerYaml = "";

    @Option(
            names = "--worker-build",
            paramLabel = "DIRECTORY",
            description = "Run the workers of another built checkout.")
    @Nullable
    Path workerBuild;

    @Option(
            names = "--worker-jvm-option",
            paramLabel = "OPTION",
            description = "JVM option for every worker, such as a profiler. Repeatable.")
    List<String> workerJvmOptions = new ArrayList<>();

    @Option(
            names = "--broker-property",
            paramLabel = "NAME=VALUE",
            description = "Property of every broker. Repeatable.")
    Map<String, String> brokerProperties = new HashMap<>();

    @Option(
            names = "--mm2-checkpoint-tasks",
            paramLabel = "N",
            description = "Tasks of each MirrorMaker 2 checkpoint connector.")
    @Nullable
    Integer checkpointTaskCount;

    @Option(names = "--json", description = "Print the result as one JSON object on the last line.")
    boolean json;

    private Consumer<TestbedOptions.Builder> testbedCustomizer = builder -> {};
    private int gatewayCount;

    public LoadOptions getLoad() {
        return load;
    }

    public boolean isJson() {
        return json;
    }

    /** Sets the budget that applies without {@code --budget}. */
    public void setDefaultBudget(long bitsPerSecond) {
        budget = Objects.requireNonNullElse(budget, new BitRate(bitsPerSecond));
    }

    long getBudgetBitsPerSecond() {
        return budget == null ? BIXBY_BUDGET_BITS_PER_SECOND : budget.bitsPerSecond();
    }

    /** Sets the counts that apply without {@code --brokers} and {@code --workers}. */
    public void setDefaultNodeCounts(int brokers, int workers) {
        brokerCount = Objects.requireNonNullElse(brokerCount, brokers);
        workerCount = Objects.requireNonNullElse(workerCount, workers);
    }

    /** Sets testbed options that have no command-line option. */
    public void setTestbedCustomizer(Consumer<TestbedOptions.Builder> customizer) {
        testbedCustomizer = customizer;
    }

    /** Adds gateways, whose route has only the producers' topic of {@link GatewayRun}. */
    public void setGatewayCount(int count) {
        gatewayCount = count;
    }

    /** Returns whether the sites run this checkout's workers, which gateways need. */
    public boolean supportsGateways() {
        return replicator == Replicator.SITEMIRROR && workerBuild == null;
    }

    public int getBrokerCount() {
        return Objects.requireNonNullElse(brokerCount, 1);
    }

    public int getWorkerCount() {
        return Objects.requireNonNullElse(workerCount, 2);
    }

    TestbedOptions createTestbedOptions(Path testbedDirectory, JvmProfile profile) {
        TestbedOptions.Builder builder = TestbedOptions.builder(testbedDirectory)
                .replicator(replicator)
                .brokerCount(getBrokerCount())
                .workerCount(getWorkerCount())
                .budgetBitsPerSecond(getBudgetBitsPerSecond())
                .basePort(basePort)
                .gatewayCount(gatewayCount)
                .producerTopics(GatewayClients.TOPIC)
                .jvmProfile(profile)
                .workerYaml(workerYaml);
        if (profile == JvmProfile.BENCHMARK) {
            // One broker does the work of 40. With the defaults, small requests wait behind large fetch responses.
            builder.brokerProperty("num.network.threads", "8")
                    .brokerProperty("socket.send.buffer.bytes", "-1")
                    .brokerProperty("socket.receive.buffer.bytes", "-1");
        }
        brokerProperties.forEach(builder::brokerProperty);
        workerJvmOptions.forEach(option -> builder.jvmOption(Role.WORKER, option));
        if (workerBuild != null) {
            builder.workerBuild(workerBuild);
        }
        if (checkpointTaskCount != null) {
            builder.checkpointTaskCount(checkpointTaskCount);
        }
        testbedCustomizer.accept(builder);
        return builder.build();
    }

    /** Applies the options to Harbor's link. MirrorMaker 2 has no budget, so the link's capacity limits it. */
    LinkShape adjustLinkShape(LinkShape defaultShape) {
        LinkShape shape = roundTrip == null ? defaultShape : defaultShape.withRoundTrip(roundTrip);
        if (replicator.isMirrorMaker() || getBudgetBitsPerSecond() == 0) {
            shape = shape.withRate(getBudgetBitsPerSecond());
        }
        return shape.withCrossTraffic(crossTraffic.bitsPerSecond());
    }
}
