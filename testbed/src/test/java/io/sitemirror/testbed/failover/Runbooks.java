package io.sitemirror.testbed.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.worker.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.commons.lang3.StringUtils;
import org.assertj.core.api.ThrowingConsumer;

/** The commands of the runbooks in {@code docs/}, which a test runs in the order of each section. */
final class Runbooks {
    private static final Pattern HEADING_OR_COMMAND = Pattern.compile("(?m)^(?:## (.+)| *((?:sitemirror|curl) .+))$");
    private static final Pattern WORKER_PATH = Pattern.compile("\"\\$WORKER_URL(.+)\"");

    private final Map<String, Queue<String>> commandsBySection = new HashMap<>();
    private final Testbed testbed;
    private final Map<String, String> replacements;

    /** The {@code replacements} map the examples' names to those of the test. */
    Runbooks(Testbed testbed, Map<String, String> replacements) throws IOException {
        this.testbed = testbed;
        this.replacements = replacements;
        for (String page : List.of("failover.md", "operations.md")) {
            Matcher line = HEADING_OR_COMMAND.matcher(Files.readString(Path.of("..", "docs", page)));
            String section = "";
            while (line.find()) {
                if (line.group(1) == null) {
                    commandsBySection
                            .computeIfAbsent(section, unused -> new ArrayDeque<>())
                            .add(line.group(2));
                } else {
                    section = line.group(1);
                }
            }
        }
    }

    /** Runs the next command of {@code section}, and returns its JSON report. */
    JsonNode runCommand(String section, Integer... expectedExitCodes) throws Exception {
        return executeCommand(Set.of(expectedExitCodes), takeArguments(section));
    }

    /** Repeats the next command of {@code section} until its report passes {@code assertion}. */
    void runCommandUntil(String section, int expectedExitCode, ThrowingConsumer<JsonNode> assertion) {
        String[] arguments = takeArguments(section);
        MirroredTopic.waitUntil(() -> assertion.accept(executeCommand(Set.of(expectedExitCode), arguments)));
    }

    /** Runs any command in this process, which saves the start of a JVM, and returns its JSON report. */
    JsonNode executeCommand(Set<Integer> expectedExitCodes, String... arguments) throws IOException {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(ArrayUtils.addAll(
                        arguments, "--json", "--config", testbed.getConfigFile().toString()));
        assertThat(exitCode)
                .as("exit code of %s: %s %s", List.of(arguments), output, errors)
                .isIn(expectedExitCodes);
        return new ObjectMapper().readTree(output.toString());
    }

    /** Returns the path that the next command of {@code section} requests with curl. */
    String takeWorkerPath(String section) {
        Matcher path = WORKER_PATH.matcher(takeCommand(section));
        assertThat(path.find())
                .as("the next command of '%s' requests $WORKER_URL", section)
                .isTrue();
        return path.group(1);
    }

    void assertAllCommandsRun() {
        assertThat(commandsBySection.values()).as("commands that were not run").allMatch(Queue::isEmpty);
    }

    private String[] takeArguments(String section) {
        String command = takeCommand(section);
        assertThat(command).startsWith("sitemirror ").endsWith(" --config F");
        return command.substring("sitemirror ".length(), command.length() - " --config F".length())
                .split(" ", -1);
    }

    private String takeCommand(String section) {
        assertThat(commandsBySection.get(section))
                .as("remaining commands of '%s'", section)
                .isNotEmpty();
        return StringUtils.replaceEach(
                commandsBySection.get(section).remove(),
                replacements.keySet().toArray(String[]::new),
                replacements.values().toArray(String[]::new));
    }
}
