package io.sitemirror.worker.link;

import io.sitemirror.worker.config.HostPort;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Authenticated, ordered and paced message connections between workers, within a site and across sites. Thread-safe.
 *
 * <p>Executors must be single-threaded.
 */
public interface Transport {
    /** A connection closes when its peer has been silent for this long. The transport sends its own keep-alives. */
    Duration IDLE_TIMEOUT = Duration.ofSeconds(3);

    /** Serves {@code service}: {@code acceptor} and each handler that it returns run on {@code executor}. */
    void listen(Service service, Executor executor, Function<Connection, ConnectionHandler> acceptor);

    /**
     * Starts connecting to the worker of {@code site} that advertises {@code address}.
     *
     * <p>The transport does not reconnect after {@link ConnectionHandler#onClose}; the caller does.
     */
    Connection connect(String site, HostPort address, Service service, Executor executor, ConnectionHandler handler);

    /**
     * Runs {@code task} on {@code executor}, which must be the caller's, once the transport's thread has handled the events that wait for it.
     * Timeouts that count such tasks do not mistake a local overload for a silent peer.
     */
    default void runAfterPendingEvents(Executor executor, Runnable task) {
        task.run();
    }
}
