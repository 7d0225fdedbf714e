package io.sitemirror.worker.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Passes GET and HEAD requests to {@code router}, and refuses all others. */
record ReadOnlyHandler(Function<URI, Response> router, boolean boundToLoopback) implements HttpHandler {
    private static final Pattern LOOPBACK_HOST = Pattern.compile("(?i)(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = createResponse(exchange);
            exchange.getResponseHeaders().set("Content-Type", response.contentType());
            exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'");
            exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            exchange.getResponseHeaders().set("Allow", "GET, HEAD");
            boolean head = exchange.getRequestMethod().equals("HEAD");
            exchange.sendResponseHeaders(response.statusCode(), head ? -1 : response.body().length);
            if (!head) {
                exchange.getResponseBody().write(response.body());
            }
        }
    }

    private Response createResponse(HttpExchange exchange) {
        if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
            return Response.ofText(405, "This server is read-only: use GET or HEAD.");
        }
        // A web page can point its own host name at 127.0.0.1 (DNS rebinding) to read a loopback server.
        String host = exchange.getRequestHeaders().getFirst("Host");
        if (boundToLoopback && host != null && !LOOPBACK_HOST.matcher(host).matches()) {
            return Response.ofText(
                    403, "This server is bound to loopback: use localhost or 127.0.0.1 as the Host header.");
        }
        return router.apply(exchange.getRequestURI());
    }
}
