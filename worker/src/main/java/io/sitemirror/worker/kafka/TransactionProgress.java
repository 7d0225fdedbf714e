package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.Scheduler;
import java.util.Map;
import java.util.TreeMap;

/** Tells a queued transaction from a stalled one. A coordinator sends its markers in order. Not thread-safe. */
public final class TransactionProgress {
    private static final int MAX_COMPLETION_COUNT = 1_024;

    /** Completion times by start time. Both ascend, because a later completion replaces those that started after it. */
    private final TreeMap<Long, Long> completions = new TreeMap<>();

    private final Scheduler clock;

    public TransactionProgress(Scheduler clock) {
        this.clock = clock;
    }

    public void recordCompletion(long startNanos) {
        completions.tailMap(startNanos).clear();
        completions.put(startNanos, clock.getNanoTime());
        if (completions.size() > MAX_COMPLETION_COUNT) {
            completions.pollFirstEntry();
        }
    }

    /** Returns the time since {@code startNanos}, or since the last completion of a step that began no later. */
    public long getStalledNanos(long startNanos) {
        Map.Entry<Long, Long> completion = completions.floorEntry(startNanos);
        return clock.getNanoTime() - (completion == null ? startNanos : Math.max(startNanos, completion.getValue()));
    }
}
