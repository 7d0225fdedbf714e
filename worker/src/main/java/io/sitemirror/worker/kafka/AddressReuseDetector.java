package io.sitemirror.worker.kafka;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a connection that was opened with a stale DNS answer and leads to another broker.
 *
 * <p>Brokers before Kafka 4.4 serve such a connection, as do later ones while the client does not know the cluster ID. They
 * reject each request as sent to the wrong leader, and no metadata update closes it.
 */
final class AddressReuseDetector {
    static final long LOOKUP_INTERVAL_MS = 1_000;

    private final HostResolver resolver;
    private final Executor lookupExecutor;
    private CompletableFuture<Map<Integer, List<InetAddress>>> lookup = CompletableFuture.completedFuture(Map.of());
    private Map<Integer, List<InetAddress>> addressesByBrokerId = Map.of();
    private long lookupTimeMs;

    /** @param lookupExecutor runs the lookups, which block while DNS is unavailable */
    AddressReuseDetector(HostResolver resolver, Executor lookupExecutor) {
        this.resolver = resolver;
        this.lookupExecutor = lookupExecutor;
    }

    /** Starts the next lookup if it is due, and returns whether it has taken the result of the previous one. */
    boolean refreshAddresses(Collection<Node> brokers, long nowMs) {
        if (nowMs - lookupTimeMs < LOOKUP_INTERVAL_MS || !lookup.isDone()) {
            return false;
        }
        lookupTimeMs = nowMs;
        addressesByBrokerId = lookup.join();
        lookup = CompletableFuture.supplyAsync(() -> resolveBrokers(brokers), lookupExecutor);
        return true;
    }

    /** An address that no broker lists is not reused: a load balancer may publish only some of its addresses. */
    boolean isReused(int brokerId, @Nullable InetAddress address) {
        List<InetAddress> addresses = addressesByBrokerId.get(brokerId);
        return address != null
                && addresses != null
                && !addresses.contains(address)
                && addressesByBrokerId.values().stream().anyMatch(others -> others.contains(address));
    }

    private Map<Integer, List<InetAddress>> resolveBrokers(Collection<Node> brokers) {
        Map<Integer, List<InetAddress>> addresses = new HashMap<>();
        brokers.stream().filter(broker -> broker.id() >= 0).forEach(broker -> {
            List<InetAddress> resolved = resolveHost(broker.host());
            if (!resolved.isEmpty()) {
                addresses.put(broker.id(), resolved);
            }
        });
        return addresses;
    }

    private List<InetAddress> resolveHost(String host) {
        try {
            return List.of(resolver.resolve(host));
        } catch (UnknownHostException e) {
            return List.of();
        }
    }
}
