package io.sitemirror.worker.link.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.sitemirror.worker.link.HandshakeStage;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.link.pacing.LinkPacers;
import io.sitemirror.worker.runtime.FaultHandler;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.apache.commons.lang3.ArrayUtils;
import org.jspecify.annotations.Nullable;

/**
 * The protocol state of one socket.
 *
 * <pre>
 * HANDSHAKE: both preambles, then TLS, which must prove the site that the peer's preamble claims
 * AUTHENTICATED: the client sends OPEN, and the server answers with OPEN or CLOSE
 * REFUSED: the server has answered with CLOSE, and drops the client's messages
 * OPEN: messages and receipts, until a CLOSE frame, a failure or the idle timeout
 * CLOSED
 * </pre>
 *
 * No message is sent before AUTHENTICATED or delivered before OPEN. Closing resets the socket and discards its buffers, so the side that
 * sends CLOSE leaves that to its peer.
 */
final class Session extends SimpleChannelInboundHandler<ByteBuf> {
    /** Timeouts count calls of {@link #checkTimeouts}, so that a pause of this process does not count against the peer. */
    static final Duration TICK_INTERVAL = Duration.ofMillis(250);

    private static final String FRAME_DECODER_NAME = "frames";
    private static final long LATE_ANSWER_TICKS = 2;
    private static final long IDLE_TICKS = Transport.IDLE_TIMEOUT.dividedBy(TICK_INTERVAL);
    private static final long KEEP_ALIVE_TICKS = 3;
    private static final long HANDSHAKE_TICKS = Duration.ofSeconds(10).dividedBy(TICK_INTERVAL);
    private static final long CLOSE_TICKS = Duration.ofSeconds(60).dividedBy(TICK_INTERVAL);

    /** Receives the state changes of sessions. */
    interface Observer {
        /** Attaches a handler to an accepted connection, or returns false if {@code service} has no listener. */
        boolean acceptConnection(Service service, NettyConnection connection);

        void onOpen(Session session);

        /** Returns the ID of the local Kafka cluster, or null while it is unknown. */
        default @Nullable String getLocalClusterId() {
            return null;
        }

        /** Returns the cluster ID to which {@code site} is bound, or null if there is none. */
        default @Nullable String getExpectedClusterId(String site) {
            return null;
        }

        void onClose(Session session, boolean wasOpen, Throwable cause);
    }

    private enum State {
        HANDSHAKE,
        AUTHENTICATED,
        REFUSED,
        OPEN,
        CLOSED
    }

    private final Queue<ByteBuf> earlyMessages = new ArrayDeque<>();
    private final Channel channel;
    private final Preamble localPreamble;
    private final NettyConnection connection;
    private final TrafficCounters.Counter counter;
    private final Observer observer;
    private final FrameSender sender;
    private final FrameReceiver receiver;
    private State state = State.HANDSHAKE;
    private @Nullable Preamble peerPreamble;
    private List<X509Certificate> peerCertificates = List.of();
    private boolean client;
    private boolean closeRequested;
    private boolean clusterIdRequested;
    private long remainingTicks = HANDSHAKE_TICKS;
    private long ticksSinceReceive;
    private long ticksSinceSend;

    Session(
            Channel channel,
            Preamble localPreamble,
            NettyConnection connection,
            TrafficCounters counters,
            Observer observer) {
        this.channel = channel;
        this.localPreamble = localPreamble;
        this.connection = connection;
        this.observer = observer;
        counter = counters.getCounter(connection.getPeerSite(), localPreamble.service());
        sender = new FrameSender(channel, localPreamble.service(), connection, counter);
        receiver = new FrameReceiver(channel, sender, connection);
        channel.pipeline().addFirst(sender.getGate());
    }

    String getPeerSite() {
        return connection.getPeerSite();
    }

    Channel getChannel() {
        return channel;
    }

    boolean isClient() {
        return client;
    }

    void startClientHandshake(@Nullable TlsCredentials credentials) {
        client = true;
        connection.onHandshakeStage(HandshakeStage.CONNECTED);
        channel.pipeline().addLast(new PreambleDecoder(this::checkPreamble));
        startHandshake(credentials);
    }

    void onLinkConfirmed() {
        if (state == State.HANDSHAKE) {
            connection.onHandshakeStage(HandshakeStage.LINK_CONFIRMED);
        }
    }

