package io.sitemirror.worker.config;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ConfigFileWatcherTest {
    private static final String TRUNCATED_YAML = """
            sites:
              north: {bootstrap.servers: "a:1", workers: "a:2"}
              east: {bootstrap.servers: "b:1", workers: "b:2"}
            tls: {enabled: false}
            topics:
              exclude:
                - audit
            """;

    @TempDir
    private Path directory;

    @Test
    void startWaitsForTheRestOfAPartlyWrittenFile() throws Exception {
        Path file = Files.writeString(directory.resolve("sitemirror.yaml"), TRUNCATED_YAML);
        FutureTask<Path> writer =
                new FutureTask<>(() -> Files.writeString(file, "    - salaries\n...\n", StandardOpenOption.APPEND));
        CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS).execute(writer);

        MirrorConfig config = ConfigFileWatcher.readWhenComplete(file, () -> ConfigReader.read(file, "north"));

        writer.get();
        assertThat(config.topics().isIncluded("salaries")).isFalse();
    }

    @Test
    void oldOrMissingFileNeedsNoWait() throws IOException {
        Path file = directory.resolve("sitemirror.yaml");
        assertThat(new ConfigFileWatcher(file, () -> 0).isComplete()).isTrue();

        Files.setLastModifiedTime(
                Files.writeString(file, TRUNCATED_YAML),
                FileTime.from(Instant.now().minusSeconds(10)));
        assertThat(new ConfigFileWatcher(file, () -> 0).isComplete()).isTrue();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void fileOfAPausedWriterIsNotComplete() throws IOException {
        Path file = directory.resolve("sitemirror.yaml");
        AtomicLong nowNanos = new AtomicLong();
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.write(TRUNCATED_YAML);
            writer.flush();
            ConfigFileWatcher watcher = new ConfigFileWatcher(file, nowNanos::get);

            nowNanos.set(TimeUnit.SECONDS.toNanos(11));
            watcher.pollChange();

            assertThat(watcher.isComplete()).as("file is complete").isFalse();
        }
    }

    @Test
    void readerDoesNotDelayAFile() throws IOException {
        Path file = Files.writeString(directory.resolve("sitemirror.yaml"), TRUNCATED_YAML);
        try (InputStream reader = Files.newInputStream(file)) {
            assertThat(reader.read()).isPositive();
            assertThat(isCompleteAfterPause(file)).isTrue();
        }
    }

    /** A script appends the rest with another command. */
    @Test
    void fileOfAWriterThatReopensItIsNotComplete() throws IOException {
        Path file = Files.writeString(directory.resolve("sitemirror.yaml"), TRUNCATED_YAML);
        expectFailure(
                "start-on-truncated-config",
                "file is complete",
                () -> assertThat(isCompleteAfterPause(file))
                        .as("file is complete")
                        .isFalse());
    }

    @Test
    void endMarkerDoesNotCompleteAChangedReferencedFile() throws IOException {
        AtomicLong nowNanos = new AtomicLong();
        ConfigFileWatcher watcher = new ConfigFileWatcher(writeFileWithReference(), nowNanos::get);
        assertThat(watcher.isComplete()).isTrue();

        Files.writeString(directory.resolve("excluded"), "");
        watcher.pollChange();
        nowNanos.set(TimeUnit.SECONDS.toNanos(9));
        assertThat(watcher.isComplete()).isFalse();

        nowNanos.set(TimeUnit.SECONDS.toNanos(10));
        assertThat(watcher.isComplete()).isTrue();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void referencedFileOfAPausedWriterIsNotComplete() throws IOException {
        Path file = writeFileWithReference();
        try (Writer writer = Files.newBufferedWriter(directory.resolve("excluded"))) {
            assertThat(isCompleteAfterPause(file)).isFalse();
            writer.write("salaries");
        }
        assertThat(isCompleteAfterPause(file)).isTrue();
    }

    private Path writeFileWithReference() throws IOException {
        Files.setLastModifiedTime(
                Files.writeString(directory.resolve("excluded"), "salaries"), FileTime.fromMillis(1_000));
        return Files.writeString(
                directory.resolve("sitemirror.yaml"), TRUNCATED_YAML + "    - ${file:excluded}\n...\n");
    }

    private static boolean isCompleteAfterPause(Path file) {
        AtomicLong nowNanos = new AtomicLong();
        ConfigFileWatcher watcher = new ConfigFileWatcher(file, nowNanos::get);
        nowNanos.set(TimeUnit.SECONDS.toNanos(11));
        watcher.pollChange();
        return watcher.isComplete();
    }
}
