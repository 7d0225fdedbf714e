package io.sitemirror.gateway.transport;

import io.sitemirror.worker.config.HostPort;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** A client connection that has no {@link RequestHandler} yet. Its methods must be called on its event loop. */
public interface AcceptedClient {
    /**
     * Opens the client's broker connection. When either connection ends, so does the other.
     *
     * @param onRequestLost runs if the broker or the network ends the connection during a request, after the broker has
     *     served the client. The refusal of a client, as for a lack of SASL, says nothing about the broker
     */
    CompletableFuture<BrokerChannel> connectBroker(HostPort address, @Nullable TlsContext tls, Runnable onRequestLost);

    ScheduledExecutorService getExecutor();
}
