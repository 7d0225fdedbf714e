package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.feed.PeerFeed;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which peers have said what they hold of one partition while its origin is disconnected. An answer ends with a change of the
 * connection to the origin or to that peer, because the peer may have got further records.
 */
final class PeerAnswers {
    private final PeerFeed peers;
    private final OriginPartition partition;
    private Map<String, Long> answerNanosByPeer = Map.of();

    PeerAnswers(PeerFeed peers, OriginPartition partition) {
        this.peers = peers;
        this.partition = partition;
    }

    /** Adds the answer to a request that was created at {@code requestNanos}. */
    void addAnswer(String peer, long requestNanos, long nowNanos) {
        if (!peers.isConnected(partition.site()) && !hasChangedSince(partition.site(), requestNanos)) {
            Map<String, Long> extended = new HashMap<>(answerNanosByPeer);
            extended.put(peer, nowNanos);
            answerNanosByPeer = Map.copyOf(extended);
        }
    }

    void clear() {
        answerNanosByPeer = Map.of();
    }

    /** Returns a connected peer without a valid answer, or null if there is none or the origin is connected. */
    @Nullable
    String findAwaitedPeer() {
        return peers.isConnected(partition.site())
                ? null
                : peers.getPeers(partition).stream()
                        .filter(this::isAwaited)
                        .findFirst()
                        .orElse(null);
    }

    boolean isAwaited(String peer) {
        Long answerNanos = answerNanosByPeer.get(peer);
        return !peers.isConnected(partition.site())
                && peers.isConnected(peer)
                && (answerNanos == null
                        || hasChangedSince(partition.site(), answerNanos)
                        || hasChangedSince(peer, answerNanos));
    }

    /** Returns whether a connection that has changed after {@code requestNanos} calls for another request. */
    boolean isRequestOutdated(long requestNanos) {
        return peers.getPeers(partition).stream()
                .anyMatch(peer -> isAwaited(peer)
                        && (hasChangedSince(partition.site(), requestNanos) || hasChangedSince(peer, requestNanos)));
    }

    private boolean hasChangedSince(String site, long timeNanos) {
        return peers.getConnectionChangeNanos(site) - timeNanos > 0;
    }
}
