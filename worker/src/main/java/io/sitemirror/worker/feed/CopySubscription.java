package io.sitemirror.worker.feed;

/** The stream of one partition from a peer's copy. */
public interface CopySubscription extends FeedSubscription {
    /**
     * Returns for how long the peer is known to have been unable to answer: it reported that, or its worker was
     * disconnected. The time that an answer waits behind other partitions' records does not count.
     */
    long getUnavailableNanos();
}
