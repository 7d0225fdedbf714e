package io.sitemirror.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.cli.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the extracted release outside the checkout, through a symbolic link and from a path that contains a space. */
class ReleaseArchiveIT {
    @TempDir
    static Path workingDirectory;

    private static Release release;

    @BeforeAll
    static void extractArchive() throws Exception {
        release = Release.extractInto(workingDirectory);
        Files.createSymbolicLink(
                workingDirectory.resolve("sitemirror"), workingDirectory.relativize(release.getLauncher()));
    }

    @Test
    void containsNoKafkaJarExceptTheClient() {
        assertThat(release.home().resolve("lib").toFile().list())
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
    void containsTheTargetOfEveryRelativeLink() throws Exception {
        Pattern relativeLink = Pattern.compile("]\\(([\\w./-]+)[#)]");
        List<Path> targets = new ArrayList<>();
        try (Stream<Path> files = Files.walk(release.home())) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                relativeLink
                        .matcher(Files.readString(page))
                        .results()
                        .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
            }
        }
        assertThat(targets).isNotEmpty().filteredOn(Files::notExists).isEmpty();
    }

    @Test
    void refusesCommandsThatNeedACheckout() throws Exception {
        assertThat(runProgram(2, "./sitemirror", "demo")).contains("needs a source checkout");
    }

    private static String runProgram(int expectedExitCode, String... command) throws Exception {
        return Release.runProgram(workingDirectory, expectedExitCode, command);
    }
}
