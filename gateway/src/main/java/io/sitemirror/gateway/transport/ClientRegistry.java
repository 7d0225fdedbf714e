package io.sitemirror.gateway.transport;

import io.netty.channel.Channel;
import io.sitemirror.gateway.monitoring.CloseReason;
import io.sitemirror.gateway.monitoring.Monitor;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The open client connections. Those that have not authenticated have a limit of their own, so they displace no others. Thread-safe. */
final class ClientRegistry {
    /** An honest client authenticates sooner, so idle connections cannot keep it out, and a burst does not evict itself. */
    private static final Duration MIN_EVICTION_AGE = Duration.ofSeconds(2);

    private final Set<Channel> clients = new HashSet<>();
    private final Map<Channel, Long> acceptTimesOfUnauthenticatedNanos = new LinkedHashMap<>();
    private final Limits limits;
    private final Monitor monitor;

    ClientRegistry(Limits limits, Monitor monitor) {
        this.limits = limits;
        this.monitor = monitor;
    }

    /** Registers {@code channel} until it closes. Returns false if it is beyond a limit, and has been closed. */
    boolean admitClient(Channel channel) {
        Channel excess;
        boolean full;
        synchronized (this) {
            full = clients.size() >= limits.maxConnectionCount();
            excess = full ? channel : removeExcessUnauthenticated(channel);
            if (!channel.equals(excess)) {
                clients.add(channel);
                acceptTimesOfUnauthenticatedNanos.put(channel, System.nanoTime());
            }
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
        Map.Entry<Channel, Long> oldest =
                acceptTimesOfUnauthenticatedNanos.entrySet().iterator().next();
        Channel oldestChannel = oldest.getKey();
        if (System.nanoTime() - oldest.getValue() < MIN_EVICTION_AGE.toNanos()) {
            return newChannel;
        }
        removeClient(oldestChannel);
        return oldestChannel;
    }

    private synchronized void removeClient(Channel channel) {
        clients.remove(channel);
        acceptTimesOfUnauthenticatedNanos.remove(channel);
    }
}