    /** The kernel reports its connect timeout as a ConnectException, which callers take for a refusal. */
    void onConnectFailure(Throwable cause) {
        abort(ticksSinceReceive < IDLE_TICKS / 2 ? cause : new SocketTimeoutException(cause.getMessage()));
    }

    void startServerHandshake(@Nullable TlsCredentials credentials, Preamble preamble) throws ProtocolException {
        // The answer precedes the check, so that an incompatible client can name the cause too.
        startHandshake(credentials);
        checkPreamble(preamble);
    }

    void selectPacer(LinkPacers pacers) {
        sender.setPacer(pacers.findPacer(getPeerSite()));
    }

    /** Closes the session if {@code credentials} do not trust the peer's certificate. */
    void checkTrust(@Nullable TlsCredentials credentials) {
        if (localPreamble.tlsEnabled() != (credentials != null)) {
            abort(new IOException("tls.enabled has changed"));
        } else if (credentials != null && !peerCertificates.isEmpty()) {
            try {
                credentials.checkTrust(peerCertificates);
            } catch (CertificateException e) {
                abort(e);
            }
        }
    }

    void sendMessage(ByteBuf message) {
        if (state == State.CLOSED) {
            message.release();
        } else if (state == State.HANDSHAKE || (state == State.AUTHENTICATED && !earlyMessages.isEmpty())) {
            earlyMessages.add(message);
        } else {
            sendClusterId();
            sender.sendMessage(message);
        }
    }

    void updateAutoRead() {
        channel.config().setAutoRead(!connection.isInboundQueueFull());
    }

    void closeGracefully() {
        closeRequested = true;
        if (state == State.OPEN) {
            remainingTicks = CLOSE_TICKS;
            sender.sendClose("");
        } else if (earlyMessages.isEmpty()) {
            abort(new EOFException("closed before the connection was open"));
        }
    }

    void abort(Throwable cause) {
        if (state == State.CLOSED) {
            return;
        }
        boolean wasOpen = state == State.OPEN;
        state = State.CLOSED;
        if (wasOpen) {
            counter.connectionCount.decrementAndGet();
        }
        sender.getGate().closeSocket();
        earlyMessages.forEach(ByteBuf::release);
        earlyMessages.clear();
        sender.close();
        receiver.close();
        observer.onClose(this, wasOpen, cause);
        connection.onClose(cause);
    }

