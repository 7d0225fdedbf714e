package io.sitemirror.worker.route;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.ReconnectingConnection;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Polls other sites' workers on {@link Service#ROUTE_VOTES}, and answers theirs. Each connection lasts, and has one request
 * at a time. The methods are thread-safe.
 */
final class BallotExchange {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(400);

    /** A worker of another site. */
    record Peer(String site, HostPort address) {}

    /** A worker has sent {@code ballot} after {@code requestNanos}. */
    record Answer(String site, byte[] ballot, long requestNanos) {}

    private final Map<Peer, Answer> answers = new ConcurrentHashMap<>();
    private final Map<Peer, Poller> pollers = new HashMap<>();
    private final Transport transport;
    private final Scheduler scheduler;

    /** A request whose ballot from {@code ballots} fails gets no answer, and ends its connection. */
    BallotExchange(Transport transport, Scheduler scheduler, Supplier<CompletableFuture<byte[]>> ballots) {
        this.transport = transport;
        this.scheduler = scheduler;
        transport.listen(Service.ROUTE_VOTES, scheduler, connection -> new Responder(connection, ballots));
    }

    /** Polls exactly {@code peers} from now on. */
    void followPeers(Set<Peer> peers) {
        scheduler.execute(() -> {
            pollers.values().stream()
                    .filter(poller -> !peers.contains(poller.peer))
                    .forEach(Poller::close);
            pollers.keySet().retainAll(peers);
            answers.keySet().retainAll(peers);
            peers.forEach(peer -> pollers.computeIfAbsent(peer, Poller::new));
        });
    }

    /** Returns the last answer of each peer. */
    List<Answer> listAnswers() {
        return List.copyOf(answers.values());
    }

    private final class Responder implements ConnectionHandler {
        private final Connection connection;
        private final Supplier<CompletableFuture<byte[]>> ballots;
        private boolean pending;

        Responder(Connection connection, Supplier<CompletableFuture<byte[]>> ballots) {
            this.connection = connection;
            this.ballots = ballots;
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            if (pending) {
                throw new ProtocolException("A second request for a ballot precedes the answer to the first");
            }
            pending = true;
            ballots.get().whenCompleteAsync(this::sendBallot, scheduler);
        }

        @Override
        public void onClose(Throwable cause) {}

        private void sendBallot(byte[] ballot, Throwable failure) {
            pending = false;
            if (failure == null) {
                connection.send(Unpooled.wrappedBuffer(ballot));
            } else {
                connection.close();
            }
        }
    }

    private final class Poller implements ConnectionHandler {
        private final Peer peer;
        private final ReconnectingConnection connection;
        private Cancellable timer = () -> {};
        private long requestNanos;

        Poller(Peer peer) {
            this.peer = peer;
            connection = new ReconnectingConnection(
                    transport, scheduler, peer.site(), peer::address, Service.ROUTE_VOTES, this);
        }

        @Override
        public void onOpen() {
            sendRequest();
        }

        @Override
        public void onMessage(ByteBuf message) {
            answers.put(peer, new Answer(peer.site(), ByteBufUtil.getBytes(message), requestNanos));
            timer.cancel();
            timer = scheduler.schedule(POLL_INTERVAL, this::sendRequest);
        }

        @Override
        public void onClose(Throwable cause) {
            timer.cancel();
        }

        void close() {
            timer.cancel();
            connection.close();
        }

        /** The transport's keep-alives continue while the peer's thread is stalled. */
        private void sendRequest() {
            requestNanos = scheduler.getNanoTime();
            connection.send(Unpooled.wrappedBuffer(new byte[1]));
            timer = scheduler.schedule(RouteElection.REPORT_TIMEOUT, connection::reconnect);
        }
    }
}
