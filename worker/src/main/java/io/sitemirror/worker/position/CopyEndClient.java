package io.sitemirror.worker.position;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.proto.CopyEnd;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Asks each origin's {@link CopyEndVerifier} about the copy ends below which positions wait. */
final class CopyEndClient {
    private static final long QUERY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    /** About 100 KB per request. */
    private static final int MAX_END_COUNT = 1_000;

    private final Set<String> queriedSites = new HashSet<>();
    private final Scheduler scheduler;
    private final OffsetTranslator offsets;
    private final BiFunction<String, List<CopyEnd>, CompletableFuture<List<CopyEnd>>> querySite;
    private long queryNanos;

    CopyEndClient(
            Scheduler scheduler,
            OffsetTranslator offsets,
            BiFunction<String, List<CopyEnd>, CompletableFuture<List<CopyEnd>>> querySite) {
        this.scheduler = scheduler;
        this.offsets = offsets;
        this.querySite = querySite;
        queryNanos = scheduler.getNanoTime();
    }

    void runTick() {
        if (scheduler.getNanoTime() - queryNanos >= QUERY_INTERVAL_NANOS) {
            queryNanos = scheduler.getNanoTime();
            offsets.listUnvalidatedEnds(site -> !queriedSites.contains(site), MAX_END_COUNT)
                    .forEach(this::sendQuery);
        }
    }

    private void sendQuery(String site, List<CopyEnd> ends) {
        queriedSites.add(site);
        FaultHandler.guardStage(querySite
                .apply(site, ends)
                .thenAcceptAsync(
                        verdicts -> {
                            queriedSites.remove(site);
                            offsets.applyEndVerdicts(site, verdicts);
                        },
                        scheduler));
    }
}
