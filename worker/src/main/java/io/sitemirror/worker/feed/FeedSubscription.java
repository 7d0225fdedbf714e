package io.sitemirror.worker.feed;

import io.sitemirror.worker.runtime.Cancellable;

/** The stream of one partition. */
public interface FeedSubscription extends Cancellable {
    /**
     * Returns the credit of blocks that were appended. A partition that returns none stops receiving without
     * stopping others. {@link #cancel} returns all outstanding credit.
     */
    void releaseCredit(int size);

    /** Tells the server that no append is pending for the held blocks, so that they do not count against the partition's brokers. */
    default void reportBlocked() {}

    /**
     * Returns the latest scheduler time at which the listener was known to have received everything readable at the
     * origin; the time of subscribing if that has not happened yet.
     */
    long getCaughtUpNanos();
}
