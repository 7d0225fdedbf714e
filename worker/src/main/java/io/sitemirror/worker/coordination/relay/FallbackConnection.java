package io.sitemirror.worker.coordination.relay;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.HandshakeStage;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.proto.RelayRequest;
import io.sitemirror.worker.runtime.Cancellable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dials a worker directly, then through a worker of its site, and then through one of the local site. The next route starts
 * when one fails or after {@link #FALLBACK_DELAY}. The first on which the target answers is used until it closes.
 */
final class FallbackConnection implements Connection {
    private static final Logger LOG = LoggerFactory.getLogger(FallbackConnection.class);
    private static final Duration FALLBACK_DELAY = Duration.ofSeconds(1);

    private final List<Route> routes = new ArrayList<>();
    private final Queue<String> untriedRelaySites = new ArrayDeque<>();
    private final List<ByteBuf> earlyMessages = new ArrayList<>();
    private final RelayContext context;
    private final String targetSite;
    private final HostPort targetAddress;
    private final Service relayService;
    private final ConnectionHandler handler;
    private Cancellable fallbackTimer = () -> {};
    private Cancellable assignmentSubscription = () -> {};
    private @Nullable Route selectedRoute;

    FallbackConnection(
            RelayContext context,
            String targetSite,
            HostPort targetAddress,
            Service service,
            Service relayService,
            ConnectionHandler handler) {
        this.context = context;
        this.targetSite = targetSite;
        this.targetAddress = targetAddress;
        this.relayService = relayService;
        this.handler = handler;
        Stream.of(targetSite, context.site()).distinct().forEach(untriedRelaySites::add);
        routes.add(new DirectRoute(service));
        scheduleFallback();
    }

    @Override
    public String getPeerSite() {
        return targetSite;
    }

    @Override
    public void send(ByteBuf message) {
        if (selectedRoute != null) {
            selectedRoute.connection.send(message);
        } else if (routes.isEmpty()) {
            message.release();
        } else {
            earlyMessages.add(message);
        }
    }

    @Override
    public boolean isWritable() {
        return selectedRoute != null && selectedRoute.connection.isWritable();
    }

    @Override
    public void close() {
        fallbackTimer.cancel();
        assignmentSubscription.cancel();
        routes.forEach(route -> route.connection.close());
        routes.clear();
        earlyMessages.forEach(ByteBuf::release);
        earlyMessages.clear();
    }

    private void scheduleFallback() {
        fallbackTimer.cancel();
        fallbackTimer = context.scheduler().schedule(FALLBACK_DELAY, this::startNextRoute);
    }

    private void startNextRoute() {
        while (!untriedRelaySites.isEmpty() && context.isRelayUseful(targetSite, targetAddress)) {
            String relaySite = untriedRelaySites.remove();
            List<WorkerInfo> candidates = context.getWorkers(relaySite).stream()
                    .filter(worker -> !worker.equals(context.membership().getSelf()))
                    .filter(worker ->
                            !relaySite.equals(targetSite) || !worker.address().equals(targetAddress))
                    .toList();
            if (!candidates.isEmpty()) {
                int index = new SplittableRandom(context.scheduler().getNanoTime()).nextInt(candidates.size());
                routes.add(new RelayRoute(relaySite, candidates.get(index).address()));
                scheduleFallback();
                return;
            }
        }
    }

    private void selectRoute(Route route) {
        if (selectedRoute == null) {
            selectedRoute = route;
            untriedRelaySites.clear();
            earlyMessages.forEach(route.connection::send);
            earlyMessages.clear();
            routes.remove(route);
            close();
            routes.add(route);
        }
    }

    private void failConnection(Throwable cause) {
        close();
        handler.onClose(cause);
    }

    private abstract class Route implements ConnectionHandler {
        final Connection connection;

        Route(String site, HostPort address, Service service) {
            connection = context.transport().connect(site, address, service, context.scheduler(), this);
        }

        @Override
        public void onWritable() {
            if (equals(selectedRoute)) {
                handler.onWritable();
            }
        }

        @Override
        public void onClose(Throwable cause) {
            routes.remove(this);
            startNextRoute();
            if (routes.isEmpty() || !context.isRelayUseful(targetSite, targetAddress)) {
                failConnection(cause);
            } else {
                // Each further attempt of the caller would be refused at once too, and start another relay.
                handler.onHandshakeStage(HandshakeStage.LINK_CONFIRMED);
            }
        }
    }

    private final class DirectRoute extends Route {
        DirectRoute(Service service) {
            super(targetSite, targetAddress, service);
        }

        @Override
        public void onHandshakeStage(HandshakeStage stage) {
            if (stage.compareTo(HandshakeStage.ANSWERED) >= 0) {
                selectRoute(this);
            } else if (stage == HandshakeStage.WAITING_FOR_BUDGET) {
                scheduleFallback();
            }
            handler.onHandshakeStage(stage);
        }

        @Override
        public void onOpen() {
            selectRoute(this);
            handler.onOpen();
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            handler.onMessage(message);
        }
    }

    private final class RelayRoute extends Route {
        private final HostPort relayAddress;

        RelayRoute(String relaySite, HostPort relayAddress) {
            super(relaySite, relayAddress, relayService);
            this.relayAddress = relayAddress;
        }

        @Override
        public void onOpen() {
            connection.send(RelayRequest.newBuilder()
                    .setTargetSite(targetSite)
                    .setTargetAddress(targetAddress.toString())
                    .build());
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            if (equals(selectedRoute)) {
                handler.onMessage(message);
                return;
            }
            selectRoute(this);
            LOG.warn(
                    "Worker {} of site {} does not answer directly; using {} through worker {}",
                    targetAddress,
                    targetSite,
                    relayService,
                    relayAddress);
            assignmentSubscription =
                    context.membership().getAssignments().subscribe(context.scheduler(), unused -> checkRelay());
            handler.onOpen();
        }

        /** An evicted relay has no lease, and would forward only at the rate of its reserve. */
        private void checkRelay() {
            if (!context.isMember(connection.getPeerSite(), relayAddress)) {
                failConnection(new IOException("relay " + relayAddress + " has left its site's group"));
            }
        }
    }
}
