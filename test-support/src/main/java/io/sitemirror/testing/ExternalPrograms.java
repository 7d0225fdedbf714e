package io.sitemirror.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs programs that are not part of the build. A missing one skips the test, or fails it if {@code CI} is set. */
public final class ExternalPrograms {
    private ExternalPrograms() {}

    /** Runs {@code command}, asserts exit code 0 and returns its standard output. */
    public static String run(List<String> command) throws IOException, InterruptedException {
        assumeTrue(
                System.getenv("CI") != null
                        || Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                                .anyMatch(directory ->
                                        Files.isExecutable(Path.of(directory).resolve(command.get(0)))),
                command.get(0) + " is not installed");
        Path outputFile = Files.createTempFile("sitemirror-test", ".out");
        Path errorFile = Files.createTempFile("sitemirror-test", ".err");
        Process process = new ProcessBuilder(command)
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(3, TimeUnit.MINUTES))
                    .as("%s ended", command)
                    .isTrue();
            String output = Files.readString(outputFile);
            assertThat(process.exitValue())
                    .as("exit code of %s:%n%s%s", command, output, Files.readString(errorFile))
                    .isZero();
            return output;
        } finally {
            process.destroyForcibly();
            Files.delete(outputFile);
            Files.delete(errorFile);
        }
    }
}
