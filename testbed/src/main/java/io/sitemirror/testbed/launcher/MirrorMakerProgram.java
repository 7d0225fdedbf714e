package io.sitemirror.testbed.launcher;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * MirrorMaker 2, with the settings in the {@code mm2-*.properties} resources.
 *
 * <p>Workers run in dedicated mode and copy records. That mode has one {@code tasks.max} for both connectors, so the
 * checkpoint connectors run in a standalone Connect process, always at the target.
 */
record MirrorMakerProgram(
        TestbedOptions options,
        TestbedDirectory directory,
        BinaryOperator<String> bootstrapServers,
        Function<Node, String> httpAddresses)
        implements NodeProgram {
    private static final String VERSION = "4.3.2";

    /** Runs on loopback, where {@code bootstrapServers} depends on both the brokers' site and the client's. */
    MirrorMakerProgram(TestbedOptions options, PortLayout ports, TestbedDirectory directory) {
        this(
                options,
                directory,
                new BrokerProgram(options, ports, directory)::getBootstrapServers,
                node -> PortLayout.formatAddress(ports.getMainPort(node)));
    }

    @Override
    public JavaCommand prepareCommand(Node node) {
        String classpath =
                Classpaths.resolveKafkaArtifact("connect-mirror", VERSION).toString();
        return node.role() == Role.WORKER
                ? JavaCommand.forKafka(
                        options.jvmProfile(),
                        "6g",
                        classpath,
                        "org.apache.kafka.connect.mirror.MirrorMaker",
                        prepareWorker(node))
                : JavaCommand.forKafka(
                        options.jvmProfile(),
                        "24g",
                        classpath,
                        "org.apache.kafka.connect.cli.ConnectStandalone",
                        prepareCheckpointWorker(node));
    }

    /** Dedicated mode has no status endpoint, so readiness is one log line per flow. */
    @Override
    public boolean isReady(Node node) {
        String expectedText = node.role() == Role.WORKER ? "Herder started" : "Created connector";
        int flowCount = node.getRemoteSites().size();
        return Io.callUnchecked(() -> {
            try (Stream<String> lines = Files.lines(directory.getLogFile(node), StandardCharsets.ISO_8859_1)) {
                return lines.filter(line -> line.contains(expectedText))
                                .limit(flowCount)
                                .count()
                        == flowCount;
            }
        });
    }

    private List<String> prepareWorker(Node node) {
        boolean atSource = options.replicator() == Replicator.MM2_SOURCE;
        Map<String, Object> properties = new TreeMap<>();
        for (String remoteSite : node.getRemoteSites()) {
            Map<String, ?> variables = atSource
                    ? getVariables(node, node.site(), remoteSite)
                    : getVariables(node, remoteSite, node.site());
            properties.putAll(Resources.readProperties("mm2", variables));
            properties.putAll(Resources.readProperties(options.replicator().toString(), variables));
        }
        properties.putAll(options.mirrorMakerProperties());
        List<String> arguments =
                new ArrayList<>(List.of(directory.writeProperties(node, "mm2.properties", properties), "--clusters"));
        arguments.addAll(atSource ? node.getRemoteSites() : List.of(node.site()));
        return arguments;
    }

    private List<String> prepareCheckpointWorker(Node node) {
        List<String> files = new ArrayList<>();
        files.add(directory.writeProperties(
                node,
                "worker.properties",
                Resources.readProperties("mm2-checkpoint-worker", getVariables(node, node.site(), node.site()))));
        for (String source : node.getRemoteSites()) {
            Map<String, Object> properties =
                    Resources.readProperties("mm2-checkpoint", getVariables(node, source, node.site()));
            properties.putAll(options.mirrorMakerProperties());
            properties.put("tasks.max", options.checkpointTaskCount());
            files.add(directory.writeProperties(node, source + ".properties", properties));
        }
        return files;
    }

    private Map<String, ?> getVariables(Node node, String source, String target) {
        return Map.of(
                "SOURCE",
                source,
                "TARGET",
                target,
                "SOURCE_SERVERS",
                bootstrapServers.apply(source, node.site()),
                "TARGET_SERVERS",
                bootstrapServers.apply(target, node.site()),
                "HTTP_ADDRESS",
                httpAddresses.apply(node),
                "REPLICATION_FACTOR",
                options.getReplicationFactor(target),
                "EXCLUDED_TOPICS",
                "(" + String.join("|", Testbed.SITES) + ")[.].*,mm2.*[.]internal,__.*");
    }
}
