package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.kafka.membership.GroupProtocol;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.proto.Announcement;
import io.sitemirror.worker.proto.SiteDescription;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evicts failed workers of the local site before their group session expires.
 *
 * <p>Workers form a ring ordered by their random incarnations, so neighbors rarely share a rack. Each observes its
 * successors up to the third one that it does not suspect. Time is counted in the observer's ticks, so its own pause
 * or overload does not count against a peer. A tick passes through the transport's thread, as the heartbeats do.
 *
 * <p>Silence evicts only a peer that this observer has heard. Each eviction gives observers new peers, so slow
 * connection attempts would otherwise cause further evictions, and one observer that receives nothing would evict the whole ring.
 * Neither applies to an observer that observes all other workers and hears one of them.
 *
 * <p>An observer that is late itself, or hears no worker of any site, evicts only peers that refuse connections.
 *
 * <p>An observer evicts an incarnation again only after hearing from it, and at most {@link #MAX_EVICTION_COUNT} times until it
 * was healthy for {@link #RECOVERY_TICKS}. A worker that reaches the brokers but not its peers thus costs a bounded number of rebalances.
 */
final class FailureDetector {
    static final Duration TICK_INTERVAL = Duration.ofMillis(250);

    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
    private static final String PROBLEM_KIND = "worker_unreachable";
    private static final int OBSERVED_SUCCESSOR_COUNT = 3;
    private static final int SILENCE_TIMEOUT_TICKS = 7;
    private static final int ISOLATION_TIMEOUT_TICKS = 4;

    /** After a failover, the workers find the new coordinator up to this long after each other. */
    private static final int FAILOVER_SPREAD_TICKS = 8;

    /** By then, the transport has closed the connections of an observer that receives nothing. */
    private static final long IDLE_TIMEOUT_TICKS = Transport.IDLE_TIMEOUT.dividedBy(TICK_INTERVAL) + 2;

    private static final int RECOVERY_TICKS = 12;
    private static final int MAX_EVICTION_COUNT = 3;
    private static final int LATE_HEARTBEAT_TICKS = 4;
    private static final int REPORT_DELAY_TICKS = 60;

    /** @param recovered whether the worker has since announced that it reaches the coordinator */
    private record Evictions(WorkerInfo worker, int count, boolean recovered) {}

    private final Map<WorkerInfo, Peer> peers = new LinkedHashMap<>();

    /** Outlives a worker's absence from the assignment, which its eviction causes. */
    private final Map<HostPort, Evictions> evictedWorkers = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<HostPort, Evictions> eldest) {
            return size() > 1_000;
        }
    };

    private final WorkerContext context;
    private final GroupMember member;
    private final GroupProtocol protocol;
    private final BooleanSupplier isResponsive;
    private final BooleanSupplier hearsOtherSite;
    private final Consumer<SiteDescription> onPeerDescription;
    private List<WorkerInfo> successors = List.of();
    private boolean tickPending;
    private long coordinatorReachableTicks;

    FailureDetector(
            WorkerContext context,
            GroupMember member,
            GroupProtocol protocol,
            BooleanSupplier isResponsive,
            BooleanSupplier hearsOtherSite,
            Consumer<SiteDescription> onPeerDescription) {
        this.context = context;
        this.member = member;
        this.protocol = protocol;
        this.isResponsive = isResponsive;
        this.hearsOtherSite = hearsOtherSite;
        this.onPeerDescription = onPeerDescription;
    }

    void setWorkers(List<WorkerInfo> workers) {
        WorkerInfo self = context.self();
        successors = workers.stream()
                .filter(worker -> !worker.address().equals(self.address()))
                .sorted(Comparator.comparing(
                        worker -> worker.incarnation() - self.incarnation(), Long::compareUnsigned))
                .toList();
        updatePeers();
    }

    void onTick() {
        if (!tickPending) {
            tickPending = true;
            context.transport().runAfterPendingEvents(context.scheduler(), () -> {
                tickPending = false;
                coordinatorReachableTicks = member.isCoordinatorReachable() ? coordinatorReachableTicks + 1 : 0;
                peers.values().forEach(Peer::onTick);
                updatePeers();
            });
        }
    }

    /** Returns the last heartbeat of each connected peer. */
    List<Announcement> getHeartbeats() {
        return peers.values().stream()
                .filter(peer -> peer.receiver.isConnected())
                .map(peer -> peer.receiver.getAnnouncement())
                .toList();
    }

    /** Like {@link #getHeartbeats}, without the peers whose next heartbeat is late. */
    List<Announcement> getRecentHeartbeats() {
        return peers.values().stream()
                .filter(Peer::isHeard)
                .map(peer -> peer.receiver.getAnnouncement())
                .toList();
    }

    /** Returns the last description of each connected peer. */
    List<AnnouncementReceiver.SiteState> getPeerStates() {
        return peers.values().stream()
                .flatMap(peer -> peer.receiver.getSiteState().stream())
                .toList();
    }

    private boolean canEvictUnheardPeers() {
        return successors.size() <= OBSERVED_SUCCESSOR_COUNT
                && peers.values().stream().anyMatch(peer -> peer.heardTicks >= SILENCE_TIMEOUT_TICKS / 2);
    }

    private void updatePeers() {
        Set<WorkerInfo> obsoleteWorkers = new LinkedHashSet<>(peers.keySet());
        int healthyCount = 0;
        for (int index = 0; index < successors.size() && healthyCount < OBSERVED_SUCCESSOR_COUNT; index++) {
            obsoleteWorkers.remove(successors.get(index));
            if (peers.computeIfAbsent(successors.get(index), Peer::new).getEvictionReason() == null) {
                healthyCount++;
            }
        }
        obsoleteWorkers.forEach(
                worker -> Objects.requireNonNull(peers.remove(worker)).close());
    }

    private final class Peer {
        private final WorkerInfo worker;
        private final AnnouncementReceiver receiver;
        private int silentTicks;
        private int isolatedTicks;
        private int healthyTicks;
        private int heardTicks;
        private boolean heartbeatReceived;
        private boolean rebalancing;
        private boolean evictionInFlight;

        Peer(WorkerInfo worker) {
            this.worker = worker;
            receiver = new AnnouncementReceiver(
                    context, context.site(), worker::address, Service.HEARTBEAT, this::onHeartbeat);
        }

        void onTick() {
            silentTicks++;
            heardTicks = receiver.isConnected() ? Math.min(heardTicks + 1, SILENCE_TIMEOUT_TICKS) : 0;
            // During a coordinator failover no worker reaches the coordinator, and none is isolated.
            boolean isolated = member.isCoordinatorReachable()
                    && receiver.isConnected()
                    && !receiver.getAnnouncement().getCoordinatorReachable();
            isolatedTicks = isolated ? isolatedTicks + 1 : 0;
            String reason = getEvictionReason();
            healthyTicks = reason == null ? healthyTicks + 1 : 0;
            if (healthyTicks == RECOVERY_TICKS) {
                evictedWorkers.remove(worker.address());
            }
            if (reason != null
                    && (isRefusingConnections()
                            || ((heartbeatReceived || canEvictUnheardPeers()) && isObserverHealthy()))
                    && !evictionInFlight
                    && member.isCoordinatorReachable()
                    && getEvictions().recovered()
                    && getEvictions().count() < MAX_EVICTION_COUNT) {
                evictWorker(reason);
            }
            if (silentTicks >= REPORT_DELAY_TICKS && member.isStable() && member.isCoordinatorReachable()) {
                context.problems()
                        .report(
                                PROBLEM_KIND,
                                worker.address().toString(),
                                "The worker is in the group, but worker "
                                        + context.self().address() + " receives no heartbeat from it.",
                                "Check its --advertise address, its certificate and the firewall between the workers.");
            }
        }

        @Nullable
        String getEvictionReason() {
            if (isRefusingConnections()) {
                return "it refuses connections";
            }
            if (silentTicks >= SILENCE_TIMEOUT_TICKS) {
                return "it sends no heartbeats";
            }
            return isolatedTicks >= ISOLATION_TIMEOUT_TICKS && coordinatorReachableTicks >= FAILOVER_SPREAD_TICKS
                    ? "it cannot reach the group coordinator"
                    : null;
        }

        void close() {
            receiver.close();
            clearProblem();
        }

        private boolean isHeard() {
            return receiver.isConnected() && heartbeatReceived && silentTicks < LATE_HEARTBEAT_TICKS;
        }

        /** An observer with a single peer has no faster evidence than its connections to other sites. */
        private boolean isObserverHealthy() {
            return isResponsive.getAsBoolean()
                    && (peers.values().stream().anyMatch(Peer::isHeard)
                            || (hearsOtherSite.getAsBoolean()
                                    && (successors.size() == 1 || silentTicks >= IDLE_TIMEOUT_TICKS)));
        }

        private Evictions getEvictions() {
            Evictions evictions = evictedWorkers.get(worker.address());
            return evictions != null && evictions.worker().equals(worker) ? evictions : new Evictions(worker, 0, true);
        }

        private boolean isRefusingConnections() {
            return receiver.getLastFailure() instanceof ConnectException;
        }

        private void onHeartbeat() {
            clearProblem();
            heartbeatReceived = true;
            if (silentTicks >= LATE_HEARTBEAT_TICKS) {
                LOG.info(
                        "Worker {} sent no heartbeat for {} ms",
                        worker.address(),
                        silentTicks * TICK_INTERVAL.toMillis());
            }
            silentTicks = 0;
            Announcement announcement = receiver.getAnnouncement();
            if (announcement.getCoordinatorReachable() && !getEvictions().recovered()) {
                evictedWorkers.put(
                        worker.address(), new Evictions(worker, getEvictions().count(), true));
            }
            if (announcement.getRebalancing() && !rebalancing) {
                // Passes a rebalance around the ring, which is faster than waiting for each worker's next tick.
                member.checkForRebalance();
            }
            rebalancing = announcement.getRebalancing();
            onPeerDescription.accept(announcement.getSite());
            if (announcement.getConfirmed()) {
                receiver.getSiteState().ifPresent(site -> member.onPeerAssignment(site.assignment()));
            }
        }

        private void clearProblem() {
            if (silentTicks >= REPORT_DELAY_TICKS) {
                context.problems().clear(PROBLEM_KIND, worker.address().toString());
            }
        }

        private void evictWorker(String reason) {
            LOG.info("Evicting worker {} because {}", worker.address(), reason);
            evictionInFlight = true;
            protocol.removeMember(
                    worker.address().toString(),
                    reason,
                    () -> {
                        evictionInFlight = false;
                        evictedWorkers.put(
                                worker.address(),
                                new Evictions(worker, getEvictions().count() + 1, false));
                        member.checkForRebalance();
                    },
                    failure -> evictionInFlight = false);
        }
    }
}
