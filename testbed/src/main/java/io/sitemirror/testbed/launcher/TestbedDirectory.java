package io.sitemirror.testbed.launcher;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** The files of a testbed. It never touches other files in {@code root}. */
record TestbedDirectory(Path root) {
    private static final int STATE_VERSION = 1;
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private record State(int version, int basePort, TestbedOptions options) {}

    /** Deletes the files of an earlier testbed and stores the options of a new one. */
    void initialize(PortLayout ports) {
        for (Path path : List.of(
                root.resolve("nodes"), getCertificateDirectory(), getSitesFile(), getGatewaysFile(), getConfigFile())) {
            if (Files.exists(path) && !holdsTestbed()) {
                throw new IllegalArgumentException(path + " exists and is not part of a testbed; choose another --dir");
            }
            Io.deleteTree(path);
        }
        writeJson(getStateFile(), new State(STATE_VERSION, ports.basePort(), ports.options()));
    }

    boolean holdsTestbed() {
        return Files.exists(getStateFile());
    }

    PortLayout readPortLayout() {
        if (!holdsTestbed()) {
            throw new IllegalArgumentException(
                    root + " holds no testbed; start one with 'testbed up --dir " + root + "'");
        }
        State state = Io.callUnchecked(() -> JSON.readValue(getStateFile().toFile(), State.class));
        if (state.version() != STATE_VERSION) {
            throw new IllegalArgumentException(
                    getStateFile() + " has version " + state.version() + ", expected " + STATE_VERSION);
        }
        return new PortLayout(state.options(), state.basePort());
    }

    Path getSitesFile() {
        return root.resolve("sites");
    }

    Path getGatewaysFile() {
        return root.resolve("gateways");
    }

    Path getConfigFile() {
        return root.resolve("sitemirror.yaml");
    }

    Path getCertificateDirectory() {
        return root.resolve("tls");
    }

    Path getLockFile() {
        return root.resolve("testbed.lock");
    }

    /** Returns the working directory of {@code node}. */
    Path getNodeDirectory(Node node) {
        return root.resolve("nodes").resolve(node.toString());
    }

    Path getLogFile(Node node) {
        return getNodeDirectory(node).resolve("output.log");
    }

    /** Returns the file whose existence makes {@code worker} ignore {@link TestbedOptions#workerBuild}. */
    Path getUpgradeMarker(Node worker) {
        return getNodeDirectory(worker).resolve("upgraded");
    }

    Path getDataDirectory(Node node) {
        return getNodeDirectory(node).resolve("data");
    }

    /** Writes a properties file into the working directory of {@code node}, and returns its path. */
    String writeProperties(Node node, String fileName, Map<String, ?> values) {
        Properties properties = new Properties();
        values.forEach((name, value) -> properties.setProperty(name, value.toString()));
        Path file = getNodeDirectory(node).resolve(fileName);
        Io.runUnchecked(() -> {
            try (OutputStream output = Files.newOutputStream(file)) {
                properties.store(output, "Generated at each start of " + node);
            }
        });
        return file.toString();
    }

    static void writeJson(Path file, Object value) {
        Io.runUnchecked(() -> JSON.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), value));
    }

    private Path getStateFile() {
        return root.resolve("testbed.json");
    }
}
