package io.sitemirror.worker.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects changes of the configuration file, and whether its writer has finished. A partly written file can be valid. */
public final class ConfigFileWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigFileWatcher.class);
    private static final Duration SETTLING_TIME = Duration.ofSeconds(10);
    private static final long POLL_INTERVAL_MS = 100;
    private static final String END_MARKER = "\n...";

    /** {@code fileKey} changes when another file is renamed to the path. */
    private record FileVersion(
            @Nullable Object fileKey, long modificationTimeMs, String content, Map<Path, Long> referencedFileTimesMs) {}

    private final Path file;
    private final LongSupplier nanoClock;
    private FileVersion version;
    private boolean writtenInPlace;
    private long changeNanos;
    private long referenceChangeNanos;
    private Optional<String> writerProcessId = Optional.empty();

    ConfigFileWatcher(Path file, LongSupplier nanoClock) {
        this.file = file;
        this.nanoClock = nanoClock;
        version = readVersion();
        long ageMs = Math.max(0, System.currentTimeMillis() - version.modificationTimeMs());
        changeNanos = nanoClock.getAsLong() - TimeUnit.MILLISECONDS.toNanos(Math.min(ageMs, SETTLING_TIME.toMillis()));
        referenceChangeNanos = nanoClock.getAsLong() - SETTLING_TIME.toNanos();
    }

    /** Blocks until {@code file} is complete, and returns the result of a {@code reader} that has read it unchanged. */
    public static <T> T readWhenComplete(Path file, Supplier<T> reader) throws InterruptedException {
        ConfigFileWatcher watcher = new ConfigFileWatcher(file, System::nanoTime);
        if (!watcher.isComplete()) {
            LOG.info(
                    "Waiting until {} has been unchanged for {} s; end it with the line '...' to start at once",
                    file,
                    SETTLING_TIME.toSeconds());
        }
        while (true) {
            if (!watcher.pollChange() && watcher.isComplete()) {
                T result = reader.get();
                if (!watcher.pollChange()) {
                    return result;
                }
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    /** Returns whether the file has changed since the last call. */
    boolean pollChange() {
        FileVersion previous = version;
        version = readVersion();
        if (version.equals(previous)) {
            return false;
        }
        changeNanos = nanoClock.getAsLong();
        writtenInPlace = (previous.fileKey() == null || Objects.equals(version.fileKey(), previous.fileKey()))
                && (writtenInPlace || !version.content().equals(previous.content()));
        version.referencedFileTimesMs().forEach((path, timeMs) -> {
            if (!timeMs.equals(previous.referencedFileTimesMs().getOrDefault(path, timeMs))) {
                referenceChangeNanos = changeNanos;
            }
        });
        return true;
    }

    /** Returns whether the last polled version ends with YAML's document end marker, or has settled and has no writer. The marker says nothing about a referenced file. */
    boolean isComplete() {
        boolean marked = hasEndMarker();
        return nanoClock.getAsLong() - (marked ? referenceChangeNanos : changeNanos) >= SETTLING_TIME.toNanos()
                && (marked || !checkWriter(file))
                && version.referencedFileTimesMs().keySet().stream().noneMatch(this::checkWriter)
                && version.equals(readVersion());
    }

    /** Returns whether a writer that has closed the file, or that this process cannot see, may still append to it. */
    boolean mayBeContinued() {
        return writtenInPlace && !hasEndMarker();
    }

    private boolean hasEndMarker() {
        return version.content().stripTrailing().endsWith(END_MARKER);
    }

    private boolean checkWriter(Path path) {
        Optional<String> processId = Files.isRegularFile(path) ? OpenFileWriters.findProcessId(path) : Optional.empty();
        if (processId.isPresent() && !processId.equals(writerProcessId)) {
            LOG.warn(
                    "{} is not applied while process {} has it open for writing; close it{}",
                    path,
                    processId.get(),
                    path.equals(file) ? ", or end it with the line '...'" : "");
            writerProcessId = processId;
        }
        return processId.isPresent();
    }

    /** Reading would consume a pipe. {@link ConfigReader} reports an unreadable file. */
    private FileVersion readVersion() {
        FileVersion unreadable = new FileVersion(null, 0, "", Map.of());
        if (!Files.isRegularFile(file)) {
            return unreadable;
        }
        try (InputStream input = Files.newInputStream(file)) {
            String content = new String(input.readNBytes(ConfigReader.MAX_CHARACTERS), UTF_8);
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return new FileVersion(
                    attributes.fileKey(),
                    attributes.lastModifiedTime().toMillis(),
                    content,
                    new Placeholders(file.resolveSibling(""), null).getModificationTimesMs(content));
        } catch (IOException e) {
            return unreadable;
        }
    }
}
