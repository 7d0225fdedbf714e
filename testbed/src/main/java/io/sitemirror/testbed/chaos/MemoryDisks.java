package io.sitemirror.testbed.chaos;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The tmpfs mounts of one run, each with the data of one of its brokers. Thread-safe. */
final class MemoryDisks implements AutoCloseable {
    /** The default of tmpfs. Memory is allocated only for what is written. */
    private static final String FULL_SIZE = "size=50%";

    /** The kernel refuses a size below the current use, which keeps growing. */
    private static final long INITIAL_HEADROOM_BYTES = 64 << 10;

    private static final long MAX_HEADROOM_BYTES = 1 << 30;

    private final Map<Path, Path> mountPointByLink = new ConcurrentHashMap<>();
    private final Thread shutdownHook = new Thread(this::unmountAll, "unmount-disks");

    MemoryDisks() {
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Returns why this process cannot mount a tmpfs, or nothing if it can. */
    static Optional<String> findMountFailure() throws IOException {
        Path directory = createMountPoint();
        Optional<String> failure = runCommand("mount", "-t", "tmpfs", "tmpfs", directory.toString())
                .or(() -> runCommand("umount", directory.toString()));
        Files.delete(directory);
        return failure;
    }

    boolean isMounted(Path link) {
        return mountPointByLink.containsKey(link);
    }

    /** Mounts a tmpfs outside the run's directory and creates {@code link} to it, so that directory can be deleted. */
    void mountDisk(Path link) {
        try {
            Path directory = createMountPoint();
            requireSuccess(runCommand("mount", "-t", "tmpfs", "-o", FULL_SIZE, "tmpfs", directory.toString()));
            mountPointByLink.put(link, directory);
            Files.createSymbolicLink(link, directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void removeFreeSpace(Path link) {
        Path directory = getMountPoint(link);
        Optional<String> failure;
        long headroomBytes = INITIAL_HEADROOM_BYTES;
        do {
            long usedBytes =
                    directory.toFile().getTotalSpace() - directory.toFile().getFreeSpace();
            failure = runCommand("mount", "-o", "remount,size=" + (usedBytes + headroomBytes), directory.toString());
            headroomBytes *= 2;
        } while (failure.isPresent() && headroomBytes < MAX_HEADROOM_BYTES);
        requireSuccess(failure);
    }

    void restoreFreeSpace(Path link) {
        requireSuccess(runCommand(
                "mount", "-o", "remount," + FULL_SIZE, getMountPoint(link).toString()));
    }

    @Override
    public void close() {
        unmountAll();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private static Path createMountPoint() throws IOException {
        return Files.createTempDirectory("sitemirror-disk-").toAbsolutePath();
    }

    private Path getMountPoint(Path link) {
        return Objects.requireNonNull(mountPointByLink.get(link), () -> "No tmpfs is mounted for " + link);
    }

    private void unmountAll() {
        for (Path link : Set.copyOf(mountPointByLink.keySet())) {
            Path directory = mountPointByLink.remove(link);
            if (directory != null) {
                requireSuccess(runCommand("umount", "--lazy", directory.toString()));
                try {
                    Files.delete(directory);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }

    private static void requireSuccess(Optional<String> failure) {
        if (failure.isPresent()) {
            throw new IllegalStateException(failure.get());
        }
    }

    /** Returns the command's error message, or nothing if it succeeded. */
    private static Optional<String> runCommand(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            return process.onExit().join().exitValue() == 0
                    ? Optional.empty()
                    : Optional.of("'" + String.join(" ", command) + "' failed: " + output.strip());
        } catch (IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }
}
