package io.sitemirror.gateway.transport;

import io.netty.channel.Channel;
import io.sitemirror.gateway.monitoring.CloseReason;
import io.sitemirror.gateway.monitoring.Monitor;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The open client connections. Those that have not authenticated have a limit of their own, so they displace no others. At the
 * total limit, a new connection replaces an idle one that is {@linkplain RequestHandler#isEvictable evictable}. Thread-safe.
 */
final class ClientRegistry {
    /** An honest client authenticates sooner, so idle connections cannot keep it out, and a burst does not evict itself. */
    private static final Duration MIN_EVICTION_AGE = Duration.ofSeconds(2);

    /** Exceeds the time between the requests of a client that is still using its connection. */
    private static final Duration MIN_EVICTION_IDLE_TIME = Duration.ofSeconds(1);

    private final Set<Channel> clients = new HashSet<>();
    private final Map<Channel, Long> acceptTimesOfUnauthenticatedNanos = new LinkedHashMap<>();
    private final Map<Channel, Long> idleStartsOfEvictableNanos = new LinkedHashMap<>();
    private final Limits limits;
    private final Monitor monitor;

    ClientRegistry(Limits limits, Monitor monitor) {
        this.limits = limits;
        this.monitor = monitor;
    }

    /** Registers {@code channel} until it closes. Returns false if it is beyond a limit, and has been closed. */
    boolean admitClient(Channel channel) {
        Channel excess;
        Channel idle;
        boolean full;
        synchronized (this) {
            idle = clients.size() >= limits.maxConnectionCount()
                    ? removeOldest(idleStartsOfEvictableNanos, MIN_EVICTION_IDLE_TIME)
                    : null;
            full = clients.size() >= limits.maxConnectionCount();
            excess = full ? channel : removeExcessUnauthenticated(channel);
            if (!channel.equals(excess)) {
                clients.add(channel);
                acceptTimesOfUnauthenticatedNanos.put(channel, System.nanoTime());
            }
        }
        if (idle != null) {
            monitor.reportClose(CloseReason.IDLE, idle.remoteAddress(), "It is idle at the limit of connections.");
            idle.close();
        }
        if (excess != null) {
            monitor.reportClose(
                    full ? CloseReason.CONNECTION_LIMIT : CloseReason.UNAUTHENTICATED_LIMIT,
                    excess.remoteAddress(),
                    "The limit of "
                            + (full
                                    ? limits.maxConnectionCount()
                                    : limits.maxUnauthenticatedCount() + " unauthenticated")
                            + " connections is reached.");
            excess.close();
        }
        channel.closeFuture().addListener(unused -> removeClient(channel));
        return !channel.equals(excess);
    }

    synchronized void markAuthenticated(Channel channel) {
        acceptTimesOfUnauthenticatedNanos.remove(channel);
    }

    /** Records that an evictable connection has no request in progress from now on, or has one. */
    synchronized void setIdle(Channel channel, boolean idle) {
        idleStartsOfEvictableNanos.remove(channel);
        if (idle && clients.contains(channel)) {
            idleStartsOfEvictableNanos.put(channel, System.nanoTime());
        }
    }

    synchronized List<Channel> listClients() {
        return List.copyOf(clients);
    }

    synchronized int countClients(boolean authenticated) {
        int unauthenticatedCount = acceptTimesOfUnauthenticatedNanos.size();
        return authenticated ? clients.size() - unauthenticatedCount : unauthenticatedCount;
    }

    /** Returns null if {@code newChannel} fits, and otherwise the channel to close: the oldest one or the new one. */
    private @Nullable Channel removeExcessUnauthenticated(Channel newChannel) {
        if (acceptTimesOfUnauthenticatedNanos.size() < limits.maxUnauthenticatedCount()) {
            return null;
        }
        return Objects.requireNonNullElse(
                removeOldest(acceptTimesOfUnauthenticatedNanos, MIN_EVICTION_AGE), newChannel);
    }

    /** Unregisters and returns the first channel of {@code startsNanos}, or returns null unless it has reached {@code minAge}. */
    private @Nullable Channel removeOldest(Map<Channel, Long> startsNanos, Duration minAge) {
        Channel oldest = startsNanos.entrySet().stream()
                .findFirst()
                .filter(entry -> System.nanoTime() - entry.getValue() >= minAge.toNanos())
                .map(Map.Entry::getKey)
                .orElse(null);
        if (oldest != null) {
            removeClient(oldest);
        }
        return oldest;
    }

    private synchronized void removeClient(Channel channel) {
        clients.remove(channel);
        idleStartsOfEvictableNanos.remove(channel);
        acceptTimesOfUnauthenticatedNanos.remove(channel);
    }
}
