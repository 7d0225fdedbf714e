package io.sitemirror.worker.coordination;

import io.sitemirror.worker.proto.Announcement;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether this worker is disconnected: it cannot reach a site that a local peer reaches, it reaches no worker at
 * all, or it reaches no local one although leases need that. Such a worker
 * still reaches the group coordinator, so after an eviction it would rejoin and stall the same shards again.
 */
final class ConnectivityMonitor {
    /** Longer than the workers of a wide site need to connect one after another. */
    private static final int CHANGE_DELAY_TICKS = 80;

    private volatile Set<String> sitesReachableByAnyWorker = Set.of();
    private boolean disconnected;
    private int contradictingTicks;

    boolean isDisconnected() {
        return disconnected;
    }

    /** Returns whether this worker or a peer reaches {@code site}. This method is thread-safe. */
    boolean isSiteReachable(String site) {
        return sitesReachableByAnyWorker.contains(site);
    }

    void onTick(
            Collection<String> otherSites,
            List<String> reachableSites,
            List<Announcement> peerHeartbeats,
            boolean needsLocalPeer) {
        Set<String> sites = new HashSet<>(reachableSites);
        peerHeartbeats.forEach(heartbeat -> sites.addAll(heartbeat.getReachableSitesList()));
        sitesReachableByAnyWorker = sites;
        boolean lacksConnection = (peerHeartbeats.isEmpty() && (needsLocalPeer || reachableSites.isEmpty()))
                || sites.stream().anyMatch(site -> otherSites.contains(site) && !reachableSites.contains(site));
        contradictingTicks = lacksConnection == disconnected ? 0 : contradictingTicks + 1;
        if (contradictingTicks == CHANGE_DELAY_TICKS) {
            disconnected = lacksConnection;
            contradictingTicks = 0;
        }
    }
}
