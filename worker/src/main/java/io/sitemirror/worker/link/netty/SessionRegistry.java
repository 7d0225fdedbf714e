package io.sitemirror.worker.link.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.SiteConfig;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.link.pacing.LinkPacers;
import io.sitemirror.worker.link.pacing.Pacer;
import io.sitemirror.worker.link.pacing.WireSize;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.PeerTraffic;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the sessions of dialed and accepted sockets, and tracks them until they close. */
final class SessionRegistry implements Session.Observer {
    /** Beyond this count, the oldest accepted socket that has not completed its handshake is closed. */
    static final int MAX_PENDING_HANDSHAKES = 512;

    private static final Logger LOG = LoggerFactory.getLogger(SessionRegistry.class);
    private static final String HANDSHAKE_PROBLEM = "link_handshake_failed";
    private static final long REFUSAL_LOG_INTERVAL_NANOS = 10_000_000_000L;

    /** A SYN and its first retransmission, which are sent even if the connection never opens. */
    private static final long DIAL_SIZE = 2L * WireSize.HEADER_SIZE;

    /** A client's preamble and TLS ClientHello on the wire. */
    private static final int MAX_FIRST_FLIGHT_SIZE = 1_800;

    private record Listener(Executor executor, Function<Connection, ConnectionHandler> acceptor) {}

    private final Map<Service, Listener> listeners = new ConcurrentHashMap<>();
    private final Set<Session> sessions = new LinkedHashSet<>();
    private final Set<Channel> pendingChannels = new LinkedHashSet<>();
    private final Map<String, Integer> openSessionCounts = new HashMap<>();
    private final TrafficCounters counters = new TrafficCounters();
    private final String site;
    private final ObservableValue<MirrorConfig> config;
    private final CredentialsLoader credentialsLoader;
    private final LinkPacers pacers;
    private final HostResolver resolver;
    private final ProblemRegistry problems;
    private volatile Function<String, @Nullable String> storedClusterIds = unused -> null;
    private long nextRefusalLogNanos = System.nanoTime();

    SessionRegistry(
            String site,
            ObservableValue<MirrorConfig> config,
            CredentialsLoader credentialsLoader,
            LinkPacers pacers,
            HostResolver resolver,
            ProblemRegistry problems) {
        this.site = site;
        this.config = config;
        this.credentialsLoader = credentialsLoader;
        this.pacers = pacers;
        this.resolver = resolver;
        this.problems = problems;
    }

    /** This method is thread-safe. */
    void addListener(Service service, Executor executor, Function<Connection, ConnectionHandler> acceptor) {
        listeners.put(service, new Listener(executor, acceptor));
    }

    /** This method is thread-safe. */
    List<PeerTraffic> getTraffic() {
        return counters.getTraffic();
    }

    List<Session> getSessions() {
        return List.copyOf(sessions);
    }

    void dialPeer(EventLoopScheduler scheduler, NettyConnection connection, HostPort address, Service service) {
        Channel channel;
        try {
            checkSite(connection.getPeerSite());
            channel = Sockets.createChannel();
        } catch (ProtocolException | ChannelException e) {
            connection.onClose(e);
            return;
        }
        scheduler.eventLoop().register(channel);
        TlsCredentials credentials = credentialsLoader.getCredentials();
        Session session = createSession(channel, connection, service, credentials);
        if (!admitDial(session.getPeerSite(), service)) {
            return;
        }
        HostPort dialedAddress = connection.getPeerSite().equals(site)
                ? address
                : config.get().getSite(site).addressMap().getOrDefault(address, address);
        resolver.resolveAddress(dialedAddress, resolved -> connectSession(session, service, resolved, credentials));
    }

