package io.sitemirror.testbed.shaper;

/**
 * Detects when an event loop did not run on time, from the lateness of a periodic tick.
 *
 * <p>Bytes that senders write during a stall wait in socket buffers and are then read at once. Their read time is not
 * their send time, so the loop counts as stalled until it has had time to drain those buffers.
 */
final class StallDetector {
    static final long TICK_NANOS = 2_000_000;

    /** Draining is assumed to be at least five times as fast as sending, so it takes a quarter of the stall. */
    private static final int STALL_TO_DRAIN_RATIO = 4;

    private final long tickNanos;
    private long lastTickNanos;
    private long drainDeadlineNanos;

    StallDetector(long tickNanos) {
        this.tickNanos = tickNanos;
    }

    void onTick(long nowNanos) {
        if (isTickOverdue(nowNanos)) {
            drainDeadlineNanos =
                    Math.max(drainDeadlineNanos, nowNanos + (nowNanos - lastTickNanos) / STALL_TO_DRAIN_RATIO);
        }
        lastTickNanos = nowNanos;
    }

    boolean isStalled(long nowNanos) {
        return isTickOverdue(nowNanos) || nowNanos < drainDeadlineNanos;
    }

    private boolean isTickOverdue(long nowNanos) {
        return nowNanos - lastTickNanos > 2 * tickNanos;
    }
}
