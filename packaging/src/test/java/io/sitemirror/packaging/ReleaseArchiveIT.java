package io.sitemirror.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.cli.Main;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the extracted release outside the checkout, through a symbolic link and from a path that contains a space. */
class ReleaseArchiveIT {
    private static final String RELEASE_NAME = System.getProperty("release.name");
    private static final Path RELEASE_DIRECTORY = Path.of("install directory", RELEASE_NAME);

    @TempDir
    static Path workingDirectory;

    @BeforeAll
    static void extractArchive() throws Exception {
        Path parent = Files.createDirectory(workingDirectory.resolve(RELEASE_DIRECTORY.getParent()));
        runProgram(
                0,
                "tar",
                "-xzf",
                Path.of("target", RELEASE_NAME + ".tar.gz").toAbsolutePath().toString(),
                "-C",
                parent.toString());
        Files.createSymbolicLink(workingDirectory.resolve("sitemirror"), RELEASE_DIRECTORY.resolve("bin/sitemirror"));
    }

    @Test
    void containsNoKafkaJarExceptTheClient() {
        assertThat(workingDirectory
                        .resolve(RELEASE_DIRECTORY)
                        .resolve("lib")
                        .toFile()
                        .list())
                .filteredOn(name -> name.matches(".*(kafka|scala|testbed).*"))
                .singleElement()
                .asString()
                .startsWith("kafka-clients-");
    }

    @Test
    void checksAConfigurationRelativeToTheWorkingDirectory() throws Exception {
        Files.writeString(workingDirectory.resolve("my sites.yaml"), """
                sites:
                  north: {bootstrap.servers: "127.0.0.1:9092", workers: ["127.0.0.1:7400"]}
                  east: {bootstrap.servers: "127.0.0.1:9093", workers: ["127.0.0.1:7500"]}
                tls: {enabled: false}
                """);
        runProgram(0, "./sitemirror", "check", "--config", "my sites.yaml");
        assertThat(runProgram(2, "./sitemirror", "check", "--config", "missing.yaml"))
                .contains("missing.yaml");
    }

    @Test
    void helpListsEveryWorkerCommand() throws Exception {
        String help = runProgram(0, "./sitemirror", "--help");
        assertThat(new CommandLine(new Main()).getSubcommands().keySet())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(help).contains("\n  " + name + " "));
    }

    @Test
    void refusesCommandsThatNeedACheckout() throws Exception {
        assertThat(runProgram(2, "./sitemirror", "demo")).contains("needs a source checkout");
    }

    private static String runProgram(int expectedExitCode, String... command) throws Exception {
        Process process = new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
        return output;
    }
}
