package io.sitemirror.worker.link.striping;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Lane;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the messages from a server to its client over several connections of another transport, called stripes. One
 * socket carries at most its kernel buffer per round trip, and less under packet loss. Both ends must use this class.
 *
 * <p>A connection starts with one stripe, which also carries all of the client's messages. The server asks for more as
 * its bytes in flight grow. When an open stripe closes, all do, so unlike other transports this one may drop the last
 * messages before the server's {@link Connection#close}. A server's message has a header of {@link #HEADER_SIZE} bytes,
 * which counts towards {@link Connection#MAX_MESSAGE_SIZE}.
 */
public final class StripedTransport implements Transport {
    static final int MAX_STRIPE_COUNT = 16;

    /** A client's first message on each stripe: the connection's ID, and whether this is its first stripe. */
    static final int JOIN_SIZE = 2 * Long.BYTES + 1;

    /** A server's header: the message's sequence number, and the stripe count that the server asks for. */
    static final int HEADER_SIZE = Integer.BYTES + 1;

    private record ConnectionId(String site, UUID id) {}

    private final Transport transport;

    public StripedTransport(Transport transport) {
        this.transport = transport;
    }

    @Override
    public void listen(Service service, Executor executor, Function<Connection, ConnectionHandler> acceptor) {
        Map<ConnectionId, StripedServerConnection> connections = new HashMap<>();
        transport.listen(
                service,
                executor,
                service.getLane() == Lane.CONTROL
                        ? acceptor
                        : stripe -> new StripeHandler(stripe, connections, acceptor));
    }

    @Override
    public void runAfterPendingEvents(Executor executor, Runnable task) {
        transport.runAfterPendingEvents(executor, task);
    }

    @Override
    public Connection connect(
            String site, HostPort address, Service service, Executor executor, ConnectionHandler handler) {
        if (service.getLane() == Lane.CONTROL) {
            return transport.connect(site, address, service, executor, handler);
        }
        return new StripedClientConnection(
                stripeHandler -> transport.connect(site, address, service, executor, stripeHandler), handler);
    }

    private static final class StripeHandler implements ConnectionHandler {
        private final Connection stripe;
        private final Map<ConnectionId, StripedServerConnection> connections;
        private final Function<Connection, ConnectionHandler> acceptor;
        private @Nullable StripedServerConnection connection;

        StripeHandler(
                Connection stripe,
                Map<ConnectionId, StripedServerConnection> connections,
                Function<Connection, ConnectionHandler> acceptor) {
            this.stripe = stripe;
            this.connections = connections;
            this.acceptor = acceptor;
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            if (connection == null) {
                joinConnection(message);
            } else {
                connection.getHandler().onMessage(message);
            }
        }

        @Override
        public void onWritable() {
            if (connection != null) {
                connection.getHandler().onWritable();
            }
        }

        @Override
        public void onClose(Throwable cause) {
            if (connection != null) {
                connection.close();
                connection.getHandler().onClose(cause);
            }
        }

        private void joinConnection(ByteBuf message) throws ProtocolException {
            if (message.readableBytes() != JOIN_SIZE) {
                throw new ProtocolException("the first message of a stripe has " + message.readableBytes()
                        + " bytes, expected " + JOIN_SIZE);
            }
            ConnectionId id = new ConnectionId(stripe.getPeerSite(), new UUID(message.readLong(), message.readLong()));
            // An unknown ID means that a load balancer chose another worker. That stripe stays idle.
            connection = connections.get(id);
            if (connection != null) {
                connection.addStripe(stripe);
            } else if (message.readBoolean()) {
                connection = new StripedServerConnection(stripe, () -> connections.remove(id));
                connections.put(id, connection);
                connection.open(acceptor);
            }
        }
    }
}
