package io.sitemirror.worker.config;

import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.common.KafkaException;

/** Detects renewed credentials for the brokers: changed Kafka properties, key stores, trust stores or JAAS files. */
public final class BrokerCredentialsReloader {
    private static final String PROBLEM_KIND = "broker_credentials_rejected";

    /** An unreadable file has empty content. */
    private record Credentials(Map<String, String> properties, List<ByteBuffer> fileContents) {}

    private final Backoff retryBackoff = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(10));
    private final String site;
    private final Supplier<MirrorConfig> config;
    private final ProblemRegistry problems;
    private final LongSupplier nanoClock;
    private Credentials applied;
    private Credentials polled;
    private long retryNanos;

    /** Must be created before the clients, so that it cannot miss a renewal while they start. */
    public BrokerCredentialsReloader(
            String site, Supplier<MirrorConfig> config, ProblemRegistry problems, LongSupplier nanoClock) {
        this.site = site;
        this.config = config;
        this.problems = problems;
        this.nanoClock = nanoClock;
        applied = readCredentials();
        polled = applied;
    }

    /**
     * Passes changed credentials to {@code renewCredentials} once two consecutive calls have read the same ones. If that throws a
     * {@link KafkaException}, the failure is reported and a later call retries.
     */
    public void pollCredentials(Consumer<Map<String, String>> renewCredentials) {
        Credentials previous = polled;
        polled = readCredentials();
        if (!polled.equals(previous)) {
            retryBackoff.reset();
            retryNanos = nanoClock.getAsLong();
        } else if (polled.equals(applied)) {
            problems.clear(PROBLEM_KIND, site);
        } else if (nanoClock.getAsLong() - retryNanos >= 0) {
            applyCredentials(renewCredentials);
        }
    }

    private void applyCredentials(Consumer<Map<String, String>> renewCredentials) {
        try {
            renewCredentials.accept(polled.properties());
            applied = polled;
            problems.clear(PROBLEM_KIND, site);
        } catch (KafkaException e) {
            retryNanos = nanoClock.getAsLong() + retryBackoff.nextDelay().toNanos();
            problems.report(
                    PROBLEM_KIND,
                    site,
                    "The worker cannot log in to the brokers with the changed credentials: "
                            + ExceptionUtils.getRootCauseMessage(e),
                    "Correct them, or let the brokers accept them. The previous credentials stay in use.");
        }
    }

    private Credentials readCredentials() {
        Map<String, String> properties = config.get().getSite(site).kafkaProperties();
        Stream<String> paths = Stream.concat(
                properties.entrySet().stream()
                        .filter(property -> property.getKey().endsWith(".location"))
                        .map(Map.Entry::getValue),
                Stream.ofNullable(System.getProperty("java.security.auth.login.config")));
        return new Credentials(
                properties, paths.map(BrokerCredentialsReloader::readFile).toList());
    }

    private static ByteBuffer readFile(String path) {
        try {
            // Reading would consume a pipe.
            return ByteBuffer.wrap(
                    Files.isRegularFile(Path.of(path)) ? Files.readAllBytes(Path.of(path)) : new byte[0]);
        } catch (IOException | InvalidPathException e) {
            return ByteBuffer.allocate(0);
        }
    }
}
