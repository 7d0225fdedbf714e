package io.sitemirror.gateway.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.kafka.common.protocol.ApiMessage;

/** The connection to a broker that belongs to one client, and has that client's principal. Results complete on its event loop. */
public interface BrokerChannel {
    /** A response that refers to the memory of {@code frame}, which the receiver must release. */
    record Response<T extends ApiMessage>(T body, Frame frame) {}

    /** Sends a request whose response has no records. {@code T} must be the API's response type. */
    default <T extends ApiMessage> CompletableFuture<T> sendRequest(ApiMessage request, int version, String clientId) {
        return this.<T>sendRetainedRequest(request, version, clientId).thenApply(response -> {
            response.frame().release();
            return response.body();
        });
    }

    <T extends ApiMessage> CompletableFuture<Response<T>> sendRetainedRequest(
            ApiMessage request, int version, String clientId);

    /** Sends a request that has no response. The result completes when it is written. */
    CompletableFuture<Void> sendOneWayRequest(ApiMessage request, int version, String clientId);

    ScheduledExecutorService getExecutor();

    void close();
}
