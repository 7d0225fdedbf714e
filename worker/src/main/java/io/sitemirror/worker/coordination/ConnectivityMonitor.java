package io.sitemirror.worker.coordination;

import io.sitemirror.worker.proto.Announcement;
import java.util.Collection;
import java.util.List;

/**
 * Decides whether this worker is disconnected: it cannot reach a site that a local peer reaches, or it reaches no worker at
 * all. Such a worker still reaches the group coordinator, so after an eviction it would rejoin and stall the same shards again.
 */
final class ConnectivityMonitor {
    /** Longer than the workers of a wide site need to connect one after another. */
    private static final int CHANGE_DELAY_TICKS = 80;

    private boolean disconnected;
    private int contradictingTicks;

    boolean isDisconnected() {
        return disconnected;
    }

    void onTick(Collection<String> otherSites, List<String> reachableSites, List<Announcement> peerHeartbeats) {
        boolean lacksConnection = (peerHeartbeats.isEmpty() && reachableSites.isEmpty())
                || peerHeartbeats.stream()
                        .flatMap(heartbeat -> heartbeat.getReachableSitesList().stream())
                        .anyMatch(site -> otherSites.contains(site) && !reachableSites.contains(site));
        contradictingTicks = lacksConnection == disconnected ? 0 : contradictingTicks + 1;
        if (contradictingTicks == CHANGE_DELAY_TICKS) {
            disconnected = lacksConnection;
            contradictingTicks = 0;
        }
    }
}
