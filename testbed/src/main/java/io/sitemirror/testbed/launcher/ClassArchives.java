package io.sitemirror.testbed.launcher;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Class-data sharing archives for the small profile, one for the workers and one for the current broker version. All
 * testbeds of a checkout share them.
 */
record ClassArchives(TestbedOptions options, TestbedDirectory directory) {
    private static final Path ROOT = Classpaths.resolveInCheckout("testbed/target/class-archives");
    private static final String CLASS_LIST_NAME = "loaded-classes.txt";

    /** Creates each missing archive from the longest class list that a node of its role has written. */
    void createArchives() {
        Map<Role, Node> nodesByRole = new HashMap<>();
        Map<Node, Long> listSizes = new HashMap<>();
        Node.listAllNodes(options)
                .forEach(node -> listSizes.put(node, getClassList(node).toFile().length()));
        listSizes.values().removeIf(size -> size == 0);
        listSizes.keySet().stream()
                .sorted(Comparator.comparing(listSizes::get))
                .forEach(node -> nodesByRole.put(node.role(), node));
        List.copyOf(nodesByRole.values()).parallelStream().forEach(this::createArchive);
    }

    /** Returns the options with which {@code node} uses its archive, or lists its classes while there is none. */
    List<String> getJvmOptions(Node node) {
        if (!isArchivable(node)) {
            return List.of();
        }
        Path archive = getArchiveFile(node.role());
        return List.of(
                Files.exists(archive)
                        ? "-XX:SharedArchiveFile=" + archive
                        : "-XX:DumpLoadedClassList=" + CLASS_LIST_NAME);
    }

    private boolean isArchivable(Node node) {
        return options.jvmProfile() == JvmProfile.SMALL
                && switch (node.role()) {
                    case BROKER -> options.getBrokerVersion(node.site()).equals(TestbedOptions.CURRENT_BROKER_VERSION);
                    case WORKER -> options.replicator() == Replicator.SITEMIRROR && options.workerBuild() == null;
                    default -> false;
                };
    }

    /**
     * Replaces the archive of any earlier build. The file appears atomically, because a truncated one crashes a JVM. A
     * JVM that cannot create it leaves the cause in {@code output.log}, and nodes then start without an archive.
     */
    private void createArchive(Node node) {
        Path archive = getArchiveFile(node.role());
        Path roleDirectory = ROOT.resolve(node.role().toString());
        Io.runLocked(ROOT.resolve(node.role() + ".lock"), () -> {
            if (Files.exists(archive)) {
                return;
            }
            Io.deleteTree(roleDirectory);
            Files.createDirectory(roleDirectory);
            // A running or killed node may not have completed its last line.
            String classList = Files.readString(getClassList(node));
            Files.writeString(
                    roleDirectory.resolve(CLASS_LIST_NAME), classList.substring(0, classList.lastIndexOf('\n') + 1));
            int exitCode = new ProcessBuilder(
                            JavaCommand.EXECUTABLE,
                            "-Xshare:dump",
                            "-XX:+UseSerialGC",
                            "-XX:SharedClassListFile=" + CLASS_LIST_NAME,
                            "-XX:SharedArchiveFile=incomplete.jsa",
                            "-cp",
                            getClasspath(node.role()))
                    .directory(roleDirectory.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(roleDirectory.resolve("output.log").toFile())
                    .start()
                    .waitFor();
            if (exitCode == 0) {
                Files.move(roleDirectory.resolve("incomplete.jsa"), archive, StandardCopyOption.ATOMIC_MOVE);
            }
        });
    }

    private Path getClassList(Node node) {
        return directory.getNodeDirectory(node).resolve(CLASS_LIST_NAME);
    }

    /** An archive is valid only for the JVM and the jars from which it was created. */
    private static Path getArchiveFile(Role role) {
        return ROOT.resolve(role.toString())
                .resolve(Runtime.version() + "-" + Classpaths.computeFingerprint(getClasspath(role)) + ".jsa");
    }

    private static String getClasspath(Role role) {
        return role == Role.BROKER
                ? Classpaths.getBrokerClasspath(TestbedOptions.CURRENT_BROKER_VERSION)
                : Classpaths.getWorkerClasspath(Classpaths.CHECKOUT);
    }
}
