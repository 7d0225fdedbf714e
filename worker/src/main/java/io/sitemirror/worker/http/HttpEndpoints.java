package io.sitemirror.worker.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.status.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;

/** The worker's HTTP server. It accepts only GET and HEAD, and no endpoint changes anything. */
public final class HttpEndpoints implements AutoCloseable {
    private static final int THREAD_COUNT = 4;
    private static final Pattern LOOPBACK_HOST = Pattern.compile("(?i)(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");

    /** Looks up the positions of one group, as a JSON-serializable report. */
    @FunctionalInterface
    public interface GroupLookup {
        Object findPositions(String groupId) throws IOException;
    }

    private record Response(int statusCode, String contentType, byte[] body) {
        static Response ofText(int statusCode, String text) {
            return new Response(statusCode, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
        }

        static Response ofJson(Object report) {
            return new Response(200, "application/json", Json.encode(report));
        }
    }

    private final ExecutorService executor =
            Executors.newFixedThreadPool(THREAD_COUNT, task -> new Thread(task, "http"));
    private final HttpServer server;
    private final StatusService status;
    private final GroupLookup groupLookup;

    private HttpEndpoints(HttpServer server, StatusService status, GroupLookup groupLookup) {
        this.server = server;
        this.status = status;
        this.groupLookup = groupLookup;
    }

    public static HttpEndpoints start(HostPort address, StatusService status, GroupLookup groupLookup)
            throws IOException {
        // Without this limit in seconds, a client that never finishes its request occupies a thread indefinitely.
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        HttpEndpoints endpoints = new HttpEndpoints(
                HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0), status, groupLookup);
        endpoints.server.setExecutor(endpoints.executor);
        endpoints.server.createContext("/", endpoints::handleExchange);
        endpoints.server.start();
        return endpoints;
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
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
        if (server.getAddress().getAddress().isLoopbackAddress()
                && host != null
                && !LOOPBACK_HOST.matcher(host).matches()) {
            return Response.ofText(
                    403, "This server is bound to loopback: use localhost or 127.0.0.1 as the Host header.");
        }
        try {
            return routeRequest(exchange.getRequestURI());
        } catch (IOException e) {
            return Response.ofText(503, String.valueOf(e.getMessage()));
        }
    }

    private Response routeRequest(URI uri) throws IOException {
        return switch (uri.getPath()) {
            case "/" -> readResource("index.html", "text/html");
            case "/status.js", "/charts.js" -> readResource(uri.getPath().substring(1), "text/javascript");
            case "/status.css" -> readResource("status.css", "text/css");
            case "/health" ->
                status.isMember()
                        ? Response.ofText(200, "ok")
                        : Response.ofText(503, "The worker has not joined its site's worker group.");
            case "/ready" -> {
                List<String> failures =
                        status.collectSiteStatus().join().findReadinessFailures(getParameters(uri, "ignore"));
                yield failures.isEmpty()
                        ? Response.ofText(200, "ready")
                        : Response.ofText(503, String.join("\n", failures));
            }
            case "/status" -> Response.ofJson(status.collectSiteStatus().join());
            case "/positions" -> {
                List<String> groupIds = getParameters(uri, "group");
                yield groupIds.size() == 1
                        ? Response.ofJson(groupLookup.findPositions(groupIds.get(0)))
                        : Response.ofText(400, "Expected exactly one 'group' parameter.");
            }
            case "/metrics" ->
                new Response(
                        200,
                        MetricsPage.CONTENT_TYPE,
                        MetricsPage.render(
                                status.getSite(),
                                status.isMember(),
                                status.getLinkBudgets(),
                                status.createWorkerReport()));
            default ->
                Response.ofText(404, "Unknown path. Available: / /health /ready /status /positions?group=ID /metrics");
        };
    }

    private static List<String> getParameters(URI uri, String name) {
        return Arrays.stream(Objects.requireNonNullElse(uri.getRawQuery(), "").split("&"))
                .filter(parameter -> parameter.startsWith(name + "="))
                .map(parameter -> URLDecoder.decode(parameter.substring(name.length() + 1), UTF_8))
                .toList();
    }

    private static Response readResource(String name, String mediaType) throws IOException {
        try (InputStream input = Objects.requireNonNull(HttpEndpoints.class.getResourceAsStream(name), name)) {
            return new Response(200, mediaType + "; charset=utf-8", input.readAllBytes());
        }
    }
}