    void acceptChannel(Channel channel) {
        if (pendingChannels.size() >= MAX_PENDING_HANDSHAKES) {
            Channel oldest = pendingChannels.iterator().next();
            pendingChannels.remove(oldest);
            oldest.close();
        }
        pendingChannels.add(channel);
        Cancellable preambleTimeout = pacers.getScheduler().schedule(Transport.IDLE_TIMEOUT, channel::close);
        channel.closeFuture().addListener(future -> {
            pendingChannels.remove(channel);
            preambleTimeout.cancel();
        });
        ChannelHandler failureHandler = new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                if (cause.getCause() instanceof ProtocolException) {
                    logRefusal(channel, cause);
                }
                channel.close();
            }
        };
        PreambleDecoder decoder = new PreambleDecoder(preamble -> {
            checkSite(preamble.site());
            TlsCredentials credentials = credentialsLoader.getCredentials();
            NettyConnection connection =
                    new NettyConnection(new EventLoopScheduler(channel.eventLoop()), preamble.site());
            Session session = createSession(channel, connection, preamble.service(), credentials);
            preambleTimeout.cancel();
            channel.pipeline().remove(failureHandler);
            session.startServerHandshake(credentials, preamble);
        });
        channel.pipeline().addLast(decoder, failureHandler);
    }

    /** Applies the current sites and links to existing sessions. */
    void applyConfig() {
        for (Session session : getSessions()) {
            try {
                checkSite(session.getPeerSite());
                session.selectPacer(pacers);
            } catch (IOException e) {
                session.abort(e);
            }
        }
    }

    @Override
    public boolean acceptConnection(Service service, NettyConnection connection) {
        Listener listener = listeners.get(service);
        if (listener != null) {
            connection.attachHandler(listener.executor, listener.acceptor);
        }
        return listener != null;
    }

    /** This method is thread-safe. */
    void setStoredClusterIds(Function<String, @Nullable String> clusterIdsBySite) {
        storedClusterIds = clusterIdsBySite;
    }

    @Override
    public @Nullable String getLocalClusterId() {
        return storedClusterIds.apply(site);
    }

    @Override
    public @Nullable String getExpectedClusterId(String peerSite) {
        SiteConfig peer = config.get().sites().get(peerSite);
        return peer != null && peer.clusterId() != null ? peer.clusterId() : storedClusterIds.apply(peerSite);
    }

    @Override
    public void onOpen(Session session) {
        openSessionCounts.merge(session.getPeerSite(), 1, Integer::sum);
        pendingChannels.remove(session.getChannel());
        if (session.isClient()) {
            problems.clear(HANDSHAKE_PROBLEM, session.getPeerSite());
        }
    }

    @Override
    public void onClose(Session session, boolean wasOpen, Throwable cause) {
        sessions.remove(session);
        if (wasOpen) {
            openSessionCounts.computeIfPresent(session.getPeerSite(), (key, count) -> count == 1 ? null : count - 1);
        }
        LOG.debug("Closed {} with site {}: {}", session.getChannel(), session.getPeerSite(), cause.toString());
        if (!(cause instanceof SSLException || cause instanceof ProtocolException)) {
            return;
        }
        if (session.isClient() && !wasOpen && config.get().sites().containsKey(session.getPeerSite())) {
            problems.report(
                    HANDSHAKE_PROBLEM,
                    session.getPeerSite(),
                    TlsCredentials.describeFailure(cause) + ".",
                    "Compare the tls settings of both sites, and check the workers and address-map settings.");
        } else {
            logRefusal(session.getChannel(), cause);
        }
    }

    private Session createSession(
            Channel channel, NettyConnection connection, Service service, @Nullable TlsCredentials credentials) {
        Sockets.configureChannel(channel);
        Session session =
                new Session(channel, new Preamble(credentials != null, service, site), connection, counters, this);
        sessions.add(session);
        connection.setSession(session);
        session.selectPacer(pacers);
        return session;
    }

    /**
     * Charges a SYN to its link, or returns false to treat it as lost. Dials to a site without an open session are limited
     * to a quarter of the reserve, so that a dark site neither exceeds the budget nor takes it from the others.
     */
    private boolean admitDial(String peerSite, Service service) {
        Pacer pacer = pacers.findPacer(peerSite);
        if (pacer == null) {
            return true;
        }
        if (!service.carriesLeases() && !openSessionCounts.containsKey(peerSite) && !pacer.canProbe()) {
            return false;
        }
        pacer.addProbeBytes(4 * DIAL_SIZE);
        pacer.chargeBytes(DIAL_SIZE);
        return true;
    }

    private void connectSession(
            Session session, Service service, InetSocketAddress address, @Nullable TlsCredentials credentials) {
        if (address.isUnresolved()) {
            session.abort(new UnknownHostException("cannot resolve host " + address.getHostString()));
            return;
        }
        session.getChannel()
                .connect(address)
                .addListener(result -> FaultHandler.guardTask(() -> {
                            if (result.isSuccess()) {
                                Pacer pacer = pacers.findPacer(session.getPeerSite());
                                if (pacer != null) {
                                    // A proxy accepts connections to a dark site too.
                                    pacer.addProbeBytes(MAX_FIRST_FLIGHT_SIZE);
                                }
                                session.startClientHandshake(credentials);
                                // The next attempt of a directory connection goes to another worker.
                                if (pacer != null
                                        && service != Service.DIRECTORY
                                        && openSessionCounts.containsKey(session.getPeerSite())) {
                                    session.onLinkConfirmed();
                                }
                            } else {
                                session.onConnectFailure(result.cause());
                            }
                        })
                        .run());
    }

    private void checkSite(String peerSite) throws ProtocolException {
        if (!config.get().sites().containsKey(peerSite)) {
            problems.clear(HANDSHAKE_PROBLEM, peerSite);
            throw new ProtocolException("site '" + peerSite + "' is not in the configuration");
        }
    }

    private void logRefusal(Channel channel, Throwable cause) {
        if (System.nanoTime() - nextRefusalLogNanos >= 0) {
            nextRefusalLogNanos = System.nanoTime() + REFUSAL_LOG_INTERVAL_NANOS;
            LOG.warn(
                    "Refused the connection with {}: {}",
                    channel.remoteAddress(),
                    TlsCredentials.describeFailure(cause));
        }
    }
}
