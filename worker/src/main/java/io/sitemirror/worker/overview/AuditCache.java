package io.sitemirror.worker.overview;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a worker's audits in the background, but only while something reads them. Thread-safe. */
public final class AuditCache {
    private static final Logger LOG = LoggerFactory.getLogger(AuditCache.class);

    /** The interval is at least this multiple of the last duration, so that the load does not grow with the groups. */
    private static final int MIN_INTERVAL_PER_DURATION = 20;

    /** Audits the loss of each other site. */
    @FunctionalInterface
    public interface Auditor {
        List<Audit> auditLosses() throws IOException, InterruptedException;
    }

    /** The last result. There are no {@code audits} before the first has ended, or after a failure. */
    public record Snapshot(List<Audit> audits, long ageMs) {}

    private final Auditor auditor;
    private final Executor executor;
    private final LongSupplier monotonicTimeMs;
    private List<Audit> audits = List.of();
    private @Nullable Long endMs;
    private long durationMs;
    private boolean running;

    public AuditCache(Auditor auditor, Executor executor, LongSupplier monotonicTimeMs) {
        this.auditor = auditor;
        this.executor = executor;
        this.monotonicTimeMs = monotonicTimeMs;
    }

    /** Returns the last result at once, and starts the next audits if that is older than {@code maxAge} or has failed. */
    public synchronized Snapshot getSnapshot(Duration maxAge) {
        Snapshot snapshot = getLastSnapshot();
        long ageMs = snapshot.ageMs();
        if (!running
                && (audits.isEmpty() || ageMs > maxAge.toMillis())
                && ageMs >= MIN_INTERVAL_PER_DURATION * durationMs) {
            running = true;
            executor.execute(this::runAudits);
        }
        return snapshot;
    }

    /** Returns the last result, and starts no audit. */
    public synchronized Snapshot getLastSnapshot() {
        return new Snapshot(audits, endMs == null ? Long.MAX_VALUE : monotonicTimeMs.getAsLong() - endMs);
    }

    private void runAudits() {
        long startMs = monotonicTimeMs.getAsLong();
        List<Audit> result = List.of();
        try {
            result = auditor.auditLosses();
        } catch (IOException e) {
            LOG.warn("Cannot audit the groups: {}", e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            storeResult(result, startMs);
        }
    }

    private synchronized void storeResult(List<Audit> result, long startMs) {
        audits = result;
        endMs = monotonicTimeMs.getAsLong();
        durationMs = endMs - startMs;
        running = false;
    }
}
