package io.sitemirror.worker.coordination.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.proto.RelayRequest;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An accepted connection of a relay service. Its first message names the target, which is this worker or one to which the
 * messages are forwarded. An empty first response confirms that the target has accepted.
 *
 * <p>A certificate proves only the site of the last hop. So only a worker of this site may state the client's site, or have
 * messages forwarded to another site.
 */
final class RelaySession implements ConnectionHandler {
    private record RelayedClient(Connection relay, String site) implements Connection {
        @Override
        public String getPeerSite() {
            return site;
        }

        @Override
        public void send(ByteBuf message) {
            relay.send(message);
        }

        @Override
        public boolean isWritable() {
            return relay.isWritable();
        }

        @Override
        public void close() {
            relay.close();
        }
    }

    private final RelayContext context;
    private final Service service;
    private final Service relayService;
    private final Connection client;
    private final Function<Connection, ConnectionHandler> acceptor;
    private @Nullable ConnectionHandler localHandler;
    private @Nullable Connection target;

    RelaySession(
            RelayContext context,
            Service service,
            Service relayService,
            Connection client,
            Function<Connection, ConnectionHandler> acceptor) {
        this.context = context;
        this.service = service;
        this.relayService = relayService;
        this.client = client;
        this.acceptor = acceptor;
    }

    @Override
    public void onMessage(ByteBuf message) throws IOException {
        if (localHandler != null) {
            localHandler.onMessage(message);
        } else if (target != null) {
            target.send(message.retain());
        } else {
            handleRequest(RelayRequest.parseFrom(message.nioBuffer()));
        }
    }

    @Override
    public void onWritable() {
        if (localHandler != null) {
            localHandler.onWritable();
        }
    }

    @Override
    public void onClose(Throwable cause) {
        if (localHandler != null) {
            localHandler.onClose(cause);
        } else if (target != null) {
            target.close();
        }
    }

    private void handleRequest(RelayRequest request) throws IOException {
        boolean localClient = client.getPeerSite().equals(context.site());
        if (!localClient && (request.hasClientSite() || !request.getTargetSite().equals(context.site()))) {
            throw new ProtocolException("a relay request of site " + client.getPeerSite() + " must have target_site "
                    + context.site() + " and no client_site");
        }
        if (request.hasClientSite()) {
            client.send(Unpooled.EMPTY_BUFFER);
            localHandler = acceptor.apply(new RelayedClient(client, request.getClientSite()));
            localHandler.onOpen();
            return;
        }
        HostPort address = context.getWorkers(request.getTargetSite()).stream()
                .map(WorkerInfo::address)
                .filter(known -> known.toString().equals(request.getTargetAddress()))
                .findFirst()
                .orElseThrow(() -> new IOException("target_address of a relay request is not a worker of target_site"));
        target = context.transport()
                .connect(
                        request.getTargetSite(),
                        address,
                        localClient ? service : relayService,
                        context.scheduler(),
                        new ResponseForwarder(localClient));
        if (!localClient) {
            target.send(RelayRequest.newBuilder()
                    .setClientSite(client.getPeerSite())
                    .build());
        }
    }

    private final class ResponseForwarder implements ConnectionHandler {
        /** True if the target sees an ordinary connection, and therefore sends no confirmation. */
        private final boolean confirmsOpen;

        ResponseForwarder(boolean confirmsOpen) {
            this.confirmsOpen = confirmsOpen;
        }

        @Override
        public void onOpen() {
            if (confirmsOpen) {
                client.send(Unpooled.EMPTY_BUFFER);
            }
        }

        @Override
        public void onMessage(ByteBuf message) {
            client.send(message.retain());
        }

        @Override
        public void onClose(Throwable cause) {
            client.close();
        }
    }
}
