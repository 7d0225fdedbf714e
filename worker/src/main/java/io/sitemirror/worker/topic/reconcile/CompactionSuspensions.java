package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.CopyInputs;
import io.sitemirror.worker.topic.catalog.CatalogEntry.CompactionSuspension;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Times the catalog's compaction suspensions on the leader's clock. A new leader starts their duration again. */
final class CompactionSuspensions {
    private static final long DURATION_NANOS = Duration.ofMinutes(1).toNanos();

    private final Map<CompactionSuspension, Long> startNanos = new HashMap<>();
    private final ReconcilerContext context;

    CompactionSuspensions(ReconcilerContext context) {
        this.context = context;
    }

    CopyInputs.Compaction getCompaction(String name) {
        CompactionSuspension suspension = context.store().getState().findSuspension(name);
        if (suspension == null) {
            return CopyInputs.Compaction.NORMAL;
        }
        long nowNanos = context.nanoClock().getAsLong();
        return nowNanos - startNanos.computeIfAbsent(suspension, unused -> nowNanos) < DURATION_NANOS
                ? CopyInputs.Compaction.SUSPENDED
                : CopyInputs.Compaction.RESUMING;
    }

    /** Deletes the suspension of a copy whose compaction has resumed. */
    void deleteSuspension(String name) {
        context.store().updateEntries(List.of(), List.of(new CompactionSuspension(name, 0)));
        startNanos.keySet().removeIf(suspension -> suspension.name().equals(name));
    }
}
