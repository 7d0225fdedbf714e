package io.sitemirror.testbed.launcher;

import io.sitemirror.testbed.shaper.ShaperConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Starts nodes and waits for them. No node starts after {@link #close}. Thread-safe. */
final class NodeLauncher implements AutoCloseable {
    /** Long enough for the log recovery of 9,000 partitions on a busy machine. */
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final int LOG_TAIL_BYTES = 2000;

    private final TestbedOptions options;
    private final PortLayout ports;
    private final TestbedDirectory directory;
    private final ProcessTable processes;
    private boolean closed;

    NodeLauncher(PortLayout ports, TestbedDirectory directory) {
        this.options = ports.options();
        this.ports = ports;
        this.directory = directory;
        this.processes = new ProcessTable(directory);
    }

    /** Starts {@code nodes} concurrently, except that MirrorMaker 2 follows the brokers, and waits until all are ready. */
    void startNodes(List<Node> nodes) {
        List<Node> infrastructure = nodes.stream()
                .filter(node -> node.role() == Role.BROKER || node.role() == Role.SHAPER)
                .toList();
        List<Node> startedNodes = options.replicator() == Replicator.NONE ? infrastructure : nodes;
        infrastructure.forEach(this::startNode);
        if (options.replicator().isMirrorMaker()) {
            waitUntilListening(infrastructure);
        }
        startedNodes.stream().filter(node -> !infrastructure.contains(node)).forEach(this::startNode);
        waitForNodes(startedNodes, node -> isListening(node) && getProgram(node).isReady(node));
    }

    synchronized void startNode(Node node) {
        requireOpen(node);
        processes.startProcess(node, () -> createCommandLine(node));
    }

    void waitUntilListening(List<Node> nodes) {
        waitForNodes(nodes, this::isListening);
    }

    /** Kills all nodes and deletes their data. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            List<Node> nodes = Node.listAllNodes(options);
            processes.stopProcesses(nodes, ProcessTable.Signal.KILL);
            Io.deleteTree(directory.getSitesFile());
            Io.deleteTree(directory.getGatewaysFile());
            nodes.parallelStream().forEach(node -> Io.deleteTree(directory.getDataDirectory(node)));
        }
    }

    private List<String> createCommandLine(Node node) {
        List<String> jvmOptions = new ArrayList<>(new ClassArchives(options, directory).getJvmOptions(node));
        jvmOptions.addAll(options.jvmOptions().getOrDefault(node.role(), List.of()));
        List<String> commandLine = new ArrayList<>();
        if (options.workerIsolation() && node.role() != Role.SHAPER) {
            // The shaper then carries every request of the workers, and would time all of them out if it waited for a
            // core.
            commandLine.addAll(List.of("nice", "-n", "5"));
            // A privileged worker would otherwise reset the nice value of its threads.
            jvmOptions.add("-XX:ThreadPriorityPolicy=0");
        }
        commandLine.addAll(getProgram(node).prepareCommand(node).toCommandLine(jvmOptions));
        return commandLine;
    }

    /** Fails as soon as any of {@code nodes} exits, because the others may depend on it. */
    private void waitForNodes(List<Node> nodes, Predicate<Node> condition) {
        for (Node node : nodes) {
            Io.waitUntil(
                    () -> {
                        nodes.forEach(this::requireRunning);
                        return condition.test(node);
                    },
                    START_TIMEOUT,
                    () -> node + " is not ready" + formatLogTail(node));
        }
    }

    private synchronized void requireOpen(Node node) {
        if (closed) {
            throw new IllegalStateException("cannot start " + node + ", because the testbed is closed");
        }
    }

    private synchronized void requireRunning(Node node) {
        requireOpen(node);
        if (processes.findProcess(node).isEmpty()) {
            throw new IllegalStateException(node + " exited during its start" + formatLogTail(node));
        }
    }

    private NodeProgram getProgram(Node node) {
        return switch (node.role()) {
            case SHAPER -> new ShaperProgram(options, ports, directory);
            case GATEWAY -> new GatewayProgram(options, ports, directory);
            case BROKER, CONTROLLER -> new BrokerProgram(options, ports, directory);
            case WORKER, CHECKPOINT_WORKER ->
                options.replicator().isMirrorMaker()
                        ? new MirrorMakerProgram(options, ports, directory)
                        : new WorkerProgram(options, ports, directory);
        };
    }

    /** A broker binds its client port only after it has recovered its logs and the controller has unfenced it. */
    private boolean isListening(Node node) {
        try (Socket socket = new Socket()) {
            socket.connect(ShaperConfig.createLoopbackAddress(ports.getMainPort(node)), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException notListening) {
            return false;
        }
    }

    private String formatLogTail(Node node) {
        Path logFile = directory.getLogFile(node);
        return Io.callUnchecked(() -> {
            try (InputStream input = Files.newInputStream(logFile)) {
                input.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
                return "; " + logFile + " ends with:\n"
                        + new String(input.readNBytes(LOG_TAIL_BYTES), StandardCharsets.UTF_8);
            }
        });
    }
}
