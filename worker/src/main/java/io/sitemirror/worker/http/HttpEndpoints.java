package io.sitemirror.worker.http;

import com.sun.net.httpserver.HttpServer;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.runtime.DescriptorBudget;
import io.sitemirror.worker.status.Table;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The read-only HTTP server of a worker or a gateway. */
public final class HttpEndpoints implements AutoCloseable {
    private static final int THREAD_COUNT = HttpRoutes.MAX_GROUP_QUERY_COUNT + 4;

    /** All applications of a dark site may run their start gates at once. */
    private static final int CONNECTION_BACKLOG = 4_096;

    /** Further connections wait in the kernel's backlog, where they take no file descriptor. */
    private static final int MAX_ACTIVE_REQUEST_COUNT = 2 * THREAD_COUNT;

    /** Looks up the positions of one group. */
    @FunctionalInterface
    public interface GroupLookup {
        Table findPositions(String groupId) throws IOException, InterruptedException;
    }

    /** Checks whether the groups that match a pattern can start at this site. */
    @FunctionalInterface
    public interface GroupReadiness {
        FailoverReport checkGroups(MoveRequest request) throws IOException, InterruptedException;
    }

    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> new Thread(task, "http"));
    private final Semaphore activeRequests = new Semaphore(MAX_ACTIVE_REQUEST_COUNT);
    private final HttpServer server;

    private HttpEndpoints(HttpServer server) {
        this.server = server;
        executor.allowCoreThreadTimeOut(true);
    }

    /** Binds {@code address}. Requests wait until {@link #serve} is called. */
    public static HttpEndpoints bind(HostPort address) throws IOException {
        // Without this limit in seconds, a client that never finishes its request occupies a thread indefinitely.
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        // This also bounds the connections that send no request.
        System.setProperty(
                "jdk.httpserver.maxConnections",
                Integer.toString(DescriptorBudget.getProcessBudget().getHttpConnectionCount()));
        try {
            return new HttpEndpoints(
                    HttpServer.create(new InetSocketAddress(address.host(), address.port()), CONNECTION_BACKLOG));
        } catch (IOException e) {
            throw new IOException(
                    "Cannot serve HTTP on " + address + " (" + e.getMessage() + "); choose another address with --http",
                    e);
        }
    }

    public void serve(
            StatusService status, GroupLookup groupLookup, GroupReadiness groupReadiness, SiteQueries queries) {
        serve(new HttpRoutes(status, groupLookup, new GroupQueryBatcher(groupReadiness), queries)::createResponse);
    }

    /** Answers each GET and HEAD request with the result of {@code router}. */
    public void serve(Function<URI, Response> router) {
        server.setExecutor(this::submitRequest);
        server.createContext(
                "/",
                new ReadOnlyHandler(router, server.getAddress().getAddress().isLoopbackAddress()));
        server.start();
    }

    /** Runs on the thread that accepts connections, and blocks it while too many requests are active. */
    private void submitRequest(Runnable request) {
        activeRequests.acquireUninterruptibly();
        executor.execute(() -> {
            try {
                request.run();
            } finally {
                activeRequests.release();
            }
        });
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        // The server waits for its thread, which may be blocked.
        activeRequests.release(Integer.MAX_VALUE / 2);
        server.stop(0);
        executor.shutdownNow();
    }
}
