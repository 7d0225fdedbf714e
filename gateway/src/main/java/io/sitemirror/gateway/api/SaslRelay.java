package io.sitemirror.gateway.api;

import io.sitemirror.gateway.transport.Request;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Passes a SASL exchange to the client's broker. After version 0 of the handshake, a client sends bare tokens instead of
 * requests. The broker still gets version 1, so that its connection carries only requests.
 */
final class SaslRelay {
    private static final int FRAMED_HANDSHAKE_VERSION = 1;

    private final SessionContext context;
    private int bareTokenCount;

    SaslRelay(SessionContext context) {
        this.context = context;
    }

    boolean expectsBareToken() {
        return bareTokenCount > 0;
    }

    CompletableFuture<SaslHandshakeResponseData> sendHandshake(Request request, SaslHandshakeRequestData body) {
        return context.broker()
                .<SaslHandshakeResponseData>sendRequest(
                        body, FRAMED_HANDSHAKE_VERSION, request.header().clientId())
                .thenApply(response -> {
                    if (request.getVersion() < FRAMED_HANDSHAKE_VERSION && response.errorCode() == Errors.NONE.code()) {
                        // PLAIN and OAUTHBEARER have one token. With a wrong count, the broker or the parser refuses
                        // the client.
                        bareTokenCount = body.mechanism().startsWith("SCRAM-") ? 2 : 1;
                    }
                    return response;
                });
    }

    CompletableFuture<SaslAuthenticateResponseData> sendToken(Request request, SaslAuthenticateRequestData body) {
        boolean bare = expectsBareToken();
        bareTokenCount = Math.max(0, bareTokenCount - 1);
        return context.<SaslAuthenticateResponseData>forwardRequest(request, body)
                .thenApply(response -> {
                    if (bare && response.errorCode() != Errors.NONE.code()) {
                        // A bare token has no error code, so brokers close the connection too.
                        throw new AuthenticationException(response.errorMessage());
                    }
                    return response;
                });
    }
}
