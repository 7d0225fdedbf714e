package io.sitemirror.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.cli.Main;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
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
    void containsWhatKafkasOauthHandlerNeeds() throws Exception {
        try (URLClassLoader loader = createLoader(release.home().resolve("lib"))) {
            assertThat(loader.loadClass("org.apache.kafka.common.security.oauthbearer.DefaultJwtValidator")
                            .getConstructors())
                    .isNotEmpty();
        }
    }

    @Test
    void loadsAClassFromThePluginDirectory() throws Exception {
        Files.writeString(workingDirectory.resolve("plugin.yaml"), """
                sites:
                  north: {bootstrap.servers: "127.0.0.1:1", workers: ["127.0.0.1:2"], sasl.login.class: %s}
                  east: {bootstrap.servers: "127.0.0.1:3", workers: ["127.0.0.1:4"]}
                tls: {enabled: false}
                """.formatted(Test.class.getName()));
        String[] command = {"./sitemirror", "positions", "--config=plugin.yaml", "--site=north", "--group=billing"};
        assertThat(runProgram(2, command)).contains("could not be found", "'plugins'");

        Files.copy(
                Path.of(Test.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI()),
                Files.createDirectory(release.home().resolve("plugins")).resolve("plugin.jar"));

        assertThat(runProgram(1, command)).doesNotContain("could not be found");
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

    private static URLClassLoader createLoader(Path directory) throws IOException {
        List<URL> jars = new ArrayList<>();
        for (File jar : directory.toFile().listFiles()) {
            jars.add(jar.toURI().toURL());
        }
        return new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }

    private static String runProgram(int expectedExitCode, String... command) throws Exception {
        return Release.runProgram(workingDirectory, expectedExitCode, command);
    }
}
