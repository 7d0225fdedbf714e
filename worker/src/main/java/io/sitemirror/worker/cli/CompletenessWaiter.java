package io.sitemirror.worker.cli;

import io.sitemirror.worker.status.SiteStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Waits for at most {@code timeout} until the workers confirm that copies are complete. */
record CompletenessWaiter(StatusSource source, Duration timeout) {
    static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Bounds the time between a worker's measurement of the lag and its report. */
    private static final long MAX_REPORT_AGE_MS = 1_000;

    /** A lost origin has no flow in the status, so only these problems show that one of its copies lacks records. */
    private static final Set<String> UNFILLED_COPY_PROBLEMS =
            Set.of("longer_copy_at_peer", "copy_awaits_acls", "adoption_deferred");

    @FunctionalInterface
    interface StatusSource {
        SiteStatus fetchStatus() throws IOException;
    }

    /** Returns those of {@code origins} whose copies are not complete until {@code time}, or until now if that is earlier. */
    Set<String> findIncompleteOrigins(Set<String> origins, Instant time) throws IOException, InterruptedException {
        Instant requiredTime = Collections.min(List.of(time, Instant.now()));
        long startNanos = System.nanoTime();
        Set<String> incompleteOrigins = new TreeSet<>(origins);
        while (true) {
            long maxLagMs = Duration.between(requiredTime, Instant.now()).toMillis() - MAX_REPORT_AGE_MS;
            for (SiteStatus.Flow flow : source.fetchStatus().flows()) {
                if (flow.lagMs() <= maxLagMs) {
                    incompleteOrigins.remove(flow.origin());
                }
            }
            if (incompleteOrigins.isEmpty() || System.nanoTime() - startNanos >= timeout.toNanos()) {
                return incompleteOrigins;
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
    }

    /** Returns whether all workers confirm that no survivor has records of a lost site which they still await. */
    boolean waitForSurvivorRecords() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            SiteStatus status = source.fetchStatus();
            boolean complete = status.workers().stream().anyMatch(SiteStatus.Worker::leader)
                    && status.workers().stream().allMatch(SiteStatus.Worker::reachable)
                    && UNFILLED_COPY_PROBLEMS.stream()
                            .allMatch(kind -> status.problemCounts().getOrDefault(kind, 0) == 0);
            if (complete || System.nanoTime() - startNanos >= timeout.toNanos()) {
                return complete;
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
    }
}
