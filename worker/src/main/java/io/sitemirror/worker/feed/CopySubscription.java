package io.sitemirror.worker.feed;

import java.time.Duration;

/** The stream of one partition from a peer's copy. */
public interface CopySubscription extends FeedSubscription {
    /** A peer that cannot read its copy for this long counts as unreachable. It covers a takeover or a broker's failover. */
    long UNAVAILABLE_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

    /**
     * Returns for how long the peer is known to have been unable to answer: it reported that, or its worker was
     * disconnected. The time that an answer waits behind other partitions' records does not count.
     */
    long getUnavailableNanos();

    /** Returns {@link PeerState#UNKNOWN} before the peer's last event. */
    PeerState getPeerState();
}
