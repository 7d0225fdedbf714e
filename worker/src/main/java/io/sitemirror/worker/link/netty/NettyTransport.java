package io.sitemirror.worker.link.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.link.pacing.LinkPacers;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.PeerTraffic;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The entry class of the TCP transport. Thread-safe. */
public final class NettyTransport implements Transport, AutoCloseable {
    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);
    private static final long FLUSH_TIMEOUT_MS = 300;
    private static final long SHUTDOWN_TIMEOUT_MS = 2_000;

    /** Checkpoints, leases and heartbeats wait for this thread, and the budget that it misses is lost. */
    private final EventLoopGroup eventLoopGroup = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("link", true, Thread.MAX_PRIORITY), Sockets.createIoHandlerFactory());

    private final EventLoopScheduler scheduler = new EventLoopScheduler(eventLoopGroup.next());
    private final ExecutorService blockingExecutor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("link-blocking", true));
    private final ObservableValue<MirrorConfig> config;
    private final CredentialsLoader credentialsLoader;
    private final LinkPacers pacers;
    private final SessionRegistry registry;
    private volatile Cancellable configSubscription = () -> {};
    private volatile @Nullable Channel serverChannel;

    private NettyTransport(
            String site,
            ObservableValue<MirrorConfig> config,
            CredentialsLoader credentialsLoader,
            ProblemRegistry problems) {
        this.config = config;
        this.credentialsLoader = credentialsLoader;
        pacers = new LinkPacers(site, scheduler);
        registry = new SessionRegistry(
                site, config, credentialsLoader, pacers, new HostResolver(scheduler, blockingExecutor), problems);
        scheduler.execute(() -> scheduler.scheduleRepeatedly(
                Session.TICK_INTERVAL, () -> registry.getSessions().forEach(Session::checkTimeouts)));
    }

    /**
     * Starts the transport of a worker. Traffic over a link is limited to the reserve until its pacer has a lease.
     *
     * @throws IOException if the TLS files are unusable or {@code listenAddress} cannot be bound
     */
    public static NettyTransport start(
            String site, ObservableValue<MirrorConfig> config, HostPort listenAddress, ProblemRegistry problems)
            throws IOException {
        NettyTransport transport = create(site, config, problems);
        transport.configSubscription = config.subscribe(transport.scheduler, newConfig -> {
            transport.pacers.applyConfig(newConfig);
            transport.registry.applyConfig();
        });
        transport.scheduleReload();
        transport.bindAddress(listenAddress);
        return transport;
    }

    /**
     * Starts a transport for a command: it only dials, and does not pace its requests.
     *
     * @throws IOException if the TLS files are unusable
     */
    public static NettyTransport startClient(String site, MirrorConfig config) throws IOException {
        return create(site, new ObservableValue<>(config), new ProblemRegistry());
    }

    /** Like the other {@code startClient}, for a process that runs long enough to need renewed certificates. */
    public static NettyTransport startClient(
            String site, ObservableValue<MirrorConfig> config, ProblemRegistry problems) throws IOException {
        NettyTransport transport = create(site, config, problems);
        transport.configSubscription =
                config.subscribe(transport.scheduler, unused -> transport.registry.applyConfig());
        transport.scheduleReload();
        return transport;
    }

    private static NettyTransport create(String site, ObservableValue<MirrorConfig> config, ProblemRegistry problems)
            throws IOException {
        return new NettyTransport(
                site, config, new CredentialsLoader(site, config.get().tls(), problems), problems);
    }

    /** Returns the bound port of a worker's transport. */
    public int getPort() {
        return ((InetSocketAddress) Objects.requireNonNull(serverChannel).localAddress()).getPort();
    }

    /** Refuses data from any other cluster than a site's configured or stored one. The function also has the local site's ID, and returns null if unknown. */
    public void setStoredClusterIds(Function<String, @Nullable String> clusterIdsBySite) {
        registry.setStoredClusterIds(clusterIdsBySite);
    }

    public LinkPacers getPacers() {
        return pacers;
    }

    public List<PeerTraffic> getTraffic() {
        return registry.getTraffic();
    }

    @Override
    public void listen(Service service, Executor executor, Function<Connection, ConnectionHandler> acceptor) {
        registry.addListener(service, executor, acceptor);
    }

    @Override
    public Connection connect(
            String site, HostPort address, Service service, Executor executor, ConnectionHandler handler) {
        NettyConnection connection = new NettyConnection(scheduler, site);
        connection.attachHandler(executor, unused -> handler);
        if (!scheduler.tryExecute(() -> registry.dialPeer(scheduler, connection, address, service))) {
            connection.onClose(new IOException("the transport is closed"));
        }
        return connection;
    }

    @Override
    public void runAfterPendingEvents(Executor executor, Runnable task) {
        scheduler.execute(() -> executor.execute(task));
    }

    /** Closes all connections, after a short wait for queued messages. */
    @Override
    public void close() {
        if (eventLoopGroup.isShuttingDown()) {
            return;
        }
        configSubscription.cancel();
        Channel listeningChannel = serverChannel;
        if (listeningChannel != null) {
            listeningChannel.close();
        }
        ChannelGroup channels = new DefaultChannelGroup(scheduler.eventLoop());
        eventLoopGroup
                .submit(() -> registry.getSessions().forEach(session -> {
                    channels.add(session.getChannel());
                    session.closeGracefully();
                }))
                .awaitUninterruptibly(SHUTDOWN_TIMEOUT_MS);
        channels.newCloseFuture().awaitUninterruptibly(FLUSH_TIMEOUT_MS);
        eventLoopGroup
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .awaitUninterruptibly(SHUTDOWN_TIMEOUT_MS);
        blockingExecutor.shutdown();
    }

    private void bindAddress(HostPort address) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoopGroup)
                .channel(Sockets.getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        registry.acceptChannel(channel);
                    }
                })
                .bind(address.host(), address.port())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + address + ": " + TlsCredentials.describeFailure(binding.cause()),
                    binding.cause());
        }
        serverChannel = binding.channel();
    }

    private void scheduleReload() {
        scheduler.execute(
                () -> scheduler.schedule(RELOAD_INTERVAL, () -> blockingExecutor.execute(this::reloadCredentials)));
    }

    private void reloadCredentials() {
        try {
            if (credentialsLoader.reloadFiles(config.get().tls())) {
                scheduler.execute(() -> registry.getSessions()
                        .forEach(session -> session.checkTrust(credentialsLoader.getCredentials())));
            }
        } finally {
            scheduleReload();
        }
    }
}
