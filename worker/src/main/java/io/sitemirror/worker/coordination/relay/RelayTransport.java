package io.sitemirror.worker.coordination.relay;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * The entry class: adds relays to the services that only one worker can serve. Each has a relay service of its own, which
 * keeps its thread and its priority on the link. The worker that sends over the link pays for it from its own lease.
 *
 * <p>The executors of those services must run on the thread of {@code scheduler}.
 */
public final class RelayTransport implements Transport {
    private static final Map<Service, Service> RELAY_SERVICES = Map.of(
            Service.TOPICS, Service.TOPICS_RELAY,
            Service.BUDGET, Service.BUDGET_RELAY,
            Service.CHECKPOINTS, Service.CHECKPOINTS_RELAY);

    private final RelayContext context;

    public RelayTransport(String site, Transport transport, Scheduler scheduler, Membership membership) {
        context = new RelayContext(site, transport, scheduler, membership);
    }

    @Override
    public void listen(Service service, Executor executor, Function<Connection, ConnectionHandler> acceptor) {
        context.transport().listen(service, executor, acceptor);
        Service relayService = RELAY_SERVICES.get(service);
        if (relayService != null) {
            context.transport()
                    .listen(
                            relayService,
                            executor,
                            client -> new RelaySession(context, service, relayService, client, acceptor));
        }
    }

    @Override
    public Connection connect(
            String site, HostPort address, Service service, Executor executor, ConnectionHandler handler) {
        Service relayService = RELAY_SERVICES.get(service);
        return relayService != null && context.isRelayUseful(site, address)
                ? new FallbackConnection(context, site, address, service, relayService, handler)
                : context.transport().connect(site, address, service, executor, handler);
    }

    @Override
    public void runAfterPendingEvents(Executor executor, Runnable task) {
        context.transport().runAfterPendingEvents(executor, task);
    }
}
