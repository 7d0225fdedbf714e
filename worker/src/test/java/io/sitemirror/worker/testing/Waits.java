package io.sitemirror.worker.testing;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import org.awaitility.core.ThrowingRunnable;

/** Waits in real time, for tests against real brokers. */
public final class Waits {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private Waits() {}

    /** Repeats {@code assertions} until they pass, and fails with their last error after the timeout. */
    public static void waitUntil(ThrowingRunnable assertions) {
        await().atMost(TIMEOUT).pollInterval(POLL_INTERVAL).untilAsserted(assertions);
    }
}