    void checkTimeouts() {
        ticksSinceReceive =
                sender.getGate().pollReceived() || !channel.config().isAutoRead() ? 0 : ticksSinceReceive + 1;
        ticksSinceSend = sender.getGate().pollSent() ? 0 : ticksSinceSend + 1;
        if (ticksSinceReceive >= IDLE_TICKS) {
            abort(new SocketTimeoutException("nothing received for " + Transport.IDLE_TIMEOUT.toMillis() + " ms"));
        } else if (--remainingTicks <= 0) {
            abort(new SocketTimeoutException(closeRequested ? "closing timed out" : "the handshake timed out"));
        } else if (state == State.OPEN && (ticksSinceSend >= KEEP_ALIVE_TICKS || receiver.isSlowReceiptDue())) {
            receiver.sendReceipt();
        } else if (client && peerPreamble == null && sender.getGate().getHeldBytes() > 0) {
            connection.onHandshakeStage(HandshakeStage.WAITING_FOR_BUDGET);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
        int type = frame.readUnsignedByte();
        ByteBuf payload = frame.skipBytes(Frames.HEADER_SIZE - 1);
        if (type == Frames.CLOSE) {
            abort(new EOFException(
                    "closed by the peer" + (payload.isReadable() ? ": " + Frames.readText(payload) : "")));
        } else if (state == State.OPEN && client && type == Frames.CLUSTER_ID) {
            checkClusterId(Frames.readText(payload));
        } else if (state == State.OPEN) {
            receiver.onFrame(type, payload);
            updateAutoRead();
        } else if (state == State.AUTHENTICATED && type == Frames.OPEN) {
            onOpenFrame(payload);
        } else if (state != State.CLOSED && state != State.REFUSED) {
            throw new ProtocolException("unexpected frame of type " + type + " in state " + state);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
        if (event instanceof SslHandshakeCompletionEvent completion && state == State.HANDSHAKE) {
            // A failure also arrives as an exception, after the alert for the peer has been written.
            if (completion.isSuccess()) {
                peerCertificates =
                        TlsCredentials.authenticatePeer(channel.pipeline().get(SslHandler.class), getPeerSite());
                onAuthenticated();
            }
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        sender.requestTransmission();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        abort(new EOFException("the peer closed the socket"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // A decoder wraps what malformed input causes, and an unauthenticated peer must not be able to end the worker.
        if (state == State.OPEN && !(cause instanceof DecoderException) && FaultHandler.isFault(cause)) {
            FaultHandler.reportFault(cause);
        }
        abort(cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause);
    }

    private void startHandshake(@Nullable TlsCredentials credentials) {
        channel.write(Unpooled.wrappedBuffer(localPreamble.encode()));
        channel.pipeline().addLast(FRAME_DECODER_NAME, Frames.createDecoder()).addLast(this);
        if (credentials != null) {
            // A client's TLS handler writes as soon as it is added, and this session must see a failure of that write.
            channel.pipeline()
                    .addBefore(
                            FRAME_DECODER_NAME,
                            null,
                            credentials.createHandler(
                                    client, localPreamble.service().getLane()));
        }
        sender.requestTransmission();
    }

    private void checkPreamble(Preamble preamble) throws ProtocolException {
        localPreamble.checkCompatibility(preamble);
        if (!preamble.site().equals(getPeerSite())) {
            throw new ProtocolException(
                    "expected a worker of site '" + getPeerSite() + "', found '" + preamble.site() + "'");
        }
        peerPreamble = preamble;
        if (client) {
            connection.onHandshakeStage(HandshakeStage.ANSWERED);
        }
        if (ticksSinceReceive >= LATE_ANSWER_TICKS) {
            // The first flight has waited in the path, and crossed the link only now.
            sender.chargeBytes(sender.getGate().getFirstFlightSize());
        }
        if (!localPreamble.tlsEnabled()) {
            onAuthenticated();
        }
    }

    private void onAuthenticated() {
        if (state == State.HANDSHAKE) {
            state = State.AUTHENTICATED;
            if (client) {
                sendOpenFrame();
                connection.onHandshakeStage(HandshakeStage.AUTHENTICATED);
            }
        }
    }

    private void sendOpenFrame() {
        byte[] payload = localPreamble.encode();
        if (client
                && localPreamble.service().carriesClusterData()
                && !localPreamble.site().equals(getPeerSite())) {
            payload = ArrayUtils.add(payload, (byte) 1);
        }
        channel.writeAndFlush(Frames.createFrame(Frames.OPEN, payload));
    }

    /** A worker accepts connections before it knows its cluster, but has no assignment until then. */
    private void sendClusterId() {
        String clusterId = clusterIdRequested && !closeRequested ? observer.getLocalClusterId() : null;
        if (clusterId != null) {
            clusterIdRequested = false;
            channel.writeAndFlush(Frames.createFrame(Frames.CLUSTER_ID, clusterId.getBytes(StandardCharsets.US_ASCII)));
        }
    }

    private void checkClusterId(String clusterId) {
        String expectedId = observer.getExpectedClusterId(getPeerSite());
        if (expectedId != null
                && !Frames.readText(Unpooled.wrappedBuffer(expectedId.getBytes(StandardCharsets.US_ASCII)))
                        .equals(clusterId)) {
            abort(new IOException("site '" + getPeerSite() + "' is bound to Kafka cluster " + expectedId
                    + ", but its worker uses " + clusterId));
        }
    }

    private void onOpenFrame(ByteBuf payload) throws ProtocolException {
        if (peerPreamble == null || !peerPreamble.equals(Preamble.decode(payload))) {
            throw new ProtocolException("the OPEN frame differs from the preamble");
        }
        if (!client && !observer.acceptConnection(localPreamble.service(), connection)) {
            state = State.REFUSED;
            sender.sendClose("service " + localPreamble.service() + " is not running");
            return;
        }
        clusterIdRequested = !client && payload.isReadable();
        state = State.OPEN;
        remainingTicks = Long.MAX_VALUE;
        counter.connectionCount.incrementAndGet();
        observer.onOpen(this);
        connection.onOpen();
        if (!client) {
            sendOpenFrame();
        }
        while (!earlyMessages.isEmpty()) {
            sendMessage(earlyMessages.remove());
        }
        if (closeRequested) {
            closeGracefully();
        }
    }
}
