package io.sitemirror.worker.feed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@link RecordHold}s that heartbeats have reported, until the copies of their origin have passed them. */
final class RecordHolds {
    /** Covers the time between two heartbeats, and the delay with which a peer passes a hold on. */
    private static final long MARGIN_NANOS = Duration.ofSeconds(2).toNanos();

    private static final int MAX_HOLD_COUNT = 256;

    /** By origin. Both times of the holds ascend. */
    private final Map<String, Deque<RecordHold>> holdsByOrigin = new HashMap<>();

    void addHold(String origin, RecordHold hold) {
        Deque<RecordHold> holds = holdsByOrigin.computeIfAbsent(origin, unused -> new ArrayDeque<>());
        RecordHold merged = hold;
        while (!holds.isEmpty()
                && (holds.getLast().sinceNanos() >= merged.sinceNanos()
                        || holds.getLast().untilNanos() >= merged.untilNanos()
                        || holds.size() == MAX_HOLD_COUNT)) {
            RecordHold last = holds.removeLast();
            merged = new RecordHold(
                    Math.min(last.sinceNanos(), merged.sinceNanos()), Math.max(last.untilNanos(), merged.untilNanos()));
        }
        holds.add(merged);
    }

    /** Returns one hold that covers all which the copies of {@code origin} have not passed by {@code caughtUpNanos}, or null. */
    @Nullable
    RecordHold findHold(String origin, long caughtUpNanos) {
        Deque<RecordHold> holds = holdsByOrigin.get(origin);
        if (holds == null) {
            return null;
        }
        while (!holds.isEmpty() && caughtUpNanos - holds.getFirst().untilNanos() > MARGIN_NANOS) {
            holds.removeFirst();
        }
        return holds.isEmpty()
                ? null
                : new RecordHold(holds.getFirst().sinceNanos(), holds.getLast().untilNanos());
    }
}
