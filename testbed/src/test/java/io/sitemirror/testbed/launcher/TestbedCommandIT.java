package io.sitemirror.testbed.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.testbed.TestbedMain;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TestbedCommandIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private record Result(int exitCode, String output) {}

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AfterEach
    void stopTestbed() {
        runCommand("down");
    }

    @Test
    void controlsATestbedThatOutlivesItsLauncher() throws Exception {
        assertThat(startLauncher().waitFor())
                .as(Files.readString(directory.resolve("up.log")))
                .isZero();
        String address = "127\\.0\\.0\\.1:\\d+";
        assertThat(directory.resolve("sites"))
                .content()
                .matches("north=" + address + ",east=" + address + ",harbor=" + address + "\n");
        assertThat(runCommand("up").output()).contains("a testbed is running");
        assertThat(runSuccessfully("shape Harbor --rtt 180ms --loss 0.5% --cross-traffic 700Mbit"))
                .isEqualTo("rtt=180.0ms rate=1000Mbit loss=0.500% cross-traffic=700Mbit");
        assertThat(runSuccessfully("link-bytes north harbor")).isEqualTo("0");
        assertThat(Testbed.attach(directory)
                        .getTrafficSeries(Testbed.SITES, List.of("harbor"), 0)
                        .wireBytes())
                .containsOnly(0);
        assertThat(runCommand("kill-broker north 1"))
                .isEqualTo(new Result(2, "error: index must be between 0 and 0, but is 1"));
        assertThat(runCommand("cut south").exitCode()).isEqualTo(2);
        assertThat(runCommand("pause-worker east 0").exitCode()).isEqualTo(1);

        assertThat(produceRecord()).isZero();
        runSuccessfully("pause-broker north 0");
        ProcessTable processes = new ProcessTable(new TestbedDirectory(directory));
        await().atMost(TIMEOUT)
                .until(() -> processes
                        .findProcess(new Node(Role.BROKER, "north", 0))
                        .orElseThrow()
                        .paused());
        runSuccessfully("stop-site north");
        assertThat(runSuccessfully("processes")).contains("east-broker-0").doesNotContain("north");
        runSuccessfully("start-site north");
        assertThat(produceRecord())
                .as("offset after a restart with the same disk")
                .isEqualTo(1);

        runSuccessfully("wipe-broker east 0");
        assertThat(directory.resolve("nodes/east-broker-0/data")).doesNotExist();
        List<ProcessUsage> running = Testbed.attach(directory).getProcessUsage();
        runSuccessfully("down");
        assertThat(running).hasSize(3).allMatch(TestbedCommandIT::hasExited);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stopsAllProcessesWhenTheOwnerIsKilled(boolean forcibly) throws Exception {
        Process launcher = startLauncher();
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> Files.exists(directory.resolve("nodes/harbor-broker-0/pid")));
        Testbed testbed = Testbed.attach(directory);
        // The paused broker keeps the launcher from completing and releasing the testbed.
        testbed.pauseBroker("harbor", 0);
        List<ProcessUsage> running = testbed.getProcessUsage();
        assertThat(running).hasSize(4);

        assertThat(
                        forcibly
                                ? launcher.toHandle().destroyForcibly()
                                : launcher.toHandle().destroy())
                .isTrue();

        await().atMost(TIMEOUT)
                .until(() -> !launcher.isAlive() && running.stream().allMatch(TestbedCommandIT::hasExited));
    }

    @Test
    void failedStartReportsTheLogAndLeavesNoProcess() {
        Result result = runCommand("up --replicator none --profile small --broker-jvm-option=-XX:+NoSuchOption");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).contains("broker-0 exited during its start", "NoSuchOption");
        assertThat(Testbed.attach(directory).getProcessUsage()).isEmpty();
        assertThat(directory.resolve("sites")).doesNotExist();
    }

    @Test
    void downIgnoresAProcessThatReusedAPid() throws IOException {
        TestbedDirectory files = new TestbedDirectory(directory);
        files.initialize(new PortLayout(TestbedOptions.builder(directory).build(), 0));
        Process unrelated = new ProcessBuilder("cat").start();
        try {
            Files.writeString(
                    Files.createDirectories(files.getNodeDirectory(Node.SHAPER)).resolve("pid"),
                    unrelated.pid() + " 1\n");
            runSuccessfully("down");
            assertThat(ProcessSnapshot.readProcess(unrelated.pid())).isPresent();
        } finally {
            unrelated.destroyForcibly();
        }
    }

    @Test
    void downIgnoresAnEmptyPidFile() throws IOException {
        TestbedDirectory files = new TestbedDirectory(directory);
        files.initialize(new PortLayout(TestbedOptions.builder(directory).build(), 0));
        Files.createFile(
                Files.createDirectories(files.getNodeDirectory(Node.SHAPER)).resolve("pid"));
        runSuccessfully("down");
    }

    @Test
    void upDoesNotOverwriteAUsersConfiguration() throws IOException {
        Path file = Files.writeString(directory.resolve("sitemirror.yaml"), "production");
        assertThat(runCommand("up").output()).contains("is not part of a testbed");
        assertThat(file).hasContent("production");
    }

    @Test
    void upRejectsPortsInUse() throws IOException {
        try (PortReservation reservation =
                PortReservation.reservePorts(TestbedOptions.builder(directory).build())) {
            rejectsBadUsage("up --base-port " + reservation.basePort(), "choose another --base-port");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "up --brokers 0, brokers must be between 1 and 9",
        "up --budget 400, 400Mbit",
        "up --replicator mm3, mm2-eos",
        "up --broker-version east=latest, the form 3.9.1",
        "shape harbor --rtt 90, duration with a unit",
        "shape harbor --loss 0.5, percentage",
        "heal harbor, holds no testbed"
    })
    void rejectsBadUsage(String arguments, String expectedMessage) {
        Result result = runCommand(arguments);
        assertThat(result.output()).contains(expectedMessage);
        assertThat(result.exitCode()).isEqualTo(2);
    }

    private Process startLauncher() throws IOException {
        JavaCommand command = new JavaCommand(
                JavaCommand.FAST_START_OPTIONS,
                Classpaths.getTestbedClasspath(),
                TestbedMain.class.getName(),
                createArguments("up --replicator none --profile small"));
        return new ProcessBuilder(command.toCommandLine(List.of()))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("up.log").toFile())
                .start();
    }

    private long produceRecord() throws Exception {
        Map<String, Object> properties =
                Map.of("bootstrap.servers", Testbed.attach(directory).getBootstrapServers("north"));
        try (var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            return producer.send(new ProducerRecord<>("orders", "value")).get().offset();
        }
    }

    private String runSuccessfully(String arguments) {
        Result result = runCommand(arguments);
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    private Result runCommand(String arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        int exitCode = TestbedMain.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(createArguments(arguments).toArray(String[]::new));
        return new Result(exitCode, output.toString().strip());
    }

    private List<String> createArguments(String arguments) {
        List<String> words = new ArrayList<>(List.of(("testbed " + arguments).split(" ")));
        words.addAll(List.of("--dir", directory.toString()));
        return words;
    }

    private static boolean hasExited(ProcessUsage process) {
        return ProcessSnapshot.readProcess(process.pid()).isEmpty();
    }
}
