package io.sitemirror.worker.overview;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.GroupTotals;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditCacheTest {
    private static final Duration MAX_AGE = Duration.ofSeconds(10);
    private static final Audit AUDIT = new Audit(
            "north",
            "east",
            0,
            List.of(),
            0,
            0L,
            0,
            List.of(),
            List.of(),
            GroupTotals.countGroups(List.of()),
            List.of());

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long timeMs;
    private long durationMs;
    private boolean failing;

    private final AuditCache cache = new AuditCache(
            () -> {
                timeMs += durationMs;
                if (failing) {
                    throw new IOException("No worker answers.");
                }
                return List.of(AUDIT);
            },
            tasks::add,
            () -> timeMs);

    @ParameterizedTest
    @CsvSource({"100, 10000", "3000, 60000"})
    void repeatsOneAuditAtATimeAndSlowOnesLessOften(long auditDurationMs, long expectedIntervalMs) {
        durationMs = auditDurationMs;
        assertThat(cache.getSnapshot(MAX_AGE).audits()).isEmpty();
        cache.getSnapshot(MAX_AGE);
        tasks.remove().run();

        timeMs += expectedIntervalMs - 1;
        assertThat(cache.getSnapshot(MAX_AGE))
                .isEqualTo(new AuditCache.Snapshot(List.of(AUDIT), expectedIntervalMs - 1));
        assertThat(tasks).isEmpty();

        timeMs += 2;
        cache.getSnapshot(MAX_AGE);
        assertThat(tasks).hasSize(1);
    }

    @Test
    void failureRemovesTheLastResult() {
        cache.getSnapshot(MAX_AGE);
        tasks.remove().run();
        failing = true;
        timeMs += 60_000;
        cache.getSnapshot(MAX_AGE);

        tasks.remove().run();

        assertThat(cache.getSnapshot(MAX_AGE).audits()).isEmpty();
    }
}
