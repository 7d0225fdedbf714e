package io.sitemirror.worker.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigReloaderTest {
    private static final String YAML = """
            sites:
              north: {bootstrap.servers: "a:1", workers: "a:2"}
              east: {bootstrap.servers: "b:1", workers: "b:2"}
            tls: {enabled: false}
            """;

    private final ProblemRegistry problems = new ProblemRegistry();
    private long nowNanos;
    private Path file;
    private ObservableValue<MirrorConfig> config;
    private ConfigReloader reloader;

    @BeforeEach
    void createReloader(@TempDir Path directory) throws IOException {
        file = Files.writeString(directory.resolve("sitemirror.yaml"), YAML);
        config = new ObservableValue<>(ConfigReader.read(file, "north"));
        reloader = new ConfigReloader(file, "north", config, problems, () -> nowNanos);
    }

    @Test
    void keepsPreviousConfigUntilFileIsValid() throws IOException {
        rewriteFile(YAML + "topics: {exclued: [orders]}");
        assertThat(config.get().topics().isIncluded("orders")).isTrue();
        assertThat(problems.getProblems()).extracting(Problem::kind).containsExactly("config_invalid");

        rewriteFile(YAML + "topics: {exclude: orders}");
        assertThat(config.get().topics().isIncluded("orders")).isFalse();
        assertThat(problems.getProblems()).isEmpty();
    }

    @Test
    void reportsChangeThatNeedsRestart() throws IOException {
        rewriteFile(YAML.replace("a:1", "other:1"));

        assertThat(config.get().getSite("north").kafkaProperties()).containsEntry("bootstrap.servers", "a:1");
        assertThat(problems.getProblems()).extracting(Problem::kind).containsExactly("config_needs_restart");
    }

    @Test
    void reportsAChangeOfAReferencedFile() throws IOException {
        Path referencedFile = Files.writeString(file.resolveSibling("servers"), "a:1");
        Files.setLastModifiedTime(referencedFile, FileTime.fromMillis(1_000));
        rewriteFile(YAML.replace("a:1", "${file:servers}"));
        assertThat(problems.getProblems()).isEmpty();

        Files.writeString(referencedFile, "c:1");
        reloader.pollFile();
        reloader.pollFile();

        assertThat(problems.getProblems()).extracting(Problem::kind).containsExactly("config_needs_restart");
    }

    @Test
    void exportsMoreOnlyAfterTheFileHasSettled() throws IOException {
        String truncated = YAML + "topics:\n  exclude:\n    - audit\n";
        rewriteFile(truncated + "    - salaries\n");
        rewriteFile(truncated);
        pollAfter(Duration.ofSeconds(9));
        assertThat(config.get().topics().isIncluded("salaries")).isFalse();
        rewriteFile(truncated + "    - salaries\n");
        pollAfter(Duration.ofSeconds(10));
        assertThat(config.get().topics().isIncluded("salaries")).isFalse();

        rewriteFile(truncated + "    - wages\n");
        pollAfter(Duration.ofSeconds(9));
        assertThat(config.get().topics().isIncluded("salaries")).isFalse();
        pollAfter(Duration.ofSeconds(1));
        assertThat(config.get().topics().isIncluded("salaries")).isTrue();
    }

    @Test
    void appliesNoPrefixOfItsFileThatExportsMore() throws IOException {
        String complete = YAML + """
                flows:
                  - from: north
                    to: east
                    exclude: [contracts]
                topics:
                  exclude:
                    - audit
                    - salaries
                groups:
                  exclude: payroll
                """;
        rewriteFile(complete);
        MirrorConfig expected = config.get();

        for (int length = 0; length < complete.length(); length++) {
            rewriteFile(complete.substring(0, length));
            pollAfter(Duration.ofMinutes(1));

            assertThat(config.get()).as(complete.substring(0, length)).isEqualTo(expected);
        }
    }

    @Test
    void appliesAShorterFileOnceItIsMarkedOrRenamed() throws IOException {
        String shorter = YAML + "topics:\n  exclude:\n    - audit\n";
        rewriteFile(shorter + "    - salaries\n");
        rewriteFile(shorter);
        pollAfter(Duration.ofSeconds(10));
        assertThat(problems.getProblems()).extracting(Problem::kind).containsExactly("config_incomplete");

        rewriteFile(shorter + "...\n");
        assertThat(config.get().topics().isIncluded("salaries")).isTrue();
        assertThat(problems.getProblems()).isEmpty();

        renameFile(YAML);
        pollAfter(Duration.ofSeconds(10));
        assertThat(config.get().topics().isIncluded("audit")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"topics:\n  exclude: [%s]\n", "topics:\n  exclude:\n    - %s\ngroups: {}\n"})
    void appliesARemovalFromAListThatHasEnded(String template) throws IOException {
        String separator = template.contains("[") ? ", " : "\n    - ";
        rewriteFile(YAML + template.formatted("audit" + separator + "salaries"));
        rewriteFile(YAML + template.formatted("audit"));
        pollAfter(Duration.ofSeconds(10));

        assertThat(config.get().topics().isIncluded("salaries")).isTrue();
    }

    @Test
    void appliesAnExclusionBesideAChangeThatNeedsARestart() throws IOException {
        rewriteFile(YAML.replace("a:1", "other:1") + "topics: {exclude: orders}");

        assertThat(config.get().topics().isIncluded("orders")).isFalse();
        assertThat(config.get().getSite("north").kafkaProperties()).containsEntry("bootstrap.servers", "a:1");
        assertThat(config.get().sites().keySet()).containsExactly("north", "east");
    }

    @Test
    void appliesAChangeThatKeepsTheSizeAndModificationTime() throws IOException {
        rewriteFile(YAML + "topics: {exclude: [audit]}       ");
        FileTime modificationTime = Files.getLastModifiedTime(file);
        Files.setLastModifiedTime(
                Files.writeString(file, YAML + "topics: {exclude: [audit, wages]}"), modificationTime);
        reloader.pollFile();
        reloader.pollFile();

        assertThat(config.get().topics().isIncluded("wages")).isFalse();
    }

    @Test
    void exportsMoreAtOnceIfTheFileHasAnEndMarker() throws IOException {
        rewriteFile(YAML + "topics: {exclude: orders}");
        rewriteFile(YAML + "...\r\n");

        assertThat(config.get().topics().isIncluded("orders")).isTrue();
    }

    @Test
    void endsAclSyncOnlyAfterTheFileHasSettled() throws IOException {
        rewriteFile(YAML + "replication: {sync-acls: true}");
        renameFile(YAML);
        assertThat(config.get().replication().syncAcls()).isTrue();

        pollAfter(Duration.ofSeconds(10));
        assertThat(config.get().replication().syncAcls()).isFalse();
    }

    private void pollAfter(Duration delay) {
        nowNanos += delay.toNanos();
        reloader.pollFile();
    }

    private void renameFile(String yaml) throws IOException {
        Files.move(Files.writeString(file.resolveSibling("next.yaml"), yaml), file, StandardCopyOption.ATOMIC_MOVE);
        reloader.pollFile();
        reloader.pollFile();
    }

    private void rewriteFile(String yaml) throws IOException {
        Files.writeString(file, yaml);
        reloader.pollFile();
        reloader.pollFile();
    }
}
