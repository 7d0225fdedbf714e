package io.sitemirror.testbed.launcher;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Starts and signals the processes of a testbed. A node's {@code pid} file holds its PID and start time; a process that
 * does not match both is never signalled.
 */
record ProcessTable(TestbedDirectory directory) {
    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(2);

    /**
     * Runs the command only after a line on standard input confirms that its PID file exists, so a launcher that is
     * killed leaves no unrecorded process. The terminal's signals are for the launcher alone.
     */
    private static final String START_SCRIPT = "trap '' HUP INT; read -r confirmation && exec \"$@\" </dev/null";

    enum Signal {
        KILL,
        TERM,
        STOP,
        CONT
    }

    /** Starts {@code node} unless it is running. */
    void startProcess(Node node, Supplier<List<String>> commandSupplier) {
        Path nodeDirectory = directory.getNodeDirectory(node);
        Io.runLocked(nodeDirectory.resolve("start.lock"), () -> {
            if (findProcess(node).isPresent()) {
                return;
            }
            List<String> command = new ArrayList<>(List.of("sh", "-c", START_SCRIPT, "sh"));
            command.addAll(commandSupplier.get());
            Process process = new ProcessBuilder(command)
                    .directory(nodeDirectory.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            directory.getLogFile(node).toFile()))
                    .start();
            try (OutputStream input = process.getOutputStream()) {
                String identity =
                        ProcessSnapshot.readProcess(process.pid()).orElseThrow().formatIdentity();
                Files.move(
                        Files.writeString(nodeDirectory.resolve("pid.new"), identity),
                        getPidFile(node),
                        StandardCopyOption.ATOMIC_MOVE);
                input.write('\n');
            }
        });
    }

    Optional<ProcessSnapshot> findProcess(Node node) {
        if (!Files.exists(getPidFile(node))) {
            return Optional.empty();
        }
        String identity = Io.callUnchecked(() -> Files.readString(getPidFile(node)));
        if (!identity.matches("(?s)\\d+ .*")) {
            // A power loss can leave the file empty.
            return Optional.empty();
        }
        return ProcessSnapshot.readProcess(Long.parseLong(identity.split(" ")[0]))
                .filter(process -> process.formatIdentity().equals(identity));
    }

    /** Returns false if {@code node} is not running. */
    boolean sendSignal(Node node, Signal signal) {
        return findProcess(node)
                .flatMap(process -> ProcessHandle.of(process.pid()))
                .map(handle -> switch (signal) {
                    case KILL -> handle.destroyForcibly();
                    case TERM -> handle.destroy();
                    case STOP, CONT ->
                        Io.callUnchecked(() -> new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + handle.pid())
                                        .start()
                                        .waitFor()
                                == 0);
                })
                .orElse(false);
    }

    /** Signals all running {@code nodes}, then waits until they have exited. */
    void stopProcesses(List<Node> nodes, Signal signal) {
        nodes.forEach(node -> sendSignal(node, signal));
        for (Node node : nodes) {
            Io.waitUntil(() -> findProcess(node).isEmpty(), EXIT_TIMEOUT, () -> node + " did not exit on SIG" + signal);
        }
    }

    private Path getPidFile(Node node) {
        return directory.getNodeDirectory(node).resolve("pid");
    }
}
