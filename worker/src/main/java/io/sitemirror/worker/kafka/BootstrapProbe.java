package io.sitemirror.worker.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Utils;

/**
 * Finds a bootstrap server that neither answers nor refuses connections. Each new client tries one server at a time, and would
 * wait for a timeout. At most one server is excluded and at least two remain, because clients also use the list after an outage.
 */
final class BootstrapProbe {
    private static final int MIN_SERVER_COUNT = 3;
    private static final Duration LAST_RESPONSE_TIMEOUT = Duration.ofMillis(300);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final CompletableFuture<Optional<List<String>>> result = new CompletableFuture<>();
    private final List<String> responsiveServers = new ArrayList<>();
    private final KafkaEventLoop eventLoop;

    private BootstrapProbe(KafkaEventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Returns the other bootstrap servers if exactly one is silent. Blocks for at most 2 s. */
    static Optional<List<String>> findResponsiveServers(KafkaClients clients) {
        try (KafkaEventLoop eventLoop = clients.createEventLoop("bootstrap")) {
            BootstrapProbe probe = new BootstrapProbe(eventLoop);
            // Queued before the start, because the first metadata response replaces the bootstrap servers.
            eventLoop.execute(probe::sendRequests);
            eventLoop.start();
            return probe.result.join();
        }
    }

    private void sendRequests() {
        BrokerClient brokers = eventLoop.getBrokerClient();
        List<Node> servers = brokers.getMetadata().fetch().nodes();
        if (servers.size() < MIN_SERVER_COUNT) {
            result.complete(Optional.empty());
            return;
        }
        eventLoop.schedule(TIMEOUT, () -> result.complete(Optional.empty()));
        for (Node server : servers) {
            brokers.sendToNode(
                    server,
                    new MetadataRequest.Builder(List.of(), false),
                    brokers.getRequestTimeoutMs(),
                    response -> addResponsiveServer(server, servers.size()),
                    failure -> result.complete(Optional.empty()));
        }
    }

    private void addResponsiveServer(Node server, int serverCount) {
        responsiveServers.add(Utils.formatAddress(server.host(), server.port()));
        List<String> servers = List.copyOf(responsiveServers);
        if (servers.size() == serverCount) {
            result.complete(Optional.empty());
        } else if (servers.size() == serverCount - 1) {
            eventLoop.schedule(LAST_RESPONSE_TIMEOUT, () -> result.complete(Optional.of(servers)));
        }
    }
}
