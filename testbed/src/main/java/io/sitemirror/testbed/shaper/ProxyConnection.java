package io.sitemirror.testbed.shaper;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;

/**
 * An accepted connection, the connection to its route's target, and a {@link Pipe} in each direction.
 *
 * <p>The kernel completes the client's handshake at once. The modelled handshake then takes one round trip, waits until
 * neither direction is cut, and connects to the target. No bytes move before that.
 */
final class ProxyConnection {
    private enum State {
        HANDSHAKE_DELAY,
        WAITING_FOR_LINK,
        CONNECTING,
        ESTABLISHED
    }

    private final Link link;
    private final int targetPort;
    private final SocketChannel client;
    private final SocketChannel server;
    private final Pipe requestPipe;
    private final Pipe responsePipe;
    private State state = State.HANDSHAKE_DELAY;

    ProxyConnection(Link link, ShaperConfig.Route route, SocketChannel client) {
        this.link = link;
        this.targetPort = route.targetPort();
        this.client = client;
        this.server = Sockets.createChannel();
        Flow flow = new Flow(route.from(), route.to());
        this.requestPipe = new Pipe(link, flow, client, server);
        this.responsePipe = new Pipe(link, flow.reverse(), server, client);
    }

    void startHandshake() {
        initializeChannel(client, requestPipe, responsePipe);
        initializeChannel(server, responsePipe, requestPipe);
        link.scheduleAt(link.getTimeNanos() + link.getRoundTripNanos(), () -> {
            state = State.WAITING_FOR_LINK;
            applyCuts();
        });
    }

    void applyCuts() {
        boolean requestsCut = link.isCut(requestPipe.getFlow());
        boolean responsesCut = link.isCut(responsePipe.getFlow());
        if (state == State.ESTABLISHED) {
            requestPipe.setBlocked(requestsCut);
            responsePipe.setBlocked(responsesCut);
        } else if (state == State.WAITING_FOR_LINK && client.isOpen() && !requestsCut && !responsesCut) {
            state = State.CONNECTING;
            client.eventLoop().register(server);
            server.connect(ShaperConfig.createLoopbackAddress(targetPort)).addListener(result -> {
                if (result.isSuccess()) {
                    state = State.ESTABLISHED;
                    applyCuts();
                } else {
                    client.close();
                }
            });
        }
    }

    private void initializeChannel(SocketChannel channel, Pipe readingPipe, Pipe writingPipe) {
        Sockets.configureChannel(channel);
        channel.pipeline().addLast(readingPipe, new ChannelInboundHandlerAdapter() {
            @Override
            public void channelWritabilityChanged(ChannelHandlerContext context) {
                writingPipe.resumeTransfer();
            }
        });
        channel.closeFuture().addListener(closed -> onChannelClosed());
    }

    private void onChannelClosed() {
        if (state != State.ESTABLISHED && server.isOpen()) {
            // Netty closes only registered channels.
            if (!server.isRegistered()) {
                client.eventLoop().register(server);
            }
            server.close();
        }
        if (!client.isOpen() && !server.isOpen()) {
            requestPipe.discardBytes();
            responsePipe.discardBytes();
            link.removeConnection(this);
        }
    }
}
