package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.feed.CopyListener;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopySubscription;
import io.sitemirror.worker.feed.PeerFeed;
import java.util.List;

/** The peers of a site that is its origin's only target. */
final class NoPeers implements PeerFeed {
    @Override
    public List<String> getPeers(OriginPartition partition) {
        return List.of();
    }

    @Override
    public String findRelay(OriginPartition partition) {
        return null;
    }

    @Override
    public boolean isConnected(String site) {
        return true;
    }

    @Override
    public boolean isUnreachable(String site, String otherSite) {
        return false;
    }

    @Override
    public long getConnectionChangeNanos(String site) {
        return 0;
    }

    @Override
    public void setConnectionListener(Runnable listener) {}

    @Override
    public CopySubscription inquire(
            String peer, OriginPartition partition, CopyRequest request, CopyListener listener) {
        return subscribe(peer, partition, request, listener);
    }

    @Override
    public CopySubscription subscribe(
            String peer, OriginPartition partition, CopyRequest request, CopyListener listener) {
        throw new AssertionError("Site " + peer + " is not a peer");
    }
}
