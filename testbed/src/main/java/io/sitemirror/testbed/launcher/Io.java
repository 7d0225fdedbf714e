package io.sitemirror.testbed.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Blocking operations with unchecked exceptions. */
final class Io {
    private static final int HTTP_TIMEOUT_MILLIS = 5000;

    private static final long MIN_POLL_INTERVAL_MS = 25;
    private static final long MAX_POLL_INTERVAL_MS = 100;

    /** File locks exclude other processes only, so threads also synchronize on these. */
    private static final Map<Path, Object> MONITORS = new ConcurrentHashMap<>();

    interface Operation<T> {
        T call() throws IOException, InterruptedException;
    }

    interface Action extends Operation<Boolean> {
        void run() throws IOException, InterruptedException;

        @Override
        default Boolean call() throws IOException, InterruptedException {
            run();
            return true;
        }
    }

    private Io() {}

    static <T> T callUnchecked(Operation<T> operation) {
        try {
            return operation.call();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the thread was interrupted", e);
        }
    }

    static void runUnchecked(Action action) {
        callUnchecked(action);
    }

    static void runLocked(Path lockFile, Action action) {
        callLocked(lockFile, action);
    }

    /** Calls {@code operation} while no other thread or process holds {@code lockFile}. */
    static <T> T callLocked(Path lockFile, Operation<T> operation) {
        synchronized (MONITORS.computeIfAbsent(lockFile, unused -> new Object())) {
            return callUnchecked(() -> {
                Files.createDirectories(lockFile.resolveSibling("."));
                try (FileChannel channel =
                        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                    channel.lock();
                    return operation.call();
                }
            });
        }
    }

    static void deleteTree(Path root) {
        if (Files.exists(root)) {
            runUnchecked(() -> {
                try (Stream<Path> paths = Files.walk(root)) {
                    for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                        Files.deleteIfExists(path);
                    }
                }
            });
        }
    }

    /** Polls less often as time passes, because each poll takes CPU time from a starting process. */
    static void waitUntil(BooleanSupplier condition, Duration timeout, Supplier<String> failureMessage) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            long elapsedMs = (System.nanoTime() - startNanos) / 1_000_000;
            if (elapsedMs > timeout.toMillis()) {
                throw new IllegalStateException("timeout after " + timeout.toSeconds() + " s: " + failureMessage.get());
            }
            runUnchecked(() -> Thread.sleep(Math.min(MAX_POLL_INTERVAL_MS, MIN_POLL_INTERVAL_MS + elapsedMs / 20)));
        }
    }

    /** Returns the body of a page, or nothing unless it answers with status 200. */
    static Optional<byte[]> fetchPage(URI uri) {
        try {
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(HTTP_TIMEOUT_MILLIS);
            connection.setReadTimeout(HTTP_TIMEOUT_MILLIS);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK
                        ? Optional.of(connection.getInputStream().readAllBytes())
                        : Optional.empty();
            } finally {
                connection.disconnect();
            }
        } catch (IOException notServingYet) {
            return Optional.empty();
        }
    }
}
