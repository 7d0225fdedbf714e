package io.sitemirror.testbed.launcher;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Class-data sharing archives, one for the workers and one per broker version; see journal/testbed-start-up.md. */
record ClassArchives(TestbedOptions options, TestbedDirectory directory) {
    /** Archives the classes that the running nodes have loaded. A JVM that cannot do so leaves the cause in its log. */
    void createArchives() {
        Map<Path, Node> nodesByArchive = new HashMap<>();
        Node.listAllNodes(options).stream()
                .filter(node -> node.role() != Role.SHAPER)
                .forEach(node -> nodesByArchive.putIfAbsent(getArchiveFile(node), node));
        nodesByArchive.values().parallelStream().forEach(this::createArchive);
    }

    List<String> getJvmOptions(Node node) {
        Path archive = getArchiveFile(node);
        return Files.exists(archive) ? List.of("-XX:SharedArchiveFile=" + archive) : List.of();
    }

    private void createArchive(Node node) {
        new ProcessTable(directory)
                .findProcess(node)
                .ifPresent(process -> Io.runUnchecked(() -> new ProcessBuilder(
                                Path.of(System.getProperty("java.home"), "bin", "jcmd")
                                        .toString(),
                                Long.toString(process.pid()),
                                "VM.cds",
                                "static_dump",
                                "../" + getArchiveFile(node).getFileName())
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                directory.getLogFile(node).toFile()))
                        .start()
                        .waitFor()));
    }

    private Path getArchiveFile(Node node) {
        String version = node.role() == Role.BROKER ? "-" + options.getBrokerVersion(node.site()) : "";
        return directory.getNodeDirectory(node).resolveSibling(node.role() + version + ".jsa");
    }
}
