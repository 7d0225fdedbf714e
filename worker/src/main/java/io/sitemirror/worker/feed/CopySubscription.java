package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The stream of one partition from a peer's copy. */
public interface CopySubscription extends FeedSubscription {
    /** A peer that cannot read its copy for this long counts as unreachable. It covers a takeover or a broker's failover. */
    long UNAVAILABLE_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

    /**
     * Returns for how long the peer is known to have been unable to answer: it reported that, or its worker was
     * disconnected. The time that an answer waits behind other partitions' records does not count.
     */
    long getUnavailableNanos();

    /** Returns where the adopted records that the peer retains end at the origin. Null if it has none, and before the stream's end. */
    @Nullable
    OriginPosition getAdoptedEnd();
}
