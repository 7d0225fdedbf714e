package io.sitemirror.gateway.transport;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/** The connection to a broker that belongs to one client, and has that client's principal. Results complete on its event loop. */
public interface BrokerChannel {
    /** An unparsed response without its header. It refers to the memory of {@code frame}, which the receiver must release. */
    record Response(ByteBuffer body, Frame frame) {}

    /** Sends a request whose response has no records. {@code T} must be the API's response type. */
    @SuppressWarnings("unchecked") // The API key determines the response type.
    default <T extends ApiMessage> CompletableFuture<T> sendRequest(ApiMessage request, int version, String clientId) {
        ApiMessageType type = ApiMessageType.fromApiKey(request.apiKey());
        return sendRetainedRequest(request, version, clientId).thenApply(response -> {
            try {
                ApiMessage body = type.newResponse();
                body.read(new ByteBufferAccessor(response.body()), (short) version);
                return (T) body;
            } finally {
                response.frame().release();
            }
        });
    }

    CompletableFuture<Response> sendRetainedRequest(ApiMessage request, int version, String clientId);

    /** Sends a request that has no response. The result completes when it is written. */
    CompletableFuture<Void> sendOneWayRequest(ApiMessage request, int version, String clientId);

    ScheduledExecutorService getExecutor();

    void close();
}
