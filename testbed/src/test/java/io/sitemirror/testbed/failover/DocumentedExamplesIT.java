package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.failover.ConsumerGroup.listValues;
import static io.sitemirror.testbed.failover.MirroredTopic.waitUntil;
import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sitemirror.testbed.testing.UsesTestbed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of docs/applications.md as processes, and moves them from the origin to a copy and to the other copy. */
@UsesTestbed
class DocumentedExamplesIT extends NorthTopicFixture {
    @TempDir
    Path directory;

    @Test
    void javaExampleFailsOver() throws Exception {
        Path sourceFile = Files.writeString(directory.resolve("Billing.java"), readExample("import "));

        assertFailsOver(JavaPrograms.createCommand(sourceFile.toString()));
    }

    @Test
    void kcatExampleFailsOver() throws Exception {
        assumeTrue(new ProcessBuilder("sh", "-c", "command -v kcat").start().waitFor() == 0, "kcat is not installed");

        assertFailsOver(List.of("sh", "-c", "exec " + readExample("kcat ")));
    }

    /** Returns the code block that starts with {@code prefix}, with this test's topic and group. */
    private String readExample(String prefix) throws IOException {
        Matcher block = Pattern.compile("(?s)```\\w+\\R(" + prefix + ".*?)```")
                .matcher(Files.readString(Path.of("../docs/applications.md")));
        assertThat(block.find()).as("a code block starts with '%s'", prefix).isTrue();
        return block.group(1).replace("orders", topic.name).replace("billing", group.id());
    }

    private void assertFailsOver(List<String> command) throws Exception {
        int startValue = 0;
        for (String site : List.of(NORTH, EAST, HARBOR)) {
            int endValue = startValue + 100;
            if (startValue > 0) {
                topic.produceRecords(100);
                group.awaitPosition(site, startValue, endValue - 1);
            }
            Path outputFile = directory.resolve(site + ".out");
            Path errorFile = directory.resolve(site + ".err");
            ProcessBuilder builder = new ProcessBuilder(command)
                    .redirectOutput(outputFile.toFile())
                    .redirectError(errorFile.toFile());
            builder.environment().put("BOOTSTRAP_SERVERS", testbed.getBootstrapServers(site));
            List<Integer> expectedValues = listValues(startValue, endValue);
            Process process = builder.start();
            try {
                waitUntil(() -> assertThat(Files.readAllLines(outputFile))
                        .as("output at %s; errors: %s", site, Files.readString(errorFile))
                        .map(Integer::valueOf)
                        .isEqualTo(expectedValues));
                group.awaitPosition(site, endValue, endValue - 1);
            } finally {
                process.destroyForcibly().waitFor();
            }
            startValue = endValue;
        }
    }
}
