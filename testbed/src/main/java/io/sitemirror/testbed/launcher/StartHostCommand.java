package io.sitemirror.testbed.launcher;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "start-host",
        description = "Start this machine's controller, broker or MirrorMaker 2 in the background.")
final class StartHostCommand implements Runnable {
    private static final int MAX_REPLICATION_FACTOR = 3;

    @ParentCommand
    private TestbedCommand parent;

    @Parameters(paramLabel = "HOST", description = "This machine's name in the hosts file.")
    private String host;

    @Option(names = "--hosts", required = true, paramLabel = "FILE", description = "Lines of 'SITE ROLE HOST...'.")
    private Path hostsFile;

    @Option(names = "--replicator", paramLabel = "R", description = "On a worker's host: mm2, mm2-eos or mm2-source.")
    private Replicator replicator = Replicator.NONE;

    @Option(
            names = "--broker-version",
            paramLabel = "VERSION",
            description = "The Kafka version (default: " + TestbedOptions.CURRENT_BROKER_VERSION + ").")
    private String brokerVersion = TestbedOptions.CURRENT_BROKER_VERSION;

    @Option(
            names = "--broker-property",
            paramLabel = "NAME=VALUE",
            description = "Override a broker or controller property.")
    private Map<String, String> brokerProperties = new HashMap<>();

    @Option(names = "--mm2-property", paramLabel = "NAME=VALUE", description = "Override a MirrorMaker 2 property.")
    private Map<String, String> mirrorMakerProperties = new HashMap<>();

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "Add a JVM option. A smaller heap needs both -Xms and -Xmx.")
    private List<String> jvmOptions = new ArrayList<>();

    @Override
    public void run() {
        HostInventory inventory = HostInventory.readFile(hostsFile);
        List<Node> nodes = inventory.listNodesOn(host).stream()
                .filter(node -> isServer(node) || replicator.isMirrorMaker())
                .toList();
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException(hostsFile + " has no controller or broker on host '" + host
                    + "'; on a worker's host, run 'sitemirror worker' or pass --replicator mm2");
        }
        nodes.forEach(node -> startNode(inventory, node));
    }

    private void startNode(HostInventory inventory, Node node) {
        TestbedOptions.Builder builder = TestbedOptions.builder(parent.getDirectory())
                .jvmProfile(JvmProfile.BENCHMARK)
                .replicator(replicator)
                .brokerVersion(node.site(), brokerVersion)
                .brokerCount(Math.min(
                        MAX_REPLICATION_FACTOR,
                        inventory.listAddresses(node.site(), Role.BROKER).size()));
        brokerProperties.forEach(builder::brokerProperty);
        mirrorMakerProperties.forEach(builder::mirrorMakerProperty);
        TestbedOptions options = builder.build();
        TestbedDirectory directory = new TestbedDirectory(options.directory());
        NodeProgram program = isServer(node)
                ? new HostServerProgram(options, inventory, directory)
                : new MirrorMakerProgram(
                        options,
                        directory,
                        (site, clientSite) -> inventory.getBootstrapServers(site),
                        inventory::getAddress);
        new ProcessTable(directory)
                .startProcess(node, () -> program.prepareCommand(node).toCommandLine(jvmOptions));
        parent.getOutput().println(directory.getNodeDirectory(node));
    }

    private static boolean isServer(Node node) {
        return node.role() == Role.BROKER || node.role() == Role.CONTROLLER;
    }
}
