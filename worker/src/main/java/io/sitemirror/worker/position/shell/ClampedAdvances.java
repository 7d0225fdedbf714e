package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Paces the commits that only follow a growing copy. A request names one group, so a group's clamped positions wait
 * together, and join any translation of the group that is planned in the meantime. Each transaction takes the
 * groups that would have waited for {@link #MAX_WAIT_NANOS} by the next one, or all if they are few.
 */
final class ClampedAdvances {
    /** So few groups cost little, and need not wait. */
    private static final int MAX_IMMEDIATE_GROUP_COUNT = 32;

    /**
     * In a backlog every group waits, and committing all in each transaction would overload workers and brokers. The wait counts
     * as checkpoint age, so it must not grow with the duration of the transactions.
     */
    private static final long MAX_WAIT_NANOS = Duration.ofMillis(2_500).toNanos();

    private record Batch(long startNanos, List<TrackedPosition> positions) {}

    private final Map<String, Batch> batches = new LinkedHashMap<>();
    private final Consumer<List<TrackedPosition>> onReleased;
    private final Scheduler clock;
    private long releaseNanos;
    private boolean skipNextRelease;

    ClampedAdvances(Consumer<List<TrackedPosition>> onReleased, Scheduler clock) {
        this.onReleased = onReleased;
        this.clock = clock;
        releaseNanos = clock.getNanoTime();
    }

    void addPosition(TrackedPosition position) {
        batches.computeIfAbsent(position.getGroupName(), unused -> new Batch(clock.getNanoTime(), new ArrayList<>()))
                .positions()
                .add(position);
    }

    void releaseGroup(String group) {
        Batch batch = batches.remove(group);
        if (batch != null) {
            onReleased.accept(batch.positions());
        }
    }

    /** Keeps the waiting groups out of the next transaction, because each of them can cause another abort. */
    void skipNextRelease() {
        skipNextRelease = true;
    }

    /** Releases the share of the transaction that is being planned. */
    void releaseGroups() {
        long nowNanos = clock.getNanoTime();
        long nextReleaseNanos = nowNanos + (nowNanos - releaseNanos);
        releaseNanos = nowNanos;
        long dueCount = batches.values().stream()
                .takeWhile(batch -> nextReleaseNanos - batch.startNanos() >= MAX_WAIT_NANOS)
                .count();
        long groupCount = batches.size() <= MAX_IMMEDIATE_GROUP_COUNT ? batches.size() : dueCount;
        batches.keySet().stream()
                .limit(skipNextRelease ? 0 : groupCount)
                .toList()
                .forEach(this::releaseGroup);
        skipNextRelease = false;
    }
}
