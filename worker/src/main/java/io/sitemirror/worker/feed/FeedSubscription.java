package io.sitemirror.worker.feed;

import io.sitemirror.worker.runtime.Cancellable;

/** The stream of one partition. */
public interface FeedSubscription extends Cancellable {
    /**
     * Returns the credit of blocks that were appended. A partition that returns none stops receiving without
     * stopping others. {@link #cancel} returns all outstanding credit.
     */
    void releaseCredit(int size);

    /**
     * Returns the latest scheduler time at which the listener was known to have received everything readable at the
     * origin; the time of subscribing if that has not happened yet.
     */
    long getCaughtUpNanos();
}
