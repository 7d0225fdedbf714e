package io.sitemirror.gateway.transport;

import java.util.concurrent.CompletableFuture;

/**
 * Serves one client connection, on its event loop. As on a broker, a request starts after the previous one is complete,
 * except that consecutive Produce requests overlap.
 */
public interface RequestHandler {
    /** An exception or a failed result closes the connection. The result must complete, also after {@link #close}. */
    CompletableFuture<Reply> handleRequest(Request request);

    /** Returns false while the client may be unauthenticated, which limits the size of its requests. */
    boolean isAuthenticated();

    void close();
}
