package io.sitemirror.gateway.transport;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.AuthenticationException;

/**
 * Serves one client connection, on its event loop. As on a broker, a request starts after the previous one is complete,
 * except that consecutive Produce requests overlap.
 */
public interface RequestHandler {
    /** An exception or a failed result closes the connection. The result must complete, also after {@link #close}. */
    CompletableFuture<Reply> handleRequest(Request request);

    /** Returns false while the client may be unauthenticated, which limits the size of its requests. */
    boolean isAuthenticated();

    /** Completes once {@link #isAuthenticated} is true, or fails if the client has not authenticated. */
    default CompletableFuture<Void> confirmAuthentication() {
        return isAuthenticated()
                ? CompletableFuture.allOf()
                : failedFuture(new AuthenticationException("The client has not authenticated"));
    }

    /** Returns whether the next frame is a SASL token without a header. It is passed as, and answered from, a SaslAuthenticate exchange. */
    default boolean expectsBareToken() {
        return false;
    }

    /** Returns whether the client loses nothing if the connection is closed between two requests. The result is constant. */
    default boolean isEvictable() {
        return false;
    }

    void close();
}
