package io.sitemirror.worker.coordination;

import io.sitemirror.worker.proto.Announcement;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Computes a penalty for the connections that this worker lacks, which {@link ShardAssignor} compares. Such a worker
 * still reaches the group coordinator, so after an eviction it would rejoin and stall the same shards again.
 *
 * <p>A worker that needs a local peer and reaches none cannot tell whether the fault is its own. Its penalty is therefore
 * only 1 plus the number of unreachable sites.
 */
final class ConnectivityMonitor {
    /** The worker cannot reach a site or broker that a local peer reaches, or it reaches no worker at all. */
    static final int DISCONNECTED_PENALTY = Integer.MAX_VALUE;

    /** Longer than the workers of a wide site need to connect one after another. */
    private static final int CHANGE_DELAY_TICKS = 80;

    private volatile Set<String> sitesReachableByAnyWorker = Set.of();
    private int penalty;
    private int contradictingTicks;

    int getPenalty() {
        return penalty;
    }

    /** Returns whether this worker or a peer reaches {@code site}. This method is thread-safe. */
    boolean isSiteReachable(String site) {
        return sitesReachableByAnyWorker.contains(site);
    }

    void onTick(
            Collection<String> otherSites,
            List<String> reachableSites,
            Set<Integer> reachableBrokerIds,
            List<Announcement> peerHeartbeats,
            boolean needsLocalPeer) {
        Set<String> sites = new HashSet<>(reachableSites);
        peerHeartbeats.forEach(heartbeat -> sites.addAll(heartbeat.getReachableSitesList()));
        sitesReachableByAnyWorker = sites;
        int currentPenalty = 0;
        if ((peerHeartbeats.isEmpty() && reachableSites.isEmpty())
                || sites.stream().anyMatch(site -> otherSites.contains(site) && !reachableSites.contains(site))
                || peerHeartbeats.stream()
                        .anyMatch(peer -> !reachableBrokerIds.containsAll(peer.getReachableBrokerIdsList()))) {
            currentPenalty = DISCONNECTED_PENALTY;
        } else if (peerHeartbeats.isEmpty() && needsLocalPeer) {
            currentPenalty = 1 + otherSites.size() - reachableSites.size();
        }
        contradictingTicks = currentPenalty == penalty ? 0 : contradictingTicks + 1;
        if (contradictingTicks == CHANGE_DELAY_TICKS) {
            penalty = currentPenalty;
            contradictingTicks = 0;
        }
    }
}
