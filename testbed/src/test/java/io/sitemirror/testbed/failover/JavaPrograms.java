package io.sitemirror.testbed.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.worker.cli.Main;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs Java programs in their own processes, with the test's class path. */
public final class JavaPrograms {
    private JavaPrograms() {}

    static List<String> createCommand(String mainClassOrSourceFile, String... arguments) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(List.of(
                java,
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-BytecodeVerificationRemote",
                "-cp",
                System.getProperty("java.class.path"),
                mainClassOrSourceFile));
        command.addAll(List.of(arguments));
        return command;
    }

    /** Runs a {@code sitemirror} command against {@code testbed}, asserts exit code 0 and returns its JSON report. */
    static JsonNode runCommand(Testbed testbed, String... arguments) throws Exception {
        return runCommand(testbed, 0, arguments);
    }

    public static JsonNode runCommand(Testbed testbed, int expectedExitCode, String... arguments) throws Exception {
        List<String> command = createCommand(Main.class.getName(), arguments);
        command.addAll(List.of("--json", "--config", testbed.getConfigFile().toString()));
        Process process = new ProcessBuilder(command).start();
        try {
            JsonNode report =
                    new ObjectMapper().readTree(process.getInputStream().readAllBytes());
            String errors = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor())
                    .as("exit code of %s: %s %s", List.of(arguments), report, errors)
                    .isEqualTo(expectedExitCode);
            return report;
        } finally {
            process.destroyForcibly();
        }
    }
}
