package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.Selection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The positions with a current checkpoint that is only a lower bound of its commit. That commit may be further than the
 * checkpoint of another site, until the group has consumed elsewhere after its consumer had stopped. It affects only verdicts.
 */
final class InexactCommits {
    /** Since {@code seenNanos}, the position has had the {@code inexact} checkpoints, last beside the {@code exact} ones. */
    private record Entry(List<Checkpoint> inexact, long seenNanos, List<Checkpoint> exact, boolean continued) {}

    private final Map<TrackedPosition, Entry> entries = new HashMap<>();

    /** Records the {@code current} checkpoints of {@code position}. */
    void updatePosition(TrackedPosition position, List<Checkpoint> current) {
        List<Checkpoint> inexact = Selection.filter(
                current,
                checkpoint ->
                        !checkpoint.progress().exact() && !checkpoint.version().seed());
        if (inexact.isEmpty()) {
            entries.remove(position);
            return;
        }
        List<Checkpoint> exact = current.stream()
                .filter(checkpoint -> checkpoint.progress().exact())
                .toList();
        long nowNanos = position.group.owner.clock.getNanoTime();
        Entry previous = entries.get(position);
        if (previous == null || !previous.inexact().equals(inexact)) {
            entries.put(position, new Entry(inexact, nowNanos, exact, false));
        } else if (!previous.exact().equals(exact)) {
            boolean stopped = TimeUnit.NANOSECONDS.toMillis(nowNanos - previous.seenNanos())
                    > position.group.getSettings().activityTimeoutMs();
            entries.put(position, new Entry(inexact, previous.seenNanos(), exact, stopped));
        }
    }

    /** Returns whether {@link #updatePosition} must see each advance of {@code position}. */
    boolean isObserving(TrackedPosition position) {
        Entry entry = entries.isEmpty() ? null : entries.get(position);
        return entry != null && !entry.continued();
    }

    /** Returns whether an inexact commit of another site may be further than {@code selected}. */
    boolean mayBeFurthest(TrackedPosition position, Checkpoint selected) {
        Entry entry = entries.get(position);
        return entry != null
                && !entry.continued()
                && entry.inexact().stream()
                        .anyMatch(checkpoint -> !checkpoint.getSite().equals(selected.getSite()));
    }
}
