package io.sitemirror.worker.position.exchange;

import io.sitemirror.worker.position.session.ShardId;

/** What the connections to other sites need of a position shard. */
public interface ExchangeShard {
    ShardId getId();

    ExchangeState getState();

    boolean isRunning();

    /** Returns whether another site may hold checkpoints of this site that the shard has lost. */
    boolean isReturnPending();

    long getMaxSilenceMs();

    /** Returns the latest time at which all local commits are known to have been read. */
    long getCaughtUpNanos();

    /**
     * Returns a time before the oldest commit that was read but is no checkpoint yet: the minimum if that was replayed,
     * and the maximum if there is none.
     */
    long getOldestUnconvertedNanos();

    void startCatchUp();

    /** Ends the shard, whose state {@code fault} may have left partly updated. It is then loaded again. */
    void failWithFault(RuntimeException fault);
}
