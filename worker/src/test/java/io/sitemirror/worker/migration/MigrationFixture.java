package io.sitemirror.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.cli.Main;
import io.sitemirror.worker.testing.EmbeddedKafka;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.mirror.MirrorMaker;

/** Two one-broker sites, with MirrorMaker 2 and the workers as processes. The only flow is from north to east. */
final class MigrationFixture implements AutoCloseable {
    private static final String MIRROR_MAKER = "mm2";
    private static final String MIRROR_MAKER_CLIENT_JAR = "target/mirror-maker/kafka-clients.jar";

    final EmbeddedKafka north = new EmbeddedKafka(1, Map.of("auto.create.topics.enable", "false"));
    final EmbeddedKafka east = new EmbeddedKafka(1, Map.of("auto.create.topics.enable", "false"));

    private final Map<String, Process> processes = new HashMap<>();
    private final Path directory;
    private final Path propertiesFile;

    MigrationFixture(Path directory) {
        this.directory = directory;
        propertiesFile = directory.resolve("mm2.properties");
    }

    void startMirrorMaker() throws IOException {
        Files.writeString(propertiesFile, """
                clusters = north, east
                north.bootstrap.servers = %s
                east.bootstrap.servers = %s
                north->east.enabled = true
                emit.heartbeats.enabled = false
                north->east.emit.heartbeats.enabled = true
                refresh.topics.interval.seconds = 5
                replication.factor = 1
                checkpoints.topic.replication.factor = 1
                heartbeats.topic.replication.factor = 1
                offset-syncs.topic.replication.factor = 1
                config.storage.replication.factor = 1
                status.storage.replication.factor = 1
                status.storage.partitions = 1
                offset.storage.replication.factor = 1
                offset.storage.partitions = 2
                plugin.discovery = service_load
                east.plugin.discovery = service_load
                east.session.timeout.ms = 60000
                east.offset.flush.timeout.ms = 60000
                task.shutdown.graceful.timeout.ms = 60000
                """.formatted(
                        north.getCluster().bootstrapServers(), east.getCluster().bootstrapServers()));
        startProcess(MIRROR_MAKER, MirrorMaker.class, propertiesFile.toString());
    }

    /** Sends SIGTERM, on which MirrorMaker 2 stores its final progress. */
    void stopMirrorMaker() throws InterruptedException {
        Process process = processes.get(MIRROR_MAKER);
        process.destroy();
        assertThat(process.waitFor(3, TimeUnit.MINUTES))
                .as("MirrorMaker 2 has exited")
                .isTrue();
    }

    /** Converts MirrorMaker 2's file, edits it as an operator would, and starts one worker per site. */
    void startWorkers() throws IOException {
        List<String> addresses = findFreeAddresses(4);
        String yaml = ConfigConverter.convertFile(propertiesFile)
                .yaml()
                .replace("mirror.north.example:7400", addresses.get(0))
                .replace("mirror.east.example:7400", addresses.get(1))
                .replace("ca: ca.pem", "enabled: false")
                .replace("  factor: 1", "  factor: 1\n  shards: 1")
                .replace("compatibility-topics: false", "compatibility-topics: true");
        String configFile =
                Files.writeString(directory.resolve("sitemirror.yaml"), yaml).toString();
        startProcess(
                "north",
                Main.class,
                "worker",
                "--config",
                configFile,
                "--site",
                "north",
                "--listen",
                addresses.get(0),
                "--http",
                addresses.get(2));
        startProcess(
                "east",
                Main.class,
                "worker",
                "--config",
                configFile,
                "--site",
                "east",
                "--listen",
                addresses.get(1),
                "--http",
                addresses.get(3));
    }

    String readLog(String processName) throws IOException {
        return Files.readString(directory.resolve(processName + ".log"), StandardCharsets.ISO_8859_1);
    }

    @Override
    public void close() throws Exception {
        try (north;
                east) {
            for (Process process : processes.values()) {
                process.destroyForcibly().waitFor();
            }
        }
    }

    private void startProcess(String name, Class<?> mainClass, String... arguments) throws IOException {
        String classPath = (name.equals(MIRROR_MAKER) ? MIRROR_MAKER_CLIENT_JAR + File.pathSeparator : "")
                + System.getProperty("java.class.path");
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(
                List.of(java, "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", classPath, mainClass.getName()));
        command.addAll(List.of(arguments));
        processes.put(
                name,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve(name + ".log").toFile())
                        .start());
    }

    /** Keeps each port bound until the next one is found, so that they differ. */
    private static List<String> findFreeAddresses(int count) throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            List<String> addresses = count == 1 ? new ArrayList<>() : findFreeAddresses(count - 1);
            addresses.add("127.0.0.1:" + socket.getLocalPort());
            return addresses;
        }
    }
}
