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
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.test.JaasUtils;
import org.apache.kafka.connect.mirror.MirrorMaker;

/** Two one-broker sites with SASL and an authorizer, and MirrorMaker 2 and the workers as processes. The only flow is from north to east. */
final class MigrationFixture implements AutoCloseable {
    private static final String MIRROR_MAKER = "mm2";
    private static final String CONFIG_FILE = "sitemirror.yaml";
    private static final String MIRROR_MAKER_CLIENT_JAR = "target/mirror-maker/kafka-clients.jar";

    final EmbeddedKafka north =
            new EmbeddedKafka(1, Map.of("auto.create.topics.enable", "false"), SecurityProtocol.SASL_PLAINTEXT);
    final EmbeddedKafka east =
            new EmbeddedKafka(1, Map.of("auto.create.topics.enable", "false"), SecurityProtocol.SASL_PLAINTEXT);

    private final Map<String, Process> processes = new HashMap<>();
    private final Path directory;
    private final Path propertiesFile;
    private List<String> addresses;

    MigrationFixture(Path directory) {
        this.directory = directory;
        propertiesFile = directory.resolve("mm2.properties");
    }

    void startMirrorMaker() throws IOException {
        Files.writeString(propertiesFile, """
                clusters = north, east
                north.bootstrap.servers = %s
                east.bootstrap.servers = %s
                security.protocol = SASL_PLAINTEXT
                sasl.mechanism = PLAIN
                sasl.jaas.config = %s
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
                        north.getCluster().bootstrapServers(),
                        east.getCluster().bootstrapServers(),
                        east.getClientProperties().get("sasl.jaas.config")));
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

    /** Converts MirrorMaker 2's file, and edits it as an operator would. */
    void convertConfig() throws IOException {
        addresses = findFreeAddresses(4);
        String yaml = ConfigConverter.convertFiles(List.of(propertiesFile))
                .yaml()
                .replace("mirror.north.example:7400", addresses.get(0))
                .replace("mirror.east.example:7400", addresses.get(1))
                .replace("ca: ca.pem", "enabled: false")
                .replace("  factor: 1", "  factor: 1\n  shards: 1")
                .replace("compatibility-topics: false", "compatibility-topics: true");
        Files.writeString(directory.resolve(CONFIG_FILE), yaml);
    }

    void startWorkers() throws IOException {
        startCommand("north", "north", "worker", "--listen", addresses.get(0), "--http", addresses.get(2));
        startCommand("east", "east", "worker", "--listen", addresses.get(1), "--http", addresses.get(3));
    }

    /** Returns the output of {@code sitemirror check} at East. */
    String checkEast() throws IOException, InterruptedException {
        startCommand("check", "east", "check");
        processes.get("check").waitFor();
        return readLog("check");
    }

    void stopEastWorker() throws InterruptedException {
        Process process = processes.get("east");
        process.destroy();
        process.waitFor();
    }

    /** Returns the exit code of {@code sitemirror prepare-rollback} at East. */
    int prepareRollback() throws IOException, InterruptedException {
        startCommand("rollback", "east", "prepare-rollback");
        return processes.get("rollback").waitFor();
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

    private void startCommand(String processName, String site, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of("--config", directory.resolve(CONFIG_FILE).toString(), "--site", site));
        startProcess(processName, Main.class, command.toArray(String[]::new));
    }

    private void startProcess(String name, Class<?> mainClass, String... arguments) throws IOException {
        String classPath = (name.equals(MIRROR_MAKER) ? MIRROR_MAKER_CLIENT_JAR + File.pathSeparator : "")
                + System.getProperty("java.class.path");
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(
                List.of(java, "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", classPath, mainClass.getName()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command);
        for (String variable : List.of("NORTH_SASL_JAAS_CONFIG", "EAST_SASL_JAAS_CONFIG")) {
            builder.environment()
                    .put(
                            variable,
                            EmbeddedKafka.createJaasConfig(
                                    JaasUtils.KAFKA_PLAIN_USER1, JaasUtils.KAFKA_PLAIN_USER1_PASSWORD));
        }
        processes.put(
                name,
                builder.redirectErrorStream(true)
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
