package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.runtime.Cancellable;

/** A stream of one partition. Its methods may be called from its listener. No callback follows {@link #cancel}. */
public interface LogCursor extends Cancellable {
    /** Stops callbacks until {@link #resume}. A paused cursor holds no records in memory. Idempotent. */
    void pause();

    /** Continues after the last delivered chunk. Idempotent. */
    void resume();

    /**
     * Returns the latest scheduler time at which the listener is known to have received everything readable, or {@link
     * Long#MIN_VALUE} if that has not happened yet. It advances on an idle partition without callbacks.
     */
    long getCaughtUpNanos();
}
