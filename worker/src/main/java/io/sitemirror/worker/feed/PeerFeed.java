package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPartition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A target's access to the copies at its peers, the other targets of an origin. Confined to one scheduler. */
public interface PeerFeed {
    /** Returns the other sites to which the configuration copies {@code partition}. */
    List<String> getPeers(OriginPartition partition);

    /** Returns the peer from which the configuration wants {@code partition} copied instead of its origin, or null. */
    @Nullable
    String findRelay(OriginPartition partition);

    /** Returns the hold that {@code origin} or a peer has reported, unless copies that are complete until {@code caughtUpNanos} have passed it. */
    default @Nullable RecordHold findHold(String origin, long caughtUpNanos) {
        return null;
    }

    /** Returns whether a worker of {@code site} is connected. */
    boolean isConnected(String site);

    /**
     * Returns whether {@code site} has been disconnected for longer than connections need to return, also since the
     * connection to {@code otherSite} last changed. The end of an outage reconnects the sites one after the other.
     */
    boolean isUnreachable(String site, String otherSite);

    /** Returns when the first connection to {@code site} opened or the last one closed, or else when this worker started. */
    long getConnectionChangeNanos(String site);

    /** Runs {@code listener} whenever a site becomes connected or disconnected. */
    void setConnectionListener(Runnable listener);

    /** Asks {@code peer} through the origin whether it has records for {@code request}. The only event is the end. */
    CopySubscription inquire(String peer, OriginPartition partition, CopyRequest request, CopyListener listener);

    /** Streams the copy of {@code partition} at {@code peer}. Until the peer answers, the request outlives connections. */
    CopySubscription subscribe(String peer, OriginPartition partition, CopyRequest request, CopyListener listener);
}
